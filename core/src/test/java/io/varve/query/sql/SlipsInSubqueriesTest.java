package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.VarveException;
import io.varve.known.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write refuses a date without quotes, wherever it and the time beside it come from. */
final class SlipsInSubqueriesTest {
  private final SmallTables tables = new SmallTables().with("t", "n long", "100; 200");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT EXTRACT(EPOCH FROM MAX(__time)) FROM t) <> DAY",
        "(SELECT MAX(EXTRACT(EPOCH FROM __time)) FROM t) NOT IN (DAY, 0)",
        "DAY NOT IN (SELECT EXTRACT(EPOCH FROM __time) FROM t)",
        "EXTRACT(EPOCH FROM __time) <> (SELECT MAX(d) FROM (SELECT DAY d FROM t))",
        "EXTRACT(EPOCH FROM __time) <> (SELECT AVG(d) FROM (SELECT DAY d FROM t))",
        "n IN (SELECT n FROM (SELECT n, MAX(TIMESTAMP_TO_MILLIS(__time)) m FROM t GROUP BY n) WHERE m / 1000 > DAY)",
        "n IN (SELECT n FROM t GROUP BY n HAVING MAX(EXTRACT(EPOCH FROM __time)) > DAY)",
        "n IN (SELECT n FROM t LEFT JOIN (SELECT DAY d) ON TRUE WHERE EXTRACT(EPOCH FROM __time) <> d)",
        "n NOT IN (SELECT n FROM t JOIN (SELECT DAY d UNION ALL SELECT 0) ON EXTRACT(EPOCH FROM __time) = d)",
        "n IN (SELECT n FROM (SELECT n, EXTRACT(EPOCH FROM __time) e FROM t UNION ALL SELECT 1, 0) WHERE e > DAY)",
        "n IN (SELECT n FROM (SELECT n, EXTRACT(EPOCH FROM __time) e FROM t GROUP BY ROLLUP (1, 2)) WHERE e > DAY)"
      })
  void aDateIsRefusedWhereEpochSecondsPass(String filter) {
    assertRefused(filter.replace("DAY", "20261101"));
    assertRefused(filter.replace("DAY", "2026-11-01"));
    assertThat(tables.write("DELETE FROM t WHERE " + filter.replace("DAY", "1793491200")))
        .isNotNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n IN (SELECT n FROM t LEFT JOIN (SELECT DAY d) ON TRUE WHERE __time <> d)",
        "n IN (SELECT n FROM t, (SELECT DAY d UNION ALL SELECT 0) WHERE __time > d)",
        "n IN (SELECT n FROM (SELECT n, MAX(__time) m, MAX(DAY) d FROM t GROUP BY n) WHERE m > d)",
        "__time > (SELECT MAX(d) FROM (SELECT DAY d FROM t GROUP BY n))",
        "__time > TIME_FLOOR(CAST((SELECT MAX(DAY) FROM t) AS TIMESTAMP), 'P1D')",
        "__time > (SELECT DAY FROM t LIMIT 1) + INTERVAL '1' HOUR",
        "__time NOT IN (SELECT d FROM (SELECT DAY d, n FROM t) GROUP BY d)"
      })
  void aDateIsRefusedWhereEpochMillisPass(String filter) {
    assertRefused(filter.replace("DAY", "20261101"));
    assertThat(tables.write("DELETE FROM t WHERE " + filter.replace("DAY", "1793491200000")))
        .isNotNull();
  }

  @Test
  void aSmallNumberMayMeetWhatCountsNoTime() {
    String filter =
        "n IN (SELECT n FROM t GROUP BY n HAVING COUNT(__time) > 0 AND MAX(EXTRACT(EPOCH FROM __time)) - MIN(EXTRACT(EPOCH FROM __time)) < 3600 AND MAX(EXTRACT(HOUR FROM __time)) < 24)";
    assertThat(tables.write("DELETE FROM t WHERE " + filter)).isNotNull();
  }

  @Test
  void aWatermarkOfZeroMayBeMovedBack() {
    String filter =
        "__time > (SELECT COALESCE(MAX(TIMESTAMP_TO_MILLIS(__time)), 0) - 3600000 FROM t)";
    assertThat(tables.write("DELETE FROM t WHERE " + filter)).isNotNull();
    assertRefused(filter.replace(", 0)", ", 20261101)"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "__time > (SELECT COALESCE(MAX(TIMESTAMP_TO_MILLIS(__time)), 0) - 3600000 FROM t WHERE n = 0)",
        "n IN (SELECT n FROM (SELECT n, EXTRACT(EPOCH FROM __time) e FROM t UNION ALL SELECT n, COUNT(*) FROM t GROUP BY n) WHERE e > 5)"
      })
  @KnownBug(id = "N3022", failsWith = "quotes")
  void aNumberThatIsNoDatePasses(String filter) {
    assertThat(tables.write("DELETE FROM t WHERE " + filter)).isNotNull();
  }

  /** N3024. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "__time > (SELECT COALESCE(MAX(TIMESTAMP_TO_MILLIS(__time)), -1) FROM t)",
        "__time > (SELECT COALESCE(MAX(TIMESTAMP_TO_MILLIS(__time)), -1) FROM t WHERE n = 0)",
        "__time > (SELECT COALESCE(MAX(TIMESTAMP_TO_MILLIS(__time)), -1) - 60000 FROM t)",
        "TIMESTAMP_TO_MILLIS(__time) > COALESCE(n, -1)"
      })
  void aFallbackMayBeMinusOne(String filter) {
    assertThat(tables.write("DELETE FROM t WHERE " + filter)).isNotNull();
    assertRefused(filter.replace("-1", "-3600000"));
    assertRefused(filter.replace("-1", "11-12"));
  }

  private void assertRefused(String filter) {
    assertThatThrownBy(() -> tables.write("DELETE FROM t WHERE " + filter))
        .isInstanceOf(VarveException.class)
        .hasMessageContaining("quotes");
  }
}
