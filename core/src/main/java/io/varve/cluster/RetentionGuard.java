package io.varve.cluster;

import io.varve.base.ErrorCode;
import io.varve.base.Futures;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.run.ReplacePlan;
import io.varve.schema.Column;
import io.varve.timeline.TableView;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a job or an INSERT from writing what it works out from another table, where retention has
 * dropped some of the rows that it asks for. A router checks what it can see of a statement, and
 * the worker checks every scan, since retention may move while the job waits.
 *
 * <p>Two kinds of scan are safe: one that cannot reach dropped times, and a last one without a
 * lower bound that copies rows with their own times and hides none at dropped times. A lookup is
 * neither, since a key that was dropped makes it give a null, or leave a row out.
 */
public final class RetentionGuard {
  private final Map<String, Long> retainedFrom = new ConcurrentHashMap<>();

  /** Asks metadata about the tables in a job's plan, other than its own. Until then, all passes. */
  public CompletableFuture<?> learn(
      Function<String, CompletableFuture<Long>> metadata, ReplacePlan plan, SnapshotTables tables) {
    List<String> others =
        plan.rows().plan().tables().stream().filter(name -> !name.equals(plan.target())).toList();
    return learn(metadata, others, tables);
  }

  /** The same for the tables that an export reads. */
  public CompletableFuture<?> learn(
      Function<String, CompletableFuture<Long>> metadata,
      List<String> names,
      SnapshotTables tables) {
    retainedFrom.putAll(tables.retainedFrom());
    return learn(metadata, names);
  }

  public CompletableFuture<?> learn(
      Function<String, CompletableFuture<Long>> metadata, List<String> names) {
    return Futures.allOf(
        names.stream()
            .map(name -> metadata.apply(name).thenAccept(from -> retainedFrom.put(name, from)))
            .toList());
  }

  /** Fails with {@code CONFLICT} if a part of a statement may lack rows that were dropped. */
  public void check(PlannedQuery part) {
    String source = lacking(part);
    if (source != null) {
      throw refusal(source);
    }
  }

  /**
   * The same for the last scan of an export or an INSERT, which may copy whatever rows are left.
   */
  public void checkCopy(PlannedQuery scan) {
    String source = lacking(scan);
    if (source != null
        && !(scan.windows().isEmpty() && scan.stages().stream().noneMatch(Select::grouped))) {
      throw refusal(source);
    }
  }

  /** The same for the last scan of a REPLACE. */
  public void checkLast(PlannedQuery scan, TableView target, Interval overwritten) {
    String source = lacking(scan);
    if (source != null && !(copiesRows(scan) && claimsNothing(source, target, overwritten))) {
      throw refusal(source);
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
    Interval range = scan.timeRange();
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
        && first.outputs().getFirst() instanceof Expr.ColumnRef time
        && scan.input().get(time.index()).name().equals(Column.TIME.name());
  }

  private long keptFrom(String source) {
    return retainedFrom.getOrDefault(source, Long.MIN_VALUE);
  }

  private VarveException refusal(String source) {
    return new VarveException(
        ErrorCode.CONFLICT,
        "Nothing was changed: retention has dropped rows of %s before %s, so the result would lack them. Give each use of that table a later lower bound on __time, and overwrite only such times, or give \"acceptLoss\": true in the context."
            .formatted(source, Instant.ofEpochMilli(keptFrom(source))));
  }
}
