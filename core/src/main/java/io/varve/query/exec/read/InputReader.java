package io.varve.query.exec.read;

import io.varve.query.exec.kernel.Workspace;
import io.varve.query.exec.read.BlockReader.Part;
import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import io.varve.segment.RowSet;
import io.varve.segment.TimeIndex;
import io.varve.segment.bytes.WantedPages;
import io.varve.segment.column.Block;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupSet;
import io.varve.segment.rollup.RollupShape;
import it.unimi.dsi.fastutil.objects.Reference2ObjectArrayMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one scan's segments and blocks, each from the source that costs least. */
public final class InputReader {
  /** Strings that only passed through are forgotten once they take this much. */
  public static final long MAX_PASSING_STRING_BYTES = 4 << 20;

  /** An index gives rows a few at a time, which costs about this many times more for each. */
  private static final int INDEXED_SHARE = 8;

  private static final int TIME_FILTER = 1;
  private static final int[] NO_COLUMNS = {};
  private static final long INFINITY = Double.doubleToLongBits(Double.POSITIVE_INFINITY);

  private final ReadPlan plan;
  private final Workspace workspace;
  private final RowSink sink;
  private final @Nullable Span window;
  private final NumberFilter timeFilter = new NumberFilter(ExprShapes.TIME, Span.ALL);
  private final List<ValueFilter> valueFilters;
  private final List<ColumnFilter> all = new ArrayList<>(List.of(timeFilter));
  private final Prefetcher prefetcher = new Prefetcher();
  private final long slots;
  private final int slotColumn;

  /** The part of the query's list of keys that lies in the slots, if it has others too. */
  private final @Nullable ValueFilter ourKeys;

  /**
   * The bit of the filter that keeps to the slots, and of the whole list if that is part of one.
   */
  private final int slotFilter;

  private final int allKeysFilter;
  private final int filters;
  private final BlockReader reader;
  private final TimeCuts cuts;
  private final SegmentCover cover;
  private final SegmentCover.Spans readSpan = this::readSpan;
  private final Source raw;
  private final List<Source> projections = new ArrayList<>();
  private final Map<Reading, Gatherer> gatherers = new Reference2ObjectArrayMap<>();
  private Part part = Part.WHOLE;

  /** Raw rows, or all the projections of one shape, which may be of no use. */
  private final class Source {
    final @Nullable RollupShape shape;
    final @Nullable Reading reading;
    final int[] sumsBesideExtremes;
    @Nullable Gatherer gatherer;
    long rowsRead;
    private int @Nullable [] columns;

    Source(@Nullable RollupShape shape, @Nullable Reading reading) {
      this.shape = shape;
      this.reading = reading;
      this.sumsBesideExtremes =
          shape == null || reading == null ? NO_COLUMNS : reading.sumsBesideExtremes(shape);
    }

    /** What is read of the rows that seeking some keys finds. */
    int[] columnsBeside(ValueFilter keys) {
      if (columns == null) {
        int[] read = Objects.requireNonNull(reading).sources();
        int count = read.length;
        columns = Arrays.copyOf(read, count + valueFilters.size());
        for (ValueFilter filter : valueFilters) {
          if (filter.column != keys.column) {
            columns[count++] = filter.column;
          }
        }
        columns = Arrays.copyOf(columns, count);
      }
      return columns;
    }

    Gatherer gatherer() {
      if (gatherer == null) {
        gatherer =
            gatherers.computeIfAbsent(
                Objects.requireNonNull(reading), each -> new Gatherer(each, workspace, sink));
      }
      return gatherer;
    }
  }

  /** It reads the rows whose {@code keyColumn} lies in {@code slots}. See {@link #owed}. */
  public InputReader(ReadPlan plan, Workspace workspace, RowSink sink, int keyColumn, long slots) {
    this.plan = plan;
    this.workspace = workspace;
    this.sink = sink;
    Pushdown pushdown = plan.pushdown();
    window = pushdown.window(workspace.bindings());
    valueFilters = pushdown.filters(workspace.bindings());
    all.addAll(valueFilters);
    all.addAll(pushdown.otherFilters(workspace));
    CutoffFilter cutoff = plan.cutoffFor(sink);
    if (cutoff != null) {
      all.add(cutoff);
    }
    ValueFilter keys = slots == Slots.ALL ? null : filterOf(keyColumn);
    boolean restricted = keys == null ? slots != Slots.ALL : (keys.slots() & ~slots) != 0;
    // Other stores take the rest of a list, which then need not be looked up here.
    ourKeys = restricted && keys != null ? keys.within(slots) : null;
    allKeysFilter = ourKeys == null ? 0 : 1 << all.indexOf(keys);
    slotColumn = restricted && ourKeys == null ? keyColumn : -1;
    this.slots = slots;
    slotFilter = restricted ? 1 << all.size() : 0;
    if (restricted) {
      all.add(ourKeys != null ? ourKeys : new SlotFilter(keyColumn, slots));
    }
    filters = (1 << all.size()) - 1;
    reader =
        new BlockReader(
            new RowFinder(all, workspace.scratch()),
            workspace.scratch(),
            sink,
            this::checkpoint,
            this::stringsPiledUp);
    cuts = new TimeCuts(plan.timeUses(), workspace.bindings());
    cover = new SegmentCover(cuts, this::canRead);
    raw = new Source(null, plan.raw());
  }

  /** Reads a segment's rows within the {@code useful} times, or one of several parts of them. */
  public void read(RowSet segment, Span useful, int partIndex, int parts) {
    part = parts == 1 ? Part.WHOLE : new Part(partIndex, parts);
    cover(segment, useful, readSpan);
  }

  /** Reads a span that {@link #cover} gave to a rollup, or one of several parts of it. */
  public void read(RollupSet set, Rollup rollup, Span span, int partIndex, int parts) {
    part = parts == 1 ? Part.WHOLE : new Part(partIndex, parts);
    readSpan(set, rollup, span.low(), span.high());
  }

  private void readSpan(RollupSet set, @Nullable Rollup rollup, long first, long last) {
    Source source = sourceOf(rollup);
    Gatherer out = source.gatherer();
    boolean allAlike = plan.fast() && cuts.after(first) > last;
    out.standIn(rollup != null || allAlike ? first : Long.MIN_VALUE, allAlike);
    int active = filtersFor(set, rollup, first, last);
    long before = out.rowsRead;
    TimeIndex index = rollup == null ? indexFor((RowSet) set, first, last) : null;
    if (index == null) {
      reader.read(blockOf(set, rollup), active, part, null, out);
    } else {
      reader.read(blockOf(set, rollup), index, new Span(first, last), active, part, out);
    }
    source.rowsRead += out.rowsRead - before;
  }

  private static Block blockOf(RollupSet set, @Nullable Rollup rollup) {
    return rollup == null ? ((RowSet) set).raw() : rollup;
  }

  /** The index, if some times are a small part of the rows and no filter narrows the keys. */
  private @Nullable TimeIndex indexFor(RowSet segment, long first, long last) {
    TimeIndex index = segment.timeIndex();
    if (index == null || !plan.fast() || filterOf(segment.raw().sortColumn(0)) != null) {
      return null;
    }
    return index.rowsAround(first, last) <= segment.raw().rows() / INDEXED_SHARE ? index : null;
  }

  private @Nullable ValueFilter filterOf(int column) {
    for (int i = 0; i < valueFilters.size(); i++) {
      if (valueFilters.get(i).column == column) {
        return valueFilters.get(i);
      }
    }
    return null;
  }

  /** The filter on what a block is sorted by, if readers share its rows by their slots. */
  private @Nullable ValueFilter keysSoughtIn(Block block) {
    int column = block.sortColumn(0);
    return ourKeys != null && ourKeys.column == column ? ourKeys : filterOf(column);
  }

  private boolean canRead(RollupSet set, Rollup rollup) {
    Source source = sourceOf(rollup);
    RollupShape shape = rollup.shape();
    boolean tellsSlots =
        set.hasOneReader()
            || ((slots & set.slots() & ~shape.slots()) == 0
                && (slotColumn < 0 || shape.has(slotColumn) || hasOnlyOurSlots(set, rollup)));
    if (source.reading == null || !tellsSlots) {
      return false;
    }
    // A projection takes a NaN with a sign for the least value. Its sum is a NaN without one.
    for (int sum : source.sumsBesideExtremes) {
      if (rollup.type(sum) == ColumnType.DOUBLE && rollup.max(sum) > INFINITY) {
        return false;
      }
    }
    int minKeyRows = rollup.scope().minKeyRows();
    if (minKeyRows == 0) {
      return true;
    }
    ValueFilter keys = keysSoughtIn(rollup);
    return keys != null
        && keys.isExact()
        && keys.passesOnlyKeysWith(minKeyRows, ((RowSet) set).raw());
  }

  public void read(Block block, @Nullable Tags tags) {
    // Only a table's rows are sorted. Fresh ones mostly lie between two cuts, and their times then
    // need not be read.
    boolean timed = plan.usesProjections() && block.rows() > 0 && block.sortColumn(0) >= 0;
    long first = timed ? block.min(ExprShapes.TIME) : Long.MIN_VALUE;
    boolean allAlike = timed && cuts.after(first) > block.max(ExprShapes.TIME);
    raw.gatherer().standIn(allAlike ? first : Long.MIN_VALUE, allAlike);
    reader.read(block, filtersForWindow(), Part.WHOLE, tags, raw.gatherer());
  }

  /**
   * Warms the processor's cache for segments that are about to be read. It helps only a query on
   * one key.
   */
  public void prefetch(List<? extends RowSet> segments) {
    if (segments.isEmpty() || !hasEquality()) {
      return;
    }
    prefetcher.touchObjects(segments);
    List<Prefetcher.Target> targets = new ArrayList<>(segments.size());
    SegmentCover.Spans collect =
        (set, rollup, _, _) -> aimAt(blockOf(set, rollup), sourceOf(rollup), targets);
    for (RowSet segment : segments) {
      cover(segment, Span.ALL, collect);
    }
    prefetcher.touch(targets);
  }

  /** The same for blocks that are read as they are. */
  public void prefetchBlocks(List<? extends Block> blocks) {
    if (hasEquality()) {
      List<Prefetcher.Target> targets = new ArrayList<>(blocks.size());
      for (Block block : blocks) {
        aimAt(block, block instanceof Rollup rollup ? sourceOf(rollup) : raw, targets);
      }
      prefetcher.touch(targets);
    }
  }

  private boolean hasEquality() {
    for (ValueFilter filter : valueFilters) {
      if (filter.isEquality()) {
        return true;
      }
    }
    return ourKeys != null && ourKeys.isEquality();
  }

  private void aimAt(Block block, Source source, List<Prefetcher.Target> targets) {
    ValueFilter keys = keysSoughtIn(block);
    if (keys != null && keys.isEquality() && source.reading != null) {
      targets.add(new Prefetcher.Target(block, keys, source.columnsBeside(keys)));
    }
  }

  /** See {@link ValueFilter#cells}. */
  public @Nullable BitSet cellsOf(int keyColumn) {
    ValueFilter keys = filterOf(keyColumn);
    return keys == null ? null : keys.cells();
  }

  /**
   * Adds the pages that reading some times would touch. See {@link PageFinder}.
   *
   * @param anyValues whether to add those for all other constants too, apart from the window's
   */
  public void want(RollupSet set, Span times, boolean anyValues, WantedPages pages) {
    if (set instanceof RowSet rows && !canChooseAmong(rows, pages)) {
      return;
    }
    cover(
        set,
        times,
        (_, rollup, first, last) -> {
          int active = filtersFor(set, rollup, first, last);
          List<ColumnFilter> used = new ArrayList<>();
          for (int i = 0; i < all.size(); i++) {
            // Another lane, which has found less, may be the one to read.
            if ((active >>> i & 1) != 0 && !(all.get(i) instanceof CutoffFilter)) {
              used.add(all.get(i));
            }
          }
          boolean allAlike = plan.fast() && cuts.after(first) > last;
          IntStream columns =
              IntStream.of(Objects.requireNonNull(sourceOf(rollup).reading).sources())
                  .filter(column -> column != ExprShapes.TIME || !allAlike);
          if (anyValues) {
            blockOf(set, rollup).wantAllKeys(pages);
            used.retainAll(List.of(timeFilter));
            columns =
                IntStream.concat(
                    columns, plan.pushdown().columns().stream().mapToInt(Integer::intValue));
          }
          PageFinder.find(blockOf(set, rollup), used, columns, pages);
        });
  }

  /** {@link #canRead} looks keys up in the raw rows, if a rollup leaves out small ones. */
  private boolean canChooseAmong(RowSet set, WantedPages pages) {
    for (Rollup rollup : set.projections()) {
      ValueFilter keys = rollup.scope().minKeyRows() == 0 ? null : keysSoughtIn(rollup);
      if (keys != null && keys.isExact()) {
        return PageFinder.wantKeys(set.raw(), keys, pages);
      }
    }
    return true;
  }

  /** How many rows reading a segment would look at. */
  public long cost(RowSet segment, Span times) {
    long[] rows = {0};
    cover(
        segment, times, (_, rollup, first, last) -> rows[0] += cost(segment, rollup, first, last));
    return rows[0];
  }

  /** The same for a span that {@link #cover} gave. */
  public long cost(RollupSet set, @Nullable Rollup rollup, long first, long last) {
    TimeIndex index = rollup == null ? indexFor((RowSet) set, first, last) : null;
    return index != null
        ? (long) INDEXED_SHARE * index.rowsAround(first, last)
        : reader.cost(blockOf(set, rollup), filtersFor(set, rollup, first, last));
  }

  public long cost(Block block) {
    return reader.cost(block, filtersForWindow());
  }

  /** Divides the {@code useful} times of the window among the rollups and the raw rows. */
  public void cover(RollupSet segment, Span useful, SegmentCover.Spans spans) {
    long first = Math.max(useful.low(), segment.minTime());
    long last = Math.min(useful.high(), segment.maxTime());
    if (window != null) {
      first = Math.max(first, window.low());
      last = Math.min(last, window.high());
    }
    if (first > last) {
      return;
    }
    // A row's slot may depend on its exact time, which projections lack.
    if (plan.usesProjections() && slotColumn != ExprShapes.TIME) {
      cover.cover(segment, first, last, spans);
    } else {
      spans.accept(segment, null, first, last);
    }
  }

  /** Aims the time filter at a span, and returns the filters that its rows need. */
  private int filtersFor(RollupSet set, @Nullable Rollup rollup, long first, long last) {

    int needed = owed(set, rollup);
    if (first == set.minTime() && last == set.maxTime()) {
      return needed & ~TIME_FILTER;
    }
    long grain = rollup == null ? 1 : rollup.shape().grainMillis();
    timeFilter.setRange(first - Math.floorMod(first, grain), last);
    return needed;
  }

  /**
   * The filters that pass the rows which this reader owes of a set. Only this decides whether the
   * slots apply, and the query's own filters are never changed for them.
   */
  private int owed(RollupSet set, @Nullable Rollup rollup) {
    boolean whole = set.hasOneReader() || (ourKeys == null && hasOnlyOurSlots(set, rollup));
    return whole ? filters & ~slotFilter : inOurSlots();
  }

  private int inOurSlots() {
    return filters & ~allKeysFilter;
  }

  private boolean hasOnlyOurSlots(RollupSet set, @Nullable Rollup rollup) {
    return (set.slots() & (rollup == null ? Slots.ALL : rollup.shape().slots()) & ~slots) == 0;
  }

  private int filtersForWindow() {
    if (window == null) {
      return inOurSlots() & ~TIME_FILTER;
    }
    timeFilter.setRange(window.low(), window.high());
    return inOurSlots();
  }

  private Source sourceOf(@Nullable Rollup rollup) {
    return rollup == null ? raw : sourceOf(rollup.shape());
  }

  @SuppressWarnings("ReferenceEquality") // Equal shapes are one object.
  private Source sourceOf(RollupShape shape) {
    for (int i = 0; i < projections.size(); i++) {
      if (projections.get(i).shape == shape) {
        return projections.get(i);
      }
    }
    projections.add(new Source(shape, plan.of(shape)));
    return projections.getLast();
  }

  private boolean stringsPiledUp() {
    return workspace.strings().bytes() > MAX_PASSING_STRING_BYTES;
  }

  private void checkpoint() {
    if (stringsPiledUp()) {
      flush();
      workspace.strings().forget();
    }
    if (sink.crowded()) {
      flush();
      sink.setGroupsAside();
    }
    sink.checkLimits();
  }

  /** Sends on the rows that are waiting for their batch to fill. */
  public void flush() {
    gatherers.values().forEach(Gatherer::flush);
  }

  /** The raw rows looked at so far. */
  public long rawRows() {
    return raw.gatherer == null ? 0 : raw.gatherer.rowsRead;
  }

  /** Tells how many rows were looked at in each shape of projection that was used. */
  public void forEachProjection(ObjLongConsumer<RollupShape> consumer) {
    for (Source source : projections) {
      if (source.shape != null && source.gatherer != null) {
        consumer.accept(source.shape, source.rowsRead);
      }
    }
  }
}
