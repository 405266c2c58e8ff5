package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.values.BadValue;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A value that has lost digits, or is in another unit, is refused in every column. */
class DoubtfulValuesTest {
  private static TableSchema table(TimeSpec.Format format, Column column) {
    return new TableSchema(
        new TimeSpec("ts", format),
        List.of(Column.TIME, column),
        Granularity.HOUR,
        List.of(),
        List.of(),
        null);
  }

  /** What the column stores, or why it does not. */
  private static String stored(TableSchema table, Consumer<RowAssembler> value) {
    RowAssembler row = new RowAssembler(table, TimeWindow.ANY);
    row.setWindow(TimeWindow.ANY.checkingUnit());
    try {
      row.setInteger(0, 0);
      value.accept(row);
      row.end();
      return "stores " + row.finish().get(1, 0) + ".";
    } catch (BadValue bad) {
      return bad.getMessage();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          text   | 2 | 1.23457E+11            | lost digits in a spreadsheet
          text   | 0 | 1.23457e11             | lost digits in a spreadsheet
          text   | 2 | 1.23457E+05            | lost digits in a spreadsheet
          text   | 9 | 1e-05                  | stores 10000.
          text   | 2 | 1.234567891E7          | stores 1234567891.
          text   | 0 | 1.000                  | thousands separator
          text   | 2 | -12.500                | thousands separator
          text   | 2 | 0.500                  | stores 50.
          text   | 2 | 1234.500               | stores 123450.
          text   | 3 | 1.500                  | stores 1500.
          json   | 0 | 1.2345678901234568e+17 | lost digits as a double
          json   | 2 | 1.5e7                  | stores 1500000000.
          float  | 2 | 131072.01              | lost digits as a float
          float  | 2 | 1000000.01             | lost digits as a float
          float  | 2 | 131071.99              | stores 13107199.
          double | 9 | 123456789.123456789    | lost digits as a double
          double | 6 | 123456789.123456       | stores 123456789123456.
          """)
  void aDecimalColumnTakesNoNumberThatMayHaveBeenCut(
      String source, int scale, String number, String expected) {
    Column column = new Column("v", ColumnType.LONG, new Decimal(18, scale));
    Consumer<RowAssembler> value =
        switch (source) {
          case "text" -> row -> row.setText(1, number);
          case "json" -> row -> row.setJsonNumber(1, number);
          case "float" -> row -> row.setFloat(1, Float.parseFloat(number));
          default -> row -> row.setDouble(1, Double.parseDouble(number));
        };
    assertThat(stored(table(TimeSpec.Format.MILLIS, column), value)).contains(expected);
  }

  @Test
  void aLongTakesNoDoubleThatJsonHasRounded() {
    byte[] record = "{\"ts\":1,\"user_id\":1.2345678901234568e+18}".getBytes(UTF_8);
    assertThat(new RecordReader(Inputs.SCHEMA).add(record, null)).contains("lost digits");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          MILLIS  | 1799143201               | in seconds
          MILLIS  | 1800000000               | in seconds
          MICROS  | 1799143201000            | in millis
          MILLIS  | 20823                    | in days
          SECONDS | 20823                    | in days
          MILLIS  | 0                        | stores 0.
          MILLIS  | 1970-01-21T19:45:43.201Z | stores 1799143201.
          MILLIS  | 1799143201000            | stores 1799143201000.
          """)
  void aTimestampColumnTakesNoOtherUnit(TimeSpec.Format format, String time, String expected) {
    TableSchema table = table(format, new Column("v", ColumnType.TIMESTAMP));
    assertThat(stored(table, row -> row.setText(1, time))).contains(expected);
  }

  @Test
  void aRowsTimeIsNotTakenFromAnIntOfDays() {
    var reader = new RecordReader(Inputs.SCHEMA);
    reader.setWindow(TimeWindow.ANY.checkingUnit());
    var schema =
        new AvroSchema(
            """
            {"type": "record", "name": "R", "fields": [{"name": "ts", "type": "int"}]}
            """,
            List.of());
    byte[] day20823 = {0, 0, 0, 0, 1, (byte) 0xae, (byte) 0xc5, 2};
    assertThat(reader.add(day20823, schema)).contains("2027-01-05", "in days");
  }
}
