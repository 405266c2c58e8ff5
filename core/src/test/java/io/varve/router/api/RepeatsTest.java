package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.http.RawClient;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A repeat is known by its id and its contents, whatever has become of the table. */
final class RepeatsTest extends ApiSetting {
  private static final String ROWS = "ts,n,later\n1,1,x\n2,2,y\n";
  private static final String WITH_LATER_COLUMN =
      "'columns': [{'name': 'n', 'type': 'long'}, {'name': 's', 'type': 'string'}, {'name': 'later', 'type': 'long'}]";

  @ParameterizedTest
  @ValueSource(
      strings = {
        COLUMNS + ", 'retention': 'P1D'",
        "'columns': [{'name': 'n', 'type': 'long'}, {'name': 's', 'type': 'string', 'required': true}]",
        WITH_LATER_COLUMN
      })
  void aBatchIsADuplicateThoughItWouldBeRefusedToday(String definition) throws IOException {
    String batch = "POST " + table + "/append?producer=p&seq=";
    ok(batch + 0, ROWS, CSV);
    ok("PUT " + table, "{" + TIME + "," + definition + "}");

    JsonNode again = ok(batch + 0, ROWS, CSV);

    assertThat(again.path("duplicate").asBoolean()).isTrue();
    assertThat(again.path("rows").asLong()).isEqualTo(2);
    assertRefused(409, "other contents", batch + 0, ROWS + "3,3,z\n", CSV);
    assertRefused(400, "Bad row", batch + 1, ROWS, CSV);
  }

  @ParameterizedTest
  @ValueSource(strings = {"$.event.ts", "$.ts.value", "$.n"})
  void aBatchIsADuplicateThoughItsTimeIsReadFromElsewhereToday(String path) throws IOException {
    String batch = "POST " + table + "/append?producer=p&seq=0";
    String rows = "{'ts': 1}\r\n\n{'ts': 2}";
    String ndjson = "Content-Type: application/x-ndjson";
    ok(batch, rows, ndjson);
    String time = TIME.replace("}", ", 'path': '" + path + "'}");
    ok("PUT " + table, "{" + time + "," + COLUMNS.replace("'n',", "'n', 'path': '$.m',") + "}");

    assertThat(ok(batch, rows, ndjson).toString()).contains("\"rows\":2", "\"duplicate\":true");
  }

  @Test
  void aPartIsADuplicateThoughItWouldBeRefusedToday() throws IOException {
    String part = "POST " + lockFirstHour() + "/data?part=0";
    ok(part, ROWS, CSV);
    ok("PUT " + table, "{" + TIME + "," + WITH_LATER_COLUMN + "}");

    assertThat(ok(part, ROWS, CSV).toString()).contains("\"rows\":2", "\"duplicate\":true");
    assertRefused(409, "other contents", part, ROWS + "3,3,z\n", CSV);
  }

  @Test
  void aRequestIdOfAnotherStatementIsRefused() throws Exception {
    append(0, "1,1\n2,2\n");
    JsonNode first = finished(ok("POST /v1/sql/task", delete(1)));

    assertThat(ok("POST /v1/sql/task", delete(1)).path("job")).isEqualTo(first.path("id"));
    assertRefused(409, "requestId", "POST /v1/sql/task", delete(2));
    assertRefused(
        409,
        "requestId",
        "POST " + table + "/compact",
        FIRST_HOUR.replace("}", ", 'requestId': 'a'}"));
  }

  @Test
  void aStatementIsNoRepeatOnceItsTableWasCreatedAgain() throws Exception {
    finished(ok("POST /v1/sql/task", delete(1)));
    ok("DELETE " + table, "");
    createTable();

    assertRefused(409, "dropped", "POST /v1/sql/task", delete(1));
  }

  @Test
  void aStatementIsARepeatThoughItWouldBeRefusedToday() throws Exception {
    append(0, "1,1\n");
    String doubling =
        "{'query': 'REPLACE INTO # OVERWRITE ALL SELECT __time, n * 2 AS n, s FROM #', 'requestId': 'a'}"
            .replace("#", name);
    JsonNode first = finished(ok("POST /v1/sql/task", doubling));
    ok("PUT " + table, "{" + TIME + "," + WITH_LATER_COLUMN + "}");

    assertThat(ok("POST /v1/sql/task", doubling).path("job")).isEqualTo(first.path("id"));
    assertRefused(400, "leaves out", "POST /v1/sql/task", doubling.replace("'a'", "'b'"));
    assertThat(sum()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE IF EXISTS #", "DROP TABLE #", "DELETE FROM #"})
  void aStatementThatMetNoTableLeavesALaterOneAlone(String sql) throws IOException {
    ok("DELETE " + table, "");
    String request = sql.startsWith("DROP") ? "POST /v1/sql" : "POST /v1/sql/task";
    int first = ask(request, statement(sql)).status();
    createTable();
    append(0, "1,1\n");

    assertThat(ask(request, statement(sql)).status()).isEqualTo(first);
    assertThat(sum()).isEqualTo(1);
  }

  @Test
  void anInsertOfNoRowsIsRemembered() throws IOException {
    ok("POST /v1/sql", statement("INSERT INTO # SELECT * FROM #"));
    append(0, "1,1\n");

    ok("POST /v1/sql", statement("INSERT INTO # SELECT * FROM #"));

    assertThat(sum()).isEqualTo(1);
  }

  @Test
  void anInsertWithAUsedRequestIdIsRefused() throws IOException {
    String insert = "INSERT INTO # SELECT MILLIS_TO_TIMESTAMP(0), %d, NULL";
    JsonNode first = ok("POST /v1/sql", statement(insert.formatted(1)));

    assertThat(ok("POST /v1/sql", statement(insert.formatted(1))).at("/0/commit"))
        .isEqualTo(first.at("/0/commit"));
    assertRefused(409, "requestId", "POST /v1/sql", statement(insert.formatted(2)));
    assertThat(sum()).isEqualTo(1);
  }

  @Test
  void aNeedlessCreateTableAsTakesNoOtherJobForItsOwn() throws IOException {
    String lock = lockFirstHour();
    for (int round = 0; round < 3; round++) {
      ok("POST /v1/sql/task", "{'query': 'UPDATE " + name + " SET n = 1'}");
      ok(
          "POST /v1/sql",
          "{'query': 'CREATE TABLE IF NOT EXISTS # AS SELECT * FROM #', 'context': {'timeout': 3000}}"
              .replace("#", name));
    }
    ok("DELETE " + lock, "");
  }

  @Test
  void aLockKeepsItsCutThroughARivalAndItsCommit() throws IOException {
    String request = FIRST_HOUR.replace("}", ", 'backfillId': 'a'}");
    String rival = lockFirstHour();
    assertRefused(409, "holds", "POST " + table + "/replaces", request);
    append(0, "1,7\n");
    ok("DELETE " + rival, "");

    assertRefused(
        409,
        "also replaces",
        "POST " + table + "/replaces",
        request.replace("}", ", 'caughtUp': false}"));
    String lock = "POST /v1/replaces/" + ok("POST " + table + "/replaces", request).path("id");
    ok(lock + "/data?part=0", "ts,n\n1,100\n", CSV);
    ok(lock + "/commit", "");

    for (int repeat = 0; repeat < 2; repeat++) {
      assertRefused(409, "already committed", "POST " + table + "/replaces", request);
    }
    assertThat(sum()).isEqualTo(107);
  }

  @Test
  void aCommitWithoutPartsNeedsAllThatWereSent() throws IOException {
    append(0, "1,7\n");
    String lock = "POST " + lockFirstHour();
    assertRefused(409, "No part", lock + "/commit", "");
    assertRefused(400, "Bad row", lock + "/data?part=1", "ts,n\n1,x\n", CSV);
    assertRefused(400, "Content-Type", lock + "/data?part=2", "", "Content-Type: image/png");
    ok(lock + "/data?part=0", "ts,n\n1,100\n", CSV);

    for (int part = 1; part <= 2; part++) {
      assertRefused(409, "Part " + part, lock + "/commit", "");
      ok(lock + "/data?part=" + part, "ts,n\n1,1\n", CSV);
    }
    ok(lock + "/commit", "");

    assertThat(sum()).isEqualTo(102);
  }

  @Test
  void aPartThatIsTooLargeIsMissedToo() throws Exception {
    String lock = "POST " + lockFirstHour();
    try (var client = new RawClient(cluster.routerPort())) {
      assertThat(client.head(lock + "/data?part=1", 1 << 30, CSV).reply().status()).isEqualTo(413);
    }
    ok(lock + "/data?part=0", "ts,n\n1,100\n", CSV);

    assertRefused(409, "Part 1", lock + "/commit", "");
  }

  @Test
  void aChangeTakesAPermissionThatItDoesNotNeed() throws IOException {
    String insert = statement("INSERT INTO # SELECT MILLIS_TO_TIMESTAMP(0), 1, NULL");

    ok("POST /v1/sql", insert.replace("}", ", 'context': {'reopen': true}}"));

    assertThat(sum()).isEqualTo(1);
  }

  private String statement(String sql) {
    return "{'query': '%s', 'requestId': '#'}".formatted(sql).replace("#", name);
  }

  private String delete(int n) {
    return "{'query': 'DELETE FROM %s WHERE n = ?', 'parameters': [{'type': 'BIGINT', 'value': %d}], 'requestId': 'a'}"
        .formatted(name, n);
  }
}
