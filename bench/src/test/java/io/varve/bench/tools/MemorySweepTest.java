package io.varve.bench.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.rig.VarveClient.Reply;
import io.varve.cli.launch.Profile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.calcite.avatica.AvaticaClientRuntimeException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Long strings, many columns, buckets and branches, on the least heaps that the manual allows. Each
 * request is answered or refused, no node dies, and all memory comes back.
 */
@Timeout(600)
final class MemorySweepTest {
  private static final long START = 1_767_225_600_000L;
  private static final long HOUR = Duration.ofHours(1).toMillis();
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int BATCH_BYTES = 16 << 20;
  private static final int TEXT_BATCHES = 8;

  static final Map<String, String> LEAST_HEAPS =
      Map.of(
          "VARVE_JAVA_OPTS", "-XX:ActiveProcessorCount=4",
          "VARVE_JAVA_OPTS_META", "-Xmx384m",
          "VARVE_JAVA_OPTS_WRITER", "-Xmx448m",
          "VARVE_JAVA_OPTS_STORE", "-Xmx512m -XX:MaxDirectMemorySize=768m",
          "VARVE_JAVA_OPTS_ROUTER", "-Xmx512m",
          "VARVE_JAVA_OPTS_WORKER", "-Xmx512m");

  private static LocalCluster cluster;
  private static VarveClient client;
  private static int tables;
  private static int jobs;

  private final String table = "t" + ++tables;
  private long commit;

  @BeforeAll
  static void up(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    var shape = new LocalCluster.Shape(1, 1, 2, 1, 1);
    cluster =
        LocalCluster.up(
            dir.resolve("cluster"),
            Processes.freePorts(shape.ports()),
            shape,
            List.of(),
            environment -> {
              environment.remove(Profile.VARIABLE);
              environment.putAll(LEAST_HEAPS);
            });
    client = cluster.client();
  }

  @AfterAll
  static void down() {
    cluster.close();
  }

  @AfterEach
  void everyNodeIsAtRest() throws IOException {
    for (LocalCluster.Node node : cluster.nodes()) {
      assertThat(Files.readAllLines(cluster.dir().resolve("logs/" + node.name() + ".log")))
          .filteredOn(line -> line.contains("OutOfMemoryError"))
          .as(node.name())
          .isEmpty();
    }
    client.send("DELETE", "/v1/tables/" + table, "").orThrow();
    for (LocalCluster.Node node : cluster.nodes()) {
      VarveClient at = new VarveClient(node.http());
      for (String use :
          List.of(
              "query_memory",
              "append_memory",
              "stream_reading",
              "stream_uncommitted",
              "store_tail")) {
        Processes.await(
            use + " back at " + node.name(),
            PATIENCE,
            () -> at.metrics().getOrDefault("varve_" + use + "_bytes", 0L) == 0);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100_000, 4_000_000})
  void longStrings(int length) {
    create(2, _ -> "string");
    int each = BATCH_BYTES / length;
    String padding = "x".repeat(length - 8);
    for (int batch = 0; batch < TEXT_BATCHES; batch++) {
      int first = batch * each;
      long time = START + batch % 3 * HOUR;
      push(lines("ts,c0", each, row -> "%d,%s%08d".formatted(time, padding, first + row)))
          .orThrow();
    }
    int rows = TEXT_BATCHES * each;

    for (int repeat = 0; repeat < 12; repeat++) {
      assertThat(cell("SELECT COUNT(*) FROM %s WHERE c0 LIKE '%%00000007'")).isEqualTo("1");
    }
    assertThat(cell("SELECT c0 FROM %s ORDER BY c0 LIMIT 1")).endsWith("x00000000");
    assertThat(cell("SELECT MAX(c0) FROM %s")).endsWith("x%08d".formatted(rows - 1));
    assertThat(cell("SELECT SUM(LENGTH(c0)) FROM %s")).isEqualTo("" + (long) rows * length);
    atOnce(
        "SELECT * FROM %s",
        "SELECT * FROM %s LIMIT 8",
        "SELECT c0 FROM %s ORDER BY c0 DESC LIMIT 5",
        "SELECT c0, COUNT(*) FROM %s GROUP BY 1 ORDER BY 2 LIMIT 1",
        "SELECT COUNT(DISTINCT c0) FROM %s",
        "SELECT APPROX_COUNT_DISTINCT(c0), MIN(c0) FROM %s",
        "SELECT RIGHT(c0, 3), MAX(c0) FROM %s GROUP BY 1",
        "SELECT COUNT(*) FROM %s WHERE c0 > 'y' OR c0 LIKE '%%7'");
    overJdbc("SELECT * FROM %s LIMIT 8", 8);
    assertThat(job("REPLACE INTO %1$s OVERWRITE ALL SELECT __time, c1 AS c0, c0 AS c1 FROM %1$s"))
        .isEqualTo("succeeded");
    assertThat(cell("SELECT COUNT(c1) FROM %s")).isEqualTo("" + rows);
  }

  @Test
  void wideRows() {
    create(999, column -> column % 2 == 0 ? "long" : "string");
    byte[] batch = lines("ts,c0,c998", 10_000, row -> (START + row * 700L) + ",1,1");
    for (int repeat = 0; repeat < 4; repeat++) {
      push(batch).orThrow();
    }

    assertThat(cell("SELECT SUM(c0 + c998) FROM %s")).isEqualTo("80000");
    atOnce("SELECT * FROM %s", "SELECT * FROM %s ORDER BY __time DESC LIMIT 1000");
    overJdbc("SELECT * FROM %s LIMIT 1000", 1000);
    assertThat(job("REPLACE INTO %1$s OVERWRITE ALL SELECT * FROM %1$s")).isEqualTo("succeeded");
  }

  @ParameterizedTest
  @CsvSource({"2, 10000, 1, 200", "999, 10000, 1, 413", "999, 1000, 1, 200"})
  void manyBuckets(int columns, int buckets, int batches, int status) {
    create(columns, column -> column % 2 == 0 ? "long" : "string");
    for (int batch = 0; batch < batches; batch++) {
      long first = START + (long) batch * buckets * HOUR;
      Reply reply = push(lines("ts,c0,c1", buckets, row -> (first + row * HOUR) + ",1,a"));
      assertThat(reply.status()).as(reply.body()).isEqualTo(status);
    }

    assertThat(cell("SELECT COUNT(c1) FROM %s"))
        .isEqualTo("" + (status == 200 ? batches * buckets : 0));
  }

  @Test
  void aStreamOfLongStringsAndManyBucketsIntoAWideTable(@TempDir Path dir) {
    create(999, column -> column % 2 == 0 ? "string" : "long");
    try (KafkaBroker kafka = KafkaBroker.start(dir)) {
      kafka.createTopic(table, 4);
      Map<String, Object> settings =
          Map.of(
              "bootstrap.servers",
              kafka.address(),
              "compression.type",
              "gzip",
              "max.request.size",
              BATCH_BYTES);
      try (var producer =
          new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
        for (int row = 0; row < 2_000; row++) {
          String record =
              "{\"ts\": %d, \"c0\": \"%s\", \"c1\": 1}"
                  .formatted(
                      START + row / 4 * HOUR, row + "x".repeat(row % 51 == 0 ? 4_000_000 : 1));
          var _ = producer.send(new ProducerRecord<>(table, row % 4, "", record));
        }
      }
      client.putStream(table, "live", kafka.address(), table, 4);
      String sum = "SELECT SUM(c1) AS n FROM " + table;
      Processes.await(
          "every record's commit",
          PATIENCE,
          () -> client.sql(sum, Map.of("live", false)).body().contains("\"n\":2000"));
    }
  }

  /**
   * Records take memory as they are inflated, or already in the reply, and as rows if they are
   * read.
   */
  @Test
  void manyTasksThatAllReadTheLongestRecords(@TempDir Path dir) throws Exception {
    int tasks = 48;
    create(2, column -> column == 0 ? "string" : "long");
    try (KafkaBroker kafka = KafkaBroker.start(dir);
        Admin admin = kafka.admin()) {
      var topic = new NewTopic(table, tasks, (short) 1);
      admin
          .createTopics(List.of(topic.configs(Map.of("max.message.bytes", "" + BATCH_BYTES))))
          .all()
          .get();
      KafkaBroker.awaitLeaders(admin, table, tasks);
      String text = "x".repeat(4_000_000);
      for (String codec : List.of("zstd", "none")) {
        Map<String, Object> settings =
            Map.of(
                "bootstrap.servers", kafka.address(),
                "compression.type", codec,
                "max.request.size", BATCH_BYTES);
        String field = codec.equals("zstd") ? "c0" : "unread";
        try (var producer =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
          for (int task = 0; task < tasks; task++) {
            String record =
                "{\"ts\": %d, \"%s\": \"%d%s\", \"c1\": 1}".formatted(START, field, task, text);
            var _ = producer.send(new ProducerRecord<>(table, task, "", record));
          }
        }
      }
      client.putStream(table, "live", kafka.address(), table, tasks);
      String sum = "SELECT SUM(c1) AS n FROM " + table;
      Processes.await(
          "every record's commit",
          PATIENCE,
          () -> client.sql(sum, Map.of("live", false)).body().contains("\"n\":" + 2 * tasks));
    }
  }

  @Test
  void manyBranches() {
    create(1, _ -> "string");
    push(lines("ts,c0", 50_000, row -> "%d,%0128d".formatted(START + row, row))).orThrow();
    IntFunction<String> union =
        branches ->
            joined(
                branches,
                " UNION ALL ",
                day -> "SELECT __time + INTERVAL '" + day + "' DAY AS __time, c0 FROM %1$s");

    atOnce(union.apply(60));
    assertThat(job("REPLACE INTO %1$s OVERWRITE ALL " + union.apply(120)))
        .matches("failed.*too large.*");
    assertThat(job("REPLACE INTO %1$s OVERWRITE ALL " + union.apply(3))).isEqualTo("succeeded");
  }

  private void create(int columns, IntFunction<String> type) {
    client.putTable(
        table,
        "{\"time\": {\"field\": \"ts\", \"format\": \"millis\"}, \"columns\": [%s]}"
            .formatted(
                joined(
                    columns,
                    ",",
                    i -> "{\"name\": \"c%d\", \"type\": \"%s\"}".formatted(i, type.apply(i)))));
  }

  private static String joined(int count, String between, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(between));
  }

  private static byte[] lines(String header, int rows, IntFunction<String> row) {
    return (header + "\n" + joined(rows, "\n", row)).getBytes(UTF_8);
  }

  /** The first answer that is not to try again later. */
  private static Reply patiently(Supplier<Reply> request) {
    var last = new AtomicReference<Reply>();
    Processes.await(
        "room",
        PATIENCE,
        Duration.ofMillis(200),
        () -> last.updateAndGet(_ -> request.get()).status() != 429);
    return last.get();
  }

  private Reply push(byte[] csv) {
    Reply reply =
        patiently(
            () -> client.send("POST", "/v1/tables/" + table + "/append", VarveClient.CSV, csv));
    commit = reply.ok() ? reply.json().path("commit").asLong() : commit;
    return reply;
  }

  private Reply ask(String sql) {
    return client.sql(sql.formatted(table), Map.of("minCommit", commit, "timeout", 100_000));
  }

  private String cell(String sql) {
    return patiently(() -> ask(sql)).orThrow().json().get(0).iterator().next().asString();
  }

  /** Each query eight times at once. */
  private void atOnce(String... queries) {
    for (String sql : queries) {
      List<CompletableFuture<Reply>> replies =
          IntStream.range(0, 8)
              .mapToObj(
                  _ -> CompletableFuture.supplyAsync(() -> ask(sql), Thread::startVirtualThread))
              .toList();
      assertThat(replies.stream().map(CompletableFuture::join).filter(reply -> !reply.ok()))
          .as(sql)
          .allSatisfy(reply -> assertThat(reply.status()).as(reply.body()).isIn(413, 429));
    }
  }

  /** By itself it is answered. Eight times at once, some may be refused for want of memory. */
  private void overJdbc(String sql, int rows) {
    assertThat(rowsOverJdbc(sql)).isEqualTo("" + rows);
    List<CompletableFuture<String>> results =
        IntStream.range(0, 8)
            .mapToObj(_ ->
                CompletableFuture.supplyAsync(() -> rowsOverJdbc(sql), Thread::startVirtualThread))
            .toList();
    assertThat(results)
        .map(CompletableFuture::join)
        .allSatisfy(result -> assertThat(result).matches(rows + "|(?s).*(memory|room).*"));
  }

  /** Their number, or the error. */
  private String rowsOverJdbc(String sql) {
    String url =
        "jdbc:avatica:remote:url="
            + client.base()
            + "/v1/jdbc;transparent_reconnection=true;timeout=100000";
    try (Connection connection = DriverManager.getConnection(url);
        ResultSet result = connection.createStatement().executeQuery(sql.formatted(table))) {
      int rows = 0;
      while (result.next()) {
        rows++;
      }
      return "" + rows;
    } catch (SQLException | AvaticaClientRuntimeException refused) {
      return String.valueOf(refused.getMessage());
    }
  }

  /** Its last state, with any error. */
  private String job(String sql) {
    JsonNode ended = client.awaitJob(client.replace(sql.formatted(table), "r" + ++jobs), PATIENCE);
    return (ended.path("state").asString() + " " + ended.path("error").asString("")).strip();
  }
}
