package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** N4213: spreadsheets for a dimension table, where no time tells data from the rows around it. */
final class SheetsTest {
  private static final String RATES = "Currency,Rate\nUSD,1.5\nJPY,160\n";
  private static final TableSchema SCHEMA =
      new TableSchema(
              TimeSpec.none(TimeSpec.Format.ISO),
              List.of(
                  Column.TIME,
                  new Column("currency", ColumnType.STRING),
                  new Column("rate", ColumnType.STRING)),
              Granularity.DAY,
              List.of("currency"),
              List.of(),
              null)
          .uniqueBy(List.of("currency"));

  @ParameterizedTest
  @ValueSource(strings = {"", "Currency\n", "Currency,\n,\n", "Rates of today\nRate,\n"})
  void aTitleThatNamesAColumnIsNoHeader(String title) {
    assertThat(read(title + RATES)).containsExactly("USD 1.5", "JPY 160");
  }

  @Test
  void aTitleThatMayBeDataIsRefused() {
    assertThatThrownBy(() -> read("Currency,EUR\n,\n" + RATES))
        .hasMessageContaining("above the header");
  }

  @Test
  void aRepeatedHeaderIsRefused() {
    assertThatThrownBy(() -> read(RATES + RATES)).hasMessageContaining("repeats the header");
  }

  @Test
  void aTotalIsRefusedButAKeyOfThatNameIsNot() {
    assertThatThrownBy(() -> read(RATES + "Total,161.50\n")).hasMessageContaining("is a total");
    assertThat(read(RATES + "Total,3\nCurrency,4\n")).contains("Total 3", "Currency 4");
  }

  /** N4454. */
  @ParameterizedTest
  @ValueSource(
      strings = {"currency,RATE", "\uFEFFCurrency,Rate", "Totals,161.5", "Sub-total,161.5"})
  void soAreTheirOtherSpellings(String row) {
    assertThatThrownBy(() -> read(RATES + row + "\n")).hasMessageContaining("remove it");
  }

  /** N4454. */
  @Test
  void aTotalOfRoundedCellsIsRefused() {
    String thirds = "Currency,Rate\nA,1.33\nB,1.33\nC,1.33\n";
    assertThatThrownBy(() -> read(thirds + "Total,4.00\n")).hasMessageContaining("is a total");
    assertThat(read(thirds + "Total,4.05\n")).contains("Total 4.05");
    assertThat(read("Currency,Rate\nA,1\nB,1\nTotal,1\n")).contains("Total 1");
  }

  private static List<String> read(String text) {
    var batch =
        BatchReader.read(text.getBytes(UTF_8), InputFormat.CSV, SCHEMA, TimeWindow.ANY, _ -> {});
    return Inputs.cells(batch.rows()).stream().map(row -> row.get(1) + " " + row.get(2)).toList();
  }
}
