package io.varve.query.exec.read;

import io.varve.segment.Block;
import org.jspecify.annotations.Nullable;

/** Moves the rows of a block that pass into batches, a zone at a time. Or only counts the work. */
final class BlockReader {
  private static final int ROWS_BETWEEN_CHECKS = 8 * Block.ZONE_ROWS;

  /** What it costs to start on a block, in rows. */
  private static final int ROWS_PER_BLOCK = 64;

  /** Consulting a zone's bounds costs about as much as testing this many rows. */
  private static final int MIN_ZONE_ROWS = 128;

  private final RowFinder finder;
  private final RowSink sink;
  private final Runnable checkpoint;
  private int unchecked;

  /** One of several equal shares of every range, so that threads can divide a large block. */
  record Part(int index, int count) {
    static final Part WHOLE = new Part(0, 1);

    int start(int from, int to, int share) {
      return from + (int) ((long) (to - from) * share / count);
    }
  }

  BlockReader(RowFinder finder, RowSink sink, Runnable checkpoint) {
    this.finder = finder;
    this.sink = sink;
    this.checkpoint = checkpoint;
  }

  /** How many rows are left to look at after seeking. */
  long cost(Block block, int filters) {
    long[] rows = {0};
    finder.seek(block, filters, (from, to, _) -> rows[0] += to - from);
    return rows[0];
  }

  void read(Block block, int filters, Part part, @Nullable Tags tags, Gatherer out) {
    finder.seek(
        block,
        filters,
        (from, to, pending) -> {
          boolean whole = part.count() == 1;
          int start = whole ? from : part.start(from, to, part.index());
          int end = whole ? to : part.start(from, to, part.index() + 1);
          readRange(block, start, end, pending, tags, out);
        });
    worked(ROWS_PER_BLOCK);
  }

  private void readRange(
      Block block, int from, int to, int pending, @Nullable Tags tags, Gatherer out) {
    for (int at = from; at < to && !sink.full(); ) {
      int count = Math.min(to - at, Block.ZONE_ROWS - at % Block.ZONE_ROWS);
      int open =
          count < MIN_ZONE_ROWS ? pending : finder.judgeZone(block, at / Block.ZONE_ROWS, pending);
      if (open >= 0) {
        readZone(block, at, count, open, tags, out);
      }
      worked(open >= 0 ? count : 1);
      at += count;
    }
  }

  private void readZone(
      Block block, int from, int count, int pending, @Nullable Tags tags, Gatherer out) {
    out.rowsRead += count;
    int[] rows = finder.selected();
    int passed = pending == 0 ? count : finder.select(block, from, count, pending);
    if (tags != null) {
      passed = passed == count ? tags.select(from, count, rows) : tags.refine(rows, passed);
    }
    if (passed > 0) {
      out.add(block, from, passed == count ? null : rows, passed);
    }
  }

  private void worked(int rows) {
    unchecked += rows;
    if (unchecked >= ROWS_BETWEEN_CHECKS) {
      unchecked = 0;
      checkpoint.run();
    }
  }
}
