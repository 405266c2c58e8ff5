package io.varve.router.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.router.freshness.Age;
import io.varve.segment.column.RowBatch;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryLogTest {
  private static final SqlQuery QUERY = new SqlQuery("SELECT 1", List.of(), "UTC", 0);
  private static final SqlResult RESULT =
      new SqlResult(List.of(), List.of(), RowBatch.of(1, List.of()), 7, false, Age.UNKNOWN);

  private long nanos;
  private final QueryLog log =
      new QueryLog(
          new Clock() {
            @Override
            public long nanos() {
              return nanos;
            }

            @Override
            public long wallMillis() {
              return 0;
            }
          },
          Duration.ofSeconds(1));

  @Test
  void keepsRunningSlowAndFailedQueriesThroughAFlood() {
    start("running", "");
    log.failed(start("failed", ""), QUERY, VarveException.badInput("no"));
    log.failed(start("refused", ""), QUERY, new VarveException(ErrorCode.OVERLOADED, "busy"));
    QueryLog.Entry slow = start("slow", "");
    nanos += Duration.ofSeconds(2).toNanos();
    log.answered(slow, QUERY, RESULT);
    for (int i = 0; i < 10 * QueryLog.RECENT; i++) {
      log.answered(start("quick", ""), QUERY, RESULT);
    }
    assertThat(ids(""))
        .hasSize(QueryLog.RECENT + 3)
        .containsOnly("running", "failed", "slow", "quick");
  }

  @Test
  void aTenantSeesOnlyItsOwn() {
    start("a1", "a");
    start("b1", "b");
    start("operator", "");
    assertThat(ids("a")).containsExactly("a1");
    assertThat(ids("")).hasSize(3);
  }

  private QueryLog.Entry start(String id, String tenant) {
    return log.start(new QueryLog.Caller(id, "someone"), tenant, QUERY);
  }

  private List<String> ids(String tenant) {
    return log.visibleTo(tenant).map(entry -> entry.caller.queryId()).toList();
  }
}
