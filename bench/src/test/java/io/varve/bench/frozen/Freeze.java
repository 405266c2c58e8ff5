package io.varve.bench.frozen;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Writes a folder for {@link FrozenClusterTest} with today's formats, as {@code kill -9} of every
 * node leaves it. {@code bin/freeze} runs it with the new folder and a first port.
 */
final class Freeze {
  static final String TABLE = "visits";
  static final String LEDGER = "ledger";
  static final Interval REPLACED_HOUR = hour(4);

  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String DEFINITION =
      """
      {"time": {"field": "ts", "format": "millis"}, "clusterBy": ["site"],
       "columns": [{"name": "id", "type": "long"}, {"name": "site", "type": "string"},
         {"name": "bytes", "type": "long"}, {"name": "score", "type": "double"},
         {"name": "secure", "type": "boolean"}, {"name": "seen", "type": "timestamp"}%s],
       "projections": [
         {"granularity": "minute", "dimensions": ["site", "secure"], "measures": ["bytes", "score"]}]}
      """;

  private static final String LATER_DEFINITION =
      DEFINITION.formatted(", {\"name\": \"note\", \"type\": \"string\"}");

  /**
   * Stream rows stay pending until a replace asks for them, and stores never merge for a dead
   * worker.
   */
  private static final Map<String, String> SETTINGS =
      Map.of(
          "writer.commitMillis",
          "3600000",
          "meta.snapshotBytes",
          "327680",
          "worker.rollupQuietSeconds",
          "1",
          "meta.leaseMillis",
          "3600000");

  private final LocalCluster cluster;
  private final VarveClient varve;
  private final KafkaBroker kafka;
  private int batches;

  private Freeze(LocalCluster cluster, KafkaBroker kafka) {
    this.cluster = cluster;
    this.varve = cluster.client();
    this.kafka = kafka;
  }

  public static void main(String[] arguments) throws IOException {
    Path scratch = Files.createTempDirectory("varve-freeze").toRealPath();
    Path dir = scratch.resolve("cluster");
    int port = Integer.parseInt(arguments[1]);
    try (var lake = new FrozenLake(scratch.resolve("lake"))) {
      Map<String, String> settings = new HashMap<>(SETTINGS);
      settings.putAll(lake.settings());
      var shape = new LocalCluster.Shape(1, 1, 1, 1, 1, settings);
      try (var kafka = KafkaBroker.start(scratch.resolve("kafka"), port + shape.ports());
          var cluster = LocalCluster.up(dir, port, shape, List.of(), lake::admit)) {
        new Freeze(cluster, kafka).write(lake);
      }
    }
    assertThat(FrozenFolder.snapshots(dir)).hasSize(1);
    FrozenFolder.save(dir, Path.of(arguments[0]));
    Processes.deleteTree(scratch);
  }

  static Interval hour(int hour) {
    return new Interval(Visit.START + hour * Visit.HOUR, Visit.START + (hour + 1) * Visit.HOUR);
  }

  private void write(FrozenLake lake) {
    varve.putTable(TABLE, DEFINITION.formatted(""));
    varve.putTable("dropped", DEFINITION.formatted(""));
    varve.send("DELETE", "/v1/tables/dropped", "").orThrow();
    runJobs();
    keepHistory();
    NewerTables.fill(cluster);
    RenamedTables.fill(varve);
    varve.putTable(TABLE, LATER_DEFINITION);
    InFlight.lockAnHour(varve);
    replaceBesideAppends();
    InFlight.queueBehindTheLock(varve);
    InFlight.stream(varve, kafka);
    NewerTables.leaveARowUnsealed(varve);
    lake.queueExport(varve);
    snapshot();
    varve.send("DELETE", "/v1/tables/" + TABLE + "/streams/live", "").orThrow();
    cluster.varve("backup");
    push(Visit.range(50_000, 50_001));
    // A writer that is stopped would commit its live rows.
    cluster.nodes().forEach(node -> cluster.kill(node.name()));
  }

  /** Hour 0 is compacted, and hour 1 loses its odd ids. */
  private void runJobs() {
    push(Visit.range(0, 1_500));
    push(Visit.range(1_500, 3_000));
    push(Visit.range(10_000, 10_600));
    String compaction = varve.compact(TABLE, hour(0));
    String range =
        "__time >= TIMESTAMP '2024-01-01 01:00:00' AND __time < TIMESTAMP '2024-01-01 02:00:00'";
    String sql =
        "REPLACE INTO %1$s OVERWRITE WHERE %2$s SELECT * FROM %1$s WHERE %2$s AND MOD(id, 2) = 0"
            .formatted(TABLE, range);
    for (String job : List.of(compaction, varve.replace(sql, "even"))) {
      assertThat(varve.awaitJob(job, PATIENCE).path("state").asString()).isEqualTo("succeeded");
    }
  }

  /** A second table has decimals, a named snapshot of both its rows, and a DELETE to undo. */
  private void keepHistory() {
    varve.putTable(
        LEDGER,
        """
        {"time": {"field": "ts", "format": "millis"},
         "columns": [{"name": "amount", "type": "decimal(9,2)", "path": "$.paid.eur", "required": true}]}
        """);
    varve.append(
        LEDGER, "{\"ts\": 0, \"paid\": {\"eur\": 1.25}}\n{\"ts\": 1, \"paid\": {\"eur\": 20.5}}");
    varve.send("PUT", "/v1/snapshots/both", "").orThrow();
    String job = varve.replace("DELETE FROM " + LEDGER + " WHERE amount > 10", "large");
    assertThat(varve.awaitJob(job, PATIENCE).path("state").asString()).isEqualTo("succeeded");
  }

  /** Hour 4 gets a replace's own segment, a carried one and an upgraded one. */
  private void replaceBesideAppends() {
    push(Visit.range(40_000, 40_100));
    String replace = lock();
    byte[] part = ndjson(Visit.range(40_100, 40_400));
    varve.send("POST", replace + "/data?part=0", VarveClient.NDJSON, part).orThrow();

    // From here on nothing is merged, so segments and packs stay as their writer made them.
    InFlight.killWorkerInAJob(cluster);
    push(Visit.range(40_400, 40_450));
    push(List.of(Visit.of(20_000), Visit.of(20_001), Visit.of(30_000)));
    stream(Visit.range(40_450, 40_500));
    assertThat(varve.timeline(TABLE, REPLACED_HOUR).findValuesAsString("state"))
        .contains("pending");
    varve.send("POST", replace + "/commit", "").orThrow();
    // A snapshot has the writer commit its rows as they are, where a lock would backdate them.
    varve.send("PUT", "/v1/snapshots/flush", "{\"tables\": [\"" + TABLE + "\"]}").orThrow();
    varve.send("DELETE", "/v1/snapshots/flush", "").orThrow();
    assertThat(varve.stream(TABLE, "live").at("/partitions/0/committed").asLong()).isEqualTo(51);
  }

  /** Locks the hour, and returns the replace's path. */
  private String lock() {
    String body = "{\"interval\": \"" + REPLACED_HOUR + "\"}";
    var lock = varve.send("POST", "/v1/tables/" + TABLE + "/replaces", body).orThrow();
    return "/v1/replaces/" + lock.json().path("id").asLong();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The rows are awaited below.
  private void stream(List<Visit> rows) {
    kafka.createTopic(TABLE, 1);
    Map<String, Object> config = Map.of("bootstrap.servers", kafka.address());
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>(TABLE, "not JSON"));
      rows.forEach(row -> producer.send(new ProducerRecord<>(TABLE, row.json())));
    }
    varve.putStream(TABLE, "live", kafka.address(), TABLE, 1);
    String last = "SELECT id FROM " + TABLE + " WHERE id = " + rows.getLast().id();
    Processes.await("the stream's rows", PATIENCE, () -> !varve.rows(last).isEmpty());
  }

  /** Pads the log until its first snapshot. A second one would have the log's start purged. */
  private void snapshot() {
    assertThat(FrozenFolder.snapshots(cluster.dir())).isEmpty();
    Processes.await(
        "a snapshot",
        PATIENCE,
        () -> {
          varve.putTable(TABLE, LATER_DEFINITION);
          try {
            return !FrozenFolder.snapshots(cluster.dir()).isEmpty();
          } catch (UncheckedIOException draftWasRenamed) {
            return false;
          }
        });
  }

  private void push(List<Visit> rows) {
    varve.append(TABLE, "web", batches++, VarveClient.NDJSON, ndjson(rows)).orThrow();
  }

  static byte[] ndjson(List<Visit> rows) {
    return rows.stream().map(Visit::json).collect(joining("\n")).getBytes(UTF_8);
  }
}
