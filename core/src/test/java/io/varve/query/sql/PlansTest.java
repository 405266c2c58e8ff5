package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Tenant;
import io.varve.query.exec.Limits;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a plan says before anything runs, and how little its scans then read. */
class PlansTest {
  private final SmallTables tables =
      new SmallTables()
          .with(
              "clicks",
              "imp long, adv long, micros long, note string",
              rows(300, i -> i + " " + i % 30 + " 5 c" + i))
          .with(
              "views",
              "imp long, adv long, site long, note string",
              rows(200, i -> i + " " + i % 30 + " " + i % 7 + " v" + i))
          .with("sites", "site long, tier long", rows(7, i -> i + " " + i % 2));

  private static String rows(int count, IntFunction<String> row) {
    return IntStream.range(0, count).mapToObj(row).collect(Collectors.joining("; "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT 1 => ``
          SELECT adv FROM clicks WHERE imp IN (SELECT imp FROM views WHERE EXISTS (SELECT * FROM sites)) => clicks views sites
          SELECT LOOKUP(adv, 'sites') FROM views GROUP BY ROLLUP(1) => views sites
          SELECT * FROM sites a JOIN sites b ON a.site = b.site + (SELECT MIN(imp) FROM views) => sites views
          WITH unused AS (SELECT * FROM views) SELECT imp FROM clicks UNION SELECT RANK() OVER (ORDER BY tier) FROM sites => clicks sites
          """)
  void aPlanListsItsTablesAndReadsNone(String sql, String names) {
    assertThat(String.join(" ", tables.operators(sql).tables())).isEqualTo(names);
    assertThat(tables.scans).isZero();
  }

  @Test
  void aCompoundQueryIsBoundOnceForAllItsLiterals() {
    String sql = "SELECT SUM(micros) FROM clicks JOIN views USING (imp) WHERE site = ";

    assertThat(tables.operators(sql + 1)).isSameAs(tables.operators(sql + 2));
    assertThat(tables.select(sql + 1)).isEqualTo("145");
    assertThat(tables.select(sql + 6)).isEqualTo("140");
  }

  @Test
  void aChangeToAnyOfItsTablesIsPlannedAnew() {
    String sql = "SELECT MAX(tier) FROM views JOIN sites USING (site)";
    assertThat(tables.select(sql)).isEqualTo("1");

    tables.with("sites", "tier string, site long", "gold 1");

    assertThat(tables.select(sql)).isEqualTo("gold");
  }

  /** Each table has more rows than a part may give, so an answer shows that a side was filtered. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          clicks c JOIN views v ON c.imp = v.imp WHERE c.adv = 7 AND v.adv = 7 => 7
          clicks c JOIN views v ON c.imp = v.imp WHERE c.adv = 7 => 7
          clicks c JOIN views v ON c.imp = v.imp WHERE UPPER(v.note) = 'V7' => 1
          clicks c, views v WHERE c.imp = v.imp AND v.imp < 9 => 9
          clicks c LEFT JOIN views v ON c.imp = v.imp WHERE c.imp IN (3, 250) => 2
          clicks c LEFT JOIN views v ON c.imp = v.imp AND v.adv = 7 => 300
          clicks c FULL JOIN views v ON c.imp = v.imp WHERE v.adv = 7 AND c.micros > 0 => 7
          clicks c JOIN views v ON c.imp = v.imp JOIN views w ON w.imp = v.imp WHERE c.imp < 5 => 5
          clicks c JOIN (SELECT imp, COUNT(*) FROM views GROUP BY 1) v ON c.imp = v.imp WHERE c.imp < 5 => 5
          clicks c JOIN (SELECT imp, RANK() OVER (PARTITION BY imp ORDER BY adv) FROM views) v ON c.imp = v.imp WHERE c.imp < 5 => 5
          (SELECT c.imp FROM clicks c JOIN views v ON c.imp = v.imp UNION ALL SELECT imp FROM views) WHERE imp = 4 => 2
          clicks c LEFT JOIN views v ON c.imp = v.imp WHERE c.imp >= (SELECT MAX(imp) FROM clicks) - 1 => 2
          """)
  void filtersReachEachSide(String from, String count) {
    tables.limits =
        new Limits(Limits.NO_DEADLINE, Long.MAX_VALUE, Integer.MAX_VALUE, 20, () -> false, true);

    assertThat(tables.select("SELECT COUNT(*) FROM " + from)).isEqualTo(count);
  }

  @Test
  void aSideGivesOnlyItsKeyAndTheColumnsThatAreRead() {
    assertThat(
            tables.select(
                "SELECT MAX(site) FROM clicks c JOIN (SELECT * FROM views) v ON c.imp = v.imp WHERE v.adv = 7"))
        .isEqualTo("6");

    assertThat(tables.scanned.getFirst().outputs()).hasSize(2);
  }

  @Test
  void aTenantsFilterIsCarriedLikeAnyOther() {
    tables.tenant = new Tenant("a", Map.of("clicks", "adv = 7", "views", "TRUE"));
    tables.limits =
        new Limits(Limits.NO_DEADLINE, Long.MAX_VALUE, Integer.MAX_VALUE, 20, () -> false, true);

    assertThat(tables.select("SELECT COUNT(*) FROM clicks LEFT JOIN views USING (adv, imp)"))
        .isEqualTo("10");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          WITH p AS (SELECT '2001-01-01' AS since) SELECT COUNT(*) FROM sites, p WHERE __time >= since => 7
          WITH p AS (SELECT 'P1Y' AS p1) SELECT COUNT(DISTINCT TIME_FLOOR(__time, (SELECT p1 FROM p))) FROM sites => 1
          SELECT site IN (SELECT imp FROM views WHERE imp < 2), COUNT(*) FROM sites GROUP BY site IN (SELECT imp FROM views WHERE imp < 2) ORDER BY 1 => false 5; true 2
          SELECT COUNT(*) FROM sites WHERE site > (SELECT AVG(tier) FROM sites) => 6
          """)
  void aSubqueryStandsWhereAConstantWould(String sql, String expected) {
    assertThat(tables.select(sql)).isEqualTo(expected);
  }
}
