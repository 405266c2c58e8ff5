package io.varve.bench.attribution;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A month of clicks and conversions, in DuckDB. Advertisers are numbered by their size, which falls
 * as 1/n from a tenth of all rows. A user clicks on an advertiser's ads about four times, and four
 * conversions in five follow a click. No two clicks have one time, so no match is a tie.
 */
public final class Journeys implements AutoCloseable {
  private static final long START = Instant.parse("2026-06-01T00:00:00Z").toEpochMilli();
  private static final long MILLIS = Duration.ofDays(30).toMillis();
  private static final int CLICKS_A_CONVERSION = 50;
  private static final int FILES = 120;

  private final Path lake;
  private final long clicks;
  private final long seed;
  private final Connection duckDb;

  public Journeys(Path dir, long clicks, long seed, @Nullable String memory) throws SQLException {
    if (clicks < CLICKS_A_CONVERSION || clicks > MILLIS) {
      throw new IllegalArgumentException("--clicks must be from 50 to " + MILLIS);
    }
    lake = dir.resolve("lake");
    this.clicks = clicks;
    this.seed = seed;
    duckDb = DriverManager.getConnection("jdbc:duckdb:" + dir.resolve("journeys.duckdb"));
    execute("SET threads = " + Runtime.getRuntime().availableProcessors());
    if (memory != null) {
      execute("SET memory_limit = '%s'".formatted(memory));
    }
  }

  public String lake() {
    return "file://" + lake;
  }

  void generate() throws SQLException {
    execute(
        """
        CREATE MACRO draw(i, salt, n) AS (hash(hash(i + %d) // 2 + salt) %% n::UBIGINT)::BIGINT;
        CREATE MACRO pair(i) AS draw(i, 1, %d);
        CREATE MACRO advertiser(p) AS floor(exp(draw(p, 2, 1000000) * 9.7876e-6 - 0.5772) + 0.5)::BIGINT;
        CREATE MACRO user_of(p) AS draw(p, 3, 50000000);
        CREATE MACRO time_of(i) AS %d + i * %d // %d;
        CREATE TABLE clicks AS
          SELECT epoch_ms(time_of(i)) AS __time, advertiser(pair(i)) AS advertiser_id, user_of(pair(i)) AS user_id,
            advertiser(pair(i)) * 10 + draw(i, 4, 10) AS campaign_id, draw(i, 5, 600000) AS spend_micros
          FROM range(%5$d) t(i);
        CREATE TABLE conversions AS
          SELECT epoch_ms(time_of(click) + draw(j, 6, 259200000)) AS __time, advertiser(pair(click)) AS advertiser_id,
            user_of(CASE WHEN j %% 5 = 0 THEN -j ELSE pair(click) END) AS user_id, draw(j, 7, 20000) AS cents
          FROM (SELECT j, draw(j, 8, %5$d) AS click FROM range(%6$d) t(j)) ORDER BY 1;
        """
            .formatted(seed, clicks / 4, START, MILLIS, clicks, clicks / CLICKS_A_CONVERSION));
  }

  /** Writes a table as Parquet files, and gives their folder. */
  Path export(String table) throws SQLException {
    Path folder = lake.resolve(table);
    if (!folder.toFile().mkdirs()) {
      throw new IllegalStateException("cannot make " + folder);
    }
    long step = MILLIS / FILES;
    for (long from = START; from < START + MILLIS + Duration.ofDays(3).toMillis(); from += step) {
      execute(
          "COPY (FROM %s WHERE __time >= epoch_ms(%d) AND __time < epoch_ms(%d)) TO '%s/%2$d.parquet'"
              .formatted(table, from, from + step, folder));
    }
    return folder;
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = duckDb.createStatement()) {
      statement.execute(sql);
    }
  }

  /** For a query that gives whole numbers. A null counts as 0. */
  List<List<Long>> numbers(String sql) throws SQLException {
    List<List<Long>> rows = new ArrayList<>();
    try (Statement statement = duckDb.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        List<Long> row = new ArrayList<>();
        while (row.size() < result.getMetaData().getColumnCount()) {
          row.add(result.getLong(row.size() + 1));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  @Override
  public void close() throws SQLException {
    duckDb.close();
  }
}
