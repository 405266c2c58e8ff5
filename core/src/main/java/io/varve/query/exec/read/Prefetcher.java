package io.varve.query.exec.read;

import io.varve.segment.RowSet;
import io.varve.segment.bytes.Touches;
import io.varve.segment.column.Block;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.RowRange;
import io.varve.segment.rollup.Rollup;
import java.util.List;

/**
 * Brings one key's rows in many blocks into the processor's cache.
 *
 * <p>Reading a few rows of a cold block is a chain of cache misses, each waiting for the one
 * before. Here each link is followed in all the blocks before the next is, so that the misses
 * overlap. See journal/young-sources.md.
 */
final class Prefetcher {
  /** A block that is sorted first by what {@code key} seeks, and the columns to be read of it. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Target(Block block, ValueFilter key, int[] columns) {}

  private final Touches touches = new Touches();

  /** Reads are summed here only so that the compiler keeps them. */
  long unused;

  /** Touches the objects by which a reader chooses among each set's rollups. */
  void touchObjects(List<? extends RowSet> sets) {
    long sum = 0;
    for (int i = 0; i < sets.size(); i++) {
      sum += sets.get(i).minTime();
    }
    for (int i = 0; i < sets.size(); i++) {
      sum += sets.get(i).projections().size();
    }
    for (int i = 0; i < sets.size(); i++) {
      List<Rollup> rollups = sets.get(i).projections();
      for (int j = 0; j < rollups.size(); j++) {
        sum += rollups.get(j).shape().grainMillis();
      }
    }
    unused += sum;
  }

  void touch(List<Target> targets) {
    for (int step = 0; step < Dictionary.TOUCH_STEPS; step++) {
      for (Target target : targets) {
        unused += target.key instanceof TextFilter text ? text.touch(target.block, step) : 0;
      }
    }
    long[] values = new long[targets.size()];
    for (int i = 0; i < values.length; i++) {
      Target target = targets.get(i);
      values[i] = target.key.soleValueIn(target.block);
      target.block.touchKey(values[i], touches);
    }
    touches.run();
    long[] ranges = new long[values.length];
    for (int i = 0; i < ranges.length; i++) {
      ranges[i] = targets.get(i).block.keyRange(values[i]);
    }
    for (int i = 0; i < ranges.length; i++) {
      if (RowRange.size(ranges[i]) > 0) {
        Target target = targets.get(i);
        target.block.touchPlaces(target.columns, RowRange.from(ranges[i]), touches);
      }
    }
    touches.run();
    for (int i = 0; i < ranges.length; i++) {
      if (RowRange.size(ranges[i]) > 0) {
        Target target = targets.get(i);
        int last = RowRange.to(ranges[i]) - 1;
        target.block.touchRows(target.columns, RowRange.from(ranges[i]), last, touches);
      }
    }
    touches.run();
  }
}
