package io.varve.router.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import io.varve.router.freshness.Age;
import io.varve.router.sql.JdbcConnections.Held;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

final class JdbcStatementsTest {
  private static final Held PREPARED = new Held("SELECT 1", null);

  private final JdbcStatements<String> statements =
      new JdbcStatements<>(100_000, Duration.ofDays(1), Clock.SYSTEM);

  private static Held resultOf(int rows) {
    var batch = RowBatch.of(rows, List.of(Vector.of(ColumnType.LONG, new long[rows])));
    var result = new SqlResult(List.of(), List.of(), batch, 1, false, false, Age.UNKNOWN, 0, 0);
    return new Held(
        PREPARED.sql(), new JdbcResult(result, rows, new WallClock(ZoneOffset.UTC), null));
  }

  @Test
  void theCallerThatHoldsMostLosesItsOldestResults() {
    Held result = resultOf(2_000);
    statements.put("prepared", "admin", PREPARED);
    statements.put("before", "admin", result);
    for (int i = 0; i < 40; i++) {
      statements.put("open " + i, "acme", result);
    }
    statements.put("after", "admin", result);

    assertThat(statements.get("prepared")).isSameAs(PREPARED);
    assertThat(List.of("before", "after", "open 39"))
        .allSatisfy(key -> assertThat(statements.get(key)).isSameAs(result));
    assertThat(statements.get("open 0")).isEqualTo(PREPARED);
  }

  @Test
  void aResultThatCanNeverFitDropsNoOther() {
    Held result = resultOf(2_000);
    statements.put("small", "admin", result);
    statements.put("huge", "admin", resultOf(20_000));

    assertThat(statements.get("small")).isSameAs(result);
    assertThat(statements.get("huge")).isEqualTo(PREPARED);
  }

  @Test
  void anIdleStatementIsDropped() {
    var brief = new JdbcStatements<String>(100_000, Duration.ofNanos(-1), Clock.SYSTEM);
    brief.put("idle", "admin", PREPARED);
    assertThat(brief.get("idle")).isNull();
  }
}
