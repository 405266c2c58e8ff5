package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Nested;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.segment.column.RowBatch;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small input that makes large rows. */
final class RowGrowthTest {
  private static final String TOO_MUCH = "the row has over 8388608 characters";

  @TempDir Path dir;

  private static TableSchema table(Column given, int derivedColumns, String sql) {
    List<Column> columns = new ArrayList<>(List.of(Column.TIME, given));
    List<Transform.Derived> derived = new ArrayList<>();
    for (int i = 0; i < derivedColumns; i++) {
      columns.add(new Column("c" + i, ColumnType.STRING));
      derived.add(new Transform.Derived("c" + i, sql));
    }
    return new TableSchema(
            Inputs.SCHEMA.time(), columns, Granularity.HOUR, List.of(), List.of(), null)
        .transformedBy(Transform.of(List.of(), derived, null));
  }

  private static TableSchema deriving(int columns, String sql) {
    return table(new Column("v", ColumnType.STRING), columns, sql);
  }

  private static byte[] record(int length) {
    return ("{\"ts\":5,\"v\":\"" + "a".repeat(length) + "\"}").getBytes(UTF_8);
  }

  private Path write(String query, String format) throws SQLException {
    Path file = dir.resolve("rows." + format);
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duck.createStatement()) {
      statement.execute("COPY (" + query + ") TO '" + file + "'");
    }
    return file;
  }

  @Test
  void aRecordPastTheLimitIsRejectedAlone() {
    RecordReader reader = new RecordReader(deriving(7, "UPPER(v)"));

    assertThat(reader.add(record(1 << 20), null)).isNull();
    assertThat(reader.add(record((1 << 20) + 1), null)).contains(TOO_MUCH);
    assertThat(reader.add(record(1 << 20), null)).isNull();
    assertThat(reader.finish().rows()).isEqualTo(2);
  }

  @Test
  void soIsOneWhoseExpressionMakesTooMuchOnTheWayWhateverCameBefore() {
    String lengths =
        IntStream.range(0, 50)
            .mapToObj(i -> "LENGTH(SUBSTRING(v, " + (i + 2) + "))")
            .collect(Collectors.joining(", "));
    RecordReader reader =
        new RecordReader(deriving(1, "CAST(GREATEST(" + lengths + ") AS VARCHAR)"));

    assertThat(reader.add(record(1), null)).isNull();
    assertThat(reader.add(record(1 << 20), null)).contains("too much work");
    assertThat(reader.add(record(2), null)).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv", "parquet"})
  void aFileNamesItsRowPastTheLimit(String format) throws SQLException {
    Path file =
        write("SELECT 5 AS ts, repeat('a', 1048576 + i // 2) AS v FROM range(4) r(i)", format);

    assertThatThrownBy(() -> Inputs.file(file, deriving(7, "UPPER(v)")))
        .hasMessageContaining((format.equals("csv") ? 4 : 3) + ": " + TOO_MUCH);
  }

  @Test
  void thousandsOfForeignKeysInAStoredRowTakeLittleMemory() {
    var request =
        new InputLayout.Request(
            deriving(900, "v"), new Provenance("t", RowKind.STORED), null, false);
    InputLayout layout = request.layOut(null);
    NearNames names = new NearNames(layout);

    assertThat(
            IntStream.range(0, 100)
                .boxed()
                .flatMap(i -> names.judge(layout.paths(), "foreign" + i).misses().stream())
                .distinct()
                .count())
        .isBetween(900L, 2_000L);
  }

  @Test
  void aTextThatAStructRepeatsComesInSmallSlices() throws SQLException {
    Path file =
        write(
            "SELECT i AS ts, {'markup': repeat('a', 100000)} AS v FROM range(600) r(i)", "parquet");
    List<Integer> rows = new ArrayList<>();

    RowFile.slice(
        file,
        table(Column.of("v", Nested.JSON), 0, ""),
        TimeWindow.ANY,
        (slice, _) -> rows.add(slice.get().batch().rows()));

    assertThat(rows).allMatch(count -> count < 200);
    assertThat(rows.stream().mapToInt(count -> count).sum()).isEqualTo(600);
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "csv", "parquet"})
  void derivedTextComesInSmallPiecesWithEveryRowOnce(String format) throws SQLException {
    Path file =
        write(
            "SELECT i AS ts, CASE WHEN i % 7 > 0 THEN repeat('a', 100) || i % 3 END AS v FROM range(9000) r(i)",
            format);
    TableSchema table = deriving(10, "v || CAST(TIMESTAMP_TO_MILLIS(__time) AS VARCHAR)");
    AtomicInteger next = new AtomicInteger();

    RowFile.slice(
        file,
        table,
        TimeWindow.ANY,
        (slice, _) ->
            slice.read(
                100_000,
                piece -> {
                  RowBatch rows = piece.batch();
                  assertThat(rows.heapBytes()).isLessThan(300_000);
                  for (int row = 0; row < rows.rows(); row++) {
                    int i = next.getAndIncrement();
                    String text = i % 7 > 0 ? "a".repeat(100) + i % 3 : null;
                    assertThat(rows.get(0, row)).isEqualTo(i);
                    assertThat(rows.value(1, row)).isEqualTo(text);
                    assertThat(rows.value(11, row)).isEqualTo(text == null ? null : text + i);
                  }
                }));

    assertThat(next).hasValue(9_000);
  }
}
