package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.known.KnownBug;
import io.varve.query.exec.Limits;
import io.varve.query.plan.Expr;
import io.varve.query.sql.expr.Lookup;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The corners of range joins, grouping sets and constants, where a shortcut may not hold. */
class ShortcutsTest {
  private final SmallTables tables =
      new SmallTables()
          .with("ev", "adv long, age long, spend cents", "1 17 4.10; 1 null 0.50; 2 null 29.30")
          .with("rates", "id long, lo long, hi long", "1 null 18; 1 18 null; 2 null null")
          .with("big", "v long", "1152921504606846976; 3; -1152921504606846976");

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT SUM(spend) FROM ev JOIN rates ON adv = id AND (lo IS NULL OR age >= lo) AND (hi IS NULL OR age < hi) => 33.40
          SELECT ROUND(SUM(spend) * vat, 2) FROM (SELECT *, 1.15 AS vat FROM ev) GROUP BY vat, ROLLUP(age) HAVING age = 17 => 4.72
          SELECT adv, 1.10 AS vat FROM ev GROUP BY ROLLUP(adv) HAVING SUM(spend) * vat = 32.23 => 2 1.1
          SELECT COUNT(*) FROM (SELECT *, 'P1D' AS p FROM ev) GROUP BY ROLLUP(TIME_FLOOR(__time, p)) => 3; 3
          SELECT c, c || 'y' FROM (SELECT 'x' AS c FROM ev) GROUP BY ROLLUP(1) ORDER BY 1 => null null; x xy
          SELECT UPPER(c) AS u, UPPER(c) || 'y' FROM (SELECT 'x' AS c FROM ev) GROUP BY ROLLUP(u) ORDER BY 1 => null null; X Xy
          SELECT 'x' AS c FROM ev GROUP BY ROLLUP(c) HAVING c IS NULL => null
          SELECT AVG(v) OVER () FROM big LIMIT 1 => 1.0
          """)
  void theAnswerIsExact(String sql, String expected) {
    assertThat(tables.select(sql)).isEqualTo(expected);
  }

  @Test
  @KnownBug(id = "N30", failsWith = "4\\.71")
  void aLiteralThatIsRolledUpIsExact() {
    assertThat(
            tables.select(
                "SELECT ROUND(SUM(spend) * vat, 2) FROM (SELECT *, 1.15 AS vat FROM ev WHERE age = 17)"
                    + " GROUP BY ROLLUP(vat) HAVING vat > 0"))
        .isEqualTo("4.72");
  }

  @Test
  void aLookupsColumnsAreBoundedTogether() {
    Vector column = Vector.of(ColumnType.LONG, LongStream.range(0, 1_000).toArray());
    List<Expr> key = List.of(new Expr.ColumnRef(0, ColumnType.LONG));

    assertThat(new Lookup(RowBatch.of(1_000, List.of(column, column)), key).portable(100_000))
        .isTrue();
    assertThat(
            new Lookup(RowBatch.of(1_000, Collections.nCopies(200, column)), key).portable(100_000))
        .isFalse();
  }

  @Test
  void anUpdateSetsOnlyItsOwnTablesColumns() {
    tables.write("UPDATE ev SET ev.age = 5");
    assertThatThrownBy(() -> tables.write("UPDATE ev SET other.age = 5"))
        .hasMessageContaining("Table other");
  }

  @Test
  @KnownBug(id = "B5", failsWith = "more than 400 rows")
  void aLargeJoinWithOneMatchARowIsAnsweredWhateverItsCondition() {
    tables
        .with(
            "many",
            "n long",
            IntStream.range(0, 1_000).mapToObj(Integer::toString).collect(Collectors.joining("; ")))
        .with(
            "few",
            "k long",
            IntStream.range(0, 60).mapToObj(Integer::toString).collect(Collectors.joining("; ")));
    tables.limits =
        new Limits(Limits.NO_DEADLINE, Long.MAX_VALUE, Integer.MAX_VALUE, 400, () -> false, true);

    assertThat(tables.select("SELECT COUNT(*) FROM many JOIN few ON MOD(n + k, 60) = 0"))
        .isEqualTo("1000");
  }

  @Test
  void aLongTimePatternIsRefused() {
    assertThatThrownBy(() -> tables.select("SELECT TIME_FORMAT(__time, REPEAT('dH', 600)) FROM ev"))
        .hasMessageContaining("1000 characters");
  }

  @Test
  @KnownBug(id = "N33", failsWith = "Expecting code to raise a throwable")
  void computedConstantsAreBoundedAcrossAStatementsBranches() {
    String values =
        IntStream.range(0, 200)
            .mapToObj(i -> "REPEAT('%c', 65000)".formatted(0x4e00 + i))
            .collect(Collectors.joining(", "));
    String branches =
        IntStream.range(0, 3)
            .mapToObj(i -> "SELECT COUNT(*) FROM w WHERE adv > " + i)
            .collect(Collectors.joining(" UNION ALL "));
    String sql =
        "WITH w AS (SELECT * FROM ev WHERE CAST(adv AS VARCHAR) || 'x' IN (%s)) %s"
            .formatted(values, branches);

    assertThatThrownBy(() -> tables.select(sql)).hasMessageContaining("computed constants");
  }

  @Test
  @KnownBug(id = "N34", failsWith = "Expecting code to raise a throwable")
  void backtrackingThatReadsNothingCountsAsSteps() {
    assertThatThrownBy(
            () -> tables.select("SELECT REGEXP_LIKE('a', REPEAT('(?:|)', 23) || '(?!)')"))
        .hasMessageContaining("backtracks too much");
  }
}
