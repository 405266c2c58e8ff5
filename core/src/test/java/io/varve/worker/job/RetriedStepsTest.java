package io.varve.worker.job;

import static io.varve.segment.SampleRows.bag;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.run.PlanRunner;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Job;
import io.varve.worker.Rig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A step of a job that is tried again, in halves or through a spill, skips and repeats no row. */
class RetriedStepsTest {
  private static final TableSchema SCHEMA = SampleRows.schema(List.of("key"));

  /** From 1 to 12 elements, or none. */
  private static final String ITEMS =
      " CROSS JOIN UNNEST(CAST('[' || REPEAT('7,', MOD(ABS(amount), 12)) || CAST(\"key\" AS VARCHAR) || ']' AS BIGINT ARRAY)) i(item)";

  private static final String PAIR =
      " CROSS JOIN UNNEST(CAST('[0,' || CAST(amount AS VARCHAR) || ']' AS BIGINT ARRAY)) p(other)";

  @TempDir Path scratch;
  private int checks;

  /** The first check after each piece of output. Those in between fail to the same effect. */
  private final List<Integer> steps = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT __time, text || CAST(amount AS VARCHAR) FROM t WHERE flag",
        "SELECT __time, text || CAST(item AS VARCHAR) FROM t" + ITEMS,
        "SELECT __time, item FROM t" + ITEMS + " WHERE item <> 7 OR flag",
        "SELECT __time FROM t" + ITEMS,
        "SELECT __time, item + other FROM t" + ITEMS + PAIR + " WHERE flag"
      })
  void rowsAreMappedOnceWhicheverCheckFindsThemTooLarge(String sql) {
    RowBatch rows = SampleRows.random(new Random(1), 900, 0);
    PlannedQuery plan = plan(sql, rows);
    List<String> plain = bag(run(plan, rows));
    assertThat(mapped(plan, rows, _ -> false)).isEqualTo(plain);
    assertThat(steps).isNotEmpty();
    steps.addFirst(0);
    for (int first : List.copyOf(steps)) {
      for (int second : new int[] {first, first + 1, first + 40, first + 150}) {
        assertThat(mapped(plan, rows, check -> check == first || check == second).equals(plain))
            .as("the same rows if checks %d and %d fail", first, second)
            .isTrue();
      }
    }
  }

  private List<String> mapped(PlannedQuery plan, RowBatch rows, IntPredicate fails) {
    checks = 0;
    steps.clear();
    Limits limits =
        Limits.NONE
            .withMaxBytes(200_000)
            .cancelledBy(() -> {
              if (fails.test(checks++)) {
                throw new VarveException(ErrorCode.TOO_LARGE, "Forced");
              }
              return false;
            });
    List<String> result = new ArrayList<>();
    new RowMapping(plan.stages().getFirst(), SCHEMA.types(), plan.params())
        .run(
            List.of(BlockView.of(rows)),
            limits,
            (part, _) -> {
              steps.add(checks);
              result.addAll(bag(RowBatch.concat(List.of(part))));
            });
    return result.stream().sorted().toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT MIN(__time) AS t, amount AS a, COUNT(*) AS n FROM t GROUP BY 2",
        "SELECT MIN(__time) AS t, amount + item AS a, COUNT(*) AS n FROM t" + ITEMS + " GROUP BY 2",
        "SELECT MIN(__time) AS t, amount AS a, SUM(item) AS n FROM t"
            + ITEMS
            + PAIR
            + " WHERE item <> 7 OR other > 0 GROUP BY 2",
        "SELECT __time AS t, other AS a, COUNT(*) OVER (PARTITION BY amount) AS n FROM t" + PAIR
      })
  void aJobGivesTheSameRowsInAnyMemory(String select) {
    for (long bytes : new long[] {64 << 20, 400_000, 150_000}) {
      Rig rig = new Rig(scratch.resolve("with" + bytes));
      rig.queryBytes = bytes;
      rig.append(3000, 0, 1);
      String query = asRowsOfTheTable(select);
      long job = submit(rig, query);
      rig.startWorker();
      assertThat(rig.await(job).state()).as("%s", rig.await(job)).isEqualTo(Job.State.SUCCEEDED);
      RowBatch rows = RowBatch.concat(rig.appended);
      assertThat(bag(rig.visible()).equals(bag(run(plan(query, rows), rows))))
          .as("the same rows in %d bytes", bytes)
          .isTrue();
    }
  }

  @Test
  void aGroupingOnAFullDiskFailsSoonAndSaysWhy() {
    Rig rig = new Rig(scratch);
    rig.diskBytes = 0;
    IntStream.range(0, 20).forEach(_ -> rig.append(500, 0, 1));
    String select = "SELECT MIN(__time) AS t, amount AS a, COUNT(*) AS n FROM t GROUP BY 2";
    long job = submit(rig, asRowsOfTheTable(select));
    rig.startWorker();
    assertThat(rig.await(job).error()).contains("has room for only 0");
  }

  private static String asRowsOfTheTable(String select) {
    return "SELECT t AS __time, 1 AS \"key\", 'x' AS text, CAST(NULL AS DOUBLE) AS \"real\", TRUE AS flag, a AS amount, n AS wide, 'y' AS unset FROM (%s)"
        .formatted(select);
  }

  private static long submit(Rig rig, String query) {
    return rig.submit(
        Rig.hours(0, 2),
        "REPLACE INTO t OVERWRITE WHERE __time >= TIMESTAMP '1970-01-01 00:00:00' AND __time < TIMESTAMP '1970-01-01 02:00:00' "
            + query);
  }

  private static PlannedQuery plan(String sql, RowBatch rows) {
    Lexed query = Lexed.of(new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0));
    Schemas schemas = _ -> SCHEMA.columns();
    PlanRunner parts =
        new PlanRunner() {
          @Override
          public CompletableFuture<RowBatch> run(PlannedQuery part, boolean lookup) {
            return CompletableFuture.completedFuture(RetriedStepsTest.run(part, rows));
          }

          @Override
          public Limits limits() {
            return Limits.NONE;
          }
        };
    return new SqlPlanner().resolve(query, schemas, parts);
  }

  private static RowBatch run(PlannedQuery plan, RowBatch rows) {
    Limits plain = Limits.NONE.withoutFastPaths();
    return plan.source() instanceof Source.Table
        ? LocalStages.run(plan, 0, rows, plain)
        : LocalStages.runAll(plan, plain);
  }
}
