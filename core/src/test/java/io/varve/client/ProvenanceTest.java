package io.varve.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.input.BackfillGuards;
import io.varve.input.BatchReader;
import io.varve.input.DataFiles;
import io.varve.input.FileSurvey;
import io.varve.input.InputFormat;
import io.varve.input.Partitions;
import io.varve.input.Provenance;
import io.varve.input.RecordReader;
import io.varve.input.RowFile;
import io.varve.input.RowKind;
import io.varve.input.TimeWindow;
import io.varve.known.KnownBug;
import io.varve.output.ParquetEncoder;
import io.varve.schema.Alteration;
import io.varve.schema.Column;
import io.varve.schema.ColumnChange;
import io.varve.schema.ColumnType;
import io.varve.schema.FilterNames;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.Nested;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.schema.Transform;
import io.varve.segment.column.RowBatch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that come back from their table are kept as they are, and all others are events. */
final class ProvenanceTest {
  private static final TimeWindow REPLACING = TimeWindow.replacing(new Interval(0, 10));
  private static final List<TimeWindow> WINDOWS = List.of(TimeWindow.ANY, REPLACING);
  private static final Provenance OWN = new Provenance("t", null);
  private static final Provenance OTHER = new Provenance("other_t", null);
  private static final Provenance EVENTS = new Provenance("t", RowKind.EVENTS);
  private static final Provenance STORED = new Provenance("other_t", RowKind.STORED);
  private static final String ASKS = "--rows: events";

  private static final Column ADDRESS =
      new Column("address", ColumnType.STRING).readFrom(new InputField("$.email", false));
  private static final Column MICROS = new Column("micros", ColumnType.LONG);
  private static final Column REGION = new Column("region", ColumnType.STRING);
  private static final Transform.Derived MASK = new Transform.Derived("email", "'*' || address");
  private static final Transform.Derived COST =
      new Transform.Derived(
          "cost", "CASE WHEN region = 'EU' THEN 2 * micros ELSE COALESCE(micros, 0) END");

  private static final TableSchema PLAIN = table(null);
  private static final TableSchema FILTERING =
      PLAIN.transformedBy(Transform.of(List.of(), List.of(), "cost > 0"));
  private static final TableSchema MASKING =
      PLAIN.transformedBy(Transform.of(List.of(ADDRESS), List.of(MASK), "cost > 0"));
  private static final TableSchema COSTING =
      PLAIN.transformedBy(
          Transform.of(List.of(REGION, MICROS), List.of(COST), "region <> 'test' AND micros > 0"));
  private static final List<TableSchema> DEFINITIONS = List.of(PLAIN, FILTERING, MASKING, COSTING);

  /** Rows that corrections have left, and that no definition would give. */
  private static final String CSV = "ts,email,cost\n5,ann,7\n6,bob,-1\n7,,\n";

  private static final String ROWS = "5 ann 7; 6 bob -1; 7 null null";

  @TempDir Path dir;
  private FileSurvey survey;

  private static TableSchema table(String pathOfCost) {
    return table(null, pathOfCost);
  }

  private static TableSchema table(String pathOfEmail, String pathOfCost) {
    return new TableSchema(
        new TimeSpec("ts", TimeSpec.Format.MILLIS),
        List.of(
            Column.TIME,
            new Column("email", ColumnType.STRING).readFrom(new InputField(pathOfEmail, false)),
            new Column("cost", ColumnType.LONG).readFrom(new InputField(pathOfCost, false))),
        Granularity.HOUR,
        List.of(),
        List.of(),
        null);
  }

  private static RowBatch rows() {
    return BatchReader.read(CSV.getBytes(UTF_8), InputFormat.CSV, PLAIN, TimeWindow.ANY, _ -> {})
        .rows();
  }

  private Path export(TableSchema table, String format) {
    return export(table, format, rows());
  }

  private Path export(TableSchema table, String format, RowBatch rows) {
    Path path = dir.resolve("export." + format);
    try (ExportFile file = new ExportFile(path, "t", table)) {
      file.add(file.encode(rows));
      file.publish();
    }
    return path;
  }

  /** As a job writes {@code SELECT *}. Without a mark, as one of release 0.4.0 did. */
  private Path exportOfAQuery(String mark) throws IOException {
    var encoder =
        new ParquetEncoder(
            List.of("__time", "email", "cost"), PLAIN.columns(), mark == null ? "" : mark);
    var bytes = new ByteArrayOutputStream();
    bytes.write(ParquetEncoder.magic());
    var group = new ByteArrayOutputStream();
    encoder.add(encoder.encode(rows(), group));
    group.writeTo(bytes);
    String footer = new String(encoder.footer(), StandardCharsets.ISO_8859_1);
    bytes.write(
        (mark == null ? footer.replace("__varve", "unknown") : footer)
            .getBytes(StandardCharsets.ISO_8859_1));
    return Files.write(dir.resolve("query.parquet"), bytes.toByteArray());
  }

  private Path write(String query, String name) throws SQLException {
    Path file = dir.resolve(name);
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duck.createStatement()) {
      statement.execute("COPY (" + query + ") TO '" + file + "'");
    }
    return file;
  }

  private Path text(String text) throws IOException {
    return Files.writeString(dir.resolve("text"), text);
  }

  /** The rows, or the refusal. */
  private String read(
      Path file, String folder, TableSchema table, Provenance from, TimeWindow window) {
    List<String> rows = new ArrayList<>();
    survey = new FileSurvey(table);
    try {
      RowFile.slice(
          file,
          Partitions.in(folder + "/a"),
          table,
          from,
          window,
          3,
          _ -> {},
          (slice, _) -> {
            RowFile.Rows read = slice.get();
            survey.add(FileSurvey.Findings.of("a", read));
            rows.addAll(spelled(read.batch()));
          });
    } catch (VarveException refusal) {
      return refusal.getMessage();
    }
    return String.join("; ", rows);
  }

  private String read(Path file, TableSchema table, Provenance from) {
    return read(file, "x", table, from, TimeWindow.ANY);
  }

  private static String upload(String text, TableSchema table, Provenance from, TimeWindow window) {
    List<String> rows = new ArrayList<>();
    InputFormat format = text.startsWith("{") ? InputFormat.NDJSON : InputFormat.CSV;
    try {
      BatchReader.stream(
          text.getBytes(UTF_8), format, table, from, window, piece -> rows.addAll(spelled(piece)));
    } catch (VarveException refusal) {
      return refusal.getMessage();
    }
    return String.join("; ", rows);
  }

  private static List<String> spelled(RowBatch rows) {
    return IntStream.range(0, rows.rows())
        .mapToObj(row ->
            IntStream.range(0, rows.width())
                .mapToObj(column -> String.valueOf(rows.value(column, row)))
                .collect(Collectors.joining(" ")))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv", "parquet", "csv.gz"})
  void anExportComesBackWholeWhateverTheDefinitionWasAndIs(String format) throws SQLException {
    for (TableSchema then : DEFINITIONS) {
      List<Path> files = new ArrayList<>(List.of(export(then, format)));
      if (then.transform() != null || !format.equals("parquet")) {
        files.add(write("FROM '" + files.getFirst() + "'", "copy." + format));
      }
      for (Path file : files) {
        assertComesBackWhole(file);
      }
    }
  }

  private void assertComesBackWhole(Path file) {
    for (TableSchema now : DEFINITIONS) {
      for (TimeWindow window : WINDOWS) {
        assertThat(read(file, "region=EU/micros=0", now, OWN, window))
            .as("%s", now)
            .isEqualTo(ROWS);
        assertThat(read(file, "region=EU", now, STORED, window)).as("%s", now).isEqualTo(ROWS);
      }
    }
  }

  @Test
  void soDoesAJobsExport() throws IOException {
    assertComesBackWhole(
        exportOfAQuery(Provenance.completed(Provenance.markOf(List.of("t")), _ -> MASKING)));
  }

  @Test
  void andWhatRelease040Marked() throws Exception {
    Path csv = text("ts,email,cost,__varve_export\n5,ann,7,true\n6,bob,-1,true\n7,,,true\n");
    assertComesBackWhole(csv);
    assertComesBackWhole(write("FROM read_csv('" + csv + "')", "old.parquet"));
    assertComesBackWhole(
        text(
            """
            {"ts":5,"__derived":{"email":"ann"},"cost":7,"__varve_export":true}
            {"ts":6,"__derived":{"email":"bob"},"cost":-1,"__varve_export":true}
            {"ts":7,"__derived":{"email":null},"cost":null,"__varve_export":true}
            """));
  }

  @Test
  void andWhatItsJobsExported() throws IOException {
    assertComesBackWhole(exportOfRelease040("SELECT * FROM t"));
    assertComesBackWhole(
        exportOfRelease040("WITH u AS (SELECT * FROM druid.t WHERE __time >= ?) SELECT * FROM u"));
  }

  private Path exportOfRelease040(String query) throws IOException {
    String part = new DataFiles.Exported("", "a1", 5).name(6, 0);
    Files.writeString(
        dir.resolve(DataFiles.MANIFEST),
        """
        {"job":4,"commit":5,"query":"%s","rows":3,"columns":[],"files":[{"path":"%s"}]}\
        """
            .formatted(query, part));
    return Files.write(dir.resolve(part), Files.readAllBytes(exportOfAQuery(null)));
  }

  @Test
  void anotherTablesExportByRelease040SkipsNoTransform() throws IOException {
    Path file = exportOfRelease040("SELECT * FROM t");
    for (TableSchema table : List.of(FILTERING, MASKING, COSTING)) {
      assertThat(read(file, table, OTHER)).contains(ASKS);
      assertThat(read(file, table, STORED)).isEqualTo(ROWS);
    }
    assertThat(read(file, MASKING, EVENTS)).isEqualTo("5 *ann 7");
    assertThat(read(file, PLAIN, OTHER)).isEqualTo(ROWS);
  }

  @Test
  void withoutItsManifestItIsTakenOnlyWhereItHasOneReading() throws IOException {
    Path stray = dir.resolve(new DataFiles.Exported("", "b2", 5).name(6, 0));
    Files.move(exportOfRelease040("SELECT * FROM t"), stray);
    for (Path file : List.of(stray, exportOfAQuery(null))) {
      assertThat(read(file, FILTERING, OWN)).contains(ASKS);
      assertThat(read(file, MASKING, OWN)).contains(ASKS);
      assertThat(read(file, MASKING, STORED)).isEqualTo(ROWS);
      assertThat(read(file, COSTING, OWN)).isEqualTo(ROWS);
      assertThat(read(file, PLAIN, OWN)).isEqualTo(ROWS);
    }
  }

  /** Its own table's export has the same bytes. */
  @Test
  @KnownBug(id = "N1362", failsWith = "the other table's rows")
  void norDoesOneThatRelease040MarkedAsStored() throws IOException {
    assertThat(read(text("ts,email,cost,__varve_export\n5,ann,7,true\n"), MASKING, OTHER))
        .as("the other table's rows")
        .contains(ASKS);
  }

  @Test
  void anExportIsNotTakenUnaskedOnceANameHasPassedThoughItsTableIsRenamedOrRebuilt() {
    List<ColumnChange> changes =
        List.of(new ColumnChange.Rename("cost", "cents"), new ColumnChange.Rename("email", "cost"));
    TableSchema changed = Alteration.apply(PLAIN, changes, 9);
    TableSchema rebuilt =
        PLAIN.withColumns(
            changed.withoutFields().columns().stream().map(it -> it.ofGeneration(0)).toList());
    Path outdated = export(PLAIN, "parquet");

    assertThat(read(outdated, changed, OTHER)).contains("[cost]", ASKS);
    assertThat(read(outdated, FilterNames.inPlaceOf(changed, rebuilt), OWN))
        .contains("it was exported before one of the names [cost]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv", "parquet", "query"})
  void aTwinAsksBeforeItTransformsRowsAgain(String format) throws IOException {
    for (TableSchema table : List.of(FILTERING, MASKING, COSTING)) {
      Path file =
          format.equals("query")
              ? exportOfAQuery(Provenance.markOf("t", table))
              : export(table, format);
      assertThat(read(file, table, OTHER)).contains(ASKS);
      assertThat(read(file, table, STORED)).isEqualTo(ROWS);
    }
  }

  @Test
  void aPartThatLacksWhatTheFilterReadsIsRefused() {
    for (String text :
        List.of("ts,micros,area\n5,2,EU", "{\"ts\":5,\"micros\":2,\"area\":\"EU\"}")) {
      assertThat(upload(text, COSTING, OWN, REPLACING)).contains("No row has 'region'");
    }
    assertThat(upload("ts,micros,area\n5,2,EU", COSTING, OWN, TimeWindow.ANY))
        .contains("No row has 'region'");
    assertThat(upload("ts,micros,region\n5,2,", COSTING, OWN, REPLACING)).isEmpty();
  }

  @Test
  void theSameTextAsAnotherKindIsNoRepeat() {
    byte[] body = CSV.getBytes(UTF_8);
    assertThat(
            BatchReader.stream(body, InputFormat.CSV, MASKING, STORED, REPLACING, _ -> {}).digest())
        .isEqualTo(BatchReader.digest(body, RowKind.STORED))
        .isNotIn(BatchReader.digest(body, RowKind.EVENTS), BatchReader.digest(body, null));
  }

  @Test
  void aNameDoesNotStandInForAPathInCapitals() throws SQLException {
    Path file = write("SELECT 5 AS ts, 1 AS \"NET\", 7 AS \"COST\"", "a.parquet");
    assertThat(read(file, table("$.net"), OWN)).contains("may hold something else");
  }

  @Test
  void parquetThatNamesNoTableIsTakenOnlyWhereItHasOneReading() throws Exception {
    Path old = write("FROM '" + exportOfAQuery(null) + "'", "copy.parquet");
    assertThat(read(old, COSTING, OWN)).isEqualTo(ROWS);
    assertThat(read(old, PLAIN.transformedBy(Transform.of(List.of(), List.of(), "TRUE")), OWN))
        .isEqualTo(ROWS);
    for (TableSchema table : List.of(FILTERING, MASKING)) {
      assertThat(read(old, table, OWN)).contains(ASKS);
      assertThat(read(old, table, STORED)).isEqualTo(ROWS);
    }
    assertThat(read(exportOfAQuery(Provenance.markOf(List.of("t", "u"))), COSTING, OWN))
        .contains(ASKS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv", "parquet", "query"})
  void anotherTablesExportIsEvents(String format) throws IOException {
    Path file =
        format.equals("query")
            ? exportOfAQuery(Provenance.markOf("t", PLAIN))
            : export(PLAIN, format);
    for (TimeWindow window : WINDOWS) {
      assertThat(read(file, "x", MASKING, OTHER, window)).isEqualTo("5 *ann 7");
      assertThat(read(file, "x", MASKING, EVENTS, window)).isEqualTo("5 *ann 7");
      assertThat(read(file, "region=EU", COSTING, OTHER, window)).contains("lacks 'micros'", ASKS);
    }
  }

  @Test
  void aReplaceAsksBeforeItDropsARowThatMayHaveBeenCorrected() {
    assertThat(upload(CSV, FILTERING, OWN, REPLACING)).contains("line 3", ASKS);
    assertThat(upload(CSV, FILTERING, STORED, REPLACING)).isEqualTo(ROWS);
    assertThat(upload(CSV, FILTERING, EVENTS, REPLACING)).isEqualTo("5 ann 7");
    assertThat(upload(CSV, FILTERING, OWN, TimeWindow.ANY)).isEqualTo("5 ann 7");
  }

  @Test
  void anAppendAsksBeforeItLosesADerivedValue() {
    assertThat(upload(CSV, COSTING, OWN, TimeWindow.ANY)).contains(ASKS);
  }

  @Test
  void aQuerysJsonFillsAColumnThatHasAPath() {
    String json = "{\"ts\":5,\"email\":\"ann\",\"cost\":7}";
    for (TimeWindow window : WINDOWS) {
      assertThat(upload(json, table("$.bid.price"), OWN, window)).contains("$.bid.price", ASKS);
      assertThat(upload(json, table("$.bid.price"), STORED, window)).isEqualTo("5 ann 7");
      assertThat(upload(json, table("$.bid.price"), EVENTS, window)).isEqualTo("5 ann null");
      assertThat(upload(json, MASKING, STORED, window)).isEqualTo("5 ann 7");
    }
  }

  @Test
  void exportedJsonIsRefusedOnceItsPathHasChanged() {
    assertThat(read(export(table("$.bid.price"), "json"), table("$.bid.net"), OWN))
        .contains("had other paths");
  }

  @Test
  void exportedJsonComesBackOrIsRefusedWhateverBecomesOfItsPaths() {
    List<@Nullable String> paths =
        Arrays.asList(null, "$.a.x", "$.a.y", "$.b", "$.email", "$.cost");
    List<TableSchema> tables = new ArrayList<>();
    for (String email : paths) {
      for (String cost : paths) {
        if (!requireNonNullElse(email, "$.email").equals(requireNonNullElse(cost, "$.cost"))) {
          tables.add(table(email, cost));
        }
      }
    }
    for (TableSchema then : tables) {
      Path file = export(then, "json");
      for (TableSchema now : tables) {
        String found = read(file, now, OWN);
        if (now.equals(then) || then.equals(PLAIN) || !found.contains("had other paths")) {
          assertThat(found).as("from %s to %s", then, now).isEqualTo(ROWS);
        }
      }
    }
  }

  @Test
  void anotherTablesJsonLosesNoValueAtAPathOfItsOwn() {
    TableSchema nested = table("$.bid.price");
    assertThat(read(export(nested, "json"), PLAIN, OTHER)).contains("had other paths");
    assertThat(read(export(nested, "json"), nested, OTHER)).isEqualTo(ROWS);
    assertThat(read(export(MASKING, "json"), PLAIN, OTHER)).contains(ASKS);
    assertThat(read(export(MASKING, "json"), PLAIN, STORED)).isEqualTo(ROWS);
  }

  private static TableSchema of(Column... columns) {
    List<Column> all = Stream.concat(Stream.of(Column.TIME), Stream.of(columns)).toList();
    return new TableSchema(PLAIN.time(), all, Granularity.HOUR, List.of(), List.of(), null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"$.bid.price", "$.bids[1].price", "$.price"})
  void anotherTablesJsonSuitsOneWithFewerOrMorePaths(String path) {
    TableSchema wide = table("$.user.mail", path);
    Column email = wide.columns().get(1);
    Column cost = wide.columns().get(2);
    Column region = REGION.readFrom(new InputField("$.geo.region", false));
    Path file = export(wide, "json");

    assertThat(read(file, of(cost), OTHER)).isEqualTo("5 7; 6 -1; 7 null");
    assertThat(read(file, of(email), OTHER)).isEqualTo("5 ann; 6 bob; 7 null");
    if (!path.contains("[")) {
      assertThat(read(file, of(email, region, cost), OTHER)).startsWith("5 ann null 7;");
    }
    for (String moved : List.of("$.bid.micros", "$.bids[0].price", "$.bids[2].price", "$.spent")) {
      assertThat(read(file, table("$.user.mail", moved), OTHER)).contains("had other paths");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv", "parquet"})
  void aFolderOfTheCalendarIsNoSlip(String format) throws SQLException {
    Path file = write("SELECT 5 ts, 7 AS micros", "a." + format);
    Map.of("hour=10", "hours", "Month=1", "months", "date=2027-01-05", "dates")
        .forEach((folder, column) -> {
          TableSchema table = of(MICROS, new Column(column, ColumnType.LONG));
          assertThat(read(file, folder, table, OWN, REPLACING)).isEqualTo("5 7 null");
        });
    Column nested = new Column("h", ColumnType.LONG).readFrom(new InputField("$.Hour", false));
    assertThat(read(file, "hour=10", of(MICROS, nested), OWN, REPLACING)).isNotEqualTo("5 7 null");
  }

  @Test
  @KnownBug(id = "N1604", failsWith = "which is the path of that column")
  void anEventMayHaveAKeyThatIsNamedLikeAColumnWithAPath() {
    assertThat(upload("{\"ts\":5,\"cost\":7}", table("$.bid.cost"), OWN, TimeWindow.ANY))
        .isEqualTo("5 null null");
  }

  @Test
  @KnownBug(id = "N1604", failsWith = "it has 'note' but no")
  void aSparseStoredRowMayHaveAnUnreadKey() {
    String row = "{\"ts\":5,\"cost\":7,\"note\":1,\"__varve_export\":true}";
    assertThat(upload(row, FILTERING, OWN, TimeWindow.ANY)).isEqualTo("5 null 7");
  }

  @Test
  void aRowThatJsonMakesFarLongerComesBackFromItsExport() {
    byte[] csv = ("ts,email\n5,a" + "\1".repeat(3_000_000) + "z").getBytes(UTF_8);
    RowBatch row = BatchReader.read(csv, InputFormat.CSV, PLAIN, TimeWindow.ANY, _ -> {}).rows();
    String found = read(export(PLAIN, "json", row), PLAIN, OWN);
    assertThat(spelled(row).equals(List.of(found))).as("%.200s", found).isTrue();
  }

  @Test
  void aTextThatLooksLikeNullComesBackFromItsExport() {
    byte[] json = "{\"ts\": 5, \"email\": \"\\\\N\"}".getBytes(UTF_8);
    RowBatch row =
        BatchReader.read(json, InputFormat.NDJSON, PLAIN, TimeWindow.ANY, _ -> {}).rows();

    assertThat(read(export(PLAIN, "csv", row), PLAIN, OWN)).startsWith("5 \\N ");
  }

  @Test
  void aColumnThatIsNamedLikeTheMarkIsNone() {
    var table =
        new TableSchema(
            PLAIN.time(),
            List.of(Column.TIME, new Column("varve_export", ColumnType.STRING), MICROS),
            Granularity.HOUR,
            List.of(),
            List.of(),
            null);
    assertThat(upload("ts,varve_export\n5,a", table, OWN, TimeWindow.ANY)).isEqualTo("5 a null");
  }

  @Test
  void theOrderOfItsColumnsDoesNotMatter() {
    TableSchema then = table("$.a.x", "$.a.y");
    var now =
        new TableSchema(
            then.time(),
            List.of(Column.TIME, then.columns().get(2), then.columns().get(1)),
            Granularity.HOUR,
            List.of(),
            List.of(),
            null);

    assertThat(read(export(then, "json"), now, OWN)).startsWith("5 7 ann;");
  }

  @Test
  void eachOfTwoExportsInOneFileIsChecked() throws IOException {
    TableSchema now = table("$.a.x", "$.a.y");
    String first = Files.readString(export(now, "json"));
    String second = Files.readString(export(table("$.a.x", "$.price"), "json"));
    String event = "{\"ts\":4}\n";

    for (String joined :
        List.of(first + second, event + second, first + second.replace("\":", "\": "))) {
      assertThat(read(text(joined), now, OWN)).contains("had other paths");
      assertThat(upload(joined.replace("\n", "\r\n"), now, STORED, REPLACING))
          .contains("had other paths");
    }
    assertThat(read(text(first + first), now, OWN)).isEqualTo(ROWS + "; " + ROWS);
    assertThat(read(text(event + first), now, OWN)).endsWith(ROWS);
  }

  @Test
  void noJsonValueIsQuotedByAReplaceThatDoesNotSayWhatItsRowsAre() {
    assertThat(upload("{\"ts\":5,\"props\":\"[1]\"}", withJson(), OWN, REPLACING))
        .contains("as CSV");
  }

  @Test
  void aStringThatNoQueryCanHaveGivenStaysOne() {
    assertThat(upload("{\"ts\":5,\"props\":\"a\"}", withJson(), OWN, REPLACING))
        .isEqualTo("5 \"a\" null");
    assertThat(upload("{\"ts\":5,\"props\":\"[1]\",\"agent\":1}", withJson(), OWN, REPLACING))
        .isEqualTo("5 \"[1]\" null");
  }

  /** An event with that string has the same bytes. */
  @Test
  @KnownBug(id = "W90", failsWith = "as CSV")
  void noJsonValueIsQuotedByAnAppendOfAQuerysRows() {
    assertThat(upload("{\"ts\":5,\"props\":\"[1]\"}", withJson(), OWN, TimeWindow.ANY))
        .contains("as CSV");
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv", "parquet"})
  void aMisspelledFolderLeavesNoColumnNull(String format) throws SQLException {
    Path lacking = write("SELECT 5 ts, 7 AS cost", "a." + format);
    Path whole = write("SELECT 5 ts, 'ann' email, 7 AS cost", "b." + format);
    for (TimeWindow window : WINDOWS) {
      assertThat(read(lacking, "emal=bob", PLAIN, OWN, window)).contains("'emal'", "no 'email'");
      assertThat(read(lacking, "user_mail=bob", table("$.user.mail", null), OWN, window))
          .contains("no 'email'");
      assertThat(read(lacking, "emails=2/email=bob", PLAIN, OWN, window)).isEqualTo("5 bob 7");
      assertThat(read(lacking, "day=3", PLAIN, OWN, window)).isEqualTo("5 null 7");
      assertThat(read(whole, "emails=2", PLAIN, OWN, window)).isEqualTo("5 ann 7");
    }
  }

  private static TableSchema withJson() {
    return new TableSchema(
        PLAIN.time(),
        List.of(Column.TIME, Column.of("props", Nested.JSON), MICROS),
        Granularity.HOUR,
        List.of(),
        List.of(),
        null);
  }

  @Test
  void aQuerysTextOfAJsonValueIsNotStoredAsAString() {
    TableSchema table = withJson();
    String quoted = "{\"ts\":5,\"props\":\"[1]\"%s}";

    assertThat(upload(quoted.formatted(""), table, STORED, REPLACING)).contains("props", "as CSV");
    assertThat(upload("{\"ts\":5,\"props\":[1]}", table, STORED, REPLACING))
        .isEqualTo("5 [1] null");
    assertThat(upload(quoted.formatted(""), table, EVENTS, REPLACING)).isEqualTo("5 \"[1]\" null");
    assertThat(upload(quoted.formatted(",\"__varve_export\":\"table:t\""), table, OWN, REPLACING))
        .isEqualTo("5 \"[1]\" null");
  }

  @Test
  void aFolderCanMarkCsvAsExported() throws IOException {
    assertThat(read(text(CSV), "__varve_export=true", MASKING, OWN, REPLACING)).isEqualTo(ROWS);
    assertThat(read(text(CSV), "__varve_export=false", MASKING, OWN, REPLACING))
        .isEqualTo("5 *ann 7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv", "parquet"})
  void aFileThatMixesTheTwoKindsIsRefused(String format) throws SQLException {
    String rows =
        "FROM (VALUES (5, 7, TRUE), (6, -1, NULL)) t(ts, cost, __varve_export) ORDER BY ts ";
    assertThat(read(write(rows, "a." + format), FILTERING, OWN))
        .contains("an event among stored rows");
    assertThat(read(write(rows + "DESC", "a." + format), FILTERING, OWN))
        .contains("a stored row among events");
    assertThat(
            read(write("SELECT 5 ts, 3 micros, TRUE __varve_export", "a." + format), COSTING, OWN))
        .contains("'micros' would be lost");
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv"})
  void aMarkIsFoundAtTheEndOfALongFirstRow(String format) throws SQLException {
    Path file =
        write(
            "SELECT 5 ts, repeat('é', 1500000) email, -1 AS cost, 'table:t' __varve_export",
            "a." + format);
    assertThat(read(file, FILTERING, OWN)).hasSize(1_500_005);
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv", "parquet"})
  void theLongestRowsComeBackFromTheirExport(String format) {
    int most = BatchReader.MAX_ROW_BYTES - 24;
    Map.of(
            "{\"ts\":5,\"email\":\"" + "a".repeat(most) + "\"}", InputFormat.NDJSON,
            "ts,email\n5," + "語\"".repeat(2_000_000), InputFormat.CSV)
        .forEach((text, sentAs) -> {
          RowBatch row =
              BatchReader.read(text.getBytes(UTF_8), sentAs, PLAIN, TimeWindow.ANY, _ -> {}).rows();
          String found = read(export(PLAIN, format, row), PLAIN, OWN);
          assertThat(spelled(row).equals(List.of(found))).as("%.200s", found).isTrue();
        });
  }

  @Test
  void aStreamTakesOnlyEvents() {
    RecordReader reader = new RecordReader(MASKING);
    String record = "{\"ts\":5,\"email\":\"ann\",\"cost\":7,\"__varve_export\":%s}";
    assertThat(reader.add(record.formatted("true").getBytes(UTF_8), null)).contains("a stored row");
    assertThat(reader.add(record.formatted("\"table:raw\"").getBytes(UTF_8), null)).isNull();
    assertThat(spelled(reader.finish())).containsExactly("5 *ann 7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv", "parquet"})
  void aFileThatLacksWhatTheFilterReadsEmptiesNothing(String format) throws SQLException {
    var guards =
        new BackfillGuards("t", REPLACING.interval(), () -> 9, BackfillGuards.Advice.REQUEST);
    var emptyFiles = new BackfillGuards.Allowed(true, Set.of());
    Path file = write("SELECT 5 ts, 'ann' email, 'EU' region, 3 price", "a." + format);
    for (TableSchema table : List.of(FILTERING, COSTING)) {
      assertThat(read(file, "x", table, EVENTS, REPLACING)).isEmpty();
      assertThatThrownBy(() -> guards.requireNothingLost(survey, emptyFiles, _ -> 9))
          .hasMessageContaining("which the table's 'where' reads");
      assertThatThrownBy(() -> survey.requireNotAllDropped("a", Set.of()))
          .hasMessageContaining("which the table's 'where' reads");
      guards.requireNothingLost(
          survey, new BackfillGuards.Allowed(true, Set.of("cost", "micros")), _ -> 9);
    }

    assertThat(
            read(
                write("SELECT 5 ts, 'EU' region, 0 micros", "a." + format),
                "x",
                COSTING,
                OWN,
                REPLACING))
        .isEmpty();
    guards.requireNothingLost(survey, emptyFiles, _ -> 9);
    assertThatThrownBy(() ->
            guards.requireNothingLost(survey, new BackfillGuards.Allowed(false, Set.of()), _ -> 9))
        .hasMessageContaining("holds only rows that the table's 'where' drops");
  }
}
