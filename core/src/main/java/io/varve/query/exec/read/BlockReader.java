package io.varve.query.exec.read;

import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.Scratch;
import io.varve.segment.TimeIndex;
import io.varve.segment.column.Block;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.RowRange;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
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
  private final BooleanSupplier checkpointDue;
  private int unchecked;
  private long uncheckedBytes;

  /**
   * A few rows from each of many zones wait here to be tested further and read together, so that
   * their cache misses overlap.
   */
  private final int[] rows;

  private int waiting;
  private int waitingFilters;

  /** One of several equal shares of every range, so that threads can divide a large block. */
  record Part(int index, int count) {
    static final Part WHOLE = new Part(0, 1);

    long of(long range) {
      return count == 1 ? range : RowRange.of(start(range, index), start(range, index + 1));
    }

    private int start(long range, int share) {
      return RowRange.from(range) + (int) ((long) RowRange.size(range) * share / count);
    }
  }

  BlockReader(
      RowFinder finder,
      Scratch scratch,
      RowSink sink,
      Runnable checkpoint,
      BooleanSupplier checkpointDue) {
    this.checkpointDue = checkpointDue;
    this.finder = finder;
    rows = scratch.ints();
    this.sink = sink;
    this.checkpoint = checkpoint;
  }

  /** How many rows are left to look at after seeking. */
  long cost(Block block, int filters) {
    long cost = 0;
    for (int i = finder.seek(block, filters) - 1; i >= 0; i--) {
      cost += RowRange.size(finder.range(i));
    }
    return cost;
  }

  void read(Block block, int filters, Part part, @Nullable Tags tags, Gatherer out) {
    int ranges = finder.seek(block, filters);
    for (int i = 0; i < ranges; i++) {
      long range = part.of(finder.range(i));
      readRange(block, RowRange.from(range), RowRange.to(range), finder.pending(i), tags, out);
    }
    worked(ROWS_PER_BLOCK);
  }

  /** Reads the seconds that some of a block's times touch, where an index says that they lie. */
  void read(Block block, TimeIndex index, Span times, int filters, Part part, Gatherer out) {
    int pending = finder.bind(block, filters);
    int lastSecond = pending < 0 ? -1 : index.secondOf(times.high());
    for (int second = index.secondOf(times.low()); second <= lastSecond; second++) {
      long runs = part.of(index.runsOf(second));
      for (int run = RowRange.from(runs); run < RowRange.to(runs); run++) {
        readRun(block, index.start(run), index.length(run), pending, out);
      }
      readWaiting(block, null, out); // Waiting rows must ascend.
    }
    worked(ROWS_PER_BLOCK);
  }

  private void readRun(Block block, int from, int count, int pending, Gatherer out) {
    if (count >= MIN_ZONE_ROWS) {
      readRange(block, from, from + count, pending, null, out);
      return;
    }
    if (waiting + count > Cells.CAPACITY) {
      readWaiting(block, null, out);
      worked(Cells.CAPACITY);
    }
    for (int i = 0; i < count; i++) {
      rows[waiting + i] = from + i;
    }
    waiting += count;
    waitingFilters |= pending;
    out.rowsRead += count;
  }

  private void readRange(
      Block block, int from, int to, int pending, @Nullable Tags tags, Gatherer out) {
    boolean plain = tags == null || (to - from > tags.visible().length && !tags.hidesAny());
    for (int at = from; at < to && !sink.full(); ) {
      int count = Math.min(to - at, Block.ZONE_ROWS - at % Block.ZONE_ROWS);
      int open =
          count < MIN_ZONE_ROWS ? pending : finder.judgeZone(block, at / Block.ZONE_ROWS, pending);
      if (open >= 0) {
        int rest = readByTime(block, at, at + count, open, plain ? null : tags, out);
        if (rest < at + count) {
          readZone(block, rest, at + count - rest, open, plain ? null : tags, out);
        }
      }
      worked(open >= 0 ? count : 1);
      at += count;
    }
    readWaiting(block, plain ? null : tags, out);
  }

  /** Reads a zone's keys for as long as searching their times pays, and returns the next row. */
  private int readByTime(
      Block block, int from, int to, int pending, @Nullable Tags tags, Gatherer out) {
    int index = to - from < TimeRuns.MIN_ROWS ? -1 : finder.timeRangeAmong(pending);
    if (index < 0 || !TimeRuns.suits(block)) {
      return from;
    }
    int at = from;
    while (at < to) {
      int end = TimeRuns.endOfKey(block, at, to);
      // The first key may have begun in the zone before.
      if (end - at < TimeRuns.MIN_ROWS && at > from) {
        break;
      }
      long within = finder.timesWithin(block, at, end, index);
      if (RowRange.size(within) > 0) {
        int others = pending & ~(1 << index);
        readZone(block, RowRange.from(within), RowRange.size(within), others, tags, out);
      }
      at = end;
    }
    return at;
  }

  private void readZone(
      Block block, int from, int count, int pending, @Nullable Tags tags, Gatherer out) {
    out.rowsRead += count;
    int passed = finder.sift(block, from, count, pending);
    boolean whole = passed == count && finder.untested() == 0;
    if (whole || waiting + passed > Cells.CAPACITY) {
      readWaiting(block, tags, out);
    }
    if (whole) {
      passed = tags == null ? count : tags.select(from, count, rows);
      add(block, passed == count ? from : -1, passed, out);
    } else if (passed > 0) {
      finder.list(from, count, passed, rows, waiting);
      waiting += passed;
      waitingFilters |= finder.untested();
    }
  }

  private void readWaiting(Block block, @Nullable Tags tags, Gatherer out) {
    if (waiting == 0) {
      return;
    }
    int passed = finder.refine(block, rows, waiting, waitingFilters);
    passed = tags == null ? passed : tags.refine(rows, passed);
    waiting = 0;
    waitingFilters = 0;
    add(block, passed > 0 && rows[passed - 1] - rows[0] == passed - 1 ? rows[0] : -1, passed, out);
  }

  /** Adds the rows that follow {@code from}, or those listed if that is -1. */
  private void add(Block block, int from, int count, Gatherer out) {
    long most = count == 0 ? 0 : count * (out.bytesPerRow() + out.mostTextOfARow(block));
    if (most > Dictionary.BYTES_AT_ONCE) {
      addInPieces(block, from, count, out);
    } else if (count > 0) {
      out.add(block, from, from < 0 ? rows : null, count);
      uncheckedBytes += most;
    }
  }

  /**
   * For rows that are wide, or whose strings may be long. Each piece is paid for first, and then
   * let go.
   */
  private void addInPieces(Block block, int from, int count, Gatherer out) {
    for (int first = 0, end = 0; first < count && !sink.full(); first = end) {
      long bytes = 0;
      for (; end < count && bytes < Dictionary.BYTES_AT_ONCE; end++) {
        bytes += out.bytesPerRow() + out.textOf(block, from < 0 ? rows[end] : from + end);
      }
      sink.expect(bytes);
      int[] listed = from < 0 ? Arrays.copyOfRange(rows, first, end) : null;
      out.add(block, from < 0 ? from : from + first, listed, end - first);
      uncheckedBytes += bytes;
      worked(0);
    }
  }

  private void worked(int rows) {
    unchecked += rows;
    if (unchecked >= ROWS_BETWEEN_CHECKS
        || uncheckedBytes >= Dictionary.BYTES_AT_ONCE
        || checkpointDue.getAsBoolean()) {
      unchecked = 0;
      uncheckedBytes = 0;
      checkpoint.run();
    }
  }
}
