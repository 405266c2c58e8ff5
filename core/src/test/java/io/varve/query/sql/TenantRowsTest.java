package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.varve.base.Tenant;
import io.varve.query.exec.Limits;
import io.varve.query.sql.expr.Exprs;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No expression of a tenant meets another's row. Here every value of those makes one fail. */
class TenantRowsTest {
  private static final String COLUMNS =
      "id long, owner string, doc json, tags string[], note string, n long";
  private static final String OWN =
      "1 a {\"o\":\"a\"} [\"a\",\"x\"] [\"p\"] 2; 2 a {\"o\":\"a\"} [\"a\"] [\"q\",\"r\"] 3";
  private static final String OTHERS =
      "1 b {\"o\":\"b\"} [\"b\"] SECRET 0; 3 null null [\"c\"] SECRET 2000000000";
  private static final List<String> FILTERS =
      List.of(
          "owner = 'a'",
          "owner = 'a' OR id > 100",
          "owner LIKE 'a%' AND id < 100",
          "JSON_VALUE(doc, '$.o') = 'a'",
          "ARRAY_CONTAINS(tags, 'a')");
  private static final String TWICE =
      " CROSS JOIN UNNEST(tags) t(tag) CROSS JOIN UNNEST(CAST(note AS VARCHAR ARRAY)) u(item)";

  private final SmallTables alone = new SmallTables().with("ev", COLUMNS, OWN);
  private final SmallTables shared = new SmallTables().with("ev", COLUMNS, OWN + "; " + OTHERS);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT item FROM ev" + TWICE,
        "SELECT item, COUNT(*) FROM ev" + TWICE + " GROUP BY 1 ORDER BY 1",
        "SELECT item FROM (SELECT note FROM ev CROSS JOIN UNNEST(tags) t(tag)) CROSS JOIN UNNEST(CAST(note AS VARCHAR ARRAY)) u(item)"
      })
  void aSecondUnnestMeetsOnlyTheTenantsRows(String sql) {
    for (String filter : FILTERS) {
      shared.tenant = new Tenant("a", Map.of("ev", filter));
      assertAnswers(sql, alone.select(sql));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT item FROM (SELECT * FROM ev WHERE owner = 'a')" + TWICE,
        "SELECT item FROM ev" + TWICE + " WHERE owner = 'a'",
        "SELECT item FROM ev" + TWICE + " WHERE tag IN ('a', 'x')",
        "SELECT item FROM ev" + TWICE + " WHERE 6 / n > 0 AND tag IN ('a', 'x')"
      })
  void norDoesItMeetRowsThatWhereExcludes(String sql) {
    assertAnswers(sql, "p; p; q; r");
  }

  @Test
  void everyOperatorAnswersAsIfThereWereNoOtherRows() {
    RandomOperators queries = new RandomOperators(1);
    for (int i = 0; i < Integer.getInteger("queries", 300); i++) {
      String sql = queries.next();
      String filter = FILTERS.get(i % FILTERS.size());
      shared.tenant = new Tenant("a", Map.of("ev", filter));
      shared.clustered = i % 3 == 0;
      shared.limits = i % 2 == 0 ? Limits.NONE : Limits.NONE.withoutFastPaths();
      shared.forgetScans();
      assertThatCode(() -> assertThat(shared.bag(sql)).isEqualTo(alone.bag(sql)))
          .as("%s for %s", sql, filter)
          .doesNotThrowAnyException();
      // A term that fails is tried again last, so the answers alone would not show one too early.
      assertThat(shared.scanned)
          .as("the scans of %s", sql)
          .noneMatch(scan -> Exprs.mayFail(Exprs.conjuncts(scan.filter()).getFirst()));
    }
  }

  private void assertAnswers(String sql, String expected) {
    for (Limits limits : List.of(Limits.NONE, Limits.NONE.withoutFastPaths())) {
      shared.limits = limits;
      assertThat(shared.select(sql)).as("%s for %s", sql, shared.tenant).isEqualTo(expected);
    }
  }
}
