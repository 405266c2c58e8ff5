package io.varve.bench.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient.Reply;
import io.varve.known.KnownBug;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How users learn whether answers lack events that wait in Kafka. */
class LaggingAnswersTest extends OnStreams {
  private static KafkaBroker kafka;

  private final String count = "SELECT COUNT(*) AS n FROM " + name;

  @BeforeAll
  static void startKafka(@TempDir Path dir) {
    kafka = KafkaBroker.start(dir.resolve("kafka"));
  }

  @AfterAll
  static void stopKafka() {
    kafka.close();
  }

  @Override
  String brokers() {
    return kafka.address();
  }

  /** N1804. */
  @Test
  void jdbcTheMetricsAndTheQueryLogHaveTheMark() throws SQLException {
    startStream();
    awaitState("stalled");
    Processes.await("the mark", PATIENCE, this::isLagging);

    assertThat(catalogOverJdbc("")).isEqualTo("lagging");
    assertThat(catalogOverJdbc(";refuseStale=true")).isEqualTo("lagging");
    assertThat(catalogOverJdbc(";live=false;refuseMarked=true")).isNull();
    assertThatThrownBy(() -> catalogOverJdbc(";refuseMarked=true"))
        .hasMessageContaining("would be lagging");
    assertThatThrownBy(() -> catalogOverJdbc(";maxAgeMillis=9000;timeout=400"))
        .hasMessageContaining("Its age is unknown");
    assertThat(varve.sql(count, Map.of()).age()).isEqualTo("unknown");
    assertThat(varve.sql(count, Map.of("refuseMarked", true)).status()).isEqualTo(503);
    assertThat(varve.rows("SELECT query FROM sys.queries WHERE is_lagging = 1").toString())
        .contains(count);
    assertThat(varve.send("GET", "/metrics", "").body())
        .containsPattern(
            "varve_query_marked_total\\{.*mark=\"lagging\".*table=\"" + name + "\".*} [1-9]");
  }

  /** N4415. */
  @Test
  void driversTellOfRejectedRecordsUntilThoseAreDiscarded() throws SQLException {
    startWithARejectedRecord();

    assertThat(catalogOverJdbc(";live=false")).isEqualTo("rejected");
    assertThat(warningOverPostgres()).hasMessageContaining("rejected");

    long through = varve.get(stream() + "/rejected").path("through").asLong();
    varve.send("DELETE", stream() + "/rejected?through=" + through, "").orThrow();
    Processes.await("no header", PATIENCE, () -> !tellsOfRejectedRecords());
    assertThat(catalogOverJdbc(";live=false")).isNull();
    assertThat(warningOverPostgres()).isNull();
  }

  @Test
  @KnownBug(id = "N4446", failsWith = "the header after the stream's deletion")
  void answersTellOfTheRejectedRecordsOfADeletedStream() {
    startWithARejectedRecord();

    long commit = varve.send("DELETE", stream(), "").orThrow().json().path("commit").asLong();

    assertThat(varve.get(stream() + "/rejected").path("records")).isNotEmpty();
    assertThat(
            varve
                .sql(count, Map.of("minCommit", commit))
                .orThrow()
                .headers()
                .firstValue("X-Varve-Rejected"))
        .as("the header after the stream's deletion")
        .isPresent();
  }

  @Test
  @KnownBug(id = "N4446", failsWith = "the header of the INSERT")
  void soDoesAnInsertOfATotalThatLacksThem() {
    startWithARejectedRecord();
    String sql =
        "INSERT INTO %s SELECT TIMESTAMP '2027-01-05 00:00:00', COUNT(*) FROM %<s".formatted(name);

    Reply stored = varve.sql(sql, Map.of("live", false)).orThrow();

    assertThat(stored.headers().firstValue("X-Varve-Rejected"))
        .as("the header of the INSERT")
        .isPresent();
  }

  private void startWithARejectedRecord() {
    kafka.createTopic(name, 1);
    startStream();
    try (Producer<String, String> producer = producer(Map.of())) {
      assertThat(producer.send(new ProducerRecord<>(name, "no JSON"))).succeedsWithin(PATIENCE);
    }
    Processes.await("the header", PATIENCE, this::tellsOfRejectedRecords);
  }

  private boolean tellsOfRejectedRecords() {
    return varve
        .sql(count, Map.of())
        .orThrow()
        .headers()
        .firstValue("X-Varve-Rejected")
        .isPresent();
  }

  private @Nullable Throwable warningOverPostgres() throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:%d/varve".formatted(varve.base().getPort() + 2);
    try (Connection connection = DriverManager.getConnection(url, "me", "");
        Statement statement = connection.createStatement()) {
      statement.execute("SET varve.live = off");
      statement.execute(count);
      return statement.getWarnings();
    }
  }

  /** N1805. */
  @Test
  void aRouterShowsTheRowsOnceItHasSaidThatStreamsHaveCaughtUp() throws InterruptedException {
    kafka.createTopic(name, 1);
    startStream();
    produce(0, 10);
    awaitExactRows();
    produce(0, 10);

    String store = cluster.nodes("store").getFirst().name();
    cluster.pause(store);
    CompletableFuture<Long> rows =
        CompletableFuture.supplyAsync(() -> {
          varve.send("POST", "/v1/tables/" + name + "/catch-up", "").orThrow();
          return varve.sql(count, Map.of("live", false)).orThrow().json().at("/0/n").asLong();
        });
    try {
      Thread.sleep(1_500);
    } finally {
      cluster.resume(store);
    }

    assertThat(rows).succeedsWithin(PATIENCE).isEqualTo(20L);
  }

  /** N1720. */
  @Test
  void recordsBehindAnOpenTransactionAreMarkedUntilItEnds() {
    kafka.createTopic(name, 1);
    startStream();
    awaitExactRows();
    Processes.await("no mark", PATIENCE, () -> !isLagging());

    try (Producer<String, String> hung = producer(Map.of("transactional.id", name))) {
      hung.initTransactions();
      hung.beginTransaction();
      send(hung, 0, 1);
      produce(0, 10);
      Processes.await("the mark behind a transaction", Duration.ofSeconds(5), this::isLagging);
      hung.abortTransaction();
    }

    awaitExactRows();
    Processes.await("no mark", PATIENCE, () -> !isLagging());
  }

  @Test
  void anAgeOfZeroHasAllThatKafkaHadAcknowledgedInEveryKindOfQuery() {
    kafka.createTopic(name, 2);
    startStream();
    Map<String, Object> now = Map.of("maxAgeMillis", 0);
    String nested = "SELECT (" + count + ") AS n FROM (" + count + ") WHERE n >= (" + count + ")";
    long sent = 0;
    for (String sql : List.of(count, nested)) {
      for (Map<String, Object> context :
          List.of(now, Map.<String, Object>of("maxAgeMillis", 0, "live", false))) {
        produce((int) sent / 10 % 2, 10);
        sent += 10;
        Reply answer = varve.sql(sql, context).orThrow();
        assertThat(answer.json().at("/0/n").asLong()).isEqualTo(sent);
        assertThat(answer.age()).isEqualTo("0");
      }
    }
    assertThat(varve.sql("SELECT * FROM sys.servers", now).orThrow().age()).isEqualTo("0");
    assertThat(varve.sql("SELECT 1", Map.of()).orThrow().age()).containsOnlyDigits();
  }

  /** N1721. The task has only just looked the topic up. */
  @Test
  void aNewPartitionsRecordsShowWithinFiveSecondsOrAreMarked() throws InterruptedException {
    kafka.createTopic(name, 1);
    startStream();
    awaitExactRows();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers()))) {
      assertThat(admin.createPartitions(Map.of(name, NewPartitions.increaseTo(2))).all())
          .succeedsWithin(PATIENCE);
    }
    produce(1, 10);
    Thread.sleep(5_000);

    Reply answer = varve.sql(count, Map.of()).orThrow();
    if (!isLagging(answer) && !answer.stale() && !answer.partial()) {
      assertThat(answer.json().at("/0/n").asLong()).isEqualTo(10);
    }
  }

  private static boolean isLagging(Reply answer) {
    return answer.headers().firstValue("X-Varve-Lagging").isPresent();
  }

  private boolean isLagging() {
    return isLagging(varve.sql(count, Map.of()).orThrow());
  }

  private @Nullable String catalogOverJdbc(String settings) throws SQLException {
    try (Connection connection =
        DriverManager.getConnection("jdbc:varve:" + varve.base() + settings)) {
      return connection.createStatement().executeQuery(count).getMetaData().getCatalogName(1);
    }
  }
}
