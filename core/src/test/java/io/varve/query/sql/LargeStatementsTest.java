package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.exec.MemoryPool;
import io.varve.query.exec.QueryMemory;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.segment.column.RowBatch;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a statement's own size costs is bounded, or charged to the node's memory for queries. */
class LargeStatementsTest {
  private final SmallTables tables = new SmallTables().with("t", "id long, s string", "1 a; 2 b");

  private static String list(int count, String separator, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(separator));
  }

  private static Limits withMebibytes(int count) {
    QueryMemory memory = new MemoryPool((long) count << 20).open();
    return new Limits(
        Limits.NO_DEADLINE,
        Long.MAX_VALUE,
        Integer.MAX_VALUE,
        Integer.MAX_VALUE,
        () -> false,
        true,
        Clock.SYSTEM,
        memory);
  }

  private static void assertTooLarge(ThrowingCallable statement, String limit) {
    assertThatThrownBy(statement)
        .hasMessageContaining(limit)
        .isInstanceOfSatisfying(
            VarveException.class,
            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.TOO_LARGE));
  }

  private void assertNeedsOver8MiB(String sql, String answer, Value... parameters) {
    tables.limits = withMebibytes(12);
    assertTooLarge(() -> tables.select(sql, parameters), "memory");
    tables.limits = withMebibytes(200);
    assertThat(tables.select(sql, parameters)).isEqualTo(answer);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "''", "\"id\"", "()"})
  void aJobsListIsRefusedBeforeItIsParsed(String item) {
    String sql = "DELETE FROM t WHERE id IN (%s)".formatted(list(200_001, ",", _ -> item));

    assertTooLarge(() -> Lexed.ofJob(SampleSql.query(sql)), "200000");
  }

  @Test
  void aListIsCharged() {
    assertNeedsOver8MiB("SELECT s FROM t WHERE id IN (" + list(20_000, ",", _ -> "1") + ")", "a");
  }

  @Test
  void eachBranchsCopyOfAListIsCharged() {
    String branches = list(40, " UNION ALL ", i -> "SELECT id FROM t WHERE id > -" + i);

    assertNeedsOver8MiB(
        "SELECT SUM(id) FROM (%s) WHERE id IN (%s)".formatted(branches, list(2000, ",", _ -> "1")),
        "40");
  }

  @Test
  void eachScansCopyOfALongParameterIsCharged() {
    String branches = list(10, " UNION ALL ", i -> "SELECT s FROM t WHERE id > -" + i);

    assertNeedsOver8MiB(
        "SELECT COUNT(*) FROM (%s) WHERE s <> ?".formatted(branches),
        "20",
        Value.ofString("x".repeat(1 << 20)));
  }

  @Test
  void thePlansInTheCacheAreWeighedWithTheirAliasesExpanded() {
    String columns = "SELECT x FROM t";
    for (int i = 0; i < 14; i++) {
      columns = "SELECT COALESCE(x, x) AS x FROM (%s)".formatted(columns);
    }
    String sql = "SELECT x AS y%d FROM (" + columns + ")";
    SqlPlanner planner = new SqlPlanner();
    var queries =
        IntStream.range(0, 40).mapToObj(i -> Lexed.of(SampleSql.query(sql.formatted(i)))).toList();
    queries.forEach(query -> planner.plan(query, SampleSql.SCHEMAS));

    assertThat(queries)
        .filteredOn(query -> planner.cached(query, SampleSql.SCHEMAS) != null)
        .hasSizeBetween(1, 20);
  }

  /** The scan runs apart from the planning, as on a store. */
  @Test
  void aScanPaysForEachOfItsLookupsOnce() {
    for (int table = 0; table < 8; table++) {
      String value = " " + table;
      tables.with("names" + table, "k long, v long", list(60_000, "; ", k -> k + value));
    }

    assertThat(scanIn12MiB(call -> "LOOKUP(id + %d, 'names1')".formatted(call)).get(0, 0))
        .isEqualTo(8);
    assertTooLarge(() -> scanIn12MiB("LOOKUP(id, 'names%d')"::formatted), "memory");
  }

  private RowBatch scanIn12MiB(IntFunction<String> call) {
    Lexed query = Lexed.of(SampleSql.query("SELECT " + list(8, " + ", call) + " FROM t"));
    PlannedQuery plan = new SqlPlanner().resolve(query, tables, tables);
    return LocalStages.run(plan, 0, tables.rowsOf("t"), withMebibytes(12));
  }

  @ParameterizedTest
  @ValueSource(strings = {"STRING_AGG(s, ?)", "TIME_FLOOR(__time, 'PT' || ? || '1H')"})
  void textThatBecomesAPartOfThePlanIsShort(String item) {
    String sql = "SELECT " + item + " FROM t";

    assertThat(tables.select(sql, Value.ofString("0".repeat(990)))).isNotEmpty();
    assertTooLarge(() -> tables.select(sql, Value.ofString("0".repeat(1001))), "1000 characters");
  }
}
