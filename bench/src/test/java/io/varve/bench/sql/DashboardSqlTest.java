package io.varve.bench.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.bench.rig.VarveClient.Reply;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

/** Joins, subqueries, unions, grouping sets and windows, on a running cluster. */
class DashboardSqlTest extends OnEventsCluster {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @BeforeAll
  static void loadSmallTables() {
    load("names", DashboardQueries.NAMES, DashboardQueries.NAME_ROWS);
    load("tags", DashboardQueries.TAGS, DashboardQueries.TAG_ROWS);
  }

  private static void load(String table, String definition, String csv) {
    client.putTable(table, definition);
    client
        .send("POST", "/v1/tables/" + table + "/append", "text/csv", csv.getBytes(UTF_8))
        .orThrow();
  }

  @TestFactory
  List<DynamicTest> agreesWithDuckDb() throws SQLException, IOException {
    return DashboardQueries.tests(ROWS, DashboardSqlTest::rows);
  }

  /** While the small table changes, each answer must show the version that its commit holds. */
  @Test
  void aLookupIsReadAtTheQuerysOwnCommit() {
    load("versions", DashboardQueries.TAGS, "ts,k,tag\n0,1,0\n");
    NavigableMap<Long, Integer> versions = new TreeMap<>(Map.of(0L, 0));
    CompletableFuture<Void> appends =
        CompletableFuture.runAsync(() -> {
          for (int version = 1; version <= 15; version++) {
            versions.put(
                client.append(
                    "versions",
                    "{\"ts\": %d, \"k\": 1, \"tag\": \"%d\"}".formatted(version, version)),
                version);
          }
        });
    List<Reply> replies = new ArrayList<>();
    do {
      replies.add(
          client
              .sql(
                  "SELECT MAX(LOOKUP(k, 'versions')) AS v, (SELECT COUNT(*) - 1 FROM versions) AS n FROM events",
                  Map.of())
              .orThrow());
    } while (!appends.isDone());
    appends.join();
    for (Reply reply : replies) {
      int version = versions.floorEntry(reply.commit()).getValue();
      assertThat(reply.json()).hasToString("[{\"v\":\"%d\",\"n\":%d}]".formatted(version, version));
    }
  }

  @Test
  void jobsReadOtherTables() {
    load("priced", DashboardQueries.NAMES, "ts,k\n1,1\n2,2\n2,2\n3,3\n4,6\n7200000,1\n");
    run(
        "REPLACE INTO priced OVERWRITE ALL SELECT p.__time, k, a.name, a.rate * 2 AS rate FROM priced p LEFT JOIN names a USING (k)");
    run(
        "DELETE FROM priced WHERE k NOT IN (SELECT k FROM names) AND __time >= (SELECT MIN(__time) FROM names)");
    run("UPDATE priced SET name = LOOKUP(k, 'tags', name) WHERE k > 1");
    run(
        "REPLACE INTO priced OVERWRITE ALL SELECT * FROM priced QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY __time) = 1");
    assertThat(rows("SELECT k, name, rate FROM priced ORDER BY k"))
        .hasToString("[[1, one, 2.0000], [2, red, 2.3000], [3, three, 4.5000]]");
  }

  @Test
  void aFilterOnANameReachesStoresAsOneOnItsKey() {
    JsonNode plan =
        Mappers.JSON.readTree(
            rows("EXPLAIN SELECT SUM(n) FROM events JOIN names USING (k) WHERE name = 'two'")
                .getFirst()
                .getFirst()
                .toString());
    assertThat(plan.path("stages").get(0).asString()).endsWith("k IN (2)");
  }

  private static void run(String statement) {
    JsonNode job =
        client.awaitJob(
            client.replace(statement, Integer.toString(statement.hashCode())), PATIENCE);
    assertThat(job.path("state").asString()).as(job.toString()).isEqualTo("succeeded");
  }

  private static List<List<Object>> rows(String sql) {
    String request =
        Mappers.JSON.writeValueAsString(
            Map.of("query", sql, "resultFormat", "array", "header", true, "sqlTypesHeader", true));
    JsonNode result =
        Mappers.JSON
            .reader()
            .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .readTree(client.send("POST", "/v1/sql", request).orThrow().body());
    return result
        .valueStream()
        .skip(2)
        .map(row ->
            IntStream.range(0, row.size())
                .mapToObj(i -> cell(row.get(i), result.get(1).get(i).asString()))
                .toList())
        .toList();
  }

  private static Object cell(JsonNode cell, String type) {
    return switch (cell.isNull() ? "NULL" : type) {
      case "DOUBLE" -> cell.asDouble();
      case "DECIMAL" -> cell.decimalValue();
      case "TIMESTAMP" -> Instant.parse(cell.asString()).toEpochMilli();
      case "NULL" -> null;
      default -> cell.asString();
    };
  }
}
