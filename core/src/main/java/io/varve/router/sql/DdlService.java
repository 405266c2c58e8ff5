package io.varve.router.sql;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.SnapshotTables;
import io.varve.http.Access;
import io.varve.query.exec.MemoryPool;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.Ddl;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.TimelineTables;
import io.varve.router.api.Sending;
import io.varve.router.api.TableStatements;
import io.varve.router.freshness.Age;
import io.varve.router.scatter.QueryOptions;
import io.varve.router.scatter.QueryRunner;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.timeline.Job;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks who may send a {@link Ddl} statement, and carries it out. Its methods wait. */
record DdlService(
    QueryRunner runner,
    TableStatements tables,
    TaskEndpoint tasks,
    Inserts inserts,
    MemoryPool memory) {

  /** The one row that a change answers with. */
  static final List<Column> CHANGED =
      List.of(new Column("rows", ColumnType.LONG), new Column("commit", ColumnType.LONG));

  /**
   * Every change takes these, also a permission that it does not need. Those of queries bear only
   * on an INSERT's.
   */
  private static final Set<String> KEYS =
      Set.of(
          "sqlTimeZone",
          "sqlCurrentTimestamp",
          "sqlQueryId",
          "minCommit",
          "requestId",
          "timeout",
          "live",
          "fastPaths",
          "maxAgeMillis",
          "refuseMarked",
          "reopen",
          "acceptLoss",
          JdbcMeta.REFUSE_STALE);

  /**
   * What a change has done.
   *
   * @param rows null if version 6 of the protocol took the first try
   * @param repeated whether it is an INSERT whose rows an earlier try wrote
   */
  record Changed(@Nullable Long rows, long commit, boolean repeated) {
    Changed(long rows, long commit) {
      this(rows, commit, false);
    }

    SqlResult asResult() {
      var row = new RowBatchBuilder(CHANGED.stream().map(Column::type).toList());
      if (rows == null || repeated) {
        row.putNull(0);
      } else {
        row.putLong(0, rows);
      }
      row.putLong(1, commit);
      row.endRow();
      return new SqlResult(CHANGED, List.of(), row.build(), commit, false, Age.UNKNOWN);
    }
  }

  SqlResult show(Ddl.Show statement, DdlCall call) {
    return show(statement, call, null);
  }

  /** {@code settled} is the commit that its transaction reads, if any. */
  SqlResult show(Ddl.Show statement, DdlCall call, @Nullable Timeline settled) {
    QueryOptions options = call.options();
    Timeline present = runner.served(options).join();
    if (options.snapshot() == null) {
      SqlResult result =
          new Listings(settled == null ? present : settled, call.grant())
              .of(statement, runner.stale(), runner.age());
      if (call.context().refusesMarked(call.grant())) {
        result.requireUnmarked();
      }
      return result;
    }
    return new Listings(
            runner.named(options.snapshot()).join().through(present.views()), call.grant())
        .of(statement, false, Age.UNKNOWN);
  }

  Changed change(Ddl.Change statement, DdlCall call) {
    Access needed = statement instanceof Ddl.Insert ? Access.WRITE : Access.ADMIN;
    if (!call.grant().access().includes(needed)) {
      throw new VarveException(
          ErrorCode.FORBIDDEN,
          "This needs " + needed + " access, and the token grants " + call.grant().access());
    }
    ContextKeys.check(call.context().values().keySet(), keysOf(statement));
    if (tasks.protocols().finalized() < 6) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "This statement is new in this release, and stays off until `varve finalize-upgrade`");
    }
    Sending sending = call.sending();
    return switch (statement) {
      case Ddl.Insert insert -> inserts.insert(insert, call, tasks.protocols().finalized());
      case Ddl.CreateTable table when table.query() != null -> createAs(table, table.query(), call);
      case Ddl.CreateTable table ->
          defined(tables.create(table, sending, _ -> table.columns(), null).commit());
      case Ddl.CreateView view ->
          defined(tables.create(view, sending, now -> bound(view, call, now)));
      case Ddl.Drop drop -> defined(tables.drop(drop, sending));
      case Ddl.AddColumns add -> defined(tables.add(add, sending));
      case Ddl.AlterColumns alter ->
          defined(tables.alter(alter, sending, call.context().isOn("reopen"), call.grant().name()));
      case Ddl.Rename rename -> defined(tables.rename(rename, sending));
    };
  }

  private static Set<String> keysOf(Ddl.Change statement) {
    Set<String> keys = new HashSet<>(KEYS);
    if (statement instanceof Ddl.Insert insert && !insert.values()) {
      keys.add("snapshot");
    } else if (statement instanceof Ddl.CreateTable table && table.query() != null) {
      keys.add("caughtUp");
    }
    return keys;
  }

  private static Changed defined(long commit) {
    return new Changed(0L, commit);
  }

  /** Older nodes would read a view or a job by other rules than this one. */
  private SqlQuery toStore(DdlCall call) {
    return tasks.protocols().finalized() >= 7 ? call.query() : call.query().withPostgres(false);
  }

  private View bound(Ddl.CreateView view, DdlCall call, Timeline timeline) {
    try (QueryMemory account = memory.open()) {
      Schemas schemas = new TimelineTables(timeline, table -> SystemTables.columns(table, null));
      View bound =
          SqlPlanner.planView(
              view.name(), view.columns(), toStore(call).withSql(view.query()), schemas, account);
      return tasks.protocols().finalized() >= 7 ? bound : bound.withoutKinds();
    }
  }

  /** The table and the job that fills it come in one commit, whose number is the id of both. */
  private Changed createAs(Ddl.CreateTable table, String query, DdlCall call) {
    long deadline = Clock.SYSTEM.nanos() + call.options().timeout().toNanos();
    SqlQuery replace =
        toStore(call)
            .withSql(
                "REPLACE INTO \"%s\" OVERWRITE ALL %s"
                    .formatted(table.name().replace("\"", "\"\""), query));
    TableStatements.Ended ended =
        tables.create(
            table,
            call.sending(),
            timeline -> fieldsOf(toStore(call).withSql(query), timeline),
            (created, timeline) ->
                tasks.filling(created, replace, call.context(), timeline, call.grant().name()));
    long id = ended.commit();
    Job job = ended.changed() ? awaitJob(id, deadline, call) : null;
    if (job == null) {
      return defined(id);
    }
    if (job.state() == Job.State.FAILED) {
      if (tasks.protocols().finalized() < 7) {
        tables.dropUnused(table.name(), id);
      }
      runner.awaitVisible(tasks.metadata().latestCommit().join()).join();
      throw VarveException.badInput("Job " + id + " could not fill the table: " + job.error());
    }
    runner.awaitVisible(job.commit()).join();
    return new Changed(Objects.requireNonNull(job.figures()).after().rows(), job.commit());
  }

  /** Null if it has long ended. */
  private @Nullable Job awaitJob(long id, long deadline, DdlCall call) {
    Timeline timeline = tasks.metadata().latest(tasks.feed()).join();
    Job job = timeline.job(id);
    while (job != null && !job.finished()) {
      long left = deadline - Clock.SYSTEM.nanos();
      if (left <= 0 || call.abandoned().isDone()) {
        throw new VarveException(
            ErrorCode.TIMEOUT,
            "The table exists, and job %d is still filling it. To wait longer, repeat this with its requestId, or see /v1/jobs/%1$d"
                .formatted(id));
      }
      Timeline last = timeline;
      timeline =
          tasks
              .feed()
              .await(last.commit() + 1, Duration.ofNanos(left))
              .exceptionally(_ -> last)
              .join();
      job = timeline.job(id);
    }
    return job;
  }

  /** A computed decimal gets all the digits that a column can have. */
  private List<Ddl.Field> fieldsOf(SqlQuery query, Timeline timeline) {
    Timeline all =
        SnapshotTables.load(tasks.metadata(), timeline, Lexed.of(query).snapshots).join().all();
    try (QueryMemory account = memory.open()) {
      return SqlPlanner.planExport(query, null, new TimelineTables(all, _ -> null), account)
          .plan()
          .columns()
          .stream()
          .map(column -> {
            Decimal digits = column.decimal();
            String type =
                digits == null || digits.precision() <= Decimal.MAX_PRECISION
                    ? column.spelledType()
                    : new Decimal(Decimal.MAX_PRECISION, digits.scale()).toString();
            return new Ddl.Field(column.name(), type, false, null);
          })
          .toList();
    }
  }
}
