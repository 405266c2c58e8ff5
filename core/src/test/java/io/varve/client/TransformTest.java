package io.varve.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.input.BatchReader;
import io.varve.input.InputFormat;
import io.varve.input.Partitions;
import io.varve.input.Provenance;
import io.varve.input.RecordReader;
import io.varve.input.RowFile;
import io.varve.input.TimeWindow;
import io.varve.query.sql.bind.TransformBinder;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.Nested;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.schema.Transform;
import io.varve.segment.column.RowBatch;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table's derived columns and filter, from events to an export and back. */
final class TransformTest {
  private static final String SPEND = "CAST(1.0 * micros / clicks / 1000000 AS DECIMAL(9,2))";
  private static final TableSchema TABLE = table(SPEND, "country <> 'XX' AND micros > 0");
  private static final String ROWS =
      "5 [\"a\",null] {\"k\":1} DE 1.01; 7 [] null FR null; 8 null null US 0.50";
  private static final String EVENTS =
      """
      FROM (VALUES (5::BIGINT, ['a', NULL], {'k': 1}, 'de', 1005000, 1), (6, ['b'], NULL, 'xx', 1, 0), (NULL, NULL, NULL, NULL, 1, 0),
        (7, [], NULL, 'fr', 1, NULL), (8, NULL, NULL, 'us', 1000000, 2)) t(ts, tags, props, country, micros, clicks)
      """;

  @TempDir Path dir;

  private static TableSchema table(String spend, String where) {
    List<Column> stored =
        List.of(
            Column.TIME,
            Column.of("tags", Nested.STRINGS),
            Column.of("props", Nested.JSON),
            new Column("country", ColumnType.STRING).readFrom(new InputField(null, true)),
            new Column("spend", ColumnType.LONG, new Decimal(9, 2)));
    List<Column> unstored =
        List.of(
            new Column("raw", ColumnType.STRING).readFrom(new InputField("$.country", true)),
            new Column("micros", ColumnType.LONG),
            new Column("clicks", ColumnType.LONG));
    return new TableSchema(
            new TimeSpec("ts", TimeSpec.Format.MILLIS),
            stored,
            Granularity.HOUR,
            List.of(),
            List.of(),
            null)
        .transformedBy(
            Transform.of(
                unstored,
                List.of(
                    new Transform.Derived("spend", spend),
                    new Transform.Derived("country", "UPPER(\"raw\")")),
                where));
  }

  private static String spelled(RowBatch rows) {
    return IntStream.range(0, rows.rows())
        .mapToObj(row ->
            IntStream.range(0, rows.width())
                .mapToObj(column ->
                    ""
                        + (column == 4 && !rows.isNull(4, row)
                            ? new Decimal(9, 2).valueOf(rows.get(4, row))
                            : rows.value(column, row)))
                .collect(Collectors.joining(" ")))
        .collect(Collectors.joining("; "));
  }

  private static RowBatch read(Path file, TableSchema table) {
    List<RowBatch> slices = new ArrayList<>();
    RowFile.slice(
        file,
        Partitions.NONE,
        table,
        new Provenance("t", null),
        TimeWindow.ANY,
        table.columns().size(),
        _ -> {},
        (slice, _) -> slices.add(slice.get().batch()));
    return RowBatch.concat(slices);
  }

  private Path write(String query, String name) throws SQLException {
    Path file = dir.resolve(name);
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duck.createStatement()) {
      statement.execute("COPY (" + query + ") TO '" + file + "'");
    }
    return file;
  }

  @ParameterizedTest
  @ValueSource(strings = {"events.json", "events.parquet"})
  void aDroppedRowRaisesNoErrorAndAFieldDoesNotOverrideItsNamesakesExpression(String name)
      throws SQLException {
    assertThat(spelled(read(write(EVENTS, name), TABLE))).isEqualTo(ROWS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv", "parquet"})
  void anExportLoadsBackUnchangedWhateverTheDefinitionSaysByThen(String format)
      throws SQLException {
    Path exported = dir.resolve("export." + format);
    try (ExportFile file = new ExportFile(exported, "t", TABLE)) {
      file.add(file.encode(read(write(EVENTS, "events.json"), TABLE)));
      file.publish();
    }
    TableSchema later = table("1", "FALSE");

    assertThat(spelled(read(exported, later))).isEqualTo(ROWS);
    assertThat(spelled(read(write("FROM '" + exported + "'", "copy." + format), later)))
        .isEqualTo(ROWS);
  }

  @Test
  void soDoesTheExportOfAQuery() throws SQLException {
    Path file =
        write(
            "SELECT 5::BIGINT AS __time, NULL AS tags, NULL AS props, 'de' AS country, 2.5 AS spend",
            "q.parquet");
    assertThat(spelled(read(file, TABLE))).isEqualTo("5 null null de 2.50");
  }

  @Test
  void aQuerysExportOfSomeColumnsIsNotTakenForEvents() throws SQLException {
    Path file = write("SELECT 5::BIGINT AS __time, 'de' AS country, 2.5 AS spend", "q.parquet");
    assertThatThrownBy(() -> read(file, TABLE)).hasMessageContaining("may come from the table");
    assertThatThrownBy(() -> readIn("micros=0", file))
        .hasMessageContaining("may come from the table");
  }

  private static String replacing(TableSchema table, InputFormat format, String text) {
    return spelled(
        BatchReader.read(
                text.getBytes(UTF_8),
                format,
                table,
                TimeWindow.replacing(new Interval(0, 10)),
                _ -> {})
            .rows());
  }

  @Test
  void aReplaceRefusesRowsThatMayComeFromTheTableUntilTheyAreMarked() {
    TableSchema table = table(SPEND, "micros > 0");
    for (String csv : List.of("ts,country,spend\n5,de,2.5", "ts,country\n5,de", "ts\n5")) {
      assertThatThrownBy(() -> replacing(table, InputFormat.CSV, csv))
          .hasMessageContaining("may come from the table");
    }
    assertThat(
            replacing(
                table, InputFormat.NDJSON, "{\"ts\":5,\"country\":\"de\",\"__varve_export\":true}"))
        .isEqualTo("5 null null de null");
    assertThat(replacing(table, InputFormat.CSV, "ts,country,spend,__varve_export\n5,de,2.5,true"))
        .isEqualTo("5 null null de 2.50");
    assertThat(replacing(table, InputFormat.CSV, "ts,country,micros\n5,de,")).isEmpty();
    assertThat(
            replacing(
                table,
                InputFormat.NDJSON,
                "{\"ts\":5,\"spend\":1,\"micros\":null,\"__varve_export\":false}"))
        .isEmpty();
  }

  private static TableSchema withCountryAt(String path) {
    List<Column> columns = new ArrayList<>(TABLE.columns());
    columns.set(3, columns.get(3).readFrom(new InputField(path, false)));
    return new TableSchema(TABLE.time(), columns, Granularity.HOUR, List.of(), List.of(), null);
  }

  @Test
  void aStoredColumnDoesNotReadTheDerivedValueOfItsFieldsName() {
    TableSchema table =
        withCountryAt("$.spend")
            .transformedBy(
                Transform.of(
                    List.of(), List.of(new Transform.Derived("spend", "LENGTH(country)")), null));
    assertThat(
            replacing(
                table,
                InputFormat.NDJSON,
                "{\"ts\":5,\"country\":\"DE\",\"spend\":2,\"__varve_export\":true}"))
        .isEqualTo("5 null null DE 2.00");
    assertThat(replacing(table, InputFormat.CSV, "ts,country,spend,__varve_export\n5,DE,7,true"))
        .isEqualTo("5 null null DE 7.00");
  }

  @Test
  void anEventsOwnFieldNeverOverridesAnExpression() {
    RecordReader reader = new RecordReader(table("COALESCE(micros, 0)", null));
    assertThat(reader.add("{\"ts\":5,\"country\":\"de\",\"spend\":999}".getBytes(UTF_8), null))
        .isNull();
    assertThat(spelled(reader.finish())).isEqualTo("5 null null DE 0.00");
  }

  private static String readIn(String folder, Path file) {
    List<RowBatch> slices = new ArrayList<>();
    RowFile.slice(
        file,
        Partitions.in(folder + "/a"),
        TABLE,
        Provenance.UNSAID,
        TimeWindow.ANY,
        5,
        _ -> {},
        (slice, _) -> slices.add(slice.get().batch()));
    return spelled(RowBatch.concat(slices));
  }

  @Test
  void aHeaderOrAFolderWithADerivedColumnsNameMeansTheField() throws SQLException {
    String event = "SELECT 5 AS ts, 10000 AS micros, 1 AS clicks";
    assertThat(readIn("x", write(event + ", 'de' AS country", "a.csv")))
        .isEqualTo("5 null null DE 0.01");
    assertThat(readIn("country=de", write(event, "a.json"))).isEqualTo("5 null null DE 0.01");
  }

  @Test
  void aFoldersNameDoesNotMakeEventsOfAnExport() throws SQLException {
    Path file =
        write(
            "SELECT 5::BIGINT AS __time, NULL AS tags, NULL AS props, 'de' AS country, 2.5 AS spend",
            "q.parquet");
    assertThat(readIn("micros=0", file)).isEqualTo("5 null null de 2.50");
  }

  @Test
  void anErrorMakesItsOwnRowBad() {
    byte[] csv = "ts,raw,micros,clicks\n5,de,1,1\n6,xx,1,0\n7,de,1,0\n".getBytes(UTF_8);
    assertThatThrownBy(() -> BatchReader.read(csv, InputFormat.CSV, TABLE, TimeWindow.ANY, _ -> {}))
        .hasMessageContaining("line 4: column 'spend': its 'expr' fails");
  }

  @Test
  void aStreamCountsWhatItDropsAndGoesOnAfterAnError() {
    RecordReader reader = new RecordReader(TABLE);
    for (int i = 0; i < 30_000; i++) {
      String event =
          "{\"ts\": 5, \"country\": \"c%d\", \"micros\": %d, \"clicks\": %d}"
              .formatted(i, i % 3 * 10_000, i % 3 - 1);
      assertThat(reader.add(event.getBytes(UTF_8), null) != null).isEqualTo(i % 3 == 1);
    }
    RowBatch rows = reader.finish();

    assertThat(reader.filtered()).isEqualTo(10_000);
    assertThat(spelled(rows))
        .isEqualTo(
            IntStream.range(0, 10_000)
                .mapToObj(i -> "5 null null C" + (3 * i + 2) + " 0.02")
                .collect(Collectors.joining("; ")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          spend + 1 | TRUE | depends on spend itself
          micros / 1e6 | TRUE | add a CAST
          nothing | TRUE | nothing not found
          SUM(micros) | TRUE | SUM
          1 / 0 | TRUE | zero
          ? | TRUE | question marks
          1 | __time < CURRENT_TIMESTAMP | no current time
          ROUND(1.5, YEAR(CURRENT_DATE) % 2) | TRUE | no current time
          1 | micros IN (SELECT 1) | no subquery
          1 | micros | needs a condition
          1 | micros <> '1,000' | not a number
          """)
  void sqlThatCouldVaryOrDoesNotFitIsRefused(String spend, String where, String why) {
    assertThatThrownBy(() -> TransformBinder.stepsOf(table(spend, where)))
        .hasMessageContaining(why);
  }
}
