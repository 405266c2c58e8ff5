package io.varve.segment.rollup;

import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which rollups a segment gets: the declared projections that shrink its rows, and two that
 * nobody declared, by key and by key and minute, where they shrink them a lot.
 */
public final class RollupChooser {
  /** Fewer rows are read faster than a rollup is chosen. */
  public static final int MIN_ROWS = 256;

  private static final double MAX_DECLARED_SHARE = 0.6;

  /** An implicit rollup holds every numeric column four times over, so it must be much shorter. */
  private static final double MAX_IMPLICIT_SHARE = 1.0 / 8;

  /** On the heap it costs no storage, and need only be quicker to read. */
  private static final double MAX_IMPLICIT_SHARE_ON_HEAP = 1.0 / 3;

  private static final int MAX_IMPLICIT_MEASURES = 32;

  /** With so many measures, grouping alone takes a small part of a rollup's time. */
  private static final int MANY_MEASURES = 3;

  /** The rollups of more rows mostly pay. */
  private static final int MAX_DOUBTFUL_ROWS = 1 << 17;

  private record Groups(long grain, List<Integer> groupedBy) {}

  private final TableSchema schema;
  private final Supplier<Block> rows;
  private final HeapBudget budget;
  private final Consumer<RollupRows> sink;

  private RollupChooser(
      TableSchema schema, Supplier<Block> rows, HeapBudget budget, Consumer<RollupRows> sink) {
    this.schema = schema;
    this.rows = rows;
    this.budget = budget;
    this.sink = sink;
  }

  /** Computes the rollups of sorted rows, one at a time. */
  public static void choose(
      TableSchema schema, Supplier<Block> rows, HeapBudget budget, Consumer<RollupRows> sink) {
    new RollupChooser(schema, rows, budget, sink).compute(MAX_IMPLICIT_SHARE, true);
  }

  /** The same, for rollups that are never stored. Those with fewest rows come first. */
  public static List<RollupRows> chooseForHeap(TableSchema schema, RowBatch batch) {
    List<RollupRows> rollups = new ArrayList<>();
    new RollupChooser(schema, () -> batch, HeapBudget.unlimited(), rollups::add)
        .compute(MAX_IMPLICIT_SHARE_ON_HEAP, false);
    rollups.sort(Comparator.comparingInt(RollupRows::rows));
    return rollups;
  }

  private void compute(double maxImplicitShare, boolean withSketches) {
    // The likely smallest come last, where a reader gets them with the table of contents.
    List<Projection> projections =
        new ArrayList<>(
            schema.projections().stream()
                .flatMap(Projection::parts)
                .filter(part -> withSketches || part.sketches().isEmpty())
                .toList());
    projections.sort(Comparator.comparingInt(each -> -each.dimensions().size()));
    Map<Groups, List<String>> declared = new LinkedHashMap<>();
    for (Projection each : projections) {
      declared.computeIfAbsent(groups(each), _ -> new ArrayList<>()).addAll(each.measures());
    }
    declared.forEach((groups, measures) ->
        offer(groups, numeric(measures.stream().mapToInt(schema::indexOf)), 1));
    for (Groups groups : implicitGroups()) {
      if (!declared.containsKey(groups) && !offer(groups, implicitMeasures(), maxImplicitShare)) {
        break; // The next one is finer still.
      }
    }
  }

  /** Hands on a rollup if it pays, and has at most a share of the raw rows. */
  private boolean offer(Groups groups, List<Integer> measures, double maxShare) {
    if (measures.size() >= MANY_MEASURES && failsByGroupsAlone(groups, maxShare)) {
      return false;
    }
    try (HeapBudget scope = budget.scope()) {
      RollupRows rollup = rollup(groups, measures, maxShare, scope);
      if (rollup != null) {
        sink.accept(rollup);
      }
      return rollup != null;
    }
  }

  /** It spares adding up the measures of few rows, only to find that they hardly shrink. */
  private boolean failsByGroupsAlone(Groups groups, double maxShare) {
    Block block = rows.get();
    if (block.rows() > MAX_DOUBTFUL_ROWS || Projection.isSample(groups.groupedBy().getLast())) {
      return false;
    }
    try (HeapBudget scope = budget.scope()) {
      var grouping =
          new RollupAggregator(block, groups.grain(), groups.groupedBy(), List.of(), true, scope);
      return !pays(grouping, (long) (maxShare * block.rows()));
    } catch (HeapBudget.Exceeded _) {
      return false;
    }
  }

  public static final ThreadLocal<Boolean> LEAN = ThreadLocal.withInitial(() -> false);

  private static boolean pays(RollupAggregator grouping, long maxGroups) {
    if (LEAN.get()) {
      return grouping.addUp(maxGroups) && grouping.share() <= 0.3;
    }
    return grouping.addUp(maxGroups)
        && (grouping.share() <= MAX_DECLARED_SHARE
            || grouping.weightedShrink() <= MAX_DECLARED_SHARE);
  }

  private @Nullable RollupRows rollup(
      Groups groups, List<Integer> measures, double maxShare, HeapBudget scope) {
    Block block = rows.get();
    RollupAggregator grouping =
        new RollupAggregator(block, groups.grain(), groups.groupedBy(), measures, true, scope);
    try {
      if (Projection.isSample(groups.groupedBy().getLast()) && grouping.addUp(block.rows())) {
        RollupRows sample = Samples.thinned(grouping.rollup());
        return sample.rows() <= MAX_DECLARED_SHARE * block.rows() ? sample : null;
      }
      return pays(grouping, (long) (maxShare * block.rows())) ? grouping.rollup() : null;
    } catch (HeapBudget.Exceeded tooLarge) {
      if (grouping.share() <= Math.min(maxShare, MAX_DECLARED_SHARE)) {
        throw tooLarge;
      }
      return null; // Splitting the segment would most likely not save this rollup either.
    }
  }

  private List<Groups> implicitGroups() {
    List<String> key = schema.clusterBy().stream().limit(1).toList();
    return Stream.of(schema.segmentGranularity(), Granularity.MINUTE)
        .map(granularity -> groups(new Projection(granularity, key, List.of())))
        .distinct()
        .toList();
  }

  private List<Integer> implicitMeasures() {
    List<Integer> all =
        numeric(
            IntStream.range(1, rows.get().width())
                .filter(column -> column != schema.keyColumn() && !schema.isDropped(column)));
    return all.subList(0, Math.min(all.size(), MAX_IMPLICIT_MEASURES));
  }

  private Groups groups(Projection projection) {
    long bucket = schema.segmentGranularity().millis();
    long grain = Math.min(projection.granularity().millis(), bucket);
    return new Groups(grain, projection.sortOrder(schema, grain < bucket));
  }

  private List<Integer> numeric(IntStream columns) {
    Block block = rows.get();
    return columns
        .distinct()
        .filter(column ->
            block.type(column) == ColumnType.LONG || block.type(column) == ColumnType.DOUBLE)
        .boxed()
        .toList();
  }
}
