package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.query.sql.parse.Lexed;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists of many lengths share a plan, and their padding changes no answer. */
final class LongListsTest {
  private static final String SEVENTEEN = String.join(", ", Collections.nCopies(17, "1"));

  private final SmallTables tables =
      new SmallTables()
          .with(
              "t",
              "n long, s string",
              IntStream.range(-50, 50).mapToObj(n -> n + " s" + n).collect(Collectors.joining("; "))
                  + "; null null");

  @Test
  void aThousandLengthsAreFewShapes() {
    assertThat(
            IntStream.rangeClosed(1_025, 2_048)
                .mapToObj(length -> String.join(",", Collections.nCopies(length, "'k'")))
                .map(list -> Lexed.of(SampleSql.query("SELECT s in(" + list + ") FROM t")).shape)
                .distinct())
        .hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"n:%d", "s:'s%d'", "n:%d.0", "n:%d + 1", "n:ABS(%d)", "n:(%d)"})
  void aListMeansItsComparisons(String columnAndItem) {
    String[] parts = columnAndItem.split(":", -1);
    Random random = new Random(0);
    for (int round = 0; round < 30; round++) {
      List<String> items =
          Stream.generate(() ->
                  random.nextInt(60) == 0 ? "NULL" : parts[1].formatted(random.nextInt(-60, 60)))
              .limit(random.nextInt(14, 40))
              .toList();
      String list = parts[0] + " IN (" + String.join(", ", items) + " )";
      String plain = parts[0] + " = " + String.join(" OR " + parts[0] + " = ", items);
      for (String form :
          List.of(
              "SELECT n FROM t WHERE $ AND n <> 7",
              "SELECT n FROM t WHERE NOT $",
              "SELECT $, COUNT(*) FROM t GROUP BY $")) {
        assertThat(tables.bag(form.replace("$", "(" + list + ")")))
            .as(list)
            .isEqualTo(tables.bag(form.replace("$", "(" + plain + ")")));
      }
    }
  }

  @Test
  void onlyListsOfValuesArePadded() {
    for (String sql :
        List.of("n IN (SELECT n FROM t ORDER BY %s)", "MARGIN(%s)", "n IN ((%s), (1))")) {
      assertThat(Lexed.of(SampleSql.query(sql.formatted(SEVENTEEN))).slots).hasSizeLessThan(20);
    }
  }

  @Test
  void usersSeeWhatTheyWrote() {
    String sql = "SELECT n FROM t WHERE n IN (" + SEVENTEEN + ")";
    assertThat(Lexed.withoutValues(SampleSql.query(sql)).chars().filter(c -> c == '?')).hasSize(17);
    assertThatThrownBy(() -> tables.select(sql + " oops"))
        .hasMessageContaining("column " + (sql.length() + 2));
  }
}
