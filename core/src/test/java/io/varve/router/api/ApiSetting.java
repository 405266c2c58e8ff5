package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.cli.InProcessCluster;
import io.varve.http.RawClient;
import io.varve.http.RawClient.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A cluster with every role, and a fresh table for each test. JSON here uses single quotes. */
@Timeout(120)
abstract class ApiSetting {
  static final String TIME = "'time': {'field': 'ts', 'format': 'seconds'}";
  static final String COLUMNS =
      "'columns': [{'name': 'n', 'type': 'long'}, {'name': 's', 'type': 'string'}]";
  static final String FIRST_HOUR = "{'interval': '1970-01-01T00:00:00Z/1970-01-01T01:00:00Z'}";
  static final String CSV = "Content-Type: text/csv";

  static InProcessCluster cluster;
  final String name = "t" + UUID.randomUUID().toString().replace("-", "");
  final String table = "/v1/tables/" + name;

  @BeforeAll
  @Timeout(120)
  static void start(@TempDir Path dir) throws Exception {
    cluster = new InProcessCluster(dir);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void createTable() throws IOException {
    ok("PUT " + table, "{" + TIME + "," + COLUMNS + "}");
  }

  String lockFirstHour() throws IOException {
    return "/v1/replaces/" + ok("POST " + table + "/replaces", FIRST_HOUR).path("id");
  }

  void append(int seq, String rows) throws IOException {
    ok("POST " + table + "/append?producer=p&seq=" + seq, "ts,n\n" + rows, CSV);
  }

  long sum() throws IOException {
    return ok("POST /v1/sql", "{'query': 'SELECT SUM(n) AS total FROM " + name + "'}")
        .at("/0/total")
        .asLong();
  }

  /** Submits a statement, and gives its job once that has ended. */
  static JsonNode run(String sql) throws Exception {
    return finished(ok("POST /v1/sql/task", "{'query': '" + sql + "'}"));
  }

  static JsonNode finished(JsonNode submitted) throws Exception {
    return await(
        () -> ok("GET /v1/jobs/" + submitted.path("job"), ""),
        job -> job.path("state").asString().matches("succeeded|failed"));
  }

  static <T> T await(Callable<T> probe, Predicate<T> wanted) throws Exception {
    T value = probe.call();
    while (!wanted.test(value)) {
      Thread.sleep(20);
      value = probe.call();
    }
    return value;
  }

  static void assertRefused(
      int status, String cause, String request, String body, String... headers) throws IOException {
    Reply reply = ask(request, body, headers);
    assertThat(reply.status()).as(reply.body()).isEqualTo(status);
    assertThat(Mappers.JSON.readTree(reply.body()).path("errorMessage").asString()).contains(cause);
  }

  static JsonNode ok(String request, String body, String... headers) throws IOException {
    Reply reply = ask(request, body, headers);
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return Mappers.JSON.readTree(reply.body());
  }

  static Reply ask(String request, String body, String... headers) throws IOException {
    try (var client = new RawClient(cluster.routerPort())) {
      return client.ask(request, body.replace('\'', '"'), headers);
    }
  }
}
