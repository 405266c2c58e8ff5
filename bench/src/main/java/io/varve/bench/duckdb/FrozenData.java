package io.varve.bench.duckdb;

import static java.util.stream.Collectors.joining;

import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Grain;
import io.varve.bench.workload.Query;
import io.varve.bench.workload.QueryShape;
import io.varve.bench.workload.Workload;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/**
 * A run's events in a DuckDB file, with everything in DuckDB's favour. Rows are sorted by key and
 * time. Each query shape has a rollup made for it alone and sorted for its filter, unless that
 * would have about as many rows as the events. Windows start on bucket boundaries, in UTC.
 */
public final class FrozenData implements AutoCloseable {
  /** A rollup whose dimensions have more combinations than this saves no rows. */
  private static final double MAX_COMBINATIONS = 1e9;

  private static final int EVENTS_PER_TASK = 1 << 20;

  private final Events events;
  private final Workload workload;
  private final DuckDBConnection database;

  public FrozenData(Events events, Path file) throws SQLException {
    this.events = events;
    this.workload = events.workload();
    this.database =
        DriverManager.getConnection("jdbc:duckdb:" + file).unwrap(DuckDBConnection.class);
    execute("SET autoinstall_known_extensions = false");
  }

  /** Loads the events below {@code limit}, and builds the rollups. */
  public void load(int limit) throws SQLException {
    String columns =
        workload.dimensions().stream()
            .map(dimension -> dimension.name() + " " + sqlType(dimension))
            .collect(joining(", "));
    // Unsorted rows stay out of the file, whose log takes one writer at a time.
    execute("ATTACH ':memory:' AS staging");
    execute("CREATE TABLE staging.arrived (ts BIGINT, amount BIGINT, " + columns + ")");
    IntStream.range(0, Math.ceilDiv(limit, EVENTS_PER_TASK))
        .parallel()
        .map(task -> task * EVENTS_PER_TASK)
        .forEach(first -> appendAtOnce(first, first + Math.min(EVENTS_PER_TASK, limit - first)));
    execute("CREATE TABLE raw AS FROM staging.arrived ORDER BY " + workload.key().name() + ", ts");
    execute("DETACH staging");
    for (QueryShape shape : workload.queries()) {
      if (hasRollup(shape)) {
        execute(rollup(shape));
      }
    }
    execute("CHECKPOINT");
  }

  /** A query as one would write it by hand for these tables. */
  public String sql(Query query) {
    return sql(query, hasRollup(query.shape()));
  }

  String sql(Query query, boolean fromRollup) {
    QueryShape shape = query.shape();
    List<String> outputs = new ArrayList<>();
    if (shape.bucket() != null) {
      outputs.add("ts // " + shape.bucket().millis());
    }
    shape.groups().forEach(group -> outputs.add(group.name()));
    outputs.add("SUM(amount) AS total");
    if (shape.counts()) {
      outputs.add(fromRollup ? "COALESCE(SUM(n), 0)" : "COUNT(*)");
    }
    Grain alignment = shape.window().alignment();
    return "SELECT %s FROM %s WHERE %sts >= %d%s%s"
        .formatted(
            String.join(", ", outputs),
            fromRollup ? tableOf(shape) : "raw",
            query.conditions(),
            alignment.floor(query.from()),
            shape.window().past() ? " AND ts < " + alignment.floor(query.to()) : "",
            query.groupingAndOrder());
  }

  /** Another connection, for one thread. */
  public Connection connect() throws SQLException {
    return database.duplicate();
  }

  public void execute(String sql) throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    database.close();
  }

  static boolean hasRollup(QueryShape shape) {
    return dimensionsOf(shape).stream().mapToDouble(Dimension::choices).reduce(1, (a, b) -> a * b)
        <= MAX_COMBINATIONS;
  }

  /** Sorted by the filter's columns and then by time; by time alone without a filter. */
  private static String rollup(QueryShape shape) {
    // Hours and not days, as a rollup must be to serve days in more than one zone.
    long grain = Math.min(shape.window().alignment().millis(), Grain.HOUR.millis());
    return """
    CREATE TABLE %1$s AS
    SELECT %2$s bucket AS ts, SUM(amount)::BIGINT AS amount, COUNT(*) AS n
    FROM (SELECT *, ts // %3$d * %3$d AS bucket FROM raw) GROUP BY %2$s bucket ORDER BY %4$s bucket
    """
        .formatted(
            tableOf(shape),
            listed(dimensionsOf(shape).stream()),
            grain,
            listed(shape.drawn().stream()));
  }

  private static String listed(Stream<Dimension> dimensions) {
    return dimensions.map(dimension -> dimension.name() + ",").distinct().collect(joining());
  }

  private static Set<Dimension> dimensionsOf(QueryShape shape) {
    Set<Dimension> all = new LinkedHashSet<>(shape.drawn());
    all.addAll(shape.groups());
    if (shape.fixed() != null) {
      all.add(shape.fixed().dimension());
    }
    return all;
  }

  private static String tableOf(QueryShape shape) {
    return "\"" + shape.name() + "\"";
  }

  private static String sqlType(Dimension dimension) {
    return dimension.type().equals("long") ? "BIGINT" : "VARCHAR";
  }

  /** Outside a transaction, threads would take turns to commit every few thousand rows. */
  private void appendAtOnce(int first, int limit) {
    try (DuckDBConnection own = database.duplicate();
        Statement transaction = own.createStatement()) {
      transaction.execute("BEGIN");
      append(own, first, limit);
      transaction.execute("COMMIT");
    } catch (SQLException e) {
      throw new IllegalStateException("DuckDB did not take the events: " + e.getMessage(), e);
    }
  }

  private void append(DuckDBConnection own, int first, int limit) throws SQLException {
    List<Dimension> dimensions = workload.dimensions();
    List<IntUnaryOperator> codes = dimensions.stream().map(events::codes).toList();
    try (DuckDBAppender rows = own.createAppender("staging", "main", "arrived")) {
      for (int index = first; index < limit; index++) {
        rows.beginRow().append(events.time(index)).append((long) events.measure(index));
        for (int i = 0; i < dimensions.size(); i++) {
          String text = dimensions.get(i).text(codes.get(i).applyAsInt(index));
          if (dimensions.get(i).type().equals("long")) {
            rows.append(Long.parseLong(text));
          } else {
            rows.append(text);
          }
        }
        rows.endRow();
      }
    }
  }
}
