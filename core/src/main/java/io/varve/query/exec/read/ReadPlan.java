package io.varve.query.exec.read;

import io.varve.query.exec.group.AggregateInput;
import io.varve.query.exec.kernel.Bindings;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.query.plan.TimeBuckets;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import io.varve.segment.rollup.RollupShape;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What can be decided about reading a stage's input before its constants are known. */
public final class ReadPlan {
  private final Select select;
  private final int width;
  private final boolean fast;
  private final Pushdown pushdown;
  private final Reading raw;
  private final TimeCuts.Uses timeUses;
  private final Map<RollupShape, Optional<Reading>> byShape = new ConcurrentHashMap<>();
  private final Map<List<Object>, Reading> byManner = new ConcurrentHashMap<>();

  /** Unless it is {@code fast}, the plan hands every raw row to the kernels. */
  public ReadPlan(Select select, int width, boolean fast) {
    this.select = select;
    this.width = width;
    this.fast = fast;
    pushdown = fast ? Pushdown.of(select.filter()) : Pushdown.none(select.filter());
    List<AggregateInput> inputs = select.aggregates().stream().map(AggregateInput::of).toList();
    raw = reading(inputs, IntUnaryOperator.identity());
    timeUses = new TimeCuts.Uses(exprs(inputs));
  }

  private List<Expr> exprs(List<AggregateInput> aggregates) {
    List<Expr> exprs = new ArrayList<>(select.groupBy());
    if (pushdown.residual() != null) {
      exprs.add(pushdown.residual());
    }
    aggregates.forEach(aggregate -> exprs.addAll(aggregate.exprs()));
    if (!select.grouped()) {
      exprs.addAll(select.outputs());
      select.order().stream().map(SortKey::expr).forEach(exprs::add);
    }
    return exprs;
  }

  private Reading reading(List<AggregateInput> aggregates, IntUnaryOperator sourceOf) {
    return Reading.of(
        exprs(aggregates),
        fast ? keys(aggregates) : List.of(),
        sourceOf,
        pushdown.residual(),
        aggregates);
  }

  /** See {@link Reading#keys}. A constant stands in for each aggregate but COUNT(DISTINCT). */
  private List<Expr> keys(List<AggregateInput> inputs) {
    List<Expr> keys = new ArrayList<>(select.groupBy());
    for (int i = 0; i < inputs.size(); i++) {
      Aggregate aggregate = select.aggregates().get(i);
      Expr value = inputs.get(i).value();
      boolean counted =
          aggregate.distinct()
              && aggregate.kind() == Aggregate.Kind.COUNT
              && inputs.get(i).filter() == null;
      keys.add(counted && value != null ? value : new Expr.Literal(Value.ofLong(0)));
    }
    return keys;
  }

  public Pushdown pushdown() {
    return pushdown;
  }

  /** Whether some key's strings go straight from a dictionary to the groups. */
  public boolean keepsAnyKey() {
    return raw.keptKeys() != 0;
  }

  /**
   * The filter for a top N of plain rows, if they are first sorted by a column, and not of doubles.
   */
  @Nullable CutoffFilter cutoffFor(RowSink sink) {
    if (!fast
        || select.grouped()
        || select.order().isEmpty()
        || select.limit() >= Integer.MAX_VALUE) {
      return null;
    }
    SortKey key = select.order().getFirst();
    Expr.ColumnRef column = ExprShapes.asColumn(key.expr());
    return column == null || column.type() == ColumnType.DOUBLE
        ? null
        : new CutoffFilter(column.index(), key, sink);
  }

  boolean fast() {
    return fast;
  }

  public Reading raw() {
    return raw;
  }

  TimeCuts.Uses timeUses() {
    return timeUses;
  }

  boolean usesProjections() {
    return fast && select.grouped() && !timeUses.exact();
  }

  /** What a rollup must hold to answer the stage, or null if none can. */
  public @Nullable RollupNeed need() {
    RollupNeed need =
        usesProjections() ? RollupNeed.of(pushdown, exprs(List.of()), select.aggregates()) : null;
    return need == null || of(need.shape(1, -1, Slots.ALL)) == null ? null : need;
  }

  /** The widths of time by which the stage groups or filters. */
  public List<TimeBuckets> floors() {
    return timeUses.buckets();
  }

  /** Whether a rollup of some shape can answer the stage, where its grain fits. */
  public boolean canRead(RollupShape shape) {
    return usesProjections() && of(shape) != null;
  }

  /** Gives the first of the stage's {@link TimeCuts} after a time. For one thread. */
  public LongUnaryOperator timeCuts(Bindings bindings) {
    return new TimeCuts(timeUses, bindings)::after;
  }

  /** How to read projections of a shape, or null if they lack something that the stage needs. */
  @Nullable Reading of(RollupShape shape) {
    return byShape.computeIfAbsent(shape, this::rewrite).orElse(null);
  }

  private Optional<Reading> rewrite(RollupShape shape) {
    RollupRewriter rewriter = new RollupRewriter(shape, width);
    if (!pushdown.columns().stream().allMatch(shape::has)
        || !exprs(List.of()).stream().allMatch(rewriter::readsOnlyDimensions)) {
      return Optional.empty();
    }
    List<AggregateInput> inputs = new ArrayList<>();
    for (Aggregate aggregate : select.aggregates()) {
      AggregateInput input = rewriter.rewrite(aggregate);
      if (input == null) {
        return Optional.empty();
      }
      inputs.add(input);
    }
    Reading reading = reading(inputs, rewriter::sourceOf);
    // Shapes that are read alike share their batches and kernels.
    List<Object> manner = List.of(inputs, IntStream.of(reading.sources()).boxed().toList());
    return Optional.of(byManner.computeIfAbsent(manner, _ -> reading));
  }
}
