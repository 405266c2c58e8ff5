package io.varve.bench.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The console in a real browser, on a real cluster that has tokens. */
class ConsoleTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final long HOUR = 3_600_000;
  private static final long START = 480_000 * HOUR;
  private static final String MARKUP = "<img src=x onerror=alert(1)><b id=injected>";
  private static final String TABLE =
      """
      {"time": {"field": "ts", "format": "millis"},
       "columns": [{"name": "name", "type": "string"}, {"name": "n", "type": "long"}]}
      """;

  @TempDir private static Path dir;
  private static Browser browser;
  private static KafkaBroker kafka;
  private static LocalCluster cluster;
  private static VarveClient admin;
  private static Producer<String, String> producer;

  @BeforeAll
  static void startAndSignIn() {
    browser = new Browser();
    kafka = KafkaBroker.start(dir.resolve("kafka"));
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.address()),
            new StringSerializer(),
            new StringSerializer());
    Path secrets = dir.resolve("secrets");
    Processes.run(
        new ProcessBuilder("../bin/varve", "secrets", secrets.toString()),
        dir.resolve("secrets.log"),
        Duration.ofMinutes(10));
    var shape = new LocalCluster.Shape(1, 1, 1, 1, 1);
    cluster = LocalCluster.at(dir.resolve("varve"));
    cluster.varve(
        "up",
        "--detach",
        "--meta=1",
        "--writers=1",
        "--stores=1",
        "--secrets=" + secrets,
        "--port=" + Processes.freePorts(shape.ports()));
    JsonNode tokens = Mappers.JSON.readTree(secrets.resolve("tokens.json"));
    admin = cluster.client().withToken(tokens.at("/admin/0").asString());

    browser.open(admin.base());
    signIn("not the token at all");
    browser.await("#login[open] #refusal", "not valid");
    signIn(tokens.at("/read/0").asString());
    browser.await("main", "no tables yet");
  }

  @AfterAll
  static void stop() {
    try (Browser _ = browser;
        KafkaBroker _ = kafka;
        LocalCluster _ = cluster;
        Producer<String, String> _ = producer) {}
  }

  @AfterEach
  void noScriptFailedAndNoTextBecameMarkup() {
    assertThat(browser.errors()).isEmpty();
    assertThat(browser.texts("main img, #injected")).isEmpty();
  }

  private static void signIn(String token) {
    browser.type("#login[open] input", token);
    browser.click("#login button");
  }

  private static void show(String page) {
    browser.open(admin.base().resolve("/#" + page));
  }

  private static String row(long time, String name, long n) {
    return Mappers.JSON.writeValueAsString(Map.of("ts", time, "name", name, "n", n));
  }

  private static void startStream(String table) {
    admin.putTable(table, TABLE);
    kafka.createTopic(table, 1);
    admin.putStream(table, "events", kafka.address(), table, 1);
  }

  private static void produce(String topic, String value) {
    var _ = producer.send(new ProducerRecord<>(topic, value));
  }

  /** Keeps a stream busy until it is closed, so that its hour always has a pending segment. */
  private static ExecutorService pump(String topic) {
    var pump = Executors.newSingleThreadScheduledExecutor();
    var _ =
        pump.scheduleWithFixedDelay(
            () -> produce(topic, row(START, "new", 1)), 0, 20, TimeUnit.MILLISECONDS);
    return pump;
  }

  private static void run(String sql) {
    show("sql");
    browser.type("textarea", sql);
    browser.click("#run");
  }

  @Test
  void aReplaceShowsItsLockAndThenTheLineageOfWhatWasInFlight() {
    startStream("live");
    admin.append("live", row(START, "old", 1));
    try (ExecutorService _ = pump("live")) {
      show("timeline/live");
      browser.await("#strata .pending", "pending, task");
      String asked = "{\"interval\": \"%s\"}".formatted(new Interval(START, START + HOUR));
      long lock =
          admin
              .send("POST", "/v1/tables/live/replaces", asked)
              .orThrow()
              .json()
              .path("id")
              .asLong();
      browser.await("#strata .bracket", "lock v" + lock);
      browser.await("#strata .frozen", "");
      browser.await("#lineage .flow.carried", "to be carried");

      String replace = "/v1/replaces/" + lock;
      admin
          .send(
              "POST",
              replace + "/data?part=0",
              VarveClient.NDJSON,
              row(START, "fixed", 1).getBytes(UTF_8))
          .orThrow();
      browser.await("#lineage .flow.rewrite", "1 row staged");
      admin.send("POST", replace + "/commit", "").orThrow();
      browser.await("#lineage", "v" + lock + " · committed");
      assertThat(browser.texts("#strata .bracket")).isEmpty();
      assertThat(browser.texts("#lineage .flow.pending").getFirst())
          .containsPattern("live_\\S+_v" + lock + "_(\\d+)\nparent live_\\S+_v0_\\1");
    }
  }

  @Test
  void aMonthOfHoursCanBeBrowsedAndItsJobIsListed() {
    admin.putTable("month", TABLE);
    admin.append(
        "month",
        LongStream.range(0, 720)
            .mapToObj(hour -> row(START + hour * HOUR, "a", hour))
            .collect(joining("\n")));
    show("timeline/month");
    browser.await(".figures", "720rows");
    assertThat(browser.texts("#overview .bucket")).hasSize(720);
    browser.await("#strata .layer", "month_2024-11-02T23:00:00Z_v0");
    browser.click("#overview");
    browser.await("#strata .layer", "month_2024-10-19T00:00:00Z_v0");

    String job = admin.compact("month", new Interval(START, START + HOUR));
    show("jobs");
    browser.await("tr", job + "compactmonthOct 4 00:00 – 01:00succeeded 100%");
  }

  @Test
  void resultsAreChartedAndExactAndErrorsAreShown() {
    admin.putTable("facts", TABLE);
    admin.append("facts", row(START, MARKUP, Long.MAX_VALUE) + "\n" + row(START + 1, "b", 5));
    run("SELECT name, n AS \"" + MARKUP + "\" FROM facts");
    browser.await("#result td", "9223372036854775807");
    assertThat(browser.texts("#result th, #result td")).filteredOn(MARKUP::equals).hasSize(2);
    assertThat(browser.texts("#chart .bar")).hasSize(2);
    assertThat(browser.texts("#result .pill")).isEmpty();

    run("SELECT __time, name, n FROM facts");
    browser.await("#chart .legend", MARKUP);
    run("SELECT \"" + MARKUP + "\" FROM facts");
    browser.await("#result .error", MARKUP);
  }

  @Test
  void aStreamShowsItsPartitionsAndRejectedRecords() {
    startStream("dirty");
    produce("dirty", row(START, "fine", 1));
    produce("dirty", MARKUP);
    show("streams/dirty");
    browser.await(".rejects code", MARKUP);
    browser.await("tr", "0writer-12220");
    browser.await(".figures", "1rejected");
  }

  @Test
  void withoutQuorumAnswersAreMarkedAndADeadNodeIsShown() {
    startStream("marks");
    try (ExecutorService _ = pump("marks")) {
      show("timeline/marks");
      browser.await("#strata .layer", "marks_");
      browser.await("#strata .pending", "marks_");
      cluster.pause("meta-1");
      cluster.pause("writer-1");
      browser.await("#health", "no quorum");
      Processes.await(
          "both marks",
          PATIENCE,
          () -> {
            var reply = admin.sql("SELECT COUNT(*) FROM marks", Map.of());
            return reply.stale() && reply.partial();
          });
      run("SELECT COUNT(*) FROM marks");
      browser.await("#result .pill", "stale");
      browser.await("#result .pill", "partial");
      cluster.resume("meta-1");
      show("nodes");
      browser.await(".node.dead", "writer-1");
    } finally {
      cluster.resume("meta-1");
      cluster.resume("writer-1");
    }
    browser.await(".node", "writer-1up");
    browser.await(".node", "meta-1leader");
  }
}
