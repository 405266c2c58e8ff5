package io.varve.bench.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Mappers;
import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.rig.VarveClient.Reply;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Unique tables through the public API. The simulation tests them under faults. */
class UniqueTablesTest {
  private static final long START = 1_800_000_000_000L;
  private static final String HOUR = "'interval': '2027-01-15T08:00Z/PT1H'";
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @TempDir static Path dir;
  private static LocalCluster cluster;
  private static VarveClient varve;
  private static int tests;

  private final String name = "t" + ++tests;
  private final String table = "/v1/tables/" + name;

  @BeforeAll
  static void start() {
    var settings =
        Map.of("warmUpMillis", "0", "lake.locations", dir.resolve("lake").toUri().toString());
    cluster =
        LocalCluster.up(dir.resolve("varve"), new LocalCluster.Shape(1, 1, 1, 1, 1, settings));
    varve = cluster.client();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void createTable() {
    define(table, "'clusterBy': ['key'], 'unique': ['id']").orThrow();
  }

  @Test
  void theIdentityIsFixedAndNeverNull() {
    JsonNode shown = varve.get(table);
    assertThat(shown.path("unique").toString()).isEqualTo("[\"id\"]");
    varve.send("PUT", table, shown.toString()).orThrow();
    refused(define(table, "'clusterBy': ['key']"), 409, "unique");
    refused(define(table, "'clusterBy': ['id'], 'unique': ['id']"), 409, "clusterBy");
    refused(define(table + "b", "'unique': ['id']"), 400, "one clusterBy");
    refused(push(0, "{\"ts\": 1800000000000, \"key\": 1}"), 400, "id");
    refused(task("UPDATE " + name + " SET id = 'x' WHERE spend = 1"), 400, "identity");

    define(table + "b", "'clusterBy': ['key']").orThrow();
    refused(post(table + "b/replaces", HOUR + ", 'keep': 'unmatched'"), 400, "unique");
  }

  @Test
  void aRetryLosesToAnUpdateAndIsNewAfterADelete() {
    assertThat(repeated(push(0, rows(0, 10, 1) + rows(5, 10, 7)))).isEqualTo(5);
    assertThat(repeated(push(0, rows(0, 10, 1) + rows(5, 10, 7)))).as("sent again").isEqualTo(5);
    succeed(task("UPDATE " + name + " SET spend = 0 WHERE id = 'e0'"));
    long delete = succeed(task("DELETE FROM " + name + " WHERE id = 'e1'")).path("commit").asLong();

    assertThat(repeated(push(1, rows(0, 2, 100)))).isEqualTo(1);
    assertThat(totals()).containsExactly(10L, 108L);

    succeed(post(table + "/undo", "'commit': " + delete));
    assertThat(totals()).containsExactly(10L, 9L);
  }

  @Test
  void aReplaceWinsAndItsUndoLosesNoEvent() {
    push(0, rows(0, 10, 1)).orThrow();
    String lock = lock("");
    push(1, rows(10, 20, 1)).orThrow();
    part(lock, 0, rows(5, 15, 100));
    part(lock, 1, rows(14, 15, 7) + rows(20, 30, 100));
    long commit = post(lock + "/commit", "").orThrow().json().path("commit").asLong();
    assertThat(post(lock + "/commit", "").json().path("commit").asLong()).isEqualTo(commit);
    assertThat(totals()).containsExactly(25L, 2_005L);

    assertThat(repeated(push(2, rows(25, 35, 1)))).isEqualTo(5);
    long drop = varve.send("DELETE", table, "").orThrow().json().path("commit").asLong();
    succeed(post(table + "/undo", "'commit': " + drop));
    succeed(post(table + "/undo", "'commit': " + commit));
    assertThat(totals()).containsExactly(30L, 30L);
  }

  @Test
  void anUndoBringsBackNoRepeatOfAnEventThatWasDeletedBefore() {
    push(0, rows(0, 3, 1)).orThrow();
    String update = "UPDATE " + name + " SET spend = spend + 1 WHERE id = 'e0'";
    succeed(task(update));
    assertThat(repeated(push(1, rows(0, 3, 100)))).isEqualTo(3);
    succeed(task("DELETE FROM " + name + " WHERE id = 'e1'"));

    succeed(post(table + "/undo", "'commit': " + succeed(task(update)).path("commit")));
    assertThat(totals()).containsExactly(2L, 3L);
  }

  @Test
  void anUndoGivesUpLostFilesOnlyIfItIsToldTo() throws IOException {
    push(0, rows(0, 5, 1).replace("\"e", "\"doomed")).orThrow();
    succeed(task("UPDATE " + name + " SET spend = 2 WHERE spend = 1")); // No merge crosses its cut.
    push(1, rows(0, 10, 1)).orThrow();
    String lock = lock("");
    part(lock, 0, rows(20, 30, 100).replace("\"e", "\"doomed"));
    String undo = "'commit': " + post(lock + "/commit", "").orThrow().json().path("commit");
    assertThat(repeated(push(2, rows(20, 25, 1).replace("\"e", "\"doomed")))).isEqualTo(5);
    push(3, rows(9, 12, 1)).orThrow();
    try (Stream<Path> objects = Files.list(cluster.objects().resolve("data"))) {
      objects.filter(object -> holds(object, "doomed")).forEach(object -> object.toFile().delete());
    }

    refused(post(table + "/undo", undo), 409, "acceptLoss");
    succeed(post(table + "/undo", undo + ", 'acceptLoss': true"));
    assertThat(totals()).containsExactly(12L, 12L);
  }

  @Test
  void aLostFileHoldsUpOnlyItsOwnHour() throws IOException {
    push(0, rows(0, 5, 1).replace("\"e", "\"mislaid")).orThrow();
    Path aside = Files.createDirectory(dir.resolve("aside"));
    List<Path> lost = mislay(aside);
    VarveClient hasty = new VarveClient(varve.base(), Duration.ofSeconds(8));
    try {
      assertThatThrownBy(() -> hasty.append(name, rows(3, 7, 1).replace("\"e", "\"mislaid")));
      assertThatCode(() -> hasty.append(name, later(rows(0, 6, 1))))
          .as("an append to another hour")
          .doesNotThrowAnyException();
    } finally {
      for (Path object : lost) {
        Files.move(aside.resolve(object.getFileName()), object);
      }
    }
  }

  @Test
  void aStreamSetsAsideTheRowsOfAnHourThatHasLostAFile() throws IOException {
    push(0, rows(0, 5, 1).replace("\"e", "\"mislaid")).orThrow();
    Path aside = Files.createDirectory(dir.resolve(name + "-aside"));
    List<Path> lost = mislay(aside);
    try (KafkaBroker kafka = KafkaBroker.start(dir.resolve(name));
        var producer = producerFor(kafka)) {
      kafka.createTopic(name, 1);
      String records = rows(3, 7, 10).replace("\"e", "\"mislaid") + later(rows(0, 6, 100));
      for (String row : records.lines().toList()) {
        assertThat(producer.send(new ProducerRecord<>(name, row))).succeedsWithin(PATIENCE);
      }
      varve.putStream(name, "s", kafka.address(), name, 1);
      Processes.await(
          "rows to be set aside",
          PATIENCE,
          () -> varve.status().toString().contains("set aside: 4 so far"));
      refused(push(1, rows(10, 11, 1)), 503, "missing or damaged");
      assertThat(repeated(push(1, later(rows(5, 7, 100))))).isEqualTo(1);
      assertThat(varve.stream(name, "s").at("/partitions/0/committed").asLong()).isZero();

      for (Path object : lost) {
        Files.move(aside.resolve(object.getFileName()), object);
      }
      Processes.await(
          "the stream's commits",
          PATIENCE,
          () -> varve.stream(name, "s").at("/partitions/0/committed").asLong(0) == 10);
      assertThat(totals()).containsExactly(14L, 725L);
      assertThat(varve.stream(name, "s").path("repeated").asLong()).isEqualTo(2);
      varve.send("DELETE", table + "/streams/s", "").orThrow();
    }
  }

  /** Takes the objects with mislaid ids from storage and from the store. */
  private static List<Path> mislay(Path aside) throws IOException {
    cluster.stop("store-1");
    cluster.stop("worker-1"); // A merge that is under way would store the rows anew.
    Processes.deleteTree(cluster.node("store-1").dataDir());
    List<Path> lost;
    try (Stream<Path> objects = Files.list(cluster.objects().resolve("data"))) {
      lost = objects.filter(object -> holds(object, "mislaid")).toList();
    }
    for (Path object : lost) {
      Files.move(object, aside.resolve(object.getFileName()));
    }
    cluster.start("worker-1");
    cluster.start("store-1");
    return lost;
  }

  private static String later(String rows) {
    return rows.replace(":18000000", ":18000100");
  }

  private static KafkaProducer<String, String> producerFor(KafkaBroker kafka) {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", kafka.address()),
        new StringSerializer(),
        new StringSerializer());
  }

  private static boolean holds(Path object, String text) {
    try {
      return Files.readString(object, StandardCharsets.ISO_8859_1).contains(text);
    } catch (IOException _) {
      return false; // The cluster has deleted it meanwhile.
    }
  }

  @Test
  void unmatchedRowsStay() throws IOException {
    push(0, rows(0, 10, 1)).orThrow();
    String lock = lock(", 'keep': 'unmatched'");
    part(lock, 0, rows(8, 12, 100));
    post(lock + "/commit", "").orThrow();
    assertThat(totals()).containsExactly(12L, 408L);

    JsonNode job =
        succeed(
            post(
                table + "/backfills",
                HOUR + ", 'keep': 'unmatched', " + file(rows(11, 13, 1_000))));
    assertThat(totals()).containsExactly(13L, 2_308L);
    assertThat(job.at("/before/sums/spend").asLong()).isEqualTo(408);
    assertThat(job.at("/after/sums/spend").asLong()).isEqualTo(2_308);

    job = succeed(post(table + "/backfills", file(rows(0, 15, 1) + rows(14, 15, 1))));
    assertThat(totals()).containsExactly(15L, 2_310L);
    assertThat(job.at("/after/rows").asLong()).isEqualTo(2);
  }

  @Test
  void anErasedEventStaysOutWhateverItsCopySaysUntilTheTombstonesAreDropped() throws IOException {
    push(0, rows(0, 10, 1)).orThrow();
    String erasure =
        "'query': 'DELETE FROM " + name + " WHERE key = 0', 'context': {'final': true}";
    String job = post("/v1/sql/task", erasure).orThrow().json().path("job").asString();
    Processes.await("the erasure's commit", PATIENCE, () -> varve.job(job).has("erasure"));

    assertThat(push(1, rows(0, 11, 5)).orThrow().json().path("filtered").asInt()).isEqualTo(3);
    assertThat(totals()).containsExactly(8L, 12L);
    String lock = lock("");
    part(lock, 0, rows(0, 10, 2));
    post(lock + "/commit", "").orThrow();
    succeed(post(table + "/backfills", file(rows(0, 10, 3))));
    assertThat(totals()).containsExactly(7L, 14L);

    varve.send("DELETE", table + "/tombstones", "").orThrow();
    push(2, rows(0, 10, 2)).orThrow();
    assertThat(totals()).containsExactly(10L, 20L);
  }

  @Test
  void aQueryMustGiveEachIdentityOnce() {
    push(0, rows(0, 30, 1)).orThrow();
    String sql =
        "REPLACE INTO "
            + name
            + " OVERWRITE ALL SELECT __time, %s AS id, \"key\", 2 AS spend FROM "
            + name;
    assertThat(await(task(sql.formatted("'x'"))).path("error").asString())
        .contains("more than one row", "id x");
    assertThat(await(task(sql.formatted("NULLIF(id, 'e3')"))).path("error").asString())
        .contains("no value in id");
    assertThat(totals()).containsExactly(30L, 30L);

    succeed(task(sql.formatted("id")));
    succeed(task(sql.formatted("UPPER(id)")));
    assertThat(repeated(push(1, rows(0, 30, 1)))).isZero();
    assertThat(totals()).containsExactly(60L, 90L);
  }

  @Test
  void aStreamAndItsReplayedRecordsCountEachEventOnce() {
    define(table, "'clusterBy': ['key'], 'unique': ['id']", true).orThrow();
    String withoutSpend = rows(195, 205, 1).replace("spend", "other");
    try (KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"));
        var producer = producerFor(kafka)) {
      kafka.createTopic(name, 2);
      List<String> partitions = List.of(rows(0, 150, 1), withoutSpend + rows(100, 200, 1));
      for (int partition = 0; partition < 2; partition++) {
        for (String row : partitions.get(partition).lines().toList()) {
          assertThat(producer.send(new ProducerRecord<>(name, partition, "", row)))
              .succeedsWithin(PATIENCE);
        }
      }
      varve.putStream(name, "s", kafka.address(), name, 2);
      Processes.await(
          "the stream's commits",
          PATIENCE,
          () ->
              varve.stream(name, "s")
                      .path("partitions")
                      .valueStream()
                      .mapToLong(each -> each.path("committed").asLong())
                      .sum()
                  == 260);
      assertThat(varve.stream(name, "s").path("repeated").asLong()).isEqualTo(50);
      assertThat(totals()).containsExactly(200L, 200L);

      define(table, "'clusterBy': ['key'], 'unique': ['id']").orThrow();
      varve.send("POST", table + "/streams/s/rejected/replay", "").orThrow();
      assertThat(totals()).containsExactly(205L, 200L);
    }
  }

  private static Reply define(String path, String more) {
    return define(path, more, false);
  }

  private static Reply define(String path, String more, boolean needsSpend) {
    String body =
        """
        {'time': {'field': 'ts', 'format': 'millis'}, %s, 'columns': [{'name': 'id', 'type': 'string'},
         {'name': 'key', 'type': 'long'}, {'name': 'spend', 'type': 'long', 'required': %b}]}
        """
            .formatted(more, needsSpend);
    return varve.send("PUT", path, body.replace('\'', '"'));
  }

  private static String rows(int from, int to, long spend) {
    return IntStream.range(from, to)
        .mapToObj(id ->
            "{\"ts\":%d,\"id\":\"e%d\",\"key\":%d,\"spend\":%d}\n"
                .formatted(START + id % 3, id, id % 4, spend))
        .collect(joining());
  }

  private static String file(String rows) throws IOException {
    Path file = Files.createTempFile(Files.createDirectories(dir.resolve("lake")), "rows", ".json");
    return "'uri': '" + Files.writeString(file, rows).toUri() + "'";
  }

  private Reply push(long seq, String rows) {
    return varve.append(name, "p", seq, VarveClient.NDJSON, rows.getBytes(UTF_8));
  }

  private static long repeated(Reply appended) {
    return appended.orThrow().json().required("repeated").asLong();
  }

  private String lock(String more) {
    return "/v1/replaces/" + post(table + "/replaces", HOUR + more).orThrow().json().path("id");
  }

  private static void part(String lock, int part, String rows) {
    varve
        .send("POST", lock + "/data?part=" + part, VarveClient.NDJSON, rows.getBytes(UTF_8))
        .orThrow();
  }

  private static Reply post(String path, String fields) {
    return varve.send("POST", path, "{" + fields.replace('\'', '"') + "}");
  }

  private static Reply task(String sql) {
    return varve.send(
        "POST", "/v1/sql/task", Mappers.JSON.writeValueAsString(Map.of("query", sql)));
  }

  private static JsonNode await(Reply submitted) {
    return varve.awaitJob(submitted.orThrow().json().path("job").asString(), PATIENCE);
  }

  private static JsonNode succeed(Reply submitted) {
    JsonNode job = await(submitted);
    assertThat(job.path("state").asString()).as("%s", job).isEqualTo("succeeded");
    return job;
  }

  private static void refused(Reply reply, int status, String cause) {
    assertThat(reply.status()).as(reply.body()).isEqualTo(status);
    assertThat(reply.json().path("errorMessage").asString()).contains(cause);
  }

  private List<Long> totals() {
    var context = Map.of("minCommit", varve.status().path("commit").asLong());
    JsonNode row =
        varve
            .sql("SELECT COUNT(*) AS n, SUM(spend) AS s FROM " + name, context)
            .orThrow()
            .json()
            .get(0);
    return List.of(row.path("n").asLong(), row.path("s").asLong());
  }
}
