package io.varve.query.exec.group;

import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.Scratch;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The group of each row of a batch.
 *
 * <p>Rows often arrive sorted by their keys. A run of equal keys is then looked up once, and counts
 * and sums are added once for the run. No step branches on the data, since runs are too uneven for
 * the processor to predict.
 */
final class GroupsOfRows {
  static final int[] EVERY_ROW = IntStream.rangeClosed(0, Cells.CAPACITY).toArray();

  /** After a large batch without runs, this many batches are not searched for any. */
  private static final int PAUSE_BATCHES = 7;

  /** Fewer lookups don't repay the passes that a {@link DirectIndex} makes over the batch. */
  private static final int MIN_DIRECT_LOOKUPS = 48;

  /** A whole batch of values below this cannot overflow a long. */
  private static final long SAFE_MAGNITUDE = (1L << 62) / Cells.CAPACITY;

  private final @Nullable DirectIndex direct;
  private final int[] starts;
  private final int[] groupOfRun;
  private final int[] groupOfRow;
  private final long[] work;
  private int rows;
  private int runs;
  private boolean expanded;
  private int pause;

  /** Without {@code direct}, it takes no shortcut: each row is looked up in the table. */
  GroupsOfRows(Scratch scratch, @Nullable DirectIndex direct) {
    this.direct = direct;
    starts = scratch.ints();
    groupOfRun = scratch.ints();
    groupOfRow = scratch.ints();
    work = scratch.cells().values;
  }

  /** Call when the table is cleared. */
  void clear() {
    if (direct != null) {
      direct.clear();
    }
  }

  /** Says that so many rows are about to come. */
  void expect(int count) {
    if (direct != null) {
      direct.expect(count);
    }
  }

  /** Puts every row in group 0. */
  void assignAll(int count) {
    rows = count;
    runs = 1;
    starts[0] = 0;
    starts[1] = count;
    groupOfRun[0] = 0;
    expanded = false;
  }

  /** Words before {@code firstVarying} are known to be the same in all rows. */
  void assign(GroupTable table, long[][] words, int firstVarying, int count) {
    rows = count;
    runs = 0;
    if (pause > 0) {
      pause--;
    } else if (direct != null) {
      int found = findRuns(words, firstVarying);
      runs = 4 * found <= 3 * count ? found : 0;
      pause = runs == 0 && count > Cells.CAPACITY / 2 ? PAUSE_BATCHES : 0;
    }
    expanded = runs == 0;
    int[] looked = expanded ? EVERY_ROW : starts;
    int lookups = expanded ? count : runs;
    int[] out = expanded ? groupOfRow : groupOfRun;
    if (direct != null
        && (lookups >= MIN_DIRECT_LOOKUPS || !table.isHashed())
        && direct.prepare(table, words, firstVarying, count)) {
      direct.number(table, words, looked, lookups, out);
    } else {
      table.number(words, looked, lookups, out);
    }
  }

  private int findRuns(long[][] words, int firstVarying) {
    long[] last = words[words.length - 1];
    for (int row = 1; row < rows; row++) {
      work[row] = last[row] ^ last[row - 1];
    }
    for (int position = firstVarying; position < words.length - 1; position++) {
      long[] column = words[position];
      for (int row = 1; row < rows; row++) {
        work[row] |= column[row] ^ column[row - 1];
      }
    }
    starts[0] = 0;
    int found = 1;
    for (int row = 1; row < rows; row++) {
      starts[found] = row;
      found += (int) ((work[row] | -work[row]) >>> 63);
    }
    starts[found] = rows;
    return found;
  }

  int rows() {
    return rows;
  }

  /** How many runs there are, or 0 if rows were assigned one by one. */
  int runs() {
    return runs;
  }

  /** Where each run starts, and then the row count. */
  int[] starts() {
    return starts;
  }

  int[] groupOfRun() {
    return groupOfRun;
  }

  int[] groupOfRow() {
    if (!expanded) {
      for (int run = 0; run < runs; run++) {
        Arrays.fill(groupOfRow, starts[run], starts[run + 1], groupOfRun[run]);
      }
      expanded = true;
    }
    return groupOfRow;
  }

  /** The caller assigns {@code count} rows one by one, by filling the returned array. */
  int[] assignByHand(int count) {
    rows = count;
    runs = 0;
    expanded = true;
    return groupOfRow;
  }

  /**
   * The sum of each run's values, valid until the next call; or null if there are no runs, or if a
   * value is so large that a sum might have wrapped.
   */
  long @Nullable [] sumsOfRuns(long[] values) {
    if (runs == 0) {
      return null;
    }
    long total = 0;
    long magnitudes = 0;
    for (int row = 0; row < rows; row++) {
      long value = values[row];
      magnitudes |= value + SAFE_MAGNITUDE;
      total += value;
      work[row] = total;
    }
    if (Long.compareUnsigned(magnitudes, 2 * SAFE_MAGNITUDE) >= 0) {
      return null;
    }
    long before = 0;
    for (int run = 0; run < runs; run++) {
      long after = work[starts[run + 1] - 1];
      work[run] = after - before;
      before = after;
    }
    return work;
  }
}
