package io.varve.input;

import static io.varve.input.Inputs.csv;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.util.Arrays.asList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTest {
  private static final String CLEAN = "ts,user_id,price,name,ok\n1,2,0.5,é,true\n3,,,,\n";

  static Stream<String> asPeopleSaveIt() {
    return Stream.of(
        CLEAN,
        "\uFEFF" + CLEAN,
        CLEAN.replace("\n", "\r\n"),
        CLEAN.replace("\n", "\r"),
        CLEAN.replace(",,,,", ",\\N".repeat(4)),
        CLEAN.replace(",,,,", ",\\N".repeat(4)).replace(',', '\t'),
        CLEAN.replace(",,,,", ",\\N".repeat(4)).replace(",", " | "),
        CLEAN.replace(',', ';'),
        CLEAN.replace(",", ", "),
        CLEAN.replace(",", " | "),
        CLEAN.replace(",", "   |  "),
        CLEAN.replace(",", " | ").replace("\n", " |\n"),
        CLEAN.replace(",", "; ").replace("\n", ";\n"),
        CLEAN.replaceAll("(é|name)", "\"$1\"").replace(",", ", "),
        CLEAN.replace(',', '\t'),
        "sep=;\n" + CLEAN.replace(',', ';'),
        "\n" + CLEAN.replace("\n", "\n\n") + ",,,,\n",
        "Clicks, views, spend\n" + CLEAN.replace(',', ';'),
        "Clicks for January,,,,\n\n" + CLEAN,
        "2027-01-05\nExported:,2027-01-05,,,\n2027 in review,,,,\n" + CLEAN,
        CLEAN.replace("\n", ",\n").replace("ok,", "ok,prices"),
        CLEAN.replace("ts,user_id,price", " TS ,User ID,Price"),
        CLEAN.replace("\n", ",\n"),
        CLEAN.replace("1,2,0.5", "\"1\", 2.0 ,5e-1").replace("true", "TRUE"));
  }

  @ParameterizedTest
  @MethodSource("asPeopleSaveIt")
  void readsLikeTheCleanFile(String text) {
    assertThat(csv(text))
        .containsExactly(asList(1L, 2L, 0.5, "é", true), asList(3L, null, null, null, null));
  }

  @Test
  void aHeaderThatIsTooLongToSeeWholeIsRefused() {
    String header = "ts," + "x".repeat((64 << 10) - 7) + ",price";

    assertThatThrownBy(() -> csv(header + "\n1,,0.5\n")).hasMessageContaining("64 KiB");
  }

  @Test
  void quotesKeepEmptyStringsSeparatorsAndLineBreaks() {
    assertThat(csv("name,other,ts\n\"\",x,1\n\"a,\"\"b\"\"\nc\",,2\n,,3"))
        .extracting(row -> row.get(3))
        .containsExactly("", "a,\"b\"\nc", null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ts,user_id/1,2/1,x        | line 3: column 'user_id': 'x' is not a number
          ts,user_id/1,1.000        | thousands separator
          ts,user_id/1,1.23457E+11  | lost digits in a spreadsheet
          ts/1.79911E+12            | lost digits in a spreadsheet
          ts;price/1;1,5            | with a point for decimals
          ts,price/1,1d             | is not a number
          ts,price/1,1,5            | line 2: the row has 3 cells, but the header has 2
          ts,price,name/1,2         | the row has 2 cells
          ts,name/1,"cut            | line 2: malformed CSV
          ts,name/1,"a"b            | line 2: malformed CSV
          ts,name,name/1,a,b        | names column 'name' twice
          ts,NAME,Name/1,a,b        | names column 'name' twice
          time,name/1,a             | header that names the time field 'ts'
          1,a/ts,name/2,b           | line 1: this row is above the header
          1,a,,,,/ts,name,b,c,d,e   | line 1: this row is above the header
          1,,,/ts,name,b,c          | line 1: this row is above the header
          a,5 Jan 2027,,/name,ts,b,c| line 1: this row is above the header
          ,7,,,8,/ts,name,b,c,d,e   | line 1: this row is above the header
          Title/1,a/ts,name,b,c,d   | line 2: this row is above the header
          1;a;2/ts,name,b           | line 1: this row is above the header
          1,a,2/ts;name;b           | line 1: this row is above the header
          a\t1\tb/name,ts,b         | line 1: this row is above the header
          a;1;2,5/name,ts,b,c       | line 1: this row is above the header
          Day;n/1;a/ts,name         | line 2: this row is above the header
          1/ts/2                    | line 1: this row is above the header
          ts,prise/1,2              | has 'prise' but no 'price'
          ts,User Ids/1,2           | has 'User Ids' but no 'user_id'
          ts,nmae/1,2               | has 'nmae' but no 'name'
          ts,name/1,a/ts,name       | line 3: column 'ts'
          ts,name/,a                | line 2: column 'ts': the time is missing
          """)
  void namesTheCause(String lines, String cause) {
    assertThatThrownBy(() -> csv(lines.replace('/', '\n'))).hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(chars = {'\t', '|', ';'})
  void quotesThatMayBePlainTextSwallowNoRows(char separator) {
    String rows = "ts,name,ok\n1,\"big,true\n2,b,true\n3,24\",true\n".replace(',', separator);
    assertThatThrownBy(() -> csv(rows)).hasMessageContainingAll("line 2", "whole rows");

    assertThat(csv("ts,name,ok\n1,\"a\nb,c\",true\n".replace(',', separator))).hasSize(1);
    assertThat(csv("ts,name\n1,\"Error\n,at a:1\n,at b:2\"\n".replace(',', separator))).hasSize(1);
    assertThatThrownBy(() -> csv("name,ts\n\"a,1\nb\",2\n".replace(',', separator)))
        .hasMessageContaining("whole rows");
  }

  @Test
  void aLongFileKeepsEveryRowInOrder() {
    List<String> names = IntStream.range(0, 120_000).mapToObj(row -> "n" + row / 7).toList();
    assertThat(
            csv("ts,name\n1," + String.join("\n1,", names)).stream()
                .map(row -> row.get(3))
                .toList())
        .isEqualTo(names);
  }

  @Test
  void otherEncodingsAreRefused() {
    assertThatThrownBy(() -> Inputs.read(CLEAN.getBytes(ISO_8859_1), InputFormat.CSV))
        .hasMessageContaining("not UTF-8");
    assertThatThrownBy(() -> Inputs.read(CLEAN.getBytes(UTF_16), InputFormat.CSV))
        .hasMessageContaining("not UTF-8");
  }

  @Test
  void onlyAWholeUnquotedCellIsTheNullMarker() {
    assertThat(csv("ts,name\n1,\"\\N\"\n2,\\No\n3,\\n\n4,\\\\N\n5,\\N\n"))
        .map(row -> row.get(3))
        .containsExactly("\\N", "\\No", "\\n", "\\\\N", null);
    assertThatThrownBy(() -> csv("ts,name\n\\N,\\N\n")).hasMessageContaining("the time is missing");
  }
}
