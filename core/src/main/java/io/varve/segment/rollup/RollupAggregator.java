package io.varve.segment.rollup;

import io.varve.schema.ColumnType;
import io.varve.schema.Projection;
import io.varve.schema.Slots;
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
 * ones stay in the processor's cache. A key with very many rows has too many groups for that, so it
 * takes two passes, with {@link GroupRanks}.
 */
final class RollupAggregator {
  private static final int STEP_ROWS = 2 * Block.ZONE_ROWS;
  private static final int FINISH_FROM_GROUPS = 1024;

  /** The groups of fewer rows of one key stay in the cache when they are hashed. */
  private static final int LEAST_RANKED_ROWS = 1 << 14;

  private final Block block;
  private final long grain;
  private final List<Integer> named;

  /** The block's columns behind those that are {@link #named}. */
  private final List<Integer> groupedBy;

  private final List<Integer> measures;
  private final boolean extremes;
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
  private int indexCapacity;
  private @Nullable GroupRanks ranks;

  /** What the keys after the first take of a packed word. */
  private final int innerBits;

  private final List<long[][]> finishedKeys = new ArrayList<>();
  private final List<long[]> finishedSizes = new ArrayList<>();
  private int groups;
  private int rowsRead;
  private @Nullable Vector sizes;
  private @Nullable Vector firstKey;

  /**
   * Nothing is read before {@link #addUp}. It takes over a scope of a budget.
   *
   * @param extremes whether raw rows' measures get a min and a max
   */
  RollupAggregator(
      Block block,
      long grain,
      List<Integer> groupedBy,
      List<Integer> measures,
      boolean extremes,
      HeapBudget budget) {
    this.extremes = extremes;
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
    innerBits = new KeyPacking(keys.subList(1, keys.size()), 0).bits();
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
        : new MeasureTotals(block, measure, extremes);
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

  /** The same for some ascending {@link RowRange ranges}, of which no two share a key. */
  boolean addUp(long[] ranges, long maxGroups) {
    int leader = groupedBy.getFirst();
    boolean keyLeads = !coarsens(leader) && leader == block.sortColumn(0);
    int least = keyLeads ? leastRankedRows() : Integer.MAX_VALUE;
    for (long range : ranges) {
      int end = RowRange.to(range);
      for (int from = RowRange.from(range); from < end; ) {
        long large = nextKeyWith(least, from, end);
        if (!addHashed(from, RowRange.from(large), keyLeads, maxGroups)
            || (RowRange.size(large) > 0 && !addRanked(large, maxGroups))) {
          return false;
        }
        from = RowRange.to(large);
      }
    }
    finishHashedGroups();
    return true;
  }

  /** With fewer rows than its ranks have cells, a key would spend its time on empty ones. */
  private int leastRankedRows() {
    boolean suits =
        sieve == null
            && words.length == 1
            && innerBits <= GroupRanks.MAX_BITS
            && !followsSortOrder();
    return suits
        ? Math.max(LEAST_RANKED_ROWS, GroupRanks.cellsFor(innerBits) / 2)
        : Integer.MAX_VALUE;
  }

  /** The first key with so many rows in a range, or an empty range at their end. */
  private long nextKeyWith(int least, int from, int to) {
    int leader = groupedBy.getFirst();
    // Steps of that size cannot pass over such a key.
    for (long row = (long) from + least - 1; row < to; ) {
      int end = RowRange.endOfRun(block, leader, (int) row, to);
      int start =
          block.isNull(leader, (int) row)
              ? from
              : RowRange.firstAtLeast(
                  block, leader, RowRange.of(from, end), block.get(leader, (int) row));
      if (end - start >= least) {
        return RowRange.of(start, end);
      }
      row = (long) end + least - 1;
    }
    return RowRange.of(to, to);
  }

  private boolean addHashed(int start, int end, boolean keyLeads, long maxGroups) {
    for (int from = start, to; from < end; from = to) {
      int limit = Math.min(end, from + STEP_ROWS);
      boolean finishing = keyLeads && index.size() >= FINISH_FROM_GROUPS;
      to = finishing ? RowRange.endOfRun(block, groupedBy.getFirst(), from, limit) : limit;
      makeRoom(index.size() + to - from, true);
      pack(0, from, to - from);
      index.assign(words, to - from, rowGroups);
      addMeasures(from, to - from);
      rowsRead += to - from;
      if (groups + index.size() > maxGroups) {
        return false;
      }
      if (to < limit || (finishing && to == end)) {
        finishHashedGroups();
      }
    }
    return true;
  }

  /** Adds up and finishes all the rows of one key. */
  private boolean addRanked(long range, long maxGroups) {
    finishHashedGroups();
    if (ranks == null) {
      ranks = new GroupRanks(innerBits, budget);
    }
    int end = RowRange.to(range);
    int start = RowRange.from(range);
    ranks.makeRoom(end - start);
    for (int from = start; from < end; from += STEP_ROWS) {
      int count = Math.min(STEP_ROWS, end - from);
      pack(1, from, count);
      ranks.mark(words[0], count, from - start);
    }
    int found = ranks.count();
    groups += found;
    rowsRead += RowRange.size(range);
    if (groups > maxGroups) {
      return false;
    }
    makeRoom(found, false);
    for (int from = start; from < end; from += STEP_ROWS) {
      int count = Math.min(STEP_ROWS, end - from);
      ranks.assign(from - start, count, rowGroups.ofRow);
      addMeasures(from, count);
    }
    takeForFinished(found);
    pack(0, start, 1);
    int[] order = new int[found];
    Arrays.setAll(order, group -> group);
    finish(new long[][] {ranks.drain(words[0][0] & -1L << innerBits)}, order);
    return true;
  }

  /** Packs some rows' keys, from one of them on, into {@link #words}. */
  private void pack(int firstKey, int from, int count) {
    for (long[] word : words) {
      Arrays.fill(word, 0, count, 0);
    }
    for (int key = firstKey; key < keys.size(); key++) {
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
  }

  private void addMeasures(int from, int count) {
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

  private void makeRoom(int openGroups, boolean hashed) {
    if (openGroups <= (hashed ? indexCapacity : openSizes.length)) {
      return;
    }
    // Ranked groups are known at once, and need no room to grow.
    int indexed = hashed ? 1 << Bits.needed(openGroups - 1L) : indexCapacity;
    int capacity = Math.max(Math.max(openGroups, indexed), openSizes.length);
    long bytesPerGroup = Long.BYTES + totals.stream().mapToLong(Totals::bytesPerOpenGroup).sum();
    // Twice, for the arrays that are outgrown, and since the collector rounds large ones up.
    openBudget.resize(2 * (capacity * bytesPerGroup + (long) indexed * index.bytesPerGroup()));
    if (indexed > indexCapacity) {
      index.grow(indexed);
      indexCapacity = indexed;
    }
    if (capacity > openSizes.length) {
      openSizes = Arrays.copyOf(openSizes, capacity);
      totals.forEach(measure -> measure.grow(capacity));
    }
  }

  private void finishHashedGroups() {
    if (index.size() == 0) {
      return;
    }
    takeForFinished(index.size());
    int[] order = index.order();
    finish(index.drain(order), order);
    groups += order.length;
    if (sieve != null) {
      sieve.clear();
    }
  }

  private void takeForFinished(int count) {
    long bytesPerGroup =
        (words.length + 1L) * Long.BYTES
            + totals.stream().mapToLong(Totals::bytesPerFinishedGroup).sum();
    budget.take(count * bytesPerGroup);
  }

  private void finish(long[][] sortedKeys, int[] order) {
    finishedKeys.add(sortedKeys);
    finishedSizes.add(Vector.take(openSizes, order));
    Arrays.fill(openSizes, 0, order.length, 0);
    totals.forEach(measure -> measure.finish(order));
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
    return new RollupRows(
        RollupShape.of(grain, named, lanes.measures, extremes, Slots.ALL), lanes.vectors);
  }

  /** The groups' columns, their sizes, and then the {@link Totals#lanes} of each measure. */
  record Lanes(List<Integer> measures, List<Vector> vectors) {}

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
    return new Lanes(kept, lanes);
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
