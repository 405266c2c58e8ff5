package io.varve.bench.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The same random queries of the same rows, as they go from live to committed to compacted. */
class RandomSqlOnClusterTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final long DAY = 24 * Events.HOUR;
  private static final Interval ALL =
      new Interval(Events.LANDMARKS.getFirst() - 2 * DAY, Events.LANDMARKS.getLast() + 2 * DAY);

  private final List<List<Object>> rows = Events.rows(2, 6000);
  private final List<DuckDb.Expected> answers = new ArrayList<>();

  @Test
  void agreesWithDuckDb(@TempDir Path dir) throws SQLException {
    try (DuckDb duck = new DuckDb(rows)) {
      RandomQuery.ofShapes(100_000, Integer.getInteger("sql.shapes", 100))
          .forEach(query -> answers.add(duck.answer(query)));
    }
    try (KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"));
        LocalCluster cluster = LocalCluster.at(dir.resolve("cluster"))) {
      // Three stores, so that none holds every key. Writers commit only when a replace asks.
      int port = Processes.freePorts(new LocalCluster.Shape(1, 2, 3, 1, 1).ports());
      cluster.varve(
          "up",
          "--detach",
          "--port=" + port,
          "--meta=1",
          "--stores=3",
          "--set=writer.commitMillis=" + 3650 * DAY);
      VarveClient client = cluster.client();
      client.putTable("events", Events.DEFINITION);
      produce(kafka);
      client.putStream("events", "in", kafka.address(), "events", 2);

      Processes.await("every row to be live", PATIENCE, () -> count(client, true) == rows.size());
      compare(client, "live", true);
      assertThat(count(client, false)).as("rows committed while they were to be live").isZero();

      String lock =
          client
              .send("POST", "/v1/tables/events/replaces", "{\"interval\": \"" + ALL + "\"}")
              .orThrow()
              .json()
              .path("id")
              .asString();
      Processes.await(
          "every row to be committed", PATIENCE, () -> count(client, false) == rows.size());
      compare(client, "committed", false);
      client.send("DELETE", "/v1/replaces/" + lock, "").orThrow();

      JsonNode job = client.awaitJob(client.compact("events", ALL), PATIENCE);
      assertThat(job.path("state").asString()).as(job.toString()).isEqualTo("succeeded");
      compare(client, "compacted", true);
      compare(client, "read through a view", true, query -> viewOf(client, query));
    }
  }

  private void produce(KafkaBroker kafka) {
    kafka.createTopic("events", 4);
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.address()),
            new StringSerializer(),
            new StringSerializer())) {
      for (List<Object> row : rows) {
        var _ =
            producer.send(new ProducerRecord<>("events", row.get(1).toString(), Events.json(row)));
      }
    }
  }

  private static long count(VarveClient client, boolean live) {
    return client
        .sql("SELECT COUNT(*) AS n FROM events", Map.of("live", live))
        .orThrow()
        .json()
        .get(0)
        .path("n")
        .asLong();
  }

  /** A view's constants are part of its plan, where a query's fill slots. */
  private static String viewOf(VarveClient client, DuckDb.Expected expected) {
    Map<String, String> zone = Map.of("sqlTimeZone", expected.query().zone());
    String sql = expected.query().sql().varve();
    String request =
        Mappers.JSON.writeValueAsString(
            Map.of("query", sql, "context", zone, "resultFormat", "array", "header", true));
    int columns = client.send("POST", "/v1/sql", request).orThrow().json().get(0).size();
    String names =
        IntStream.range(0, columns).mapToObj(i -> "c" + i).collect(Collectors.joining(", "));
    client.sql("CREATE OR REPLACE VIEW v (" + names + ") AS " + sql, zone).orThrow();
    return "SELECT * FROM v";
  }

  private void compare(VarveClient client, String state, boolean live) {
    compare(client, state, live, expected -> expected.query().sql().varve());
  }

  private void compare(
      VarveClient client, String state, boolean live, Function<DuckDb.Expected, String> sql) {
    for (DuckDb.Expected expected : answers) {
      Map<String, Object> request =
          Map.of(
              "query",
              sql.apply(expected),
              "resultFormat",
              "array",
              "header",
              true,
              "sqlTypesHeader",
              true,
              "context",
              Map.of("sqlTimeZone", expected.query().zone(), "live", live));
      VarveClient.Reply reply =
          client.send("POST", "/v1/sql", Mappers.JSON.writeValueAsString(request));
      assertThat(reply.ok()).as("%s for %s", reply.body(), expected.query()).isTrue();
      expected.check(
          reply.partial() ? state + ", and marked partial" : state, decode(reply.json()));
    }
  }

  private static List<List<Object>> decode(JsonNode result) {
    JsonNode types = result.get(1);
    return result
        .valueStream()
        .skip(2)
        .map(row ->
            IntStream.range(0, row.size())
                .mapToObj(i -> cell(row.get(i), types.get(i).asString()))
                .toList())
        .toList();
  }

  private static Object cell(JsonNode cell, String type) {
    return switch (cell.isNull() ? "NULL" : type) {
      case "BIGINT" -> cell.longValue();
      case "DOUBLE", "DECIMAL" -> cell.doubleValue();
      case "BOOLEAN" -> cell.booleanValue();
      case "VARCHAR" -> cell.stringValue();
      case "TIMESTAMP" -> OffsetDateTime.parse(cell.stringValue()).toInstant().toEpochMilli();
      default -> null;
    };
  }
}
