package io.varve.writer.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.TextFormat;
import com.sun.net.httpserver.HttpServer;
import io.varve.input.RecordReader;
import io.varve.input.WriterSchema;
import io.varve.known.KnownBug;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.StreamSpec;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaRegistryTest {
  private static final String SCHEMA = "{\"schema\": \"\\\"long\\\"\"}";

  private final List<String> asked = new CopyOnWriteArrayList<>();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  private Duration lag = Duration.ofMinutes(1);
  private String format = "avro";

  SchemaRegistryTest() throws IOException {}

  @AfterEach
  void stop() {
    server.stop(0);
  }

  /** Records with these ids, from a registry whose answer is null for what it lacks. */
  private List<SourceRecord> resolve(IntStream ids, Function<String, @Nullable String> answers) {
    return resolver(answers).apply(recordsOf(ids));
  }

  private static List<SourceRecord> recordsOf(IntStream ids) {
    return ids.mapToObj(id -> ByteBuffer.allocate(5).putInt(1, id).array())
        .map(value -> new SourceRecord(0, 0, 0, value, value.length))
        .toList();
  }

  private UnaryOperator<List<SourceRecord>> resolver(Function<String, @Nullable String> answers) {
    server.createContext(
        "/",
        exchange -> {
          asked.add(URLDecoder.decode(exchange.getRequestURI().toString(), UTF_8));
          String found = answers.apply(asked.getLast());
          byte[] body = (found == null ? "{\"error_code\": 40403}" : found).getBytes(UTF_8);
          exchange.sendResponseHeaders(statusOf(found), body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    var registry =
        new StreamSpec.Registry("http://127.0.0.1:" + server.getAddress().getPort(), null, null);
    var spec =
        new StreamSpec(
            "clicks",
            Map.of("bootstrap.servers", "unused:1"),
            format,
            1,
            StreamSpec.StartAt.EARLIEST,
            null,
            registry,
            Map.of());
    return SchemaRegistry.resolverFor(spec, lag);
  }

  /** An answer that is a number stands for that status. */
  private static int statusOf(@Nullable String answer) {
    if (answer == null) {
      return 404;
    }
    return answer.matches("\\d+") ? Integer.parseInt(answer) : 200;
  }

  @ParameterizedTest
  @ValueSource(strings = {"403", "404", "429", "500"})
  void aRegistryThatHidesItsContextsMayHaveSeveral(String status) {
    String lagging = "/schemas/ids/2?subject=clicks-value";

    List<SourceRecord> records =
        resolve(
            IntStream.of(1, 2),
            path -> {
              boolean lags = Collections.frequency(asked, lagging) == 1;
              if (path.equals("/contexts")) {
                return status;
              }
              if (path.contains("/versions")) {
                return "[" + of(lags ? "refunds-value" : ":.eu:clicks-value") + "]";
              }
              return lags ? "{\"schemaType\": \"JSON\", " + SCHEMA.substring(1) : SCHEMA;
            });

    assertThat(records).map(SourceRecord::problem).containsOnlyNulls();
  }

  /** Only the version that must count can be parsed. */
  @ParameterizedTest
  @CsvSource({"protobuf, 1, 2, 2", "protobuf, 2, 1, 2", "avro, 1, 2, 1", "avro, 2, 1, 2"})
  void anImportThatIsReachedInTwoVersionsIsTheProducers(
      String kind, int inner, int outer, int meant) {
    format = kind;
    String type = kind.toUpperCase(Locale.ROOT);
    String valid = kind.equals("avro") ? "\\\"long\\\"" : "";
    String schema =
        """
        {"subject": "clicks-value", "schemaType": "%s", "schema": "%s", "references": [%s]}\
        """;
    String reference =
        """
        {"name": "%s", "subject": "%1$s", "version": %d}\
        """;
    String money = "/subjects/money/versions/%d?deleted=true";
    Map<String, String> answers =
        Map.of(
            "/schemas/ids/1?subject=clicks-value",
            schema.formatted(
                type,
                valid,
                reference.formatted("bid", 1) + "," + reference.formatted("money", outer)),
            "/subjects/bid/versions/1?deleted=true",
            schema.formatted(type, valid, reference.formatted("money", inner)),
            money.formatted(meant),
            schema.formatted(type, valid, ""),
            money.formatted(inner + outer - meant),
            schema.formatted(type, "AAAA", ""));

    assertThat(
            resolve(IntStream.of(1), path -> answers.get(path.replace("&format=serialized", ""))))
        .map(SourceRecord::problem)
        .containsOnlyNulls();
  }

  @ParameterizedTest
  @CsvSource({"7, 8", "8, 7", "0, 0"})
  void soIsAProtobufImportUnderTwoSubjects(int innerId, int outerId) {
    format = "protobuf";
    String schema =
        """
        {"id": %d, "subject": "clicks-value", "schemaType": "PROTOBUF", "schema": "%s", "references": [%s]}\
        """;
    String reference =
        """
        {"name": "%s", "subject": "%s", "version": 1}\
        """;
    Map<String, String> answers =
        Map.of(
            "/schemas/ids/1?subject=clicks-value",
            schema.formatted(
                1,
                "",
                reference.formatted("bid", "bid") + "," + reference.formatted("money", "outer")),
            "/subjects/bid/versions/1?deleted=true",
            schema.formatted(2, "", reference.formatted("money", "inner")),
            "/subjects/inner/versions/1?deleted=true",
            schema.formatted(innerId, "AAAA", ""),
            "/subjects/outer/versions/1?deleted=true",
            schema.formatted(outerId, "", ""));

    assertThat(
            resolve(IntStream.of(1), path -> answers.get(path.replace("&format=serialized", ""))))
        .map(SourceRecord::problem)
        .containsOnlyNulls();
  }

  @Test
  @KnownBug(id = "N1725", failsWith = "the cents of the bid")
  void aFieldThatOnlyTheOtherSubjectsImportHasIsRead() throws IOException {
    format = "protobuf";
    String money =
        "message_type {name: 'Money' field {name: 'units' number: 1 type: TYPE_INT64} %s}";
    Map<String, String> answers =
        Map.of(
            "/schemas/ids/1?subject=clicks-value",
            protobuf(
                "dependency: ['bid', 'money'] message_type {name: 'Click' field {name: 'ts' number: 1 type: TYPE_INT64} field {name: 'bid' number: 2 type_name: '.Bid'}}",
                Map.of("bid", "bid", "money", "outer")),
            "/subjects/bid/versions/1?deleted=true",
            protobuf(
                "dependency: 'money' message_type {name: 'Bid' field {name: 'price' number: 1 type_name: '.Money'}}",
                Map.of("money", "inner")),
            "/subjects/inner/versions/1?deleted=true",
            protobuf(money.formatted("field {name: 'cents' number: 2 type: TYPE_INT64}"), Map.of()),
            "/subjects/outer/versions/1?deleted=true",
            protobuf(money.formatted(""), Map.of()));
    WriterSchema schema =
        resolve(IntStream.of(1), path -> answers.get(path.replace("&format=serialized", "")))
            .getFirst()
            .schema();
    List<Column> columns = new ArrayList<>(List.of(Column.TIME));
    for (String name : List.of("units", "cents")) {
      columns.add(
          new Column(name, ColumnType.LONG).readFrom(new InputField("$.bid.price." + name, false)));
    }
    var time = new TimeSpec("ts", TimeSpec.Format.MILLIS);
    var reader =
        new RecordReader(
            new TableSchema(time, columns, Granularity.HOUR, List.of(), List.of(), null));
    // After the header: ts: 5, bid {price {units: 3, cents: 7}}
    byte[] record = {0, 0, 0, 0, 1, 0, 8, 5, 18, 6, 10, 4, 8, 3, 16, 7};

    assertThat(reader.add(record, schema)).isNull();
    RowBatch row = reader.finish();
    assertThat(row.value(1, 0)).isEqualTo(3L);
    assertThat(row.value(2, 0)).as("the cents of the bid").isEqualTo(7L);
  }

  /** A registry's answer for a file, which finds its imports under some subjects. */
  private static String protobuf(String file, Map<String, String> subjects) throws IOException {
    byte[] descriptor = TextFormat.parse(file, FileDescriptorProto.class).toByteArray();
    List<String> references =
        new TreeMap<>(subjects)
            .entrySet().stream()
                .map(each ->
                    "{\"name\": \"%s\", \"subject\": \"%s\", \"version\": 1}"
                        .formatted(each.getKey(), each.getValue()))
                .toList();
    return "{\"subject\": \"clicks-value\", \"schemaType\": \"PROTOBUF\", \"schema\": \"%s\", \"references\": %s}"
        .formatted(Base64.getEncoder().encodeToString(descriptor), references);
  }

  @Test
  void aSchemaAndItsReferencesAreAskedForInTheSubjectsContext() {
    Map<String, String> answers =
        Map.of(
            "/schemas/ids/1?subject=clicks-value",
            """
            {"subject": ":.eu:clicks-value", "schema": "\\"long\\"",
             "references": [{"name": "User", "subject": "user", "version": 2}]}
            """,
            "/subjects/:.eu:user/versions/2?deleted=true",
            SCHEMA);

    assertThat(resolve(IntStream.of(1), answers::get).getFirst().problem()).isNull();
  }

  @Test
  void aSchemaOfAnotherSubjectIsFoundByItsId() {
    lag = Duration.ofMillis(300);
    assertThat(resolve(IntStream.of(1), Map.of("/schemas/ids/1", SCHEMA)::get))
        .allMatch(record -> record.schema() != null);
  }

  @Test
  void aNodeThatLagsIsAskedAgain() {
    assertThat(resolve(IntStream.of(1, 1), _ -> asked.size() > 4 ? SCHEMA : null))
        .allMatch(record -> record.schema() != null);
  }

  @Test
  void bytesThatAreNoIdsCostFewRequestsAndHideNoRealOne() {
    IntStream ids = IntStream.concat(IntStream.range(1 << 28, (1 << 28) + 100), IntStream.of(7));

    List<SourceRecord> records = resolve(ids, path -> path.contains("/7?") ? SCHEMA : null);

    assertThat(records.getLast().schema()).isNotNull();
    assertThat(records.subList(0, 100)).allMatch(record -> record.problem() != null);
    assertThat(asked).hasSizeLessThan(10);
  }

  @Test
  void aRegistryThatIgnoresWhatFollowsTheIdHasNoContexts() {
    String referring =
        """
        {"schema": "\\"long\\"", "references": [{"name": "User", "subject": "user", "version": 2}]}
        """;

    List<SourceRecord> records =
        resolve(IntStream.of(1), path -> path.startsWith("/schemas/ids/1") ? referring : SCHEMA);

    assertThat(records.getFirst().problem()).isNull();
    assertThat(asked.getLast()).startsWith("/subjects/user/");
  }

  /** The node lists no other context, as when the schema is its context's first. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aLaggingNodeGivesNoSchemaOfAnotherContext(boolean first, boolean fallsBackItself) {
    String ours = "{\"subject\": \":.eu:clicks-value\", " + SCHEMA.substring(1);
    String theirs =
        "{\"subject\": \"refunds-value\", \"schemaType\": \"JSON\", " + SCHEMA.substring(1);
    String lagging = "/schemas/ids/2?subject=clicks-value";

    List<SourceRecord> records =
        resolve(
            first ? IntStream.of(2) : IntStream.of(1, 2),
            path -> {
              if (path.equals("/contexts")) {
                return "[\".\"]";
              }
              if (path.equals(lagging) && Collections.frequency(asked, lagging) == 1) {
                return fallsBackItself ? theirs : null;
              }
              return path.contains("subject=") ? ours : theirs;
            });

    assertThat(records).map(SourceRecord::problem).containsOnlyNulls();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewTaskTakesNoSchemaFromAContextThatLacksItsSubject(boolean defaultHasItToo) {
    lag = Duration.ZERO;
    Map<String, String> answers = new HashMap<>();
    answers.put("/contexts", "[\".\", \".eu\"]");
    answers.put("/schemas/ids/2", of("refunds-value"));
    answers.put("/subjects/:.eu:clicks-value/versions?deleted=true", "[1]");
    answers.put("/subjects/clicks-value/versions?deleted=true", defaultHasItToo ? "[1]" : null);

    SourceRecord record = resolve(IntStream.of(2), answers::get).getFirst();

    assertThat(record.lacksSchema()).isNotEqualTo(defaultHasItToo);
  }

  @Test
  void aSchemaOfAnotherSubjectIsGivenUpOnceTheTopicsOwnHasItsId() {
    lag = Duration.ZERO;
    Map<String, String> answers = new ConcurrentHashMap<>();
    answers.put("/schemas/ids/1", of("refunds-value"));
    var resolver = resolver(answers::get);
    List<SourceRecord> record = recordsOf(IntStream.of(1));
    WriterSchema theirs = resolver.apply(record).getFirst().schema();

    answers.put("/schemas/ids/1?subject=clicks-value", of(":.eu:clicks-value"));
    long deadline = System.nanoTime() + Duration.ofSeconds(20).toNanos();
    while (theirs.equals(resolver.apply(record).getFirst().schema())) {
      assertThat(deadline - System.nanoTime()).as("it keeps the other schema").isPositive();
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
    assertThat(resolver.apply(record).getFirst().problem()).isNull();
  }

  /** The node has heard nothing of the context yet, so it answers as if there were none. */
  @Test
  @KnownBug(id = "W66", failsWith = "the default context's schema")
  void aContextsFirstSchemaIsNotMistakenHoweverLongTheNodeLags() {
    lag = Duration.ZERO;
    var answers = Map.of("/contexts", "[\".\"]", "/schemas/ids/1", of("refunds-value"));

    assertThat(resolve(IntStream.of(1), answers::get).getFirst().schema())
        .as("the default context's schema")
        .isNull();
  }

  /** The producer names its subject after the record, in the context eu. */
  @Test
  @KnownBug(id = "W41", failsWith = "the schema of refunds")
  void anIdThatTwoContextsHaveIsNotReadByTheDefaultOne() {
    lag = Duration.ZERO;
    var answers =
        Map.of(
            "/contexts",
            "[\".\", \".eu\"]",
            "/schemas/ids/1",
            of("refunds-value"),
            "/schemas/ids/1?subject=:.eu:",
            of(":.eu:com.acme.Click"),
            "/subjects/:.eu:com.acme.Click/versions?deleted=true",
            "[1]");

    assertThat(resolve(IntStream.of(1), answers::get).getFirst().schema())
        .as("the schema of refunds")
        .isNull();
  }

  @Test
  void aRegistryThatHangsUpOnOtherPathsStillServesItsSchemas() {
    lag = Duration.ofMillis(300);

    List<SourceRecord> records =
        resolve(
            IntStream.of(1),
            path -> Optional.of(SCHEMA).filter(_ -> path.startsWith("/schemas/")).orElseThrow());

    assertThat(records.getFirst().schema()).isNotNull();
  }

  @Test
  void aRegistryThatFallsSilentHoldsUpNoSchemaThatIsKnown() {
    lag = Duration.ZERO;
    var awake = new AtomicReference<>(CompletableFuture.completedFuture(true));
    var resolver = resolver(path -> awake.get().join() && path.endsWith("/1") ? SCHEMA : null);
    List<SourceRecord> record = recordsOf(IntStream.of(1));
    assertThat(resolver.apply(record).getFirst().schema()).isNotNull();

    awake.set(new CompletableFuture<>());
    try {
      for (int before = asked.size(); asked.size() == before; ) {
        assertThat(CompletableFuture.supplyAsync(() -> resolver.apply(record)))
            .succeedsWithin(Duration.ofSeconds(4));
        LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
      }
    } finally {
      awake.get().complete(true);
    }
  }

  private static String of(String subject) {
    return "{\"subject\": \"" + subject + "\", " + SCHEMA.substring(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void aLargeFirstIdIsWaitedForToo(int junk) {
    int id = 1 << 30;
    String lagging = "/schemas/ids/" + id + "?subject=clicks-value";
    IntStream ids =
        IntStream.concat(IntStream.range(1 << 28, (1 << 28) + junk), IntStream.of(id, id));

    List<SourceRecord> records =
        resolve(ids, _ -> Collections.frequency(asked, lagging) > 1 ? SCHEMA : null);

    assertThat(records.getLast().problem()).isNull();
  }

  @Test
  void aNewSchemaIsWaitedForAlsoAfterBytesThatAreNoIds() {
    String lagging = "/schemas/ids/7?subject=clicks-value";
    IntStream ids = IntStream.concat(IntStream.range(1 << 28, (1 << 28) + 4), IntStream.of(7));

    List<SourceRecord> records =
        resolve(ids, _ -> Collections.frequency(asked, lagging) > 1 ? SCHEMA : null);

    assertThat(records.getLast().problem()).isNull();
  }

  @Test
  void aRegistryWhoseAnswerNamesNoSubjectIsAskedForTheContext() {
    Map<String, String> answers =
        Map.of(
            "/schemas/ids/1?subject=clicks-value",
            """
            {"schema": "\\"long\\"", "references": [{"name": "User", "subject": "user", "version": 2}]}
            """,
            "/schemas/ids/1/versions?subject=clicks-value&deleted=true",
            "[{\"subject\": \":.eu:clicks-value\", \"version\": 1}]",
            "/subjects/user/versions/2?deleted=true",
            SCHEMA,
            "/subjects/:.eu:user/versions/2?deleted=true",
            SCHEMA);

    assertThat(resolve(IntStream.of(1), answers::get).getFirst().problem()).isNull();
    assertThat(asked.getLast()).startsWith("/subjects/:.eu:user/");
  }
}
