package io.varve.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.VarveClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

final class LakeTest extends OnToolsCluster {
  private static final String BY_NAME =
      "SELECT COUNT(*), SUM(id) FROM %s WHERE name = 'a/b' AND ok";

  @Test
  void theCommandReadsHivesFoldersByItselfAndThroughWorkers() throws Exception {
    createTable("hive", "millis");
    write("hive", ", PARTITION_BY (name, ok)");
    Files.writeString(dir.resolve("lake/hive/_SUCCESS"), "");
    String hour = "--interval=" + INTERVAL;

    varve("backfill", "hive", "lake/hive", hour).succeeded();
    String first = row(BY_NAME.formatted("hive"));
    assertThat(varve("backfill", "hive", uri("hive"), hour).failed()).contains("--overwrite");
    assertThat(varve("backfill", "hive", uri("hive"), hour, "--overwrite").succeeded())
        .contains("Replaced 6,000 rows");

    assertThat(row(BY_NAME.formatted("hive"))).isEqualTo(first).isEqualTo("1000,2997000");
    assertThat(row(TOTALS + "hive")).isEqualTo(totalsOf(6_000));
    client.append("hive", "{\"ts\": " + HOUR + "}");
    assertThat(varve("backfill", "hive", uri("hive"), hour, "--overwrite").failed())
        .contains("--again");
    assertThat(varve("backfill", "hive", dir.resolve("other").toUri().toString(), hour).failed())
        .contains("lake.locations");
  }

  @Test
  void eventsAreFilteredUnaskedUnlessTheIntervalHasRowsLikeTheDroppedOnes() throws Exception {
    client.putTable(
        "sifted",
        """
        {"time": {"field": "ts", "format": "millis"}, "columns": [{"name": "id", "type": "long"}],
         "where": "id > 0 AND __time > TIMESTAMP '2020-01-01 00:00:00' -- no tests"}
        """);
    Files.createDirectories(dir.resolve("lake/sifted"));
    ids("lake/sifted/a.csv", 3);
    String hour = "--interval=" + INTERVAL;
    List<String> sources = List.of("lake/sifted", uri("sifted"));
    for (String source : sources) {
      assertThat(varve("backfill", "sifted", source, hour, "--overwrite").succeeded())
          .contains("with 2 rows");
    }

    varve("backfill", "sifted", "lake/sifted", hour, "--overwrite", "--rows=stored").succeeded();
    for (String source : sources) {
      assertThat(varve("backfill", "sifted", source, hour, "--overwrite", "--again").failed())
          .contains("1 row like them", "--rows");
    }
    assertThat(row(TOTALS + "sifted")).isEqualTo(totalsOf(3));
  }

  @Test
  void aLinkThatIsNamedLikeAPartitionGivesItsValue() throws Exception {
    createTable("linked", "millis");
    Files.createSymbolicLink(dir.resolve("name=DE"), Files.createDirectory(dir.resolve("plain")));
    ids("plain/a.csv", 1);

    varve("backfill", "linked", "name=DE", "--interval=" + INTERVAL).succeeded();

    assertThat(row("SELECT name FROM linked")).isEqualTo("DE");
  }

  @Test
  void rowsAreLoadedExportedCorrectedAndPutBackBesideLaterAppends() throws Exception {
    createTable("trip", "millis");
    write("source", ", PER_THREAD_OUTPUT");
    String load = "{'uri': '%s', 'requestId': 'once'}".formatted(uri("source"));
    assertThat(job("/v1/tables/trip/backfills", load))
        .isEqualTo(job("/v1/tables/trip/backfills", load));
    JsonNode repeat = job("/v1/tables/trip/backfills", "{'uri': '%s'}".formatted(uri("source")));
    assertThat(repeat.path("skippedFiles").asInt()).isPositive();
    JsonNode meant =
        job(
            "/v1/tables/trip/backfills",
            "{'uri': '%s', 'again': true, 'dryRun': true}".formatted(uri("source")));
    assertThat(meant.at("/after/rows").asInt()).isEqualTo(6_000);

    JsonNode export =
        job("/v1/exports", "{'query': 'SELECT * FROM trip', 'uri': '%s'}".formatted(uri("out")));

    duck(
        "COPY (SELECT * REPLACE (2 AS price) FROM '@lake/out/*.parquet') TO '@lake/fixed.parquet'");
    JsonNode lock =
        post(
            "/v1/tables/trip/replaces",
            "{'interval': '%s', 'exportedAt': %s}".formatted(INTERVAL, export.get("lockCommit")));
    client.append("trip", "{\"ts\": " + HOUR + ", \"id\": 6000}");
    job(
        "/v1/tables/trip/backfills",
        "{'uri': '%s', 'replace': %s}".formatted(uri("fixed.parquet"), lock.get("id")));

    assertThat(row(TOTALS + "trip")).isEqualTo(totalsOf(6_001));
    assertThat(row("SELECT COUNT(*) FROM trip WHERE price = 2")).isEqualTo("6000");
  }

  @Test
  void jsonArraysAndDerivedValuesSurviveCorrectionsAndExports() throws Exception {
    client.putTable(
        "events",
        """
        {"time": {"field": "ts", "format": "millis"}, "where": "kind = 'click'", "columns": [
          {"name": "kind", "type": "string", "stored": false},
          {"name": "id", "type": "long", "expr": "JSON_VALUE(props, '$.id' RETURNING BIGINT)"},
          {"name": "props", "type": "json"}, {"name": "tags", "type": "string[]"}]}
        """);
    client.putTable("twin", client.get("/v1/tables/events").toString());
    byte[] events =
        """
        {"ts": %d, "kind": "click", "props": {"id": 7, "bid": 1.50}, "tags": ["a", null, "é"]}
        {"ts": %1$d, "kind": "view"}
        """
            .formatted(HOUR)
            .getBytes(StandardCharsets.UTF_8);
    JsonNode appended =
        client.append("events", "p", 0, VarveClient.NDJSON, events).orThrow().json();
    assertThat(appended.path("rows") + " " + appended.path("filtered")).isEqualTo("1 1");
    job("/v1/sql/task", "{'query': 'UPDATE events SET id = 8 WHERE ARRAY_LENGTH(tags) = 3'}");
    JsonNode mistake = job("/v1/sql/task", "{'query': 'DELETE FROM events WHERE id = 8'}");
    job("/v1/tables/events/undo", "{'commit': " + mistake.get("commit") + "}");

    varve("export", "events", "events.ndjson", "--interval=" + INTERVAL).succeeded();
    assertThat(varve("load", "twin", "events.ndjson").failed()).contains("lacks 'kind'", "--rows");
    varve("load", "twin", "events.ndjson", "--rows=stored").succeeded();
    job("/v1/exports", "{'query': 'SELECT * FROM events', 'uri': '%s'}".formatted(uri("events")));
    job("/v1/tables/twin/backfills", "{'uri': '%s', 'rows': 'stored'}".formatted(uri("events")));
    job("/v1/tables/events/backfills", "{'uri': '%s'}".formatted(uri("events")));
    String queried = "{'ts': " + HOUR + ", 'id': 100}";
    post("/v1/tables/events/append?rows=stored", queried);
    assertThat(row("SELECT SUM(id) FROM events")).isEqualTo("116");
    JsonNode lock =
        post("/v1/tables/events/replaces", "{'interval': '" + INTERVAL + "'}").get("id");
    post("/v1/replaces/" + lock + "/data?part=0&rows=stored", queried);
    post("/v1/replaces/" + lock + "/commit", "{'parts': 1}");
    assertThat(row("SELECT SUM(id) FROM events")).isEqualTo("100");

    assertThat(duck("SELECT tags[3] || typeof(props) FROM '@lake/events/*.parquet'"))
        .isEqualTo("éJSON");
    try (Connection jdbc = DriverManager.getConnection("jdbc:varve:" + client.base());
        ResultSet rows =
            jdbc.createStatement()
                .executeQuery("SELECT id, props, tags, COUNT(*) FROM twin GROUP BY 1, 2, 3")) {
      assertThat(rows.next()).isTrue();
      assertThat(
              List.of(rows.getObject(1), rows.getObject(2), rows.getObject(3), rows.getObject(4)))
          .containsExactly(8L, "{\"id\":7,\"bid\":1.50}", "[\"a\",null,\"é\"]", 2L);
    }
  }

  private static void write(String folder, String options) throws Exception {
    Files.createDirectories(dir.resolve("lake"));
    duck(
        "COPY (SELECT %d + i AS ts, i AS id, ['a/b', 'c', NULL][1 + i %% 3] AS name, i %% 2 = 0 AS ok FROM range(6000) t(i)) TO '@lake/%s' (FORMAT parquet%s)"
            .formatted(HOUR, folder, options));
  }

  private static String uri(String name) {
    return dir.resolve("lake").resolve(name).toUri().toString();
  }

  private static JsonNode post(String path, String body) {
    return client.send("POST", path, body.replace('\'', '"')).orThrow().json();
  }

  private static JsonNode job(String path, String body) {
    JsonNode job = client.awaitJob(post(path, body).get("job").asString(), Duration.ofMinutes(2));
    assertThat(job.path("state").asString()).as("%s", job).isEqualTo("succeeded");
    return job;
  }
}
