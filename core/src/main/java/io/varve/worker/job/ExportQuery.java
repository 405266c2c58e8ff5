package io.varve.worker.job;

import io.varve.cluster.RetentionGuard;
import io.varve.cluster.SnapshotTables;
import io.varve.cluster.api.ExportRequest;
import io.varve.cluster.api.JobNames;
import io.varve.cluster.api.WorkerApi;
import io.varve.input.Provenance;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.run.JobPlan;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import io.varve.segment.column.BlockView;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.lake.ExportFolder;
import io.varve.worker.lake.ParquetFiles;
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.InputSplitter;
import io.varve.worker.rewrite.Passes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * An export's query, and the writing of its rows. One that maps rows to rows is run entry by entry,
 * on any worker. One that a {@link PartitionedSource} can divide is run on all threads of the job's
 * own worker. Any other, such as one with an order, must fit in that worker's memory.
 */
final class ExportQuery {
  private final WorkerContext context;
  private final JobScans runner;
  private final ExportFolder folder;
  private final String mark;
  private final PlannedQuery query;

  private final List<Entry> input;

  private ExportQuery(JobScans runner, ExportFolder folder, String mark, PlannedQuery query) {
    context = runner.context();
    this.runner = runner;
    this.folder = folder;
    this.mark = mark;
    this.query = query;

    input = streams() ? entriesRead() : List.of();
  }

  /**
   * A compound plan waits for its parts, which need the pool's threads, so it then leaves the pool.
   */
  static CompletableFuture<ExportQuery> plan(
      ExportRequest request,
      ExportFolder folder,
      String mark,
      JobScans runner,
      SnapshotTables tables,
      RetentionGuard retention) {
    JobPlan plan =
        JobNames.rebind(
            request.names(),
            null,
            runner.tables(),
            named ->
                SqlPlanner.planExport(
                    request.query(), request.tenant(), named, QueryMemory.UNCOUNTED),
            JobPlan::plan);
    Supplier<ExportQuery> resolved =
        () -> {
          PlannedQuery last = plan.resolve(runner.schemas(), runner);
          tables.check(last);
          retention.checkCopy(last);
          // Only the export of one scan has a mark. A snapshot's columns have the names of their
          // time.
          String completed =
              Provenance.completed(mark, _ -> tables.all().requireTable(tableOf(plan)).schema());
          return new ExportQuery(runner, folder, completed, last);
        };
    return plan.plan().compound()
        ? CompletableFuture.supplyAsync(resolved, Thread::startVirtualThread)
        : CompletableFuture.completedFuture(resolved.get());
  }

  private static String tableOf(JobPlan plan) {
    return plan.plan().scans().stream()
        .map(scan -> scan.source())
        .filter(Source.Table.class::isInstance)
        .findFirst()
        .orElseThrow()
        .toString();
  }

  private static boolean isOrdered(PlannedQuery query) {
    return query.stages().stream().anyMatch(stage -> !stage.order().isEmpty());
  }

  ExportFolder folder() {
    return folder;
  }

  List<Column> columns() {
    return query.columns();
  }

  /** Whether it is run by {@link #write}, and not by {@link #writeAll}. */
  boolean streams() {
    return SqlSource.streams(query) && !isOrdered(query);
  }

  List<Entry> input() {
    return input;
  }

  private List<ColumnType> inputTypes() {
    return query.input().stream().map(Column::type).toList();
  }

  private List<Entry> entriesRead() {
    TableView table = runner.tables().requireTable(query.source().toString());
    CompiledSelect select = query.first();
    int key = table.schema().keyColumn();
    long slots = select.keyFilter(query.params(), key).slotsToRead();
    return JobSource.committedIn(table, select.timeRange(query.params())).stream()
        .flatMap(List::stream)
        .filter(entry -> (InputSplitter.slotsOf(entry, key) & slots) != 0)
        .toList();
  }

  /** Writes the rows that come of some of the input, on one thread. */
  CompletableFuture<List<WorkerApi.ExportedFile>> write(List<Entry> entries) {
    List<WorkerApi.ExportedFile> written = new ArrayList<>();
    return new Passes(context, context.jobs(), context.fetches(), -1, false)
        .run(
            new InputSplit(List.of(entries), Slots.ALL),
            (pass, fetched, _) ->
                CompletableFuture.runAsync(
                    () -> {
                      ParquetFiles files = filesTo(written::add);
                      List<BlockView> rows =
                          pass.entries().stream()
                              .map(entry -> BlockView.of(fetched.get(entry).raw(), inputTypes()))
                              .toList();
                      new RowMapping(query.stages().getFirst(), inputTypes(), query.params())
                          .run(
                              rows,
                              context.capacity().threadLimits(runner.cancelled()),
                              (result, _) -> files.add(result));
                      files.flush();
                    },
                    context.jobs().executor()))
        .thenApply(_ -> written);
  }

  CompletableFuture<?> writeAll(Consumer<WorkerApi.ExportedFile> written) {
    if (!isOrdered(query) && query.source() instanceof Source.Joined) {
      return runner.flows().write(query, () -> filesTo(written));
    }
    if (!isOrdered(query) && !PartitionedSource.keysOf(query).isEmpty()) {
      return new PartitionedSource(
              context, runner.tables(), _ -> filesTo(written), query, runner.cancelled())
          .finish(CompletableFuture::completedFuture);
    }
    return runner
        .start(query, context.capacity().queryLimits(runner.cancelled()))
        .thenAcceptAsync(
            rows -> {
              ParquetFiles files = filesTo(written);
              files.addPacked(rows);
              files.flush();
            },
            context.jobs().executor());
  }

  ParquetFiles filesTo(Consumer<WorkerApi.ExportedFile> written) {
    return new ParquetFiles(
        folder, query.columns(), mark, context.capacity().heldBytes(), runner.cancelled(), written);
  }
}
