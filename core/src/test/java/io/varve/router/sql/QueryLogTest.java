package io.varve.router.sql;

import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.known.KnownBug;
import io.varve.query.sql.parse.Lexed;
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

  private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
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
              return nanos / 1_000_000;
            }
          },
          Duration.ofSeconds(1),
          metrics);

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

  @Test
  void aFloodOfShapesHidesNeitherAQueryNorTheCostliestShape() {
    int flood = 5 * QueryCosts.OPEN_SHAPES;
    for (int i = 0; i < flood; i++) {
      run("a", "SELECT c" + i + " FROM t", 1000);
      if (i > flood / 2 && i % 10 == 0) {
        run("b", "SELECT " + i + " FROM t", 500);
      }
    }
    nanos += Duration.ofMillis(QueryCosts.PERIOD_MILLIS).toNanos();

    assertThat(log.costs.visibleTo("")).hasSizeLessThanOrEqualTo(QueryCosts.SHAPES_A_PERIOD + 2);
    assertThat(queriesOf("a")).isEqualTo(flood);
    assertThat(queriesOf("b")).isEqualTo(flood / 20 - 1);
    assertThat(
            log.costs.visibleTo("b").stream().max(comparingLong(row -> row.cost().time().total())))
        .hasValueSatisfying(row -> assertThat(row.key().shape()).isNotNull());
    assertThat(metrics.counter("varve.query.cost.queries", "tenant", "a", "table", "t").count())
        .isEqualTo(flood);
  }

  @Test
  @KnownBug(id = "N4436", failsWith = "Expected size: 1 but was: 2")
  void listsOfAnyLengthAreOneShape() {
    run("a", "SELECT s FROM t WHERE n IN (1, 2)", 1);
    run("a", "SELECT s FROM t WHERE n IN (1, 2, 3)", 1);

    assertThat(log.costs.visibleTo("a")).hasSize(1);
  }

  @Test
  void saysFromWhenItLacksNothing() {
    run("a", "SELECT 1", 5_000_000);
    run("quiet", "SELECT 1", 5_000_000);
    for (int i = 1; i < QueryLog.RECENT; i++) {
      run("a", "SELECT 1", 1);
    }
    assertThat(log.completeFrom("a")).isEqualTo(1);
    assertThat(log.completeFrom("")).isEqualTo(1);
    assertThat(log.completeFrom("quiet")).isEqualTo(Long.MIN_VALUE);

    nanos += Duration.ofMillis(QueryCosts.KEPT_MILLIS).toNanos();
    assertThat(queriesOf("quiet")).isEqualTo(1);
    assertThat(log.costs.completeFrom()).isEqualTo(Long.MIN_VALUE);
    nanos += Duration.ofMillis(QueryCosts.PERIOD_MILLIS).toNanos();
    assertThat(queriesOf("")).isZero();
    assertThat(log.costs.completeFrom()).isEqualTo(1);
  }

  private void run(String tenant, String sql, long lasting) {
    QueryLog.Entry entry = start("id", tenant);
    entry.shaped(Lexed.of(new SqlQuery(sql, List.of(), "UTC", 0)));
    entry.reads("t");
    nanos += lasting;
    log.answered(entry, QUERY, RESULT);
  }

  private long queriesOf(String tenant) {
    return log.costs.visibleTo(tenant).stream().mapToLong(row -> row.cost().queries()).sum();
  }

  private QueryLog.Entry start(String id, String tenant) {
    return log.start(new QueryLog.Caller(id, "someone"), tenant, QUERY);
  }

  private List<String> ids(String tenant) {
    return log.visibleTo(tenant).map(entry -> entry.caller.queryId()).toList();
  }
}
