package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.http.RawClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The endpoints as a client sees them. */
final class ApiTest extends ApiSetting {
  @Test
  void aTableCanBeShownPutBackExtendedAndDropped() throws IOException {
    ok("PUT " + table, ok("GET " + table, "").toString());
    ok(
        "PUT " + table,
        "{"
            + TIME
            + ","
            + COLUMNS.replace("[", "[{'name': 'd', 'type': 'DOUBLE'}, ")
            + ", 'clusterBy': ['s'], 'retention': 'P2W'}");

    JsonNode shown = ok("GET " + table, "");
    assertThat(shown.path("columns").findValuesAsString("name")).containsExactly("n", "s", "d");
    assertThat(shown.path("retention").asString()).isEqualTo("P14D");
    assertThat(ok("GET /v1/tables", "").toString()).contains(name);
    String narrow = "{" + TIME + "," + COLUMNS;
    assertRefused(409, "'retention' P14D, the 'clusterBy' [s]", "PUT " + table, narrow + "}");
    assertRefused(
        409, "Column d", "PUT " + table, narrow + ", 'clusterBy': [], 'retention': null}");

    ok("DELETE " + table, "");
    assertRefused(404, name, "GET " + table, "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {COLUMNS} | 'time' is required
          {TIME} | 'columns' is required
          {COLUMNS, 'time': {'field': 'ts', 'format': 'days'}} | 'time.format' must be one of seconds, millis
          {TIME, 'columns': [{'name': 'a', 'type': 'int'}]} | 'columns[0].type' must be one of long
          {TIME, 'columns': [null]} | 'columns[0]' is required
          {TIME, 'columns': [{'name': '__time', 'type': 'long'}]} | leave it out
          {TIME, 'columns': [{'name': 'a', 'type': 'long'}, {'name': 'a', 'type': 'long'}]} | twice
          {TIME, COLUMNS, 'clusterby': ['n']} | Unknown field 'clusterby'
          {TIME, COLUMNS, 'clusterBy': 'n'} | 'clusterBy' must be an array
          {TIME, COLUMNS, 'clusterBy': ['x']} | no column named x
          {TIME, COLUMNS, 'clusterBy': [null]} | 'clusterBy'
          {TIME, COLUMNS, 'projections': [{'granularity': 'hour', 'measures': ['s']}]} | s is a string
          {TIME, COLUMNS, 'projections': [{'granularity': 'hour', 'clusterBy': ['s']}]} | just one of its dimensions
          {TIME, COLUMNS, 'retention': 'P1M'} | fixed length
          {TIME, COLUMNS, 'retention': 'P0D'} | positive
          """)
  void aBadDefinitionIsRefusedByName(String definition, String cause) throws IOException {
    assertRefused(
        400,
        cause,
        "PUT " + table + "2",
        definition.replace("TIME", TIME).replace("COLUMNS", COLUMNS));
  }

  @Test
  void aReplaceHidesItsInputAndCarriesLaterAppends() throws IOException {
    append(0, "1,1\n2,2\n3601,100\n");
    JsonNode lock = ok("POST " + table + "/replaces", FIRST_HOUR);
    String replace = "/v1/replaces/" + lock.path("id");
    append(1, "3,4\n");

    assertThat(lock.at("/positions/producers/p").asLong()).isEqualTo(1);
    assertRefused(409, "holds", "POST " + table + "/replaces", FIRST_HOUR);
    assertThat(
            ok("POST " + replace + "/data?part=0", "ts,n\n1,10\n", CSV)
                .path("duplicate")
                .asBoolean())
        .isFalse();
    assertThat(
            ok("POST " + replace + "/data?part=0", "ts,n\n1,10\n", CSV)
                .path("duplicate")
                .asBoolean())
        .isTrue();
    assertThat(ok("GET " + table + "/timeline", "").at("/locks/0/id")).isEqualTo(lock.path("id"));
    assertRefused(409, "parts", "POST " + replace + "/commit", "{'parts': 2}");
    assertThat(sum()).isEqualTo(107);

    JsonNode committed = ok("POST " + replace + "/commit", "{'parts': 1}");

    assertThat(sum()).isEqualTo(114);
    assertThat(ok("POST " + replace + "/commit", "")).isEqualTo(committed);
    JsonNode segments =
        ok("GET " + table + "/timeline?interval=1970-01-01/PT1H", "").path("segments");
    assertThat(segments.findValues("version")).containsOnly(committed.path("version"));
    assertThat(segments.findValues("rows").stream().mapToLong(JsonNode::asLong).sum()).isEqualTo(2);
  }

  @Test
  void aCommitCannotOvertakeAPartThatIsArriving() throws Exception {
    String replace = lockFirstHour();
    String neverMet = "{'parts': 9}";

    try (var slow = new RawClient(cluster.routerPort())) {
      slow.head("POST " + replace + "/data?part=3", 100, CSV).send("ts,n\n");
      await(
          () -> ask("POST " + replace + "/commit", neverMet).body(),
          body -> body.contains("Part 3 is still arriving"));
      assertRefused(409, "arriving", "POST " + replace + "/commit", "");
    }

    await(
        () -> ask("POST " + replace + "/commit", "{'parts': 0}").status(), status -> status == 200);
  }

  @Test
  void aRefusedPartHoldsNothingBack() throws IOException {
    append(0, "1,1\n");
    String replace = lockFirstHour();

    assertRefused(400, "outside", "POST " + replace + "/data?part=0", "ts,n\n3600,1\n", CSV);
    assertRefused(400, "part=", "POST " + replace + "/data", "ts,n\n1,1\n", CSV);
    ok("POST " + replace + "/commit", "{'parts': 0}");

    assertThat(ok("GET " + table + "/timeline", "").path("segments")).isEmpty();
  }

  @Test
  void aReplaceThatExpiredOrWasGivenUpCannotCommit() throws Exception {
    String brief = FIRST_HOUR.replace("}", ", 'leaseSeconds': 1}");
    JsonNode expired = ok("POST " + table + "/replaces", brief).path("id");
    await(() -> ok("GET " + table + "/timeline", "").path("locks"), JsonNode::isEmpty);
    String givenUp = lockFirstHour();
    ok("POST " + givenUp + "/renew", "");
    ok("DELETE " + givenUp, "");

    assertRefused(409, "expired", "POST /v1/replaces/" + expired + "/commit", "");
    assertRefused(409, "given up", "POST " + givenUp + "/commit", "");
    assertRefused(404, "no replace", "POST /v1/replaces/nothing/commit", "");
    assertRefused(
        400,
        "whole buckets",
        "POST " + table + "/replaces",
        FIRST_HOUR.replace("01:00:00Z", "01:30:00Z"));
  }

  @Test
  void aCompactionReportsWhereItCutAndKeepsTheRows() throws Exception {
    append(0, "1,1\n");
    append(1, "2,2\n");

    String job = "GET /v1/jobs/" + ok("POST " + table + "/compact", FIRST_HOUR).path("job");
    JsonNode done =
        await(
            () -> ok(job, ""), state -> state.path("state").asString().matches("succeeded|failed"));

    assertThat(done.path("state").asString()).isEqualTo("succeeded");
    assertThat(done.path("commit").asLong()).isGreaterThan(done.path("lockCommit").asLong());
    assertThat(done.at("/positions/producers/p").asLong()).isEqualTo(2);
    assertThat(ok("GET /v1/jobs?table=" + name, "").path("jobs")).hasSize(1);
    assertThat(sum()).isEqualTo(3);
  }

  @Test
  @Timeout(60)
  void theConsoleKeepsAReplaceFromOutsideThatEmptiedItsHour() throws Exception {
    append(0, "1,1\n");
    String lock = lockFirstHour();
    ok("POST " + lock + "/commit", "{'parts': 0}");

    Callable<JsonNode> shown = () -> ok("GET /console/timeline/" + name, "").path("replaces");
    assertThat(await(shown, replaces -> !replaces.at("/0/running").asBoolean(false))).hasSize(1);
  }

  @Test
  void aQueryOfALocksInputRenewsIt() throws Exception {
    JsonNode id =
        ok("POST " + table + "/replaces", FIRST_HOUR.replace("}", ", 'leaseSeconds': 5}"))
            .path("id");
    String query =
        "{'query': 'SELECT COUNT(*) FROM %s', 'context': {'replace': %s}}".formatted(name, id);

    for (int i = 0; i < 70; i++) {
      ok("POST /v1/sql", query);
      Thread.sleep(100);
    }

    ok("POST /v1/replaces/" + id + "/commit", "{'parts': 0}");
  }

  @Test
  void aJobWaitsBehindALockAndCanBeCancelled() throws IOException {
    lockFirstHour();
    String job = "/v1/jobs/" + ok("POST " + table + "/compact", FIRST_HOUR).path("job");

    assertThat(ok("GET " + job, "").path("state").asString()).isEqualTo("queued");
    assertThat(ok("DELETE " + job, "").path("error").asString()).contains("cancelled");
    assertRefused(404, "no job", "GET /v1/jobs/999999999", "");
  }

  @Test
  void statusShowsALostWorkerAndPartsGoToTheOther() throws Exception {
    String replace = lockFirstHour();

    cluster.stop("worker-2");

    for (int part = 0; part < 2; part++) {
      ok("POST " + replace + "/data?part=" + part, "ts,n\n1,1\n", CSV);
    }
    JsonNode status =
        await(
            () -> ok("GET /v1/status", ""),
            now -> now.findValuesAsString("alive").contains("false"));
    assertThat(status.path("leader").asString()).isEqualTo("meta-1");
    assertThat(status.path("nodes").valueStream().filter(node -> !node.path("alive").asBoolean()))
        .extracting(node -> node.path("name").asString())
        .containsExactly("worker-2");
    assertThat(ok("GET /status", "").path("version").asString()).matches("\\d+\\.\\d+.*");
    assertThat(ask("GET /metrics", "").body())
        .contains("varve_http_responses_total{status=\"200\"}");
  }
}
