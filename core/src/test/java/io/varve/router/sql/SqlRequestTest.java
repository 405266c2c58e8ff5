package io.varve.router.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.query.plan.Value;
import io.varve.query.sql.parse.SqlQuery;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqlRequestTest {
  @Test
  void aTimeReachesAJobWithItsMicroseconds() {
    String time = "1970-01-01 00:00:00.0015";
    Value given = new SqlRequest.Parameter("timestamp", time).toValue("UTC");
    String stored = new SqlQuery("SELECT ?", List.of(given), "UTC", 0).toJson();

    assertThat(SqlQuery.fromJson(stored).parameters()).containsExactly(Value.ofFineTime(1, time));
  }

  @ParameterizedTest
  @ValueSource(strings = {"9007199254740993", "9007199254740993.00", "9.007199254740993E15"})
  void aWholeDecimalReachesAJobWithEveryDigit(String id) {
    Value given = new SqlRequest.Parameter("decimal", id).toValue("UTC");
    String stored = new SqlQuery("SELECT ?", List.of(given), "UTC", 0).toJson();

    assertThat(SqlQuery.fromJson(stored).parameters())
        .containsExactly(Value.ofDecimal(BigDecimal.valueOf(9007199254740993L)));
  }
}
