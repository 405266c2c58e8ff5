package io.varve.bench.frozen;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Mappers;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * What a frozen folder holds from 0.4.0 on: stored rollups, a unique table, and columns of JSON and
 * arrays.
 */
final class NewerTables {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String TIME = "\"time\": {\"field\": \"ts\", \"format\": \"millis\"}";

  /** A day gets a rollup from 3 million values. Empty columns count, and take no room. */
  private static final int ROLLED_ROWS = 24_000;

  private static final int EMPTY_COLUMNS = 125;

  private static final String BY_KEY =
      "SELECT k, COUNT(*), SUM(v) FROM rolled GROUP BY 1 ORDER BY 1";
  private static final String BY_SITE = "SELECT COUNT(*), SUM(v) FROM rolled WHERE site = 's1'";
  private static final String USERS = "SELECT APPROX_COUNT_DISTINCT(who) FROM rolled";
  private static final String BILLED = "SELECT id, v FROM billed ORDER BY 1";

  private NewerTables() {}

  /** Needs a worker. */
  static void fill(LocalCluster cluster) {
    rollUp(cluster);
    nest(cluster.client());
    bill(cluster.client());
  }

  private static void rollUp(LocalCluster cluster) {
    VarveClient varve = cluster.client();
    String empty =
        IntStream.range(0, EMPTY_COLUMNS)
            .mapToObj(", {\"name\": \"e%d\", \"type\": \"long\"}"::formatted)
            .collect(joining());
    varve.putTable(
        "rolled",
        """
        {%s, "clusterBy": ["k"],
         "columns": [{"name": "k", "type": "long"}, {"name": "site", "type": "string"},
           {"name": "who", "type": "long"}, {"name": "v", "type": "decimal(9,2)"}%s],
         "projections": [
           {"granularity": "minute", "dimensions": ["k"], "measures": ["v"], "sketches": ["who"]},
           {"granularity": "hour", "dimensions": ["site"], "measures": ["v"], "clusterBy": ["site"]}]}
        """
            .formatted(TIME, empty));
    varve.append(
        "rolled",
        IntStream.range(0, ROLLED_ROWS)
            .mapToObj(row ->
                "{\"ts\": %d, \"k\": %d, \"site\": \"s%d\", \"who\": %d, \"v\": 0.25}"
                    .formatted(Freeze.hour(row % 4).start(), row % 2, row % 3, row % 10))
            .collect(joining("\n")));
    VarveClient worker = new VarveClient(cluster.node("worker-1").http());
    Processes.await(
        "the rollups of the day and the month",
        PATIENCE,
        () -> worker.metrics().getOrDefault("varve_worker_rollups_built_total", 0L) >= 2);
  }

  private static void nest(VarveClient varve) {
    varve.putTable(
        "nested",
        """
        {%s, "where": "micros > 0", "columns": [
          {"name": "props", "type": "json"}, {"name": "tags", "type": "string[]"},
          {"name": "ids", "type": "long[]"}, {"name": "micros", "type": "long", "stored": false},
          {"name": "spend", "type": "decimal(18,6)", "expr": "micros * 0.000001"}]}
        """
            .formatted(TIME));
    varve.append(
        "nested",
        """
        {"ts": 0, "micros": 1500000, "props": {"b": [1.50, null], "a": "é"}, "tags": ["x", null, "x"], "ids": [-1, 7]}
        {"ts": 1, "micros": 2250000, "tags": []}
        """);
  }

  /**
   * Hour 0 has a replace to undo, and a row that has lost to it. Hour 1 has a lock that restates
   * one of its two rows.
   */
  private static void bill(VarveClient varve) {
    varve.putTable(
        "billed",
        """
        {%s, "clusterBy": ["k"], "unique": ["id"], "columns": [{"name": "k", "type": "string"},
          {"name": "id", "type": "long"}, {"name": "v", "type": "long"}]}
        """
            .formatted(TIME));
    varve.append("billed", event(0, 1, 1) + event(1, 3, 3) + event(1, 4, 4));
    String sql =
        """
        REPLACE INTO billed OVERWRITE WHERE __time >= TIMESTAMP '2024-01-01 00:00:00'
          AND __time < TIMESTAMP '2024-01-01 01:00:00'
        SELECT __time, k, 2 AS id, 200 AS v FROM billed WHERE id = 1
        """;
    succeed(varve, varve.replace(sql, "renumber"));
    varve.append("billed", event(0, 2, 2));

    String body =
        "{\"interval\": \"%s\", \"keep\": \"unmatched\", \"leaseSeconds\": 604800}"
            .formatted(Freeze.hour(1));
    JsonNode lock = varve.send("POST", "/v1/tables/billed/replaces", body).orThrow().json();
    byte[] part = event(1, 4, 40).getBytes(StandardCharsets.UTF_8);
    varve
        .send("POST", "/v1/replaces/" + lock.path("id") + "/data?part=0", VarveClient.NDJSON, part)
        .orThrow();
  }

  /** Needs the worker to be dead. */
  static void leaveARowUnsealed(VarveClient varve) {
    VarveClient hasty = new VarveClient(varve.base(), Duration.ofSeconds(3));
    assertThatThrownBy(() -> hasty.append("billed", event(2, 5, 5)))
        .hasRootCauseInstanceOf(HttpTimeoutException.class);
  }

  /** No worker has run since the freeze, so any stored rollup is a frozen one. */
  static void assertAnswers(VarveClient varve) {
    assertFromTheMonthsRollup(varve, BY_KEY, "[0,12000,3000.0][1,12000,3000.0]");
    assertFromTheMonthsRollup(varve, BY_SITE, "[8000,2000.0]");
    assertFromTheMonthsRollup(varve, USERS, "[10]");

    assertThat(cells(varve, "SELECT props, tags, ids, spend FROM nested ORDER BY __time"))
        .isEqualTo(
            """
            ["{\\"b\\":[1.50,null],\\"a\\":\\"é\\"}","[\\"x\\",null,\\"x\\"]","[-1,7]",1.5]\
            [null,"[]",null,2.25]\
            """);
    assertThat(cells(varve, BILLED)).startsWith("[2,200][3,3][4,4]");
  }

  /** Needs a worker. */
  static void finish(VarveClient varve) {
    varve.append("rolled", "{\"ts\": " + Visit.START + ", \"k\": 0, \"who\": 0, \"v\": 1}");
    assertThat(cells(varve, BY_KEY)).startsWith("[0,12001,3001.0]");
    assertThat(cells(varve, USERS)).as("a user still has the same hash").isEqualTo("[10]");

    varve.append("nested", "{\"ts\": 2, \"micros\": 250000}\n{\"ts\": 3, \"micros\": 0}");
    assertThat(cells(varve, "SELECT COUNT(*), SUM(spend) FROM nested")).isEqualTo("[3,4.0]");

    JsonNode replace = varve.get("/v1/tables/billed/history").at("/changes/0/commit");
    JsonNode lock = varve.timeline("billed", Freeze.hour(1)).at("/locks/0/id");
    varve.send("POST", "/v1/replaces/" + lock + "/commit", "").orThrow();
    var undo = varve.send("POST", "/v1/tables/billed/undo", "{\"commit\": " + replace + "}");
    succeed(varve, undo.orThrow().json().path("job").asString());
    varve.append("billed", event(1, 3, 300));
    assertThat(cells(varve, BILLED)).isEqualTo("[1,1][2,2][3,3][4,40][5,5]");
  }

  /** A new store prefers the segments that it has loaded to a rollup that it is still fetching. */
  private static void assertFromTheMonthsRollup(VarveClient varve, String sql, String expected) {
    Processes.await(
        "the month's rollup", PATIENCE, () -> projectionsRead(varve, sql).contains("PT768H"));
    assertThat(cells(varve, sql)).isEqualTo(expected);
  }

  private static String projectionsRead(VarveClient varve, String sql) {
    JsonNode plan = Mappers.JSON.readTree(varve.rows("EXPLAIN " + sql).at("/0/PLAN").asString());
    return plan.at("/read/projections").toString();
  }

  private static void succeed(VarveClient varve, String job) {
    JsonNode ended = varve.awaitJob(job, PATIENCE);
    assertThat(ended.path("state").asString()).as("%s", ended).isEqualTo("succeeded");
  }

  private static String cells(VarveClient varve, String sql) {
    return varve
        .rows(sql)
        .valueStream()
        .map(row -> Mappers.JSON.writeValueAsString(row.values()))
        .collect(joining());
  }

  private static String event(int hour, long id, long value) {
    return "{\"ts\": %d, \"k\": \"a\", \"id\": %d, \"v\": %d}\n"
        .formatted(Freeze.hour(hour).start(), id, value);
  }
}
