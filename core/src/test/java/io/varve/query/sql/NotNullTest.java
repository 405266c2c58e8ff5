package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.VarveException;
import io.varve.known.KnownBug;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** N3020. No statement puts a null where an append could not. */
class NotNullTest {
  private final SmallTables tables =
      new SmallTables()
          .with("t", "k long, v long", "1 10; 2 20")
          .requiring("t", "v")
          .with("older", "k long, v cents", "1 null; 2 0.20")
          .requiring("older", "v")
          .with("t@earlier", "k long, v long", "1 null")
          .with("s", "k long, v long", "1 null; 3 null; 4 40");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET v = NULL",
        "UPDATE t SET v = NULLIF(v, 20)",
        "UPDATE t SET v = (SELECT MAX(v) FROM s WHERE k < 4)",
        "UPDATE t SET v = s.v FROM s WHERE s.k = t.k",
        "UPDATE older SET v = v + 1",
        "MERGE INTO t USING s ON s.k = t.k WHEN MATCHED THEN UPDATE SET v = s.v",
        "MERGE INTO t USING s ON s.k = t.k WHEN NOT MATCHED BY SOURCE THEN UPDATE SET v = NULL",
        "MERGE INTO t USING s ON s.k = t.k WHEN NOT MATCHED THEN INSERT VALUES (s.__time, s.k, s.v)",
        "MERGE INTO t USING s ON s.k = t.k WHEN NOT MATCHED THEN INSERT (__time) VALUES (s.__time)",
        "REPLACE INTO t OVERWRITE ALL SELECT * FROM s",
        "REPLACE INTO t OVERWRITE ALL SELECT * FROM t AT SNAPSHOT 'earlier'",
        "REPLACE INTO t OVERWRITE ALL SELECT __time, k FROM t",
        "REPLACE INTO t OVERWRITE ALL SELECT * FROM t UNION ALL SELECT * FROM s",
        "REPLACE INTO t OVERWRITE ALL SELECT s.__time, s.k, t.v FROM s LEFT JOIN t ON s.k = t.k",
        "REPLACE INTO t OVERWRITE ALL SELECT __time, k, MAX(v) v FROM s GROUP BY 1, 2"
      })
  void aNullIsRefused(String sql) {
    assertThatThrownBy(() -> tables.write(sql))
        .isInstanceOf(VarveException.class)
        .hasMessageContaining("Column v cannot store null");
  }

  @ParameterizedTest
  @CsvSource({"string, a", "double, 1.5", "cents, 1.50", "timestamp, 5", "boolean, 1", "json, {}"})
  void inAColumnOfAnyType(String type, String value) {
    tables.with("u", "k long, v " + type, "1 " + value + "; 2 " + value).requiring("u", "v");
    String sql = "UPDATE u SET v = CASE WHEN k < %d THEN v END";

    assertThat(tables.write(sql.formatted(3))).isEqualTo(tables.select("SELECT k, v FROM u"));
    assertThatThrownBy(() -> tables.write(sql.formatted(2)))
        .hasMessageContaining("Column v cannot store null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          UPDATE t SET v = NULLIF(v, 20) + 1 WHERE k = 1 => 1 11; 2 20
          UPDATE t SET v = COALESCE(s.v, 0) FROM s WHERE s.k = t.k => 1 0; 2 20
          MERGE INTO t USING s ON s.k = t.k WHEN MATCHED AND s.v > 0 THEN UPDATE SET v = s.v WHEN MATCHED THEN DELETE => 2 20
          MERGE INTO t USING s ON s.k = t.k WHEN NOT MATCHED AND s.k > 3 THEN INSERT VALUES (s.__time, s.k, s.v) => 1 10; 2 20; 4 40
          MERGE INTO t USING (SELECT * FROM s WHERE k <> 3) s ON s.k = t.k WHEN NOT MATCHED THEN INSERT VALUES (s.__time, s.k, s.v) => 1 10; 2 20; 4 40
          REPLACE INTO t OVERWRITE ALL SELECT * FROM s WHERE k > 3 => 4 40
          REPLACE INTO t OVERWRITE ALL SELECT * FROM s ORDER BY k DESC LIMIT 1 => 4 40
          UPDATE older SET k = 5 WHERE k = 1 => 5 null; 2 0.20
          UPDATE older SET v = 1 WHERE k = 2 => 1 null; 2 1.00
          DELETE FROM older WHERE k = 2 => 1 null
          REPLACE INTO older OVERWRITE ALL SELECT __time, k + 1 k, v FROM older => 2 null; 3 0.20
          """)
  void rowsThatAreNotWrittenAndOlderNullsDoNotCount(String sql, String rows) {
    assertThat(tables.write(sql)).isEqualTo(rows);
  }

  @ParameterizedTest
  @KnownBug(id = "N4417", failsWith = "Column v cannot store null")
  @ValueSource(
      strings = {
        "SELECT DISTINCT * FROM older",
        "SELECT * FROM older QUALIFY ROW_NUMBER() OVER (PARTITION BY __time, k) = 1"
      })
  void norDoThoseThatARemovalOfDuplicatesKeeps(String query) {
    assertThat(tables.write("REPLACE INTO older OVERWRITE ALL " + query).split("; ", -1))
        .containsExactlyInAnyOrder("1 null", "2 0.20");
  }
}
