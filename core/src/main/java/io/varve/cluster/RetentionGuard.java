package io.varve.cluster;

import io.varve.base.ErrorCode;
import io.varve.base.Futures;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.Metadata;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.function.Functions;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Source;
import io.varve.schema.Column;
import io.varve.timeline.TableView;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a job from writing what it works out from another table, where retention has dropped some
 * of the rows that it asks for. A router checks what it can see of a statement, and the worker
 * checks every scan, since retention may move while the job waits.
 *
 * <p>A scan that can reach dropped times is refused, unless it has no lower bound and either copies
 * rows with their own times, or gives values to look up.
 */
public final class RetentionGuard {
  private final Map<String, Long> retainedFrom = new ConcurrentHashMap<>();
  private final Set<String> scanned = ConcurrentHashMap.newKeySet();

  /** The tables with dropped rows in which values are looked up. */
  private final NavigableSet<String> lookedIn = new ConcurrentSkipListSet<>();

  /** Those of them whose rows are joined, so that a later step could add them up. */
  private final NavigableSet<String> joined = new ConcurrentSkipListSet<>();

  private volatile boolean mayAddUp;

  /** Asks metadata about the tables that a job names beside its own. Until then, all passes. */
  public CompletableFuture<?> learn(Metadata metadata, String target, List<String> sources) {
    return Futures.allOf(
        sources.stream()
            .filter(name -> !name.equals(target))
            .map(name ->
                metadata.retainedFrom(name).thenAccept(from -> retainedFrom.put(name, from)))
            .toList());
  }

  /** Lets everything pass, since the user has accepted the loss. */
  public void waive() {
    retainedFrom.clear();
  }

  /**
   * Fails with {@code CONFLICT} if a part of a statement may lack rows that were dropped.
   *
   * @param lookup whether other rows are to be matched with its rows. If not, they go to a union, a
   *     window or a join, where anything may be made of them.
   */
  public void check(PlannedQuery part, boolean lookup) {
    String source = lacking(part);
    if (source != null) {
      if (!lookup || !givesOnlyValues(part)) {
        throw refusal(source);
      }
      lookedIn.add(source);
      if (part.stages().stream().allMatch(stage -> stage.aggregates().isEmpty())) {
        joined.add(source);
      }
    }
    noteStep(!lookup || !givesNoTotals(part));
  }

  /** The same for the last scan of a REPLACE. */
  public void checkLast(PlannedQuery scan, TableView target, Interval overwritten) {
    String source = lacking(scan);
    if (source != null && !(copiesRows(scan) && claimsNothing(source, target, overwritten))) {
      throw refusal(source);
    }
    noteStep(!givesNoTotals(scan));
    for (String list : lookedIn) {
      if (!scanned.contains(target.name()) && !claimsNothing(list, target, overwritten)) {
        throw refusal(list);
      }
    }
  }

  private void noteStep(boolean addsUp) {
    if (addsUp) {
      mayAddUp = true;
    }
    if (mayAddUp && !joined.isEmpty()) {
      throw refusal(joined.first());
    }
  }

  /**
   * The table whose dropped times a scan reaches for want of a lower bound, or null. It fails if
   * the scan names such times.
   */
  private @Nullable String lacking(PlannedQuery scan) {
    if (retainedFrom.isEmpty() || !(scan.source() instanceof Source.Table(String source))) {
      return null;
    }
    scanned.add(source);
    Interval range = rangeOf(scan);
    if (range.start() >= Math.min(keptFrom(source), range.end())) {
      return null;
    }
    if (range.start() != Long.MIN_VALUE) {
      throw refusal(source);
    }
    return source;
  }

  /** Whether a REPLACE neither names a source's dropped times, nor hides rows at those. */
  private boolean claimsNothing(String source, TableView target, Interval overwritten) {
    long end = Math.min(overwritten.end(), keptFrom(source));
    return overwritten.start() >= end
        || (overwritten.start() == Long.MIN_VALUE
            && target.buckets(new Interval(Long.MIN_VALUE, end)).stream()
                .allMatch(bucket -> bucket.committed().isEmpty()));
  }

  private static boolean copiesRows(PlannedQuery scan) {
    Select first = scan.stages().getFirst();
    return scan.stages().size() == 1
        && Stages.onlyProjects(first)
        && isTime(first.outputs().getFirst(), scan.input());
  }

  /** Whether it gives no totals, and time has no say in which values it gives. */
  private static boolean givesOnlyValues(PlannedQuery part) {
    Select first = part.stages().getFirst();
    List<Column> input = part.input();
    List<Expr> given = first.grouped() ? first.groupBy() : first.outputs();
    // A join's smaller side gives its keys, and then every column, whether that is needed or not.
    int unasked = part.stages().size() == 1 && !first.grouped() ? 1 : 0;
    boolean newestFirst =
        !first.grouped()
            && first.order().stream()
                .limit(1)
                .anyMatch(key -> key.descending() && isTime(key.expr(), input));
    return givesNoTotals(part)
        && given.stream().filter(expr -> readsTime(expr, input)).count() <= unasked
        && (first.filter() == null || !readsTime(first.filter(), input))
        && part.stages().stream()
            .skip(newestFirst ? 1 : 0)
            .allMatch(each -> each.order().isEmpty());
  }

  private long keptFrom(String source) {
    return retainedFrom.getOrDefault(source, Long.MIN_VALUE);
  }

  private VarveException refusal(String source) {
    return new VarveException(
        ErrorCode.CONFLICT,
        "Nothing was changed: retention has dropped rows of %s before %s, so the result would lack them. Read and overwrite only later times, or give \"acceptLoss\": true in the context."
            .formatted(source, Instant.ofEpochMilli(keptFrom(source))));
  }

  private static boolean givesNoTotals(PlannedQuery scan) {
    List<Select> stages = scan.stages();
    for (int i = 0; i < stages.size(); i++) {
      for (Aggregate each : stages.get(i).aggregates()) {
        if (!countsNullKeys(each, stages.get(i)) && !(i == 0 && picksNewest(each, scan.input()))) {
          return false;
        }
      }
    }
    return true;
  }

  /** That is how IN learns whether its list has a null. */
  private static boolean countsNullKeys(Aggregate aggregate, Select stage) {
    return aggregate.kind() == Aggregate.Kind.COUNT
        && aggregate.filter() instanceof Expr.IsNull(Expr tested)
        && stage.groupBy().size() == 1
        && contains(stage.groupBy().getFirst(), tested);
  }

  private static boolean contains(Expr whole, Expr part) {
    return whole.equals(part) || whole.children().stream().anyMatch(child -> contains(child, part));
  }

  /** That is what LOOKUP does. Older rows make no difference to a key that is kept. */
  private static boolean picksNewest(Aggregate aggregate, List<Column> input) {
    SortKey order = aggregate.order();
    Expr by =
        switch (aggregate.kind()) {
          case MAX -> aggregate.argument();
          case LATEST -> order == null ? null : order.expr();
          default -> null;
        };
    return by != null && isTime(by, input);
  }

  private static boolean isTime(Expr expr, List<Column> input) {
    return expr instanceof Expr.ColumnRef && readsTime(expr, input);
  }

  private static boolean readsTime(Expr expr, List<Column> input) {
    return expr instanceof Expr.ColumnRef column
        ? input.get(column.index()).name().equals(Column.TIME.name())
        : expr.children().stream().anyMatch(child -> readsTime(child, input));
  }

  private static Interval rangeOf(PlannedQuery scan) {
    return CompiledSelect.compile(
            scan.stages().getFirst(),
            scan.input().stream().map(Column::type).toList(),
            Functions.LIBRARY)
        .timeRange(scan.params());
  }
}
