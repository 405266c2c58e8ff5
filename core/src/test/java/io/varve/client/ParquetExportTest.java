package io.varve.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.input.BatchReader;
import io.varve.input.InputFormat;
import io.varve.input.Partitions;
import io.varve.input.Provenance;
import io.varve.input.RowFile;
import io.varve.input.TimeWindow;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.column.RowBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An export names its columns as the table does, also where those names are others' paths. */
class ParquetExportTest {
  @TempDir Path dir;

  private static TableSchema table(String timePath, String pathOfA, String pathOfB) {
    return new TableSchema(
        new TimeSpec("ts", TimeSpec.Format.MILLIS, timePath),
        List.of(
            Column.TIME,
            new Column("a", ColumnType.LONG).readFrom(new InputField(pathOfA, false)),
            new Column("b", ColumnType.LONG).readFrom(new InputField(pathOfB, false))),
        Granularity.HOUR,
        List.of(),
        List.of(),
        null);
  }

  private Path export(TableSchema table, String csv) {
    Path path = dir.resolve("export.parquet");
    byte[] text = ("ts,a,b\n" + csv).getBytes(UTF_8);
    try (ExportFile file = new ExportFile(path, "t", table)) {
      file.add(
          file.encode(
              BatchReader.read(text, InputFormat.CSV, table, TimeWindow.ANY, _ -> {}).rows()));
      file.publish();
    }
    return path;
  }

  private Path write(String query) throws SQLException {
    Path file = dir.resolve("other.parquet");
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duck.createStatement()) {
      statement.execute("COPY (" + query + ") TO '" + file + "'");
    }
    return file;
  }

  private static String firstRow(Path file, TableSchema table) {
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
    RowBatch rows = slices.getFirst();
    return rows.value(0, 0) + "," + rows.value(1, 0) + "," + rows.value(2, 0);
  }

  @ParameterizedTest
  @CsvSource({"$.ts, $.in.a, $.a", "$.at, $.ts, $.b", "$.at, $.ts, $.a", "$.a, $.in.a, $.b"})
  void anExportReadsBackUnchangedAndSoDoesItsCopy(String time, String a, String b)
      throws SQLException {
    TableSchema table = table(time, a, b);
    Path exported = export(table, "1,2,3");

    assertThat(firstRow(exported, table)).isEqualTo("1,2,3");
    assertThat(firstRow(write("FROM '" + exported + "'"), table)).isEqualTo("1,2,3");
  }

  @Test
  void aFileWithNoRowsHasNoSlices() throws SQLException {
    TableSchema table = table("$.ts", "$.a", "$.b");
    Path exported = dir.resolve("empty.parquet");
    try (ExportFile file = new ExportFile(exported, "t", table)) {
      file.publish();
    }
    List<Double> shares = new ArrayList<>();

    for (Path file : List.of(exported, write("SELECT 1 AS ts, 2 AS a WHERE FALSE"))) {
      RowFile.slice(
          file,
          Partitions.NONE,
          table,
          new Provenance("t", null),
          TimeWindow.ANY,
          table.columns().size(),
          _ -> {},
          (_, share) -> shares.add(share));
    }

    assertThat(shares).isEmpty();
  }

  @Test
  void aSourcesFileIsReadByPath() throws SQLException {
    assertThat(
            firstRow(
                write("SELECT 1 AS ts, {'a': 2} AS src, 3 AS a"), table("$.ts", "$.src.a", "$.a")))
        .isEqualTo("1,2,3");
    assertThat(firstRow(write("SELECT 1 AS ts, 3 AS \"A\""), table("$.ts", "$.a", "$.A")))
        .isEqualTo("1,null,3");
  }

  @Test
  void aFileThatReadsBothWaysIsRefusedUnlessItIsAnExport() throws SQLException {
    TableSchema swapped = table("$.ts", "$.b", "$.a");
    Path exported = export(swapped, "1,2,3");
    assertThat(firstRow(exported, swapped)).isEqualTo("1,2,3");

    Path copy = write("FROM '" + exported + "'");
    assertThatThrownBy(() -> firstRow(copy, swapped)).hasMessageContaining("name of one column");
    Path lacking = write("SELECT 1 AS ts, 3 AS a");
    assertThatThrownBy(() -> firstRow(lacking, table("$.ts", "$.src.a", "$.a")))
        .hasMessageContaining("name of one column");
  }

  @Test
  void aFlippedBitInAnExportsValuesIsNoticed() throws IOException {
    TableSchema table = table("$.ts", "$.a", "$.b");
    Path exported =
        export(
            table,
            new Random(1)
                .longs(1000)
                .mapToObj(a -> "1," + a + ",1\n")
                .collect(Collectors.joining()));
    byte[] bytes = Files.readAllBytes(exported);
    bytes[bytes.length / 2] ^= 1;
    Files.write(exported, bytes);

    assertThatThrownBy(() -> firstRow(exported, table)).hasMessageContaining("damaged");
  }
}
