package io.varve.worker.job;

import static io.varve.segment.SampleRows.bag;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.query.exec.Limits;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.relation.TimelineTables;
import io.varve.query.sql.run.JobPlan;
import io.varve.query.sql.run.PlanRunner;
import io.varve.segment.SampleRows;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.worker.Rig;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.join.Flows;
import io.varve.worker.join.Room;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A REPLACE whose join has two sides that are too large for its worker, on real files. */
class LargeJoinsTest {
  private static final String PAIRS =
      "SELECT COALESCE(a.__time, b.__time) AS __time, a.\"key\", b.\"text\", b.amount FROM t a ";
  private static final String LAST_OF_KEY =
      PAIRS + "ASOF LEFT JOIN t b ON a.\"key\" = b.\"key\" AND a.__time > b.__time";

  @TempDir Path scratch;
  private Rig rig;
  private final List<PlannedQuery> checked = new CopyOnWriteArrayList<>();

  @BeforeEach
  void setUp() {
    rig = new Rig(scratch);
    rig.queryBytes = 300_000;
  }

  private void fill(String key) {
    rig.define(SampleRows.schema(List.of(key)));
    for (int i = 0; i < 3; i++) {
      rig.append(2500, 0, 1, 2);
    }
  }

  static Stream<Arguments> joins() {
    return Stream.of("key", "text")
        .flatMap(key ->
            Stream.of(
                    LAST_OF_KEY,
                    PAIRS + "ASOF JOIN t b ON a.\"text\" = b.\"text\" AND a.wide < b.wide",
                    PAIRS + "ASOF JOIN t b ON a.\"real\" <= b.\"real\"",
                    PAIRS + "FULL JOIN t b ON a.\"text\" = b.\"text\" AND a.amount = b.amount + 1",
                    PAIRS
                        + "FULL JOIN t b ON a.\"key\" = b.\"key\" AND a.amount > b.amount + 900000",
                    "SELECT __time, \"key\", amount FROM t a WHERE NOT EXISTS (SELECT 1 FROM t b WHERE b.\"key\" = a.\"key\" AND b.amount BETWEEN a.amount + 1 AND a.amount + 999)",
                    "SELECT a.__time, b.\"text\", SUM(b.amount) AS amount FROM t a JOIN t b USING (amount) GROUP BY 1, 2")
                .map(select -> Arguments.of(key, select)));
  }

  @ParameterizedTest
  @MethodSource("joins")
  void itsRowsAreThoseOfAJoinInMemory(String key, String select) {
    fill(key);

    assertThat(bag(written(select, () -> false))).isEqualTo(bag(inMemory(select))).isNotEmpty();
    assertThat(checked).as("scans that were checked").hasSize(2);
  }

  @Test
  void aSmallDiskTakesSeveralRounds() {
    fill("text");
    List<String> expected = bag(inMemory(LAST_OF_KEY));
    rig.diskBytes = 1_200_000;

    assertThat(bag(written(LAST_OF_KEY, () -> false))).isEqualTo(expected);
  }

  @Test
  void itEndsWithItsLock() {
    fill("key");
    AtomicInteger checks = new AtomicInteger();

    assertThatThrownBy(() -> written(LAST_OF_KEY, () -> checks.incrementAndGet() > 100))
        .hasMessageContaining("cancelled");
  }

  private RowBatch written(String select, BooleanSupplier cancelled) {
    WorkerContext context = rig.startWorker().directContext();
    var scans = new JobScans(context, rig.timeline(), () -> false, _ -> {});
    Limits limits = Limits.NONE.cancelledBy(cancelled);
    Room room =
        new Room(
            context.jobs(),
            context.scratch(),
            100_000,
            100_000,
            limits,
            limits.withMaxBytes(500_000));
    TableView table = rig.timeline().requireTable(Rig.TABLE);
    PlannedQuery plan = planned(select).resolve(scans.schemas(), scans);
    assertThat(plan.source()).isInstanceOf(Source.Joined.class);
    List<StoredSegment> output = new ArrayList<>();
    new JoinedSource(
            context,
            new Flows(room, new CommittedTables(context, rig.timeline()), checked::add),
            plan,
            table.schema(),
            packer ->
                new SiftingWriter(table, Interval.ALL, context.capacity().heldBytes(), packer))
        .finish(segments -> CompletableFuture.completedFuture(output.addAll(segments)))
        .join();
    assertThat(rig.scratchFiles()).isEmpty();
    return RowBatch.concat(output.stream().map(stored -> rig.open(stored).raw()).toList());
  }

  private RowBatch inMemory(String select) {
    RowBatch table = rig.visible();
    PlanRunner runner =
        new PlanRunner() {
          @Override
          public CompletableFuture<RowBatch> run(PlannedQuery plan, boolean lookup) {
            return CompletableFuture.completedFuture(
                plan.source() instanceof Source.Table
                    ? LocalStages.run(plan, 0, table, Limits.NONE)
                    : LocalStages.runAll(plan, Limits.NONE));
          }

          @Override
          public Limits limits() {
            return Limits.NONE;
          }
        };
    Schemas schemas = new TimelineTables(rig.timeline(), _ -> null);
    return runner.run(planned(select).resolve(schemas, runner), false).join();
  }

  private JobPlan planned(String select) {
    var query =
        new SqlQuery("REPLACE INTO t OVERWRITE ALL " + select, List.of(), SqlQuery.DEFAULT_ZONE, 0);
    return SqlPlanner.planReplace(query, rig.timeline(), QueryMemory.UNCOUNTED).rows();
  }
}
