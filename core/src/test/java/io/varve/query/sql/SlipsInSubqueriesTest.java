package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.VarveException;
import io.varve.known.KnownBug;
import org.junit.jupiter.api.Test;

/** Each of these filters is true of every row, so a write must refuse it as it does a plain one. */
final class SlipsInSubqueriesTest {
  private static final String NOT_REFUSED = "Expecting code to raise a throwable";

  private final SmallTables tables = new SmallTables().with("t", "n long", "100; 200");

  @Test
  @KnownBug(id = "N2301", failsWith = NOT_REFUSED)
  void aDateAsANumberBesideEpochSecondsFromASubquery() {
    assertRefused("(SELECT EXTRACT(EPOCH FROM MAX(__time)) FROM t) <> 20261101");
  }

  @Test
  void aDateAsANumberFromAnOuterJoin() {
    assertRefused("n IN (SELECT n FROM t LEFT JOIN (SELECT 20261101 d) ON TRUE WHERE __time <> d)");
  }

  private void assertRefused(String filter) {
    assertThatThrownBy(() -> tables.write("DELETE FROM t WHERE " + filter))
        .isInstanceOf(VarveException.class)
        .hasMessageContaining("quotes");
  }
}
