package io.varve.input;

import static java.util.Arrays.asList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.varve.base.VarveException;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every Parquet type, as DuckDB writes it, into every column type. */
class ParquetTest {
  private static final String REFUSED = "-";

  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          42::DOUBLE                                   | 42 | 42.0 | 42 | - | 42
          12345678::DOUBLE                             | 12345678 | 1.2345678E7 | 12345678 | - | 12345678
          1::DOUBLE                                    | 1 | 1.0 | 1 | true | 1
          0::DOUBLE                                    | 0 | 0.0 | 0 | false | 0
          0.00001::DOUBLE                              | - | 1.0E-5 | 0.00001 | - | 0
          9007199254740993::DOUBLE                     | - | 9.007199254740992E15 | - | - | -
          'nan'::DOUBLE                                | - | - | - | - | -
          NULL::DOUBLE                                 | null | null | null | null | null
          0.1::FLOAT                                   | - | 0.1 | 0.1 | - | 0
          12345678::FLOAT                              | 12345678 | 1.2345678E7 | 12345678 | - | 12345678
          123456789::FLOAT                             | - | 1.2345679E8 | - | - | -
          (-7)::TINYINT                                | -7 | -7.0 | -7 | - | -7
          255::UTINYINT                                | 255 | 255.0 | 255 | - | 255
          65535::USMALLINT                             | 65535 | 65535.0 | 65535 | - | 65535
          4000000000::UINTEGER                         | 4000000000 | 4.0E9 | 4000000000 | - | 4000000000
          9007199254740993::BIGINT                     | 9007199254740993 | 9.007199254740992E15 | 9007199254740993 | - | -
          18446744073709551615::UBIGINT                | - | 1.8446744073709552E19 | 18446744073709551615 | - | -
          12.5::DECIMAL(4, 2)                          | - | 12.5 | 12.50 | - | 12
          1::DECIMAL(18, 3)                            | 1 | 1.0 | 1.000 | true | 1
          (-42)::DECIMAL(38, 0)                        | -42 | -42.0 | -42 | - | -42
          true                                         | - | - | true | true | -
          '007'                                        | 7 | 7.0 | 007 | - | 7
          'Zoë'                                        | - | - | Zoë | - | -
          '12'::BLOB                                   | - | - | 12 | - | -
          'ab'::BLOB                                   | - | - | ab | - | -
          unhex('ff')                                  | - | - | - | - | -
          'a'::ENUM('a')                               | - | - | a | - | -
          '00000000-0000-0000-0000-00000000002a'::UUID | - | - | 00000000-0000-0000-0000-00000000002a | - | -
          DATE '1970-01-02'                            | - | - | 1970-01-02 | - | 86400000
          TIME '10:00:00'                              | - | - | 10:00:00 | - | -
          TIMESTAMP '1970-01-01 00:01:00'              | - | - | 1970-01-01T00:01:00 | - | 60000
          TIMESTAMP_MS '1969-12-31 23:59:59.999'       | - | - | 1969-12-31T23:59:59.999 | - | -1
          TIMESTAMP_NS '1970-01-01 00:00:00.0019'      | - | - | 1970-01-01T00:00:00.0019 | - | 1
          TIMESTAMPTZ '1970-01-01 01:00:01+01'         | - | - | 1970-01-01T00:00:01Z | - | 1000
          INTERVAL 1 DAY                               | - | - | - | - | -
          [1]                                          | - | - | - | - | -
          {'a': 1}                                     | - | - | - | - | -
          """)
  void aValueIsKeptOrRefusedByItsColumnsName(
      String value,
      String asLong,
      String asDouble,
      String asString,
      String asBoolean,
      String asTime)
      throws SQLException {
    Path file = write("SELECT 5 AS ts, " + value + " AS v");

    assertThat(
            Stream.of(
                    ColumnType.LONG,
                    ColumnType.DOUBLE,
                    ColumnType.STRING,
                    ColumnType.BOOLEAN,
                    ColumnType.TIMESTAMP)
                .map(type -> read(file, type)))
        .containsExactly(asLong, asDouble, asString, asBoolean, asTime);
  }

  @Test
  void slicesKeepTheirValuesWhileLaterOnesAreCut() throws SQLException {
    Path file =
        write(
            "SELECT i AS ts, i::INTEGER AS user_id, NULLIF('n' || i, 'n7') AS name FROM range(500000) r(i)");

    RowBatch rows = Inputs.file(file, Inputs.SCHEMA);

    assertThat(
            IntStream.range(0, 500_000)
                .filter(row ->
                    rows.get(0, row) != row
                        || rows.get(1, row) != row
                        || !("n" + row).equals(rows.value(3, row))))
        .containsExactly(7);
  }

  @Test
  void veryLongRowsEndASliceEarly() throws SQLException {
    Path file = write("SELECT i AS ts, repeat('x', 100000) AS name FROM range(1200) r(i)");
    List<Integer> rows = new ArrayList<>();

    RowFile.slice(
        file, Inputs.SCHEMA, TimeWindow.ANY, (slice, _) -> rows.add(slice.get().batch().rows()));

    assertThat(rows).allMatch(count -> count < 600);
    assertThat(rows.stream().mapToInt(count -> count).sum()).isEqualTo(1200);
  }

  @Test
  void helpersChangeNoSliceAndNoComplaint() throws Exception {
    Path file =
        write(
            "SELECT i AS ts, nullif(hash(i) % 9, 0)::BIGINT AS user_id, i / 7 AS price, 'n' || hash(i) % 5000 AS name, i % 3 = 0 AS ok FROM range(250000) r(i)");
    byte[] sound = Files.readAllBytes(file);
    AtomicInteger helped = new AtomicInteger();
    Executor helpers =
        work -> {
          helped.incrementAndGet();
          Thread.ofPlatform().start(work);
        };
    assertThat(slicesOf(file, helpers)).hasSize(2).isEqualTo(slicesOf(file, null));
    assertThat(helped).hasPositiveValue();

    List<Object> endings = new ArrayList<>();
    for (int part = 0; part < 12; part++) {
      byte[] damaged = sound.clone();
      int from = 4 + part * (sound.length / 12);
      Arrays.fill(damaged, from, from + 2_000, (byte) 0x7f);
      Files.write(file, damaged);
      List<Object> alone = slicesOf(file, null);
      assertThat(slicesOf(file, helpers)).isEqualTo(alone);
      endings.add(alone.getLast());
    }
    assertThat(endings).hasAtLeastOneElementOfType(String.class);
  }

  /** The bytes of each, and then any complaint. */
  private static List<Object> slicesOf(Path file, Executor threads) {
    List<Object> slices = new ArrayList<>();
    try {
      RowFile.slice(
          file,
          Inputs.SCHEMA,
          TimeWindow.ANY,
          new RowFile.Slices() {
            @Override
            public void accept(RowFile.Slice slice, double share) {
              slices.add(ByteBuffer.wrap(ColumnBatch.write(Inputs.SCHEMA, slice.get().batch())));
            }

            @Override
            public Executor helpers() {
              return threads;
            }
          });
    } catch (VarveException refusal) {
      slices.add(refusal.getMessage());
    }
    return slices;
  }

  @Test
  void aPathLeadsIntoStructs() throws SQLException {
    Path file =
        write(
            "SELECT {'at': i} AS meta, {'id': 7, 'geo': CASE i WHEN 1 THEN {'name': 'a'} END} AS user, 2 AS price FROM range(3) r(i)");

    assertThat(Inputs.cells(Inputs.file(file, Inputs.NESTED)))
        .containsExactly(
            asList(0L, 7L, 2.0, null), asList(1L, 7L, 2.0, "a"), asList(2L, 7L, 2.0, null));
  }

  @Test
  void aColumnIsNotTakenForAStructsFieldOfItsName() throws SQLException {
    Path file = write("SELECT {'ts': 1, 'user_id': 2} AS referrer, 3 AS ts, 4 AS user_id");

    assertThat(Inputs.cells(Inputs.file(file, Inputs.SCHEMA)))
        .containsExactly(asList(3L, 4L, null, null, null));
  }

  @Test
  void aNameMayHoldADot() throws SQLException {
    Path file =
        write(
            "SELECT i AS ts, {'id': -1} AS geo, range(i % 5) AS unused, i AS \"geo.id\" FROM range(20000) r(i)");

    RowBatch rows = Inputs.file(file, tableOf(new Column("geo.id", ColumnType.LONG)));

    assertThat(IntStream.range(0, 20_000)).allMatch(row -> rows.get(1, row) == row);
  }

  @ParameterizedTest
  @ValueSource(strings = {"NULL", "{'name': 'a'}"})
  void aNameDoesNotStandInForAPathThatTheFileBegins(String advertiser) throws SQLException {
    Path file = write("SELECT 1 AS ts, " + advertiser + " AS adv, 9 AS id");
    Column id = new Column("id", ColumnType.LONG).readFrom(new InputField("$.adv.id", false));

    assertThatThrownBy(() -> Inputs.file(file, tableOf(id)))
        .hasMessageContainingAll("$.adv.id", "may hold something else");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'id': 5} AS Adv", "5 AS \"adv.id\"", "5 AS \"adv.name\"", "5 AS advId"})
  void norForAPathThatTheFileSpellsInAnotherWay(String advertiser) throws SQLException {
    Path file = write("SELECT 1 AS ts, " + advertiser + ", 9 AS id");
    Column id = new Column("id", ColumnType.LONG).readFrom(new InputField("$.adv.id", false));

    assertThatThrownBy(() -> Inputs.file(file, tableOf(id)))
        .hasMessageContainingAll("$.adv.id", "may hold something else");
  }

  @Test
  void aFlattenedFileMayHaveOtherColumns() throws SQLException {
    Path file = write("SELECT 1 AS ts, 5 AS adv_name, 9 AS id");
    Column id = new Column("id", ColumnType.LONG).readFrom(new InputField("$.adv.id", false));

    assertThat(Inputs.file(file, tableOf(id)).get(1, 0)).isEqualTo(9);
  }

  @Test
  void aMisspelledColumnIsRefused() throws SQLException {
    Path file = write("SELECT 1 AS ts, 2 AS prise");

    assertThatThrownBy(() -> Inputs.file(file, Inputs.SCHEMA))
        .hasMessageContaining("has 'prise' but no 'price'");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5_000})
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void filesThatWereJoinedAreRefused(int firstRows) throws Exception {
    byte[] first = Files.readAllBytes(write("FROM range(" + firstRows + ") r(ts)"));
    Path file = write("FROM range(3) r(ts)");
    Files.write(file, Bytes.concat(first, Files.readAllBytes(file)));

    assertThatThrownBy(() -> Inputs.file(file, Inputs.SCHEMA))
        .hasMessageContaining("several Parquet files");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void noFlippedBitHangsTheReaderOrChangesTheCount() throws Exception {
    Path file = write("SELECT i AS ts, 'n' || i % 2 AS name FROM range(20) r(i)");
    byte[] whole = Files.readAllBytes(file);
    for (int bit = 4 * Byte.SIZE; bit < whole.length * Byte.SIZE; bit += bit < 160 ? 1 : 7) {
      byte[] damaged = whole.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      Files.write(file, damaged);
      try {
        assertThat(Inputs.file(file, Inputs.SCHEMA).rows()).isEqualTo(20);
      } catch (VarveException refusal) {
        assertThat(refusal).hasMessageContaining("rows.parquet");
      }
    }
  }

  @Test
  void fieldsThatOverflowTheStackAreRefusedInWords() throws Exception {
    // Thrift's compact form of a root, 49,998 groups that each hold the next, and a number.
    byte[] footer =
        HexFormat.of()
            .parseHex(
                "150219fcd08603"
                    + "480161150200"
                    + "3500180161150200".repeat(49_998)
                    + "1504250018016100"
                    + "1600190c00");
    byte[] magic = {'P', 'A', 'R', '1'};
    byte[] length = ByteBuffer.allocate(4).putInt(Integer.reverseBytes(footer.length)).array();
    Path file =
        Files.write(dir.resolve("deep.parquet"), Bytes.concat(magic, footer, length, magic));

    assertThatThrownBy(() -> Inputs.file(file, Inputs.SCHEMA))
        .hasMessageContaining("nested too deeply");
  }

  private static TableSchema tableOf(Column column) {
    return new TableSchema(
        Inputs.SCHEMA.time(),
        List.of(Column.TIME, column),
        Granularity.HOUR,
        List.of(),
        List.of(),
        null);
  }

  private Path write(String query) throws SQLException {
    Path file = dir.resolve("rows.parquet");
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duck.createStatement()) {
      statement.execute("COPY (" + query + ") TO '" + file + "'");
    }
    return file;
  }

  private static String read(Path file, ColumnType type) {
    try {
      return String.valueOf(Inputs.file(file, tableOf(new Column("v", type))).value(1, 0));
    } catch (VarveException refusal) {
      assertThat(refusal).hasMessageContaining("column 'v'");
      return REFUSED;
    }
  }
}
