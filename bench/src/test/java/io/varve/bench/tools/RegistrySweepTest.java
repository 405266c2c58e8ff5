package io.varve.bench.tools;

import static io.varve.bench.tools.SweepCase.joined;
import static io.varve.bench.tools.SweepRecords.NAMES;
import static io.varve.bench.tools.SweepRecords.TIME;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.base.Texts;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.rig.VarveClient.Reply;
import io.varve.bench.tools.SweepRecords.Row;
import io.varve.bench.tools.SweepRecords.Written;
import io.varve.cli.launch.Profile;
import io.varve.input.InputFormat;
import io.varve.query.function.Functions;
import io.varve.timeline.StreamSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Tries each {@link SweepCase} in each way, on the least heaps that the manual allows. No node
 * dies, and a light query is answered meanwhile.
 *
 * <p>It takes a sample of some thousands of trials. {@code -Dsweep.trials} sets its size, {@code
 * -Dsweep.streams} that of the samples through Kafka, {@code -Dsweep.seed} its order, and {@code
 * -Dsweep.only} a pattern for the trials' names.
 */
@Timeout(600)
final class RegistrySweepTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** A query or a job is cancelled after this long. */
  private static final Duration ENOUGH = Duration.ofSeconds(Long.getLong("sweep.seconds", 4));

  /** For each format. */
  private static final long STREAMS = Long.getLong("sweep.streams", 1);

  private static final int MAX_EXPR_CHARS = 16_384;
  private static final int MAX_NEW_COLUMNS = 992;
  private static final List<String> TYPES =
      List.of("long", "double", "boolean", "string", "string[]", "long[]", "json", "timestamp");

  private static LocalCluster cluster;
  private static VarveClient client;
  private static Path lake;
  private static SweepTopics topics;
  private static int serial;

  private static final Map<String, List<Row>> ROWS = new HashMap<>();

  /** All but the first three are derived columns, by how their rows come. */
  enum Way {
    QUERY,
    JOB,
    EXPORT,
    PUSHED_NDJSON,
    PUSHED_CSV,
    NDJSON_FILE,
    CSV_FILE,
    PARQUET_FILE,
    JSON_RECORD,
    AVRO_RECORD,
    PROTOBUF_RECORD;

    static Way of(SweepRecords format) {
      return valueOf(format + "_RECORD");
    }

    boolean streams() {
      return compareTo(PARQUET_FILE) > 0;
    }

    boolean derives() {
      return compareTo(EXPORT) > 0;
    }
  }

  record Trial(Way way, SweepCase of) {}

  @BeforeAll
  static void up(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    lake = Files.createDirectory(dir.resolve("lake"));
    var shape =
        new LocalCluster.Shape(
            1, 1, 1, 1, 1, Map.of("warmUpMillis", "0", "lake.locations", lake.toUri().toString()));
    cluster =
        LocalCluster.up(
            dir.resolve("cluster"),
            Processes.freePorts(shape.ports()),
            shape,
            List.of(),
            environment -> {
              environment.remove(Profile.VARIABLE);
              environment.putAll(MemorySweepTest.LEAST_HEAPS);
            });
    client = cluster.client();
    topics = new SweepTopics(dir.resolve("kafka"));
    List<String> tags = IntStream.range(0, 10_000).mapToObj(i -> "я".repeat(90) + i).toList();
    List<Long> ids = IntStream.range(0, 10_000).mapToObj(i -> Long.MAX_VALUE - i).toList();
    fill("large_row", 1, _ -> List.of(65_536, 1e308, true, "[я]".repeat(20_000), tags, ids, tags));
    fill("many", 20_000, id -> row(id, "" + id));
    fill("long_texts", 1_100, id -> row(id, id + "я".repeat(4_000)));
  }

  @AfterAll
  static void down() {
    try (SweepTopics _ = topics) {
      cluster.close();
    }
  }

  /** The dead are started again, so that a long sweep goes on. */
  @AfterEach
  void everyNodeRuns() {
    List<String> dead = dead();
    dead.forEach(cluster::expectExit);
    if (!dead.isEmpty()) {
      cluster.resumeAll();
    }
    assertThat(dead).as("the dead").isEmpty();
  }

  @Test
  void everyFunctionOnTextHasACase() {
    assertThat(Functions.names())
        .filteredOn(name -> name.startsWith("$") && Functions.worksOnText(name))
        .containsExactlyInAnyOrderElementsOf(SweepCase.SYNTAX.keySet());
  }

  @Test
  void everyFormatOfAStreamHasRecords() {
    assertThat(List.of(SweepRecords.values()))
        .map(format -> format.name().toLowerCase(Locale.ROOT))
        .containsExactlyElementsOf(StreamSpec.FORMATS);
  }

  static Stream<Trial> trials() {
    return Stream.concat(
        sample(way -> !way.streams(), Long.getLong("sweep.trials", 15)),
        Stream.of(SweepRecords.values())
            .flatMap(format -> sample(Way.of(format)::equals, STREAMS)));
  }

  private static Stream<Trial> sample(Predicate<Way> ways, long size) {
    List<Trial> all = new ArrayList<>();
    for (SweepCase each : SweepCase.all()) {
      Stream.of(Way.values())
          .filter(ways)
          .filter(way -> !way.derives() || !each.aggregates())
          .forEach(way -> all.add(new Trial(way, each)));
    }
    Collections.shuffle(all, new Random(Long.getLong("sweep.seed", 1)));
    Pattern only = Pattern.compile(System.getProperty("sweep.only", ""));
    return all.stream().filter(trial -> only.matcher(trial.toString()).find()).limit(size);
  }

  @ParameterizedTest
  @MethodSource("trials")
  void itIsAnsweredOrRefusedBesideALightQuery(Trial trial) {
    var _ = besideALightQuery(trial.toString(), () -> run(trial));
  }

  /** By the type of the column that reads them. Only "json" takes values of every shape. */
  static Stream<Arguments> extremes() {
    return Stream.of(SweepRecords.values())
        .flatMap(format ->
            Stream.concat(Stream.of("json", "unread"), TYPES.stream())
                .distinct()
                .limit(STREAMS)
                .map(type -> Arguments.of(format, type)));
  }

  @ParameterizedTest
  @MethodSource("extremes")
  void aFormatsLargestRecordsAreStoredOrRejected(SweepRecords format, String type) {
    String table = "t" + ++serial;
    define(
            table,
            Stream.of(
                type.equals("unread")
                    ? Map.of("name", "other", "type", "long")
                    : Map.of("name", "v", "type", type)))
        .orThrow();
    var stream = topics.streamOf(format, "extremes", () -> format.extremes().stream());

    String outcome = besideALightQuery(format + " as " + type, () -> read(table, stream, PATIENCE));

    JsonNode read = client.stream(table, "s");
    long end = read.at("/partitions/0/end").asLong();
    assertThat(read.at("/partitions/0/committed").asLong()).as(outcome).isPositive().isEqualTo(end);
    JsonNode stored =
        client
            .sql(
                "SELECT COUNT(*) AS n FROM " + table,
                Map.of("minCommit", client.status().path("commit").asLong()))
            .orThrow()
            .json();
    assertThat(stored.at("/0/n").asLong() + read.path("rejected").asLong()).isEqualTo(end);
    var _ = client.send("DELETE", "/v1/tables/" + table, "");
  }

  private static String besideALightQuery(String trial, Supplier<String> work) {
    long start = System.nanoTime();
    System.out.print(trial + ": ");
    CompletableFuture<String> outcome =
        CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
    Processes.await(
        "the end of " + trial,
        PATIENCE.multipliedBy(3),
        Duration.ofMillis(50),
        () -> {
          Reply light = client.sql("SELECT COUNT(*) AS n FROM many WHERE id = 7", Map.of());
          // A store that is short of CPU may refuse light queries too.
          assertThat(light.status() + light.body()).matches("(?s)200.*\"n\":1}.*|429.*");
          return light.ok() && outcome.isDone();
        });
    System.out.printf(
        "%d ms, %s%n",
        (System.nanoTime() - start) / 1_000_000, Texts.abbreviate(outcome.join(), 160));
    assertThat(outcome.join())
        .as("%s", trial)
        .doesNotContain("INTERNAL", "UNAVAILABLE", "java.lang.", "ran out of memory");
    return outcome.join();
  }

  private static String run(Trial trial) {
    SweepCase of = trial.of();
    String table = "t" + ++serial;
    String select =
        "SELECT " + joined(of.calls(), ", ", i -> of.nth(i) + " AS c" + i) + " FROM " + of.from();
    String outcome =
        switch (trial.way()) {
          case QUERY -> outcomeOf(client.sql(select, Map.of("timeout", ENOUGH.toMillis())));
          case JOB -> replace(table, of);
          case EXPORT -> outcomeOfJob(export(select, table));
          case PUSHED_NDJSON ->
              derive(table, of, () -> outcomeOf(push(table, of.from(), InputFormat.NDJSON)));
          case PUSHED_CSV ->
              derive(table, of, () -> outcomeOf(push(table, of.from(), InputFormat.CSV)));
          case NDJSON_FILE ->
              derive(table, of, () -> load(table, fileOf(of.from(), InputFormat.NDJSON)));
          case CSV_FILE -> derive(table, of, () -> load(table, fileOf(of.from(), InputFormat.CSV)));
          case PARQUET_FILE -> derive(table, of, () -> load(table, lake.resolve(of.from())));
          case JSON_RECORD -> stream(table, of, SweepRecords.JSON);
          case AVRO_RECORD -> stream(table, of, SweepRecords.AVRO);
          case PROTOBUF_RECORD -> stream(table, of, SweepRecords.PROTOBUF);
        };
    var _ = client.send("DELETE", "/v1/tables/" + table, "");
    return outcome;
  }

  private static String replace(String table, SweepCase of) {
    int calls = Math.min(of.calls(), MAX_NEW_COLUMNS);
    define(
            table,
            IntStream.range(0, calls).mapToObj(i -> Map.of("name", "c" + i, "type", "string")))
        .orThrow();
    String sql =
        "REPLACE INTO %s OVERWRITE ALL SELECT %s AS __time, %s FROM %s"
            .formatted(
                table,
                of.aggregates() ? "MAX(__time)" : "__time",
                joined(calls, ", ", i -> "CAST(" + of.nth(i) + " AS VARCHAR) AS c" + i),
                of.from());
    return outcomeOfJob(post("/v1/sql/task", Map.of("query", sql)));
  }

  /** With as many calls as a table may have, in columns of the first type that takes them. */
  private static String derive(String table, SweepCase of, Supplier<String> bringRows) {
    int calls = Math.min(MAX_NEW_COLUMNS, MAX_EXPR_CHARS / of.nth(of.calls()).length());
    String refusal = "";
    for (String type : TYPES) {
      Reply defined =
          define(
              table,
              Stream.concat(
                  columns(),
                  IntStream.range(0, calls)
                      .mapToObj(i -> Map.of("name", "c" + i, "type", type, "expr", of.nth(i)))));
      if (defined.ok()) {
        return bringRows.get();
      }
      refusal = outcomeOf(defined);
    }
    return refusal;
  }

  private static String stream(String table, SweepCase of, SweepRecords format) {
    Supplier<Stream<Written>> records = () -> ROWS.get(of.from()).stream().map(format::of);
    return derive(
        table, of, () -> read(table, topics.streamOf(format, of.from(), records), ENOUGH));
  }

  /** Waits for the topic's end, or for some of its records once {@code enough} time has passed. */
  private static String read(String table, Map<String, Object> stream, Duration enough) {
    String path = "/v1/tables/" + table + "/streams/s";
    client.send("PUT", path, json(stream)).orThrow();
    long deadline = System.nanoTime() + enough.toNanos();
    Processes.await(
        "the records of " + table,
        PATIENCE.multipliedBy(2),
        () -> {
          JsonNode partition = client.stream(table, "s").at("/partitions/0");
          long committed = partition.path("committed").asLong(0);
          return committed > 0
              && (committed == partition.path("end").asLong(0) || System.nanoTime() > deadline);
        });
    return "rejected "
        + client.stream(table, "s").path("rejected")
        + " "
        + client
            .get(path + "/rejected")
            .path("records")
            .valueStream()
            .map(each -> each.path("reason").asString())
            .distinct()
            .toList();
  }

  private static String load(String table, Path files) {
    return outcomeOfJob(
        post("/v1/tables/" + table + "/backfills", Map.of("uri", files.toUri(), "rows", "events")));
  }

  private static Reply export(String query, String folder) {
    return post("/v1/exports", Map.of("uri", lake.toUri() + folder + "/", "query", query));
  }

  private static Reply push(String table, String rows, InputFormat format) {
    try {
      return client.send(
          "POST",
          "/v1/tables/" + table + "/append",
          format == InputFormat.CSV ? VarveClient.CSV : VarveClient.NDJSON,
          Files.readAllBytes(fileOf(rows, format)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String outcomeOf(Reply reply) {
    return reply.ok() ? "answered" : reply.body().strip();
  }

  private static String outcomeOfJob(Reply submitted) {
    if (!submitted.ok()) {
      return outcomeOf(submitted);
    }
    String id = submitted.json().path("job").asString();
    long end = System.nanoTime() + ENOUGH.toNanos();
    Processes.await(
        "job " + id,
        PATIENCE,
        () ->
            System.nanoTime() > end
                || client.job(id).path("state").asString().matches("succeeded|failed"));
    var _ = client.send("DELETE", "/v1/jobs/" + id, "");
    JsonNode job = client.job(id);
    return job.path("state").asString() + " " + job.path("error").asString("");
  }

  private static List<Object> row(int id, String text) {
    return List.of(id, id + 0.5, id % 2 == 0, text, List.of(text), List.of(id), List.of(text));
  }

  /** Makes a table, and files of its rows in each format. */
  private static void fill(String table, int rows, IntFunction<List<Object>> row)
      throws IOException {
    ROWS.put(table, IntStream.range(0, rows).mapToObj(row).map(Row::new).toList());
    for (InputFormat format : InputFormat.values()) {
      Files.writeString(
          fileOf(table, format),
          switch (format) {
            case NDJSON ->
                joined(
                    rows,
                    "\n",
                    id ->
                        "{\"ts\": %d, %s}"
                            .formatted(
                                TIME,
                                joined(
                                    NAMES.size(),
                                    ",",
                                    i -> json(NAMES.get(i)) + ":" + json(row.apply(id).get(i)))));
            case CSV ->
                "ts,"
                    + String.join(",", NAMES)
                    + joined(
                        rows,
                        "",
                        id ->
                            "\n"
                                + TIME
                                + joined(NAMES.size(), "", i -> "," + cell(row.apply(id).get(i))));
            // Its sender has computed the derived columns.
            case COLUMNS -> "";
          },
          UTF_8);
    }
    define(table, columns()).orThrow();
    push(table, table, InputFormat.NDJSON).orThrow();
    String job =
        export(
                "SELECT TIMESTAMP_TO_MILLIS(__time) AS ts, "
                    + String.join(", ", NAMES)
                    + " FROM "
                    + table,
                table)
            .orThrow()
            .json()
            .path("job")
            .asString();
    assertThat(client.awaitJob(job, PATIENCE).toString()).contains("succeeded");
  }

  private static String cell(Object value) {
    return "\"" + (value instanceof String text ? text : json(value)).replace("\"", "\"\"") + "\"";
  }

  private static Path fileOf(String table, InputFormat format) {
    return lake.resolve(table + "." + format.name().toLowerCase(Locale.ROOT));
  }

  private static Stream<Map<String, String>> columns() {
    return IntStream.range(0, NAMES.size())
        .mapToObj(i -> Map.of("name", NAMES.get(i), "type", TYPES.get(i)));
  }

  private static Reply define(String table, Stream<Map<String, String>> columns) {
    return client.send(
        "PUT",
        "/v1/tables/" + table,
        json(
            Map.of(
                "time", Map.of("field", "ts", "format", "millis"), "columns", columns.toList())));
  }

  private static Reply post(String path, Map<String, ?> body) {
    return client.send("POST", path, json(body));
  }

  private static String json(Object value) {
    return Mappers.JSON.writeValueAsString(value);
  }

  private static List<String> dead() {
    return cluster.nodes().stream()
        .map(LocalCluster.Node::name)
        .filter(name -> !cluster.isRunning(name))
        .toList();
  }
}
