package io.varve.worker;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.function.Functions;
import io.varve.query.plan.Select;
import io.varve.query.sql.LocalStages;
import io.varve.query.sql.PlannedQuery;
import io.varve.query.sql.Source;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.SqlQuery;
import io.varve.schema.Column;
import io.varve.schema.TableSchema;
import io.varve.segment.RowBatch;
import io.varve.segment.Segment;
import io.varve.timeline.Entry;
import io.varve.timeline.JobSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a REPLACE's query. One that maps rows to rows streams on every thread, at any size.
 * One that groups, sorts or limits runs on one thread, and its result must fit in memory.
 */
final class SqlSource implements JobSource {
  private final WorkerContext context;
  private final TableSchema target;
  private final Interval interval;
  private final PlannedQuery query;
  private final CompiledSelect first;
  private final Limits limits;
  private final List<List<Entry>> input;

  /** What a query that can't stream has seen so far. */
  private final @Nullable Scan gathered;

  SqlSource(
      WorkerContext context,
      Timeline pinned,
      JobSpec job,
      SqlQuery sql,
      BooleanSupplier cancelled) {
    this.context = context;
    target = pinned.requireTable(job.table()).schema();
    interval = job.interval();
    query = SqlPlanner.planReplace(sql, name -> schemaOf(pinned.table(name))).query();
    first =
        CompiledSelect.compile(
            query.stages().getFirst(),
            query.input().stream().map(Column::type).toList(),
            Functions.LIBRARY);
    limits =
        new Limits(
            Limits.NO_DEADLINE,
            Limits.DEFAULT_MAX_BYTES,
            Integer.MAX_VALUE,
            Integer.MAX_VALUE,
            cancelled,
            true);
    gathered =
        query.stages().stream().allMatch(SqlSource::mapsRows)
            ? null
            : first.open(query.params(), limits);
    input =
        switch (query.source()) {
          case Source.Table table ->
              JobSource.committedIn(
                  pinned.requireTable(table.name()), first.timeRange(query.params()));
          case Source.Nothing _ -> List.of();
          case Source.SystemTable table ->
              throw new VarveException(ErrorCode.SQL_UNSUPPORTED, "REPLACE cannot read " + table);
        };
  }

  private static @Nullable TableSchema schemaOf(@Nullable TableView table) {
    return table == null ? null : table.schema();
  }

  private static boolean mapsRows(Select stage) {
    return !stage.grouped()
        && stage.order().isEmpty()
        && stage.offset() == 0
        && stage.limit() == Select.NO_LIMIT;
  }

  @Override
  public List<List<Entry>> input() {
    return input;
  }

  @Override
  public CompletableFuture<Collection<List<Segment>>> transform(
      List<List<Segment>> buckets, Workspace workspace) {
    List<Segment> segments = buckets.stream().flatMap(List::stream).toList();
    Scan scan = gathered;
    if (scan != null) {
      return Lane.inTurn(
              segments,
              segment ->
                  CompletableFuture.runAsync(() -> scan.add(segment), context.heavy().executor()))
          .thenApply(_ -> List.of());
    }
    Spool spool = new Spool(target, interval, workspace);
    List<List<Segment>> shares =
        Batches.of(segments, Segment::rows, context.capacity().packRows(target));
    return context
        .heavy()
        .forEach(shares, share -> stream(share, spool))
        .thenApply(_ -> spool.buckets());
  }

  private void stream(List<Segment> segments, Spool spool) {
    // Buffered rows are on the heap three times over: as they came, joined, and sorted.
    double rowsThatFit =
        context.capacity().outputRows(target) / context.capacity().bulk(target, segments);
    Spool.Buffer buffer = spool.new Buffer((long) (rowsThatFit / 4));
    Scan scan =
        first.stream(
            query.params(), limits, rows -> buffer.accept(LocalStages.run(query, 1, rows, limits)));
    segments.forEach(scan::add);
    scan.finish();
    buffer.flush();
  }

  @Override
  public CompletableFuture<Collection<List<Segment>>> remainder(Workspace workspace) {
    return context
        .heavy()
        .supply(() -> {
          Spool spool = new Spool(target, interval, workspace);
          Spool.Buffer buffer = spool.new Buffer(1);
          if (query.source() instanceof Source.Nothing) {
            buffer.accept(LocalStages.run(query, 0, RowBatch.of(1, List.of()), limits));
          } else if (gathered != null) {
            buffer.accept(LocalStages.run(query, 1, gathered.finish(), limits));
          }
          buffer.flush();
          return spool.buckets();
        });
  }
}
