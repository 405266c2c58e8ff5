package io.varve.router.sql;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.cluster.RetentionGuard;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.metadata.Metadata;
import io.varve.cluster.metadata.Repeats;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.input.ColumnBatch;
import io.varve.input.InputFormat;
import io.varve.input.RowKind;
import io.varve.query.exec.MemoryPool;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.Ddl;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Source;
import io.varve.router.ingest.Appends;
import io.varve.schema.Column;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.RequestKey;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries out an INSERT as one append of stored rows, whose producer stands for the request. */
record Inserts(
    SqlService queries, Metadata metadata, TimelineFeed feed, Appends appends, MemoryPool memory) {

  /** As much as the body of an append may have. */
  private static final int MAX_BYTES = 64 << 20;

  /** Waits until this router's queries see the rows. */
  DdlService.Changed insert(Ddl.Insert insert, DdlCall call, int protocol) {
    RequestKey key = call.sending().insertKey();
    String producer =
        key == null ? null : Command.Once.producerOf(protocol >= 7 ? key.id() : key.contents());
    Supplier<DdlService.Changed> write =
        () -> {
          try {
            return write(insert, call, producer);
          } catch (CompletionException | VarveException failure) {
            if (protocol < 7 && producer != null && !Repeats.invitesARetry(failure)) {
              requireNoneUnsealed(insert, call, producer);
            }
            throw failure;
          }
        };
    DdlService.Changed changed =
        Repeats.once(
                metadata,
                key,
                null,
                () -> CompletableFuture.supplyAsync(write, Thread::startVirtualThread),
                Inserts::repeated)
            .join();
    if (changed.repeated()) {
      queries.awaitVisible(changed.commit()).join();
    }
    return changed;
  }

  private DdlService.Changed write(Ddl.Insert insert, DdlCall call, @Nullable String producer) {
    try (QueryMemory account = memory.open()) {
      Timeline latest = metadata.latest(feed).join();
      List<Column> targets = targetsOf(insert, latest);
      RowBatch rows = rowsOf(insert, call, targets, latest, account);
      if (rows.rows() == 0) {
        return Repeats.endUnchanged(metadata, call.sending().insertKey(), latest.commit())
            .join()
            .map(Inserts::repeated)
            .orElse(new DdlService.Changed(0, latest.commit()));
      }
      var append =
          new WriterApi.Append(
              insert.table(),
              producer,
              0,
              ThreadLocalRandom.current().nextLong(),
              InputFormat.COLUMNS,
              batchOf(targets, rows, latest.requireTable(insert.table()).schema(), account),
              0,
              RowKind.STORED);
      WriterApi.Appended ack = appends.send(append, call.abandoned()).join();
      return new DdlService.Changed(ack.rows(), ack.commit(), ack.duplicate());
    }
  }

  private static DdlService.Changed repeated(Outcome.Recalled first) {
    return new DdlService.Changed(first.rows(), first.commit(), true);
  }

  /** Version 6 recalls only a sealed batch, and an earlier try may have given other rows. */
  private void requireNoneUnsealed(Ddl.Insert insert, DdlCall call, String producer) {
    Outcome known = metadata.submit(new Command.RecallBatch(insert.table(), producer, 0, 0)).join();
    if ((!(known instanceof Outcome.Refused no) || no.reason() == Outcome.Reason.CONFLICT)
        && metadata.submit(call.sending().once()).join() instanceof Outcome.Refused) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "This INSERT's rows are being checked for repeats: try again");
    }
  }

  static List<Column> targetsOf(Ddl.Insert insert, Timeline timeline) {
    if (timeline.views().has(insert.table())) {
      throw SqlErrors.invalid(insert.table() + " is a view, which takes no rows");
    }
    TableSchema schema = timeline.requireTable(insert.table()).schema();
    List<String> names = insert.columns();
    if (names.isEmpty()) {
      return schema.listedColumns();
    }
    for (String name : names) {
      if (schema.listedColumns().stream().noneMatch(column -> column.name().equals(name))) {
        throw SqlErrors.invalid("Column " + name + " not found in " + insert.table());
      }
      if (names.indexOf(name) != names.lastIndexOf(name)) {
        throw SqlErrors.invalid("The INSERT names the column " + name + " twice");
      }
    }
    SqlPlanner.requireGiven(schema, names);
    return names.stream().map(name -> schema.columns().get(schema.indexOf(name))).toList();
  }

  /** Rows that are stored for good must not come from a marked answer. */
  private RowBatch rowsOf(
      Ddl.Insert insert, DdlCall call, List<Column> targets, Timeline latest, QueryMemory account) {
    SqlQuery text = call.query().withSql(insert.rows()).withStrictCasts();
    if (insert.values()) {
      return SqlPlanner.insertedValues(text, targets, account);
    }
    queries.awaitVisible(latest.commit()).join();
    SqlPlanner.checkInserted(text, queries.schemasOf(text, call.options(), latest), account);
    Queue<PlannedQuery> scans = new ConcurrentLinkedQueue<>();
    AtomicBoolean isPlain = new AtomicBoolean();
    SqlResult result =
        queries
            .execute(
                text,
                null,
                call.options(),
                new QueryLog.Caller(
                    QueryEndpoint.newQueryId(),
                    call.grant().name(),
                    _ -> isPlain.set(true),
                    scans::add),
                (whole, _) -> CompletableFuture.completedFuture(whole))
            .join();
    account.hold(result.rows().heapBytes());
    if (call.context().text("refuseMarked") == null || call.context().isOn("refuseMarked")) {
      result.requireUnmarked();
    }
    if (!call.context().isOn("acceptLoss") && call.options().snapshot() == null) {
      requireNothingExpired(List.copyOf(scans), isPlain.get() && scans.size() == 1);
    }
    return SqlPlanner.insertedRows(text, result.columns(), result.rows(), targets, account);
  }

  /** It asks afterwards, since retention may move while the query runs. */
  private void requireNothingExpired(List<PlannedQuery> scans, boolean isPlain) {
    List<String> tables =
        scans.stream()
            .map(scan -> (Source.Table) scan.source())
            .filter(table -> table.snapshot() == null)
            .map(Source.Table::name)
            .distinct()
            .toList();
    var guard = new RetentionGuard();
    guard.learn(this::answeredFrom, tables).join();
    scans.forEach(isPlain ? guard::checkCopy : guard::check);
  }

  /** Unlike a job, a query is answered by archives, or else fails. */
  private CompletableFuture<Long> answeredFrom(String table) {
    return metadata
        .retainedFrom(table)
        .thenCombine(
            metadata.latest(feed),
            (from, timeline) ->
                timeline.requireTable(table).rollups().archivesIn(Interval.ALL).stream()
                    .mapToLong(archive -> archive.span().start())
                    .reduce(from, Math::min));
  }

  /**
   * A column that is not given is null. Its writer finds each by its id, whatever its name then.
   */
  private static byte[] batchOf(
      List<Column> given, RowBatch rows, TableSchema table, QueryMemory account) {
    List<Column> all = table.liveColumns();
    account.hold(2L * Long.BYTES * rows.rows() * all.size() + rows.heapBytes());
    List<Vector> values =
        all.stream()
            .map(column ->
                given.contains(column)
                    ? rows.column(given.indexOf(column))
                    : column.equals(Column.TIME)
                        ? Vector.of(column.type(), new long[rows.rows()])
                        : Vector.ofNulls(column.type(), rows.rows()))
            .toList();
    var withoutGaps =
        new TableSchema(table.time(), all, table.segmentGranularity(), List.of(), List.of(), null);
    byte[] batch = ColumnBatch.write(withoutGaps, RowBatch.of(rows.rows(), values));
    if (batch.length > MAX_BYTES) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "An INSERT's rows may take 64 MiB. For more, use REPLACE or CREATE TABLE AS");
    }
    return batch;
  }
}
