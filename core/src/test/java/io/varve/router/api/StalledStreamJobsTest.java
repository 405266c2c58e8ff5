package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Jobs beside a stream that is not being read, for want of a writer or a broker. */
final class StalledStreamJobsTest extends ApiSetting {
  private static final String TASK = "POST /v1/sql/task";

  @Test
  void onlyAReplaceFromAnotherTableIsRefusedAndItMayInsist() throws Exception {
    String other = "other" + name;
    ok("PUT /v1/tables/" + other, "{" + TIME + "," + COLUMNS + "}");
    append(0, "1,1\n");
    cluster.stop("writer-1");
    startStalledStream();

    for (String sql : List.of(copy(name, other), copy(other, name))) {
      String query = "{'query': '" + sql + "'";
      assertRefused(409, "Stream s of table " + name, TASK, query + "}");
      assertThat(
              finished(ok(TASK, query + ", 'context': {'caughtUp': false}}"))
                  .path("state")
                  .asString())
          .isEqualTo("succeeded");
    }
    for (String sql : List.of(copy(name, name), "UPDATE " + name + " SET n = 2 WHERE n = 1")) {
      assertThat(run(sql).path("state").asString()).isEqualTo("succeeded");
    }
  }

  @Test
  void norDoesOneGoAheadIfTheStallBeginsWhileItIsQueued() throws Exception {
    String other = "other" + name;
    ok("PUT /v1/tables/" + other, "{" + TIME + "," + COLUMNS + "}");
    String lock = lockFirstHour();
    String query = "{'query': '" + copy(other, name) + "'}";
    JsonNode queued = ok(TASK, query);

    startStalledStream();
    assertRefused(409, "Stream s of table " + name, TASK, query);
    assertThat(ok("GET /v1/jobs/" + queued.path("job"), "").path("waitingFor").asString(""))
        .contains(lock);
    ok("DELETE " + lock, "");

    assertThat(finished(queued).path("state").asString())
        .as("the job beside the stalled stream")
        .isEqualTo("failed");
    assertThat(finished(queued).path("error").asString()).contains("Stream s of table " + name);
  }

  /** N3003. */
  @Test
  void norDoesAFinalErasureWhichWouldMissTheUnreadRows() throws Exception {
    startStalledStream();
    String erasure =
        "{'query': 'DELETE FROM " + name + " WHERE n = 1', 'context': {'final': true}}";

    assertRefused(409, "Stream s of table " + name, TASK, erasure);
  }

  /** A broker that is slow to answer leaves the stream behind, with no error yet. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norBesideAStreamThatIsOnlyBehind(boolean locks) throws Exception {
    String other = "other" + name;
    ok("PUT /v1/tables/" + other, "{" + TIME + "," + COLUMNS + "}");
    try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      startStream(silent.getLocalPort());

      var reply =
          locks
              ? ask("POST " + table + "/replaces", FIRST_HOUR)
              : ask(TASK, "{'query': '" + copy(other, name) + "'}");

      assertThat(reply.body()).contains("Stream s of table " + name, "caughtUp");
    }
  }

  private void startStream(int port) throws Exception {
    ok(
        "PUT " + table + "/streams/s",
        "{'topic': 't', 'consumer': {'bootstrap.servers': '127.0.0.1:" + port + "'}}");
  }

  /** The router is no broker, so it stalls with a writer too. */
  private void startStalledStream() throws Exception {
    startStream(cluster.routerPort());
    await(
        () -> ok("GET " + table + "/streams/s", ""),
        stream -> stream.path("state").asString().equals("stalled"));
  }

  private static String copy(String from, String to) {
    return "REPLACE INTO " + to + " OVERWRITE ALL SELECT * FROM " + from;
  }
}
