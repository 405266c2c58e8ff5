package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A write is refused unless all that it says is honoured. */
final class StrictWritesTest extends ApiSetting {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE /v1/tables/#",
        "PUT /v1/snapshots/#",
        "DELETE /v1/snapshots/#",
        "POST /v1/replaces/1/renew",
        "DELETE /v1/replaces/1",
        "DELETE /v1/jobs/1",
        "DELETE /v1/tables/#/streams/s",
        "POST /v1/tables/#/streams/s/rejected/replay",
        "DELETE /v1/tables/#/streams/s/rejected",
        "DELETE /v1/nodes/n",
        "POST /v1/clock/accept"
      })
  void aWriteThatTakesNoBodyRefusesOne(String request) throws IOException {
    assertRefused(400, "dryRun", request.replace("#", name), "{'dryRun': true}");
    ok("GET " + table, "");
  }

  @Test
  void aParameterWithAMisspelledFieldIsNotTakenForNull() throws IOException {
    String body = "{'query': '%s', 'parameters': [{'type': 'BIGINT', 'Value': 2}]}";
    assertRefused(400, "Value", "POST /v1/sql", body.formatted("SELECT ?"));
    assertRefused(
        400,
        "Value",
        "POST /v1/sql/task",
        body.formatted("UPDATE " + name + " SET n = n * ? WHERE n > 0"));
  }

  @Test
  void anEmptyParameterIsNotTakenForNull() throws IOException {
    String body = "{'query': 'SELECT ? AS v', 'parameters': [%s]}";
    assertRefused(400, "needs a type", "POST /v1/sql", body.formatted("{}"));
    for (String none : List.of("null", "{'type': 'BIGINT'}", "{'type': 'NULL', 'value': null}")) {
      assertThat(ok("POST /v1/sql", body.formatted(none)).at("/0/v").isNull()).as(none).isTrue();
    }
  }

  @Test
  @KnownBug(id = "N4440", failsWith = "with null")
  void aNullParameterIsStillADecimal() throws IOException {
    String body =
        "{'query': 'SELECT COALESCE(?, 7) / 2 AS v', 'parameters': [{'type': 'DECIMAL', 'value': %s}]}";

    assertThat(ok("POST /v1/sql", body.formatted("7")).at("/0/v").asDouble()).isEqualTo(3.5);
    assertThat(ok("POST /v1/sql", body.formatted("null")).at("/0/v").asDouble())
        .as("with null")
        .isEqualTo(3.5);
  }

  @Test
  void aDateParameterHasNoTimeOfDay() throws IOException {
    String body =
        "{'query': 'SELECT ? AS v', 'parameters': [{'type': 'DATE', 'value': %s}], 'context': {'sqlTimeZone': 'America/Havana'}}";
    assertRefused(400, "time of day", "POST /v1/sql", body.formatted("'2027-01-05T02:30'"));
    assertRefused(400, "time of day", "POST /v1/sql", body.formatted(1799107200000L));
    // The clocks skip the second day's midnight, and show the third's twice.
    for (String day : List.of("2027-01-05", "2027-03-14", "2027-11-07")) {
      assertThat(ok("POST /v1/sql", body.formatted("'" + day + "'")).at("/0/v").asString())
          .startsWith(day);
    }
  }

  @Test
  void aTimeParameterInSecondsIsRefused() throws IOException {
    String body =
        "{'query': 'DELETE FROM %s WHERE __time >= ?', 'parameters': [{'type': 'TIMESTAMP', 'value': %s}]}";
    for (String time : List.of("1799366400", "1799366400000000")) {
      assertRefused(400, "no likely time", "POST /v1/sql/task", body.formatted(name, time));
    }
    assertThat(ask("POST /v1/sql/task", body.formatted(name, "'1799366400'")).status())
        .isEqualTo(400);
    for (String time : List.of("1799366400000", "253402300799999", "0", "'1970-01-02'", "null")) {
      ok("POST /v1/sql/task", body.formatted(name, time));
    }
  }

  @Test
  void aDefinitionWithAnUnquotedDateIsRefused() throws IOException {
    String definition = "{" + TIME + "," + COLUMNS + ", 'where': '__time >= 2026-11-01'}";
    assertRefused(400, "needs quotes", "PUT " + table, definition);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "POST /v1/sql",
        "POST /druid/v2/sql",
        "POST /v1/exports",
        "POST /v1/jdbc",
        "DELETE /v1/sql/1",
        "DELETE /v1/jobs/1",
        "GET /v1/tables",
        "GET /v1/tables/#/timeline",
        "GET /v1/tables/#/history",
        "GET /v1/jobs"
      })
  void otherRequestsRefuseAParameterThatTheyWouldIgnoreToo(String request) throws IOException {
    String body = request.startsWith("POST") ? "{'query': 'SELECT 1'}" : "";
    assertRefused(400, "[snapshot]", request.replace("#", name) + "?snapshot=october", body);
  }

  @Test
  void anEmptyObjectIsNoBody() throws IOException {
    ok("DELETE " + table, "{}");
  }

  @Test
  void aColumnThatCouldNeverGetItsFieldIsRefused() throws IOException {
    String twin =
        "{" + TIME + "," + COLUMNS.replace("[", "[{'name': 'ts', 'type': 'long'}, ") + "}";

    assertRefused(400, "time field", "PUT " + table + "2", twin);
    assertRefused(400, "time field", "PUT " + table, twin);
    ok(
        "PUT " + table,
        twin.replace(
            "'type': 'long'}, {'name': 'n'", "'type': 'long', 'path': '$.raw'}, {'name': 'n'"));
  }

  @Test
  void aDefinitionDropsAPathOnlyIfItSaysSo() throws IOException {
    String put = "PUT " + table + "2";
    String definition = "{" + TIME + ", 'columns': [{'name': 'n', 'type': 'long'%s}]}";
    ok(put, definition.formatted(", 'path': '$.a.n'"));

    assertRefused(409, "$.a.n", put, definition.formatted(""));
    ok(put, definition.formatted(", 'path': null"));
    ok(put, definition.formatted(""));
  }

  @Test
  void secondsInATableOfMillisecondsAreRefusedAndTrueTimesOf1970AreNot() throws IOException {
    String millis = table + "2";
    ok("PUT " + millis, "{" + TIME.replace("seconds", "millis") + "," + COLUMNS + "}");
    String append = "POST " + millis + "/append";

    assertRefused(400, "in seconds", append, "ts\n1799144430\n", CSV);
    ok(append, "ts\n5\n1970-01-13T12:00:00Z\n1970-01-21T19:45:44.430Z\n", CSV);
    assertRefused(400, "not a number", append, "ts\n2027-01-05T10:20:30Z\n", CSV);

    String latest = "SELECT TIMESTAMP_TO_MILLIS(MAX(__time)) AS t FROM " + name + "2";
    assertThat(ok("POST /v1/sql", "{'query': '" + latest + "'}").at("/0/t").asLong())
        .isEqualTo(1_799_144_430);
  }

  /** It is 2027-01-15T08:00:00Z in seconds, and hour 500 in milliseconds. */
  @Test
  void secondsThatSpellAWholeHourOf1970AreRefusedToo() throws IOException {
    String millis = table + "2";
    ok("PUT " + millis, "{" + TIME.replace("seconds", "millis") + "," + COLUMNS + "}");

    assertRefused(400, "in seconds", "POST " + millis + "/append", "ts\n1800000000\n", CSV);
  }

  @Test
  void twoRequestIdsAreRefused() throws IOException {
    String both = "'requestId': 'a', 'context': {'requestId': 'b'}";
    assertRefused(
        400,
        "requestId",
        "POST /v1/sql/task",
        "{'query': 'DELETE FROM " + name + " WHERE n = 1', " + both + "}");
  }

  @Test
  void aJobsLockIsNotForClients() throws Exception {
    append(0, "1,1\n");
    JsonNode submitted =
        ok("POST /v1/sql/task", "{'query': 'DELETE FROM " + name + " WHERE n = 1'}");
    JsonNode job =
        await(
            () -> ok("GET /v1/jobs/" + submitted.path("job"), ""),
            now -> now.hasNonNull("lockCommit"));
    String lock = "/v1/replaces/" + job.path("lockCommit");

    assertRefused(409, "job", "POST " + lock + "/commit", "{}");
    assertRefused(409, "job", "POST " + lock + "/renew", "");
    assertRefused(409, "job", "DELETE " + lock, "");
    assertThat(ask("POST " + lock + "/data?part=0", "ts,n\n1,1\n", CSV).status()).isEqualTo(409);
    assertThat(finished(submitted).path("state").asString()).isEqualTo("succeeded");
  }
}
