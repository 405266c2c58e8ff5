package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A statement that takes another plan, because a part was too large, gives the same rows. */
class RetriedPartsTest {
  private final SmallTables tables =
      new SmallTables()
          .with(
              "ev",
              "id long, tags string[], note string, n long",
              "1 [\"a\",\"x\"] [\"p\"] 2; 2 [\"a\"] [\"q\",\"r\"] 3; 2 [] [\"s\"] 1; null null [] 4");

  @Test
  void whicheverPartIsTooLarge() {
    RandomOperators queries = new RandomOperators(2);
    int recovered = 0;
    for (int i = 0; i < Integer.getInteger("queries", 250); i++) {
      String sql = queries.next();
      tables.clustered = i % 2 == 0;
      List<String> expected = rowsIfTooLarge(sql, -1);
      for (int scan = tables.scans; scan > 0; scan--) {
        try {
          assertThat(rowsIfTooLarge(sql, scan)).as("scan %d of %s", scan, sql).isEqualTo(expected);
          recovered++;
        } catch (VarveException failure) {
          assertThat(failure.code()).as("%s in %s", failure, sql).isEqualTo(ErrorCode.TOO_LARGE);
        }
      }
    }
    assertThat(recovered).isGreaterThan(20);
  }

  private List<String> rowsIfTooLarge(String sql, int scan) {
    tables.forgetScans();
    tables.tooLargeScan = scan;
    return tables.bag(sql);
  }
}
