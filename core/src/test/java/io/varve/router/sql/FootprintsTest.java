package io.varve.router.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.segment.SampleRows;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A statement with a footprint is trusted to add no row, so a unique table does not check it. */
final class FootprintsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "t | true",
        "t WHERE amount IN (SELECT wide FROM t) | false",
        "t, (SELECT 1) | false",
        "t QUALIFY RANK() OVER (ORDER BY wide) = 1 | false",
        "t CROSS JOIN UNNEST(ARRAY[amount, wide]) u(e) | false"
      })
  void onlyAReplaceThatMapsEachRowByItselfHasOne(String from, boolean hasOne) {
    var query =
        new SqlQuery(
            "REPLACE INTO t OVERWRITE ALL SELECT t.* FROM " + from,
            List.of(),
            SqlQuery.DEFAULT_ZONE,
            0);
    var plan =
        SqlPlanner.planReplace(
            query, _ -> SampleRows.schema(List.of("key")), QueryMemory.UNCOUNTED);
    assertThat(Footprints.of(plan) != null).isEqualTo(hasOne);
  }
}
