package io.varve.segment.rollup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.schema.ColumnType;
import io.varve.schema.Projection;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.apache.datasketches.common.Util;
import org.apache.datasketches.hash.MurmurHash3;

/**
 * Keeps a group's sketches as the few values that decide them: those with the least hashes, and the
 * one that fills each register of a HyperLogLog. A sketch of these equals one of all the values.
 */
public final class Samples {
  /** Samples serve sketches of up to 2 to this power entries or registers. */
  public static final int LOG_SIZE = 12;

  static final int SIZE = 1 << LOG_SIZE;

  private Samples() {}

  /**
   * A rollup whose last dimension is a sample, with one row of null for all of a group's other
   * values.
   */
  static RollupRows thinned(RollupRows all) {
    int lane = all.shape().groupedBy().size() - 1;
    if (!Projection.isSample(all.shape().groupedBy().getLast())) {
      return all;
    }
    Vector values = all.lanes().get(lane);
    long[] sizes = all.lanes().get(lane + 1).values();
    IntArrayList kept = new IntArrayList();
    LongArrayList keptSizes = new LongArrayList();
    BitSet rests = new BitSet();
    for (int from = 0, to; from < sizes.length; from = to) {
      to = endOfGroup(all.lanes().subList(0, lane), from, sizes.length);
      BitSet deciding = to - from > 2 * SIZE ? deciding(values, from, to) : null;
      int rest = kept.size();
      if (deciding != null) {
        rests.set(rest);
        kept.add(from);
        keptSizes.add(0);
      }
      for (int row = from; row < to; row++) {
        if (deciding == null || deciding.get(row - from)) {
          kept.add(row);
          keptSizes.add(sizes[row]);
        } else {
          keptSizes.set(rest, keptSizes.getLong(rest) + sizes[row]);
        }
      }
    }

    int[] rows = kept.toIntArray();
    List<Vector> lanes = new ArrayList<>();
    all.lanes().subList(0, lane).forEach(each -> lanes.add(each.take(rows)));
    long[] sample = Vector.take(values.values(), rows);
    boolean[] nulls = new boolean[rows.length];
    for (int row = 0; row < rows.length; row++) {
      nulls[row] = rests.get(row) || values.isNull(rows[row]);
      sample[row] = nulls[row] ? 0 : sample[row];
    }
    lanes.add(new Vector(values.type(), sample, nulls, values.dictionary()));
    lanes.add(Vector.of(ColumnType.LONG, keptSizes.toLongArray()));
    return new RollupRows(all.shape(), lanes);
  }

  private static int endOfGroup(List<Vector> keys, int from, int rows) {
    for (int row = from + 1; row < rows; row++) {
      for (Vector key : keys) {
        if (!key.same(from, row)) {
          return row;
        }
      }
    }
    return rows;
  }

  private static BitSet deciding(Vector values, int from, int to) {
    long[] hashes = new long[to - from];
    int[] ranks = new int[SIZE];
    int[] fillers = new int[SIZE];
    for (int i = 0; i < hashes.length; i++) {
      hashes[i] = Long.MAX_VALUE;
      if (!values.isNull(from + i)) {
        long[] hash = hashOf(values.type(), values.dictionary(), values.values()[from + i]);
        hashes[i] = thetaOf(hash);
        int register = registerOf(hash);
        int rank = rankOf(hash);
        if (rank > ranks[register]) {
          ranks[register] = rank;
          fillers[register] = i;
        }
      }
    }
    long[] sorted = hashes.clone();
    Arrays.sort(sorted);
    BitSet deciding = new BitSet();
    for (int i = 0; i < hashes.length; i++) {
      // The first hash that a full sketch leaves out is its theta.
      deciding.set(i, hashes[i] <= sorted[SIZE]);
    }
    Arrays.stream(fillers).forEach(deciding::set);
    return deciding;
  }

  static long thetaOf(long[] hash) {
    return hash[0] >>> 1;
  }

  static int registerOf(long[] hash) {
    return (int) hash[0] & (SIZE - 1);
  }

  static int rankOf(long[] hash) {
    return Long.numberOfLeadingZeros(hash[1]) + 1;
  }

  /** As the sketches of a query hash it, where the empty string counts as the number 0. */
  static long[] hashOf(ColumnType type, Dictionary strings, long value) {
    if (type != ColumnType.STRING) {
      return MurmurHash3.hash(value, Util.DEFAULT_UPDATE_SEED);
    }
    byte[] text = strings.get((int) value).getBytes(UTF_8);
    return MurmurHash3.hash(
        text.length == 0 ? new byte[Long.BYTES] : text, Util.DEFAULT_UPDATE_SEED);
  }
}
