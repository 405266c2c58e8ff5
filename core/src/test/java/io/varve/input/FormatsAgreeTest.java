package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.schema.Transform;
import io.varve.segment.column.RowBatch;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Random tables take the same events in all five formats, with one field's name changed. A push, a
 * stream, a load and a backfill each give the right rows, or a refusal that names the field.
 */
final class FormatsAgreeTest {
  private static final int TABLES = 40;
  private static final int EVENTS = NearKeyTally.RECORDS_FOR_A_SUSPICION;
  private static final long TIME = 1_799_000_000_000L;
  private static final List<String> WORDS =
      List.of(
          "price",
          "micros",
          "bid",
          "user",
          "geo",
          "slot",
          "deal",
          "net",
          "campaign",
          "device",
          "floor",
          "seat",
          "width",
          "region",
          "margin",
          "venue",
          "quota",
          "ledger",
          "tier",
          "audience",
          "format",
          "origin",
          "pixel",
          "yield");

  enum Change {
    NONE,
    RECASED,
    FLATTENED,
    NESTED,
    MISSING,
    /** A value stands where the path goes on. */
    CUT_SHORT,
    MISSPELLED,
    /** As in a query's result. */
    COLUMNS_NAME,
    /** The event has one more field, which is named much like a derived column. */
    TWIN_OF_DERIVED
  }

  /**
   * A field of the events.
   *
   * @param derived the column that is twice this one, which is then not stored
   */
  private record Field(String column, List<String> path, String derived) {}

  @TempDir Path dir;
  private Random random;
  private Change change;
  private List<Field> fields;
  private Field changed;
  private Field filtered;
  private TableSchema table;

  @ParameterizedTest
  @EnumSource
  void everyRouteGivesTheRightRowsOrNamesTheField(Change kind) throws Exception {
    change = kind;
    long seed = Long.parseLong(System.getenv().getOrDefault("VARVE_SEED", "1"));
    random = new Random(seed + kind.name().hashCode());
    SoftAssertions all = new SoftAssertions();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement duckDb = connection.createStatement()) {
      for (int i = 0; i < TABLES && all.wasSuccess() && all.errorsCollected().isEmpty(); i++) {
        drawTable();
        List<String> path = changedPath();
        routes(path, duckDb)
            .forEach((route, rows) ->
                check(
                    all,
                    "%s, with %s for %s, of %s (seed %d)"
                        .formatted(route, path, changed, fields, seed),
                    rows));
      }
    }
    all.assertAll();
  }

  private void check(SoftAssertions all, String what, Callable<RowBatch> rows) {
    try {
      all.assertThat(Inputs.cells(rows.call())).as(what).isEqualTo(expected());
    } catch (VarveException refusal) {
      all.assertThat(change)
          .as(what + ": " + refusal.getMessage())
          .isNotIn(Change.NONE, Change.TWIN_OF_DERIVED);
      all.assertThat(refusal.getMessage().toLowerCase(Locale.ROOT))
          .as(what)
          .containsAnyOf(
              changed.column,
              changed.path.getFirst(),
              changed.path.getLast(),
              changed.path.get(changed.path.size() / 2));
    } catch (Exception other) {
      throw new AssertionError(what, other);
    }
  }

  private void drawTable() {
    List<String> words = new ArrayList<>(WORDS);
    Collections.shuffle(words, random);
    String shared = words.removeLast();
    fields = IntStream.range(0, 3).mapToObj(_ -> drawField(words, shared)).toList();
    changed = fields.get(random.nextInt(fields.size()));
    filtered = random.nextBoolean() ? fields.get(random.nextInt(fields.size())) : null;
    List<Column> stored = new ArrayList<>(List.of(Column.TIME));
    List<Column> unstored = new ArrayList<>();
    List<Transform.Derived> derived = new ArrayList<>();
    for (Field field : fields) {
      String path =
          field.path.equals(List.of(field.column)) ? null : "$." + String.join(".", field.path);
      Column read = new Column(field.column, ColumnType.LONG).readFrom(new InputField(path, false));
      stored.add(field.derived == null ? read : new Column(field.derived, ColumnType.LONG));
      if (field.derived != null) {
        unstored.add(read);
        derived.add(new Transform.Derived(field.derived, "2 * " + field.column));
      }
    }
    var time = new TimeSpec("ts", TimeSpec.Format.MILLIS);
    table =
        new TableSchema(time, stored, Granularity.HOUR, List.of(), List.of(), null)
            .transformedBy(
                Transform.of(
                    unstored, derived, filtered == null ? null : filtered.column + " % 2 = 0"));
  }

  private Field drawField(List<String> words, String sharedStruct) {
    String key = words.removeLast() + "_" + words.removeLast();
    String other = words.removeLast() + "_" + words.removeLast();
    List<String> path =
        new ArrayList<>(List.of(sharedStruct, words.removeLast()).subList(0, random.nextInt(3)));
    path.add(key);
    return switch (random.nextInt(4)) {
      case 0 -> new Field(key, path, null);
      case 1 -> new Field(other, path, null);
      case 2 -> new Field(key, path, other);
      default -> new Field(other, path, key);
    };
  }

  /** Where the events have the changed field. */
  private List<String> changedPath() {
    List<String> path = new ArrayList<>(changed.path);
    int step = random.nextInt(path.size());
    switch (change) {
      case NONE, TWIN_OF_DERIVED -> {}
      case RECASED -> path.set(step, recased(path.get(step)));
      case FLATTENED -> {
        List<String> joined = path.size() < 3 || step == 2 ? path : path.subList(step, step + 2);
        String name = String.join(random.nextBoolean() ? "." : "_", joined);
        joined.clear();
        joined.add(name);
      }
      case NESTED -> path.addAll(List.of(path.removeLast().split("_")));
      case MISSING -> path.clear();
      case CUT_SHORT -> {
        boolean sharesStart = fields.stream().filter(field -> field.path.size() > 1).count() > 1;
        path.subList(Math.min(sharesStart ? 2 : Math.max(1, step), path.size()), path.size())
            .clear();
      }
      case MISSPELLED -> path.add(path.removeLast() + "x");
      case COLUMNS_NAME -> path = List.of(changed.column);
    }
    return path;
  }

  /** DuckDB cannot write two structs whose names differ only in case. */
  private String recased(String name) {
    return (random.nextBoolean() && name.contains("_") ? name : name.replace("_", "") + "_")
        .toUpperCase(Locale.ROOT);
  }

  private long value(Field field, int event) {
    return 100L * (fields.indexOf(field) + 1) + event;
  }

  private List<List<Object>> expected() {
    List<List<Object>> rows = new ArrayList<>();
    Field missing = change == Change.MISSING ? changed : null;
    for (int event = 0; event < EVENTS; event++) {
      List<Object> row = new ArrayList<>(List.of(TIME));
      for (Field field : fields) {
        row.add(
            field.equals(missing) ? null : value(field, event) * (field.derived == null ? 1 : 2));
      }
      if (filtered == null || (!filtered.equals(missing) && event % 2 == 0)) {
        rows.add(row);
      }
    }
    return rows;
  }

  /** CSV has the columns' names, or for the changed field its path with dots. */
  private List<Map<String, Object>> events(List<String> changedPath, boolean flat) {
    List<Map<String, Object>> events = new ArrayList<>();
    for (int number = 0; number < EVENTS; number++) {
      Map<String, Object> event = new LinkedHashMap<>(Map.of("ts", TIME));
      for (Field field : fields) {
        List<String> path = field.equals(changed) ? changedPath : field.path;
        if (!path.isEmpty()) {
          String cell = path.equals(field.path) ? field.column : String.join(".", path);
          put(event, flat ? List.of(cell) : path, value(field, number));
        }
        if (change == Change.TWIN_OF_DERIVED
            && field.derived != null
            && !field.path.contains(field.derived)) {
          event.put(field.derived.toUpperCase(Locale.ROOT), -1L);
        }
      }
      events.add(event);
    }
    return events;
  }

  @SuppressWarnings("unchecked")
  private static void put(Map<String, Object> event, List<String> path, long value) {
    Map<String, Object> struct = event;
    for (String key : path.subList(0, path.size() - 1)) {
      struct = (Map<String, Object>) struct.computeIfAbsent(key, _ -> new LinkedHashMap<>());
    }
    struct.put(path.getLast(), value);
  }

  private Map<String, Callable<RowBatch>> routes(List<String> path, Statement duckDb)
      throws Exception {
    Map<String, Callable<RowBatch>> routes = new LinkedHashMap<>();
    for (TimeWindow window :
        List.of(TimeWindow.ANY, TimeWindow.replacing(new Interval(TIME, TIME + 1)))) {
      List<Map<String, Object>> nested = events(path, false);
      List<Map<String, Object>> flat = events(path, true);
      String way = window.replaces() ? "backfill" : "load";
      if (window.replaces()) {
        // Or else a replace asks whether rows that the table would drop are events.
        nested.forEach(event -> event.put(Transform.EXPORT_MARK.name(), 0L));
        flat.forEach(event -> event.put(Transform.EXPORT_MARK.name(), 0L));
      }
      Map<InputFormat, String> texts =
          Map.of(
              InputFormat.NDJSON,
              EventWriters.ndjson(nested),
              InputFormat.CSV,
              EventWriters.csv(flat));
      texts.forEach((format, text) -> {
        routes.put(
            "a push of " + format + " in a " + way,
            () -> BatchReader.read(text.getBytes(UTF_8), format, table, window, _ -> {}).rows());
        routes.put(
            "a " + way + " of " + format,
            () -> read(Files.writeString(dir.resolve("text"), text), window));
      });
      routes.put(
          "a " + way + " of Parquet",
          () -> read(EventWriters.parquet(nested, duckDb, dir.resolve("a.parquet")), window));
    }
    List<Map<String, Object>> events = events(path, false);
    Map<String, Object> first = events.getFirst();

    routes.put("a stream of JSON", () -> stream(events, EventWriters::json, null));
    routes.put(
        "a stream of Avro",
        () -> stream(events, EventWriters::avro, EventWriters.avroSchema(first)));
    routes.put(
        "a stream of Protobuf",
        () -> stream(events, EventWriters::protobuf, EventWriters.protobufSchema(first)));
    return routes;
  }

  private RowBatch read(Path file, TimeWindow window) {
    List<RowBatch> slices = new ArrayList<>();
    RowFile.slice(file, table, window, (slice, _) -> slices.add(slice.get().batch()));
    return RowBatch.concat(slices);
  }

  private interface Encoding {
    byte[] of(Map<?, ?> event) throws Exception;
  }

  private RowBatch stream(List<Map<String, Object>> events, Encoding encoding, WriterSchema schema)
      throws Exception {
    RecordReader reader = new RecordReader(table);
    for (Map<String, Object> event : events) {
      String problem = reader.add(encoding.of(event), schema);
      if (problem != null) {
        throw VarveException.badInput(problem);
      }
    }
    if (!reader.suspicions().isEmpty()) {
      throw VarveException.badInput(reader.suspicions().getFirst());
    }
    return reader.finish();
  }
}
