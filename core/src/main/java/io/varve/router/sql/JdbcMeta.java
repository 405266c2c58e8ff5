package io.varve.router.sql;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.http.Grant;
import io.varve.http.HttpRequest;
import io.varve.query.exec.QueryMemory;
import io.varve.query.function.Times;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.Ddl;
import io.varve.query.sql.parse.DdlParser;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.router.scatter.QueryOptions;
import io.varve.router.sql.JdbcConnections.Held;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.apache.calcite.avatica.ColumnMetaData;
import org.apache.calcite.avatica.MetaImpl;
import org.apache.calcite.avatica.NoSuchStatementException;
import org.apache.calcite.avatica.QueryState;
import org.apache.calcite.avatica.remote.TypedValue;
import org.jspecify.annotations.Nullable;

/** Answers one request of a JDBC driver. Catalog calls that are not overridden give no rows. */
final class JdbcMeta extends MetaImpl {
  static final String REFUSE_STALE = "refuseStale";

  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

  private final JdbcConnections connections;
  private final SqlService service;
  private final DdlService statements;
  private final QueryMetrics metrics;
  private final CompletableFuture<Void> abandoned;
  private final Grant grant;
  private final JdbcDialect dialect;
  private final QueryMemory memory;

  JdbcMeta(
      JdbcConnections connections,
      JdbcDialect dialect,
      SqlService service,
      DdlService statements,
      QueryMetrics metrics,
      HttpRequest http,
      QueryMemory memory) {
    super(null);
    this.grant = http.grant();
    this.dialect = dialect;
    this.memory = memory;
    this.connections = connections;
    this.service = service;
    this.statements = statements;
    this.metrics = metrics;
    this.abandoned = http.abandoned();
  }

  @Override
  public void openConnection(ConnectionHandle handle, @Nullable Map<String, String> properties) {
    connections.open(handle.id, properties == null ? Map.of() : properties, dialect.firstStage);
  }

  @Override
  public void closeConnection(ConnectionHandle handle) {
    connections.close(handle.id);
  }

  @Override
  public StatementHandle createStatement(ConnectionHandle handle) {
    return new StatementHandle(handle.id, connections.createStatement(handle.id), null);
  }

  @Override
  public void closeStatement(StatementHandle statement) {
    connections.closeStatement(statement.connectionId, statement.id);
  }

  @Override
  public StatementHandle prepare(ConnectionHandle handle, String sql, long maxRows) {
    connections.requireReady(handle.id);
    int parameters = Lexed.countParameters(sql);
    Signature signature =
        DdlParser.takes(sql)
            ? JdbcDdl.signature(sql, parameters)
            : JdbcTypes.signature(
                sql, columnsOf(sql, parameters, connections.context(handle.id)), parameters);
    int statement = connections.createStatement(handle.id);
    connections.hold(handle.id, statement, grant, new Held(sql, null));
    return new StatementHandle(handle.id, statement, signature);
  }

  /** Plans with null parameters. If one of them can't be null, executing gives the columns. */
  private List<Column> columnsOf(String sql, int parameters, QueryContext context) {
    List<Value> nulls = Collections.nCopies(parameters, Value.nullOf(ColumnType.STRING));
    try {
      PlannedQuery plan =
          service
              .plan(
                  query(sql, nulls, context),
                  grant.tenant(),
                  context.options(abandoned).chargedTo(memory))
              .join();
      return plan.explain() ? Explanation.COLUMNS : plan.columns();
    } catch (CompletionException e) {
      if (parameters > 0 && VarveException.of(e).code() == ErrorCode.SQL_INVALID) {
        return List.of();
      }
      throw e;
    }
  }

  @Override
  public ExecuteResult prepareAndExecute(
      StatementHandle statement,
      String sql,
      long maxRows,
      int firstFrameRows,
      PrepareCallback callback)
      throws NoSuchStatementException {
    if (!connections.isOpen(statement.connectionId, statement.id)) {
      throw new NoSuchStatementException(statement);
    }
    return execute(statement, sql, List.of(), maxRows);
  }

  @Override
  public ExecuteResult execute(
      StatementHandle statement, List<TypedValue> values, int firstFrameRows) {
    Held held = connections.held(statement.connectionId, statement.id);
    if (held == null) {
      throw new VarveException(
          ErrorCode.NOT_FOUND, "The router no longer has this statement: prepare it again");
    }
    return execute(statement, held.sql(), values, 0);
  }

  private ExecuteResult execute(
      StatementHandle statement, String sql, List<TypedValue> values, long maxRows) {
    connections.hold(statement.connectionId, statement.id, grant, new Held(sql, null));
    if (DdlParser.takes(sql)) {
      QueryContext context = connections.context(statement.connectionId);
      DdlCall call = JdbcDdl.callOf(sql, parametersOf(values, context), context, grant, abandoned);
      return switch (DdlParser.parse(call.query())) {
        case Ddl.Show show ->
            send(statement, sql, values, limited(statements.show(show, call), context, maxRows));
        case Ddl.Change change ->
            JdbcDdl.counted(statement, statements.change(change, JdbcDdl.identified(call)));
      };
    }
    return send(statement, sql, values, run(statement.connectionId, sql, values, maxRows));
  }

  private ExecuteResult send(
      StatementHandle statement, String sql, List<TypedValue> values, JdbcResult result) {
    Frame first = result.frame(0, memory);
    if (!first.done) {
      connections.hold(statement.connectionId, statement.id, grant, new Held(sql, result));
    }
    Signature signature = JdbcTypes.signature(sql, result.result().columns(), values.size());
    List<String> marks = marksOf(result.result());
    if (!marks.isEmpty()) {
      signature = JdbcTypes.marked(signature, String.join(",", marks));
    }
    return new ExecuteResult(
        List.of(
            MetaResultSet.create(statement.connectionId, statement.id, false, signature, first)));
  }

  private static List<String> marksOf(SqlResult result) {
    List<String> marks = new ArrayList<>();
    if (result.stale() || result.lagging()) {
      marks.add(result.stale() ? "stale" : "lagging");
    }
    if (result.partial()) {
      marks.add("partial");
    }
    if (result.age().rejects()) {
      marks.add("rejected");
    }
    return marks;
  }

  private JdbcResult run(String connectionId, String sql, List<TypedValue> values, long maxRows) {
    QueryContext context = connections.context(connectionId);
    QueryMetrics.Sample sample = metrics.start();
    try {
      SqlResult result =
          answer(query(sql, parametersOf(values, context), context), context, sample);
      sample.answered(result);
      return limited(result, context, maxRows);
    } catch (RuntimeException e) {
      sample.failed(VarveException.of(e));
      throw e;
    }
  }

  private List<Value> parametersOf(List<TypedValue> values, QueryContext context) {
    ZoneId days = Times.zone(context.zone());
    return values.stream()
        .map(value -> JdbcTypes.parameter(value, clockOf(context), days))
        .toList();
  }

  private WallClock clockOf(QueryContext context) {
    return new WallClock(dialect.wireZone(Times.zone(context.zone())));
  }

  private JdbcResult limited(SqlResult result, QueryContext context, long maxRows) {
    int rows = result.rows().rows();
    return new JdbcResult(
        result,
        maxRows > 0 ? (int) Math.min(maxRows, rows) : rows,
        clockOf(context),
        grant.tenant());
  }

  /**
   * The protocol has no warnings, so a query is repeated until its answer is not partial. A stale
   * one is marked as both, and must do: without quorum, no writer takes a dead one's place. A
   * lagging one is only marked too, since a backlog may take hours.
   */
  private SqlResult answer(SqlQuery query, QueryContext context, QueryMetrics.Sample sample) {
    QueryOptions options = context.options(abandoned);
    long deadline = Clock.SYSTEM.nanos() + options.timeout().toNanos();
    SqlResult result = ask(query, options, sample);
    for (long pause = FIRST_PAUSE.toNanos();
        result.partial() && !result.stale();
        pause = Math.min(2 * pause, LONGEST_PAUSE.toNanos())) {
      long left = deadline - Clock.SYSTEM.nanos() - pause;
      if (left < pause || abandoned.isDone()) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE,
            "Some rows that are not yet acknowledged are out of reach. Try again, or connect with"
                + " live=false to count only acknowledged ones");
      }
      LockSupport.parkNanos(pause);
      result = ask(query, options.withTimeout(Duration.ofNanos(left)), sample);
    }
    if (context.refusesMarked(grant)) {
      result.requireUnmarked();
    }
    if (context.isOn(REFUSE_STALE) && result.stale()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "The answer may lack recent commits. See /v1/status.");
    }
    return result;
  }

  private SqlResult ask(SqlQuery query, QueryOptions options, QueryMetrics.Sample sample) {
    return service
        .execute(
            query,
            grant.tenant(),
            options,
            new QueryLog.Caller(QueryEndpoint.newQueryId(), grant.name(), sample::reads),
            (whole, _) -> CompletableFuture.completedFuture(whole))
        .join();
  }

  private static SqlQuery query(String sql, List<Value> parameters, QueryContext context) {
    return context.query(JdbcTypes.requireWhole(sql), parameters, System.currentTimeMillis());
  }

  /**
   * A lost result is a plain failure. Told that it is merely missing, the driver would either end
   * the result there, or splice in the rest from a second run on another snapshot.
   */
  @Override
  public Frame fetch(StatementHandle statement, long offset, int rows) {
    Held held = connections.held(statement.connectionId, statement.id);
    if (held == null || held.result() == null) {
      throw lostResult();
    }
    if (!Objects.equals(held.result().tenant(), grant.tenant())) {
      throw new VarveException(
          ErrorCode.FORBIDDEN, "The token's rights have changed since the query: run it again");
    }
    return held.result().frame(offset, memory);
  }

  @Override
  public boolean syncResults(StatementHandle statement, QueryState state, long offset) {
    throw lostResult();
  }

  private static VarveException lostResult() {
    return new VarveException(
        ErrorCode.NOT_FOUND,
        "The router no longer has the rest of this result: run the query again");
  }

  @Override
  public MetaResultSet getCatalogs(ConnectionHandle handle) {
    return listing(handle, JdbcCatalog.CATALOGS);
  }

  @Override
  public MetaResultSet getSchemas(ConnectionHandle handle, String catalog, Pat schema) {
    return listing(handle, JdbcCatalog.schemas(schema));
  }

  @Override
  public MetaResultSet getTableTypes(ConnectionHandle handle) {
    return listing(handle, JdbcCatalog.TABLE_TYPES);
  }

  @Override
  public MetaResultSet getTables(
      ConnectionHandle handle, String catalog, Pat schema, Pat table, List<String> types) {
    return listing(handle, JdbcCatalog.tables(schema, table, types));
  }

  @Override
  public MetaResultSet getColumns(
      ConnectionHandle handle, String catalog, Pat schema, Pat table, Pat column) {
    return listing(handle, JdbcCatalog.columns(schema, table, column));
  }

  /** All in one frame, so that no statement is left open. */
  private MetaResultSet listing(ConnectionHandle handle, String sql) {
    JdbcResult result = run(handle.id, sql, List.of(), 0);
    List<Object> rows = new ArrayList<>();
    while (rows.size() < result.rows()) {
      result.frame(rows.size(), memory).rows.forEach(rows::add);
    }
    Signature signature = JdbcTypes.signature(sql, result.result().columns(), 0);
    return MetaResultSet.create(
        handle.id, JdbcConnections.newStatementId(), true, signature, Frame.create(0, true, rows));
  }

  @Override
  protected MetaResultSet createResultSet(
      Map<String, Object> parameters,
      List<ColumnMetaData> columns,
      CursorFactory cursor,
      Frame empty) {
    Signature signature =
        Signature.create(columns, "", List.of(), CursorFactory.LIST, StatementType.SELECT);
    return MetaResultSet.create("", JdbcConnections.newStatementId(), true, signature, empty);
  }

  /** Each change commits by itself, and the driver sends none while auto-commit is off. */
  @Override
  public void commit(ConnectionHandle handle) {}

  @Override
  public void rollback(ConnectionHandle handle) {}

  @Override
  public ExecuteBatchResult prepareAndExecuteBatch(StatementHandle statement, List<String> sql) {
    throw noBatches();
  }

  @Override
  public ExecuteBatchResult executeBatch(StatementHandle statement, List<List<TypedValue>> values) {
    throw noBatches();
  }

  private static VarveException noBatches() {
    return new VarveException(
        ErrorCode.SQL_UNSUPPORTED,
        "JDBC's batches are not supported: list an INSERT's rows in one VALUES");
  }

  @SuppressWarnings("deprecation") // Avatica no longer calls this, but still requires it.
  @Override
  public ExecuteResult prepareAndExecute(
      StatementHandle statement, String sql, long maxRows, PrepareCallback callback)
      throws NoSuchStatementException {
    return prepareAndExecute(statement, sql, maxRows, 0, callback);
  }

  @SuppressWarnings("deprecation") // Avatica no longer calls this, but still requires it.
  @Override
  public ExecuteResult execute(StatementHandle statement, List<TypedValue> values, long maxRows) {
    return execute(statement, values, 0);
  }
}
