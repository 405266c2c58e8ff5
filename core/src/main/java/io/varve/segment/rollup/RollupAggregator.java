package io.varve.segment.rollup;

import io.varve.schema.ColumnType;
import io.varve.schema.Projection;
import io.varve.segment.bytes.Bits;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.Block;
import io.varve.segment.column.Chunk;
import io.varve.segment.column.RowRange;
import io.varve.segment.column.Vector;
import io.varve.segment.sort.KeyPacking;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Groups a sorted block's rows by time bucket and dimensions, and adds up their measures, in one
 * pass. If the block's key leads the groups, they are finished every few keys, so that the open
 * ones stay in the processor's cache.
 */
final class RollupAggregator {
  private static final int STEP_ROWS = 2 * Block.ZONE_ROWS;
  private static final int FINISH_FROM_GROUPS = 1024;

  private final Block block;
  private final long grain;
  private final List<Integer> named;

  /** The block's columns behind those that are {@link #named}. */
  private final List<Integer> groupedBy;

  private final List<Integer> measures;
  private final List<KeyPacking.Key> keys;
  private final KeyPacking packing;
  private final GroupIndex index;
  private final List<Totals> totals;
  private final HeapBudget budget;
  private final HeapBudget openBudget;

  private final Chunk chunk;
  private final @Nullable SampleSieve sieve;
  private final long[][] words;
  private final RowGroups rowGroups;
  private long[] openSizes = {};

  private final List<long[][]> finishedKeys = new ArrayList<>();
  private final List<long[]> finishedSizes = new ArrayList<>();
  private int groups;
  private int rowsRead;
  private @Nullable Vector sizes;
  private @Nullable Vector firstKey;

  /** Nothing is read before {@link #addUp}. It takes over a scope of a budget. */
  RollupAggregator(
      Block block, long grain, List<Integer> groupedBy, List<Integer> measures, HeapBudget budget) {
    this.block = block;
    this.grain = grain;
    named = groupedBy;
    this.groupedBy =
        block instanceof Rollup ? groupedBy : groupedBy.stream().map(Projection::sourceOf).toList();
    this.measures = measures;
    this.budget = budget;
    openBudget = budget.scope();
    int last = this.groupedBy.getLast();
    sieve =
        Projection.isSample(named.getLast())
            ? new SampleSieve(block.type(last), block.dictionary(last), budget.scope())
            : null;
    keys = this.groupedBy.stream().map(this::keyOf).toList();
    packing = new KeyPacking(keys, 0);
    index = new GroupIndex(packing.words(), followsSortOrder());
    totals = measures.stream().map(this::totalsOf).toList();
    int step = Math.min(block.rows(), STEP_ROWS);
    chunk = new Chunk(step);
    words = new long[packing.words()][step];
    rowGroups = new RowGroups(step);
  }

  /** The measures of a rollup are its aggregates. */
  private Totals totalsOf(int measure) {
    return block instanceof Rollup finer
        ? new CombinedTotals(finer, measure)
        : new MeasureTotals(block, measure);
  }

  /** Time counts grains since the epoch. */
  private KeyPacking.Key keyOf(int column) {
    long unit = column == 0 ? grain : 1;
    return new KeyPacking.Key(
        block.type(column),
        Math.floorDiv(block.min(column), unit),
        Math.floorDiv(block.max(column), unit),
        block.hasNulls(column) || (sieve != null && column == groupedBy.getLast()));
  }

  /** Whether rows that differ in a column may share a group. */
  private boolean coarsens(int column) {
    return column == 0
        && !(block instanceof Rollup rollup && rollup.shape().grainMillis() == grain);
  }

  private boolean followsSortOrder() {
    int varying = keys.size();
    while (varying > 0 && keys.get(varying - 1).isConstant()) {
      varying--;
    }
    for (int key = 0; key < varying; key++) {
      int column = groupedBy.get(key);
      // Rows that share a grain are in order of time, and of nothing after it.
      if (column != block.sortColumn(key) || (coarsens(column) && key + 1 < varying)) {
        return false;
      }
    }
    return true;
  }

  /** Reads all rows, or gives up and returns false once they make more groups than given. */
  boolean addUp(long maxGroups) {
    return addUp(new long[] {RowRange.of(0, block.rows())}, maxGroups);
  }

  /** The same for some ascending {@link RowRange ranges} of whole keys. */
  boolean addUp(long[] ranges, long maxGroups) {
    int leader = groupedBy.getFirst();
    boolean keyLeads = !coarsens(leader) && leader == block.sortColumn(0);
    for (long range : ranges) {
      for (int from = RowRange.from(range), to; from < RowRange.to(range); from = to) {
        int limit = Math.min(RowRange.to(range), from + STEP_ROWS);
        boolean finishing = keyLeads && index.size() >= FINISH_FROM_GROUPS;
        to = finishing ? RowRange.endOfRun(block, leader, from, limit) : limit;
        add(from, to - from);
        rowsRead += to - from;
        if (groups + index.size() > maxGroups) {
          return false;
        }
        if (to < limit || (finishing && to == RowRange.to(range))) {
          finishOpenGroups();
        }
      }
    }
    if (index.size() > 0) {
      finishOpenGroups();
    }
    return true;
  }

  private void add(int from, int count) {
    makeRoom(index.size() + count);
    for (long[] word : words) {
      Arrays.fill(word, 0, count, 0);
    }
    for (int key = 0; key < keys.size(); key++) {
      if (!keys.get(key).isConstant()) {
        chunk.load(block, groupedBy.get(key), from, count);
        if (groupedBy.get(key) == 0) {
          toGrains(chunk.values, count);
        }
        if (sieve != null && key == keys.size() - 1) {
          sieve.sift(chunk, words);
        }
        packing.pack(key, chunk, words);
      }
    }
    index.assign(words, count, rowGroups);
    rowGroups.count(count, openSizes);
    for (int measure = 0; measure < totals.size(); measure++) {
      chunk.load(block, measures.get(measure), from, count);
      totals.get(measure).add(chunk, rowGroups);
    }
  }

  private void toGrains(long[] times, int count) {
    long current = 0;
    for (int row = 0; row < count; row++) {
      // Neighbours mostly share a grain, which spares the division.
      if (Long.compareUnsigned(times[row] - current * grain, grain) >= 0) {
        current = Math.floorDiv(times[row], grain);
      }
      times[row] = current;
    }
  }

  private void makeRoom(int openGroups) {
    if (openGroups > openSizes.length) {
      int capacity = 1 << Bits.needed(openGroups - 1L);
      long bytesPerGroup =
          index.bytesPerGroup()
              + Long.BYTES
              + totals.stream().mapToLong(Totals::bytesPerOpenGroup).sum();
      // Twice, for the arrays that are outgrown, and since the collector rounds large ones up.
      openBudget.resize(2L * capacity * bytesPerGroup);
      index.grow(capacity);
      openSizes = Arrays.copyOf(openSizes, capacity);
      totals.forEach(measure -> measure.grow(capacity));
    }
  }

  private void finishOpenGroups() {
    long bytesPerGroup =
        (words.length + 1L) * Long.BYTES
            + totals.stream().mapToLong(Totals::bytesPerFinishedGroup).sum();
    budget.take(index.size() * bytesPerGroup);
    int[] order = index.order();
    finishedKeys.add(index.drain(order));
    finishedSizes.add(Vector.take(openSizes, order));
    Arrays.fill(openSizes, 0, order.length, 0);
    totals.forEach(measure -> measure.finish(order));
    groups += order.length;
    if (sieve != null) {
      sieve.clear();
    }
  }

  /** Groups to rows, of those read so far. */
  double share() {
    return (double) (groups + index.size()) / Math.max(1, rowsRead);
  }

  /**
   * Groups to raw rows, for a query on one key, if keys are asked for as often as they occur. With
   * skew this is small even when most rows, those of the rare keys, are groups of their own.
   */
  double weightedShrink() {
    Vector key = firstKey();
    long[] rowsOfGroup = sizes().values();
    double rolled = 0;
    double raw = 0;
    double rows = 0;
    for (int first = 0, next = 1; first < groups; next++) {
      rows += (double) rowsOfGroup[next - 1];
      if (next == groups || !key.same(first, next)) {
        rolled += rows * (next - first);
        raw += rows * rows;
        rows = 0;
        first = next;
      }
    }
    return rolled / raw;
  }

  /** The rollup, leaving out any measure whose sum would not be exact. It may be asked once. */
  RollupRows rollup() {
    Lanes lanes = lanes();
    return new RollupRows(RollupShape.of(grain, named, lanes.measures), lanes.vectors);
  }

  /** The groups' columns, their sizes, and then the {@link Totals#lanes} of each measure. */
  record Lanes(int groups, List<Integer> measures, List<Vector> vectors) {
    static final int FIGURES = 4;

    /** For raw rows. */
    Vector of(int measure, int figure) {
      return vectors.get(groups + 1 + FIGURES * measures.indexOf(measure) + figure);
    }
  }

  /** The same, for measures that need not be a table's columns. */
  Lanes lanes() {
    List<Vector> lanes = new ArrayList<>(List.of(firstKey()));
    for (int key = 1; key < keys.size(); key++) {
      lanes.add(lane(key));
    }
    lanes.add(sizes());
    List<Integer> kept = new ArrayList<>();
    for (int measure = 0; measure < totals.size(); measure++) {
      if (totals.get(measure).isExact()) {
        kept.add(measures.get(measure));
        lanes.addAll(totals.get(measure).lanes(sizes()));
      }
    }
    return new Lanes(keys.size(), kept, lanes);
  }

  private Vector firstKey() {
    if (firstKey == null) {
      firstKey = lane(0);
    }
    return firstKey;
  }

  private Vector sizes() {
    if (sizes == null) {
      budget.take((long) groups * Long.BYTES); // Also covers each later join, one at a time.
      sizes = Vector.of(ColumnType.LONG, join(finishedSizes));
    }
    return sizes;
  }

  private Vector lane(int key) {
    boolean[] nulls = new boolean[keys.get(key).nullable() ? groups : 0];
    budget.take((long) groups * Long.BYTES + nulls.length);
    long[] values = new long[groups];
    int at = 0;
    for (long[][] piece : finishedKeys) {
      packing.unpack(key, piece, values, nulls, at);
      at += piece[0].length;
    }
    return new Vector(keys.get(key).type(), values, nulls, block.dictionary(groupedBy.get(key)));
  }

  /** Moves pieces into one array. */
  static long[] join(List<long[]> pieces) {
    long[] whole = new long[pieces.stream().mapToInt(piece -> piece.length).sum()];
    int at = 0;
    for (long[] piece : pieces) {
      System.arraycopy(piece, 0, whole, at, piece.length);
      at += piece.length;
    }
    pieces.clear();
    return whole;
  }
}
