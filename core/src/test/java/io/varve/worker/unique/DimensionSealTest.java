package io.varve.worker.unique;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.cluster.ErasedRows;
import io.varve.cluster.api.JobRequest;
import io.varve.known.KnownBug;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.schema.Transform;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.timeline.Inbox;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.worker.Rig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Simulates a dimension table with two sealers, jobs, lost workers and lost replies, and compares
 * it after each step with a map that follows the log.
 */
final class DimensionSealTest {
  private static final TableSchema SCHEMA =
      new TableSchema(
              TimeSpec.none(TimeSpec.Format.ISO),
              List.of(
                  Column.TIME,
                  new Column("k", ColumnType.LONG),
                  new Column("part", ColumnType.STRING),
                  new Column("v", ColumnType.LONG)),
              Granularity.DAY,
              List.of("k"),
              List.of(),
              null)
          .uniqueBy(List.of("k", "part"));

  /** It does not commute with an append, so the order of the two shows. */
  private static final String UPDATE = "UPDATE t SET v = -v WHERE k % 2 = 0";

  private static final String DELETE = "DELETE FROM t WHERE k % 3 = 0";

  private record Key(long k, String part) {}

  private final Rig rig;
  private final List<Rig.Worker> workers = new ArrayList<>();
  private final List<SealScheduler> sealers = new ArrayList<>();
  private final Map<Key, Long> model = new HashMap<>();
  private final NavigableMap<Long, Map<Key, Long>> unsealed = new TreeMap<>();
  private final Map<Long, String> jobs = new TreeMap<>();
  private long value;

  DimensionSealTest(@TempDir Path scratch) {
    rig = new Rig(scratch);
    rig.done(new Command.DropTable(1, Rig.TABLE));
    rig.define(SCHEMA);
    rig.addStores(1);
    startWorker();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void theLastRowWinsWhateverRacesWithItsSeal(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    rig.readTime = Duration.ofMillis(20);
    rig.losesReply = command -> command instanceof Command.Seal && random.nextInt(5) == 0;
    startWorker();
    for (int step = 0; step < 80; step++) {
      int roll = random.nextInt(20);
      if (roll < 14) {
        append(random, random.nextBoolean() ? 5 : 900);
      } else if (roll < 18) {
        submit(roll < 17 ? UPDATE : DELETE);
      } else if (roll == 18) {
        // Its sealer goes on, as that of a paused process would.
        rig.apply(new Command.CloseSession(workers.remove(random.nextInt(2)).id()));
        startWorker();
      }
      runFor(random.nextInt(300));
    }
    runFor(20_000);
    assertThat(unsealed).isEmpty();
    assertThat(jobs).isEmpty();
    assertThat(model).hasSizeGreaterThan(500);
  }

  @Test
  void aJobWhoseWorkerIsLostGoesOnThoughASealWaitsForIt() {
    Random random = new Random(1);
    append(random, 50);
    runFor(1_000);
    rig.heavyStep = Duration.ofSeconds(1);
    long job = submit(UPDATE);
    runFor(500);
    append(random, 50);
    runFor(500);
    assertThat(table().inbox().reserved()).isNotNull();

    rig.apply(new Command.CloseSession(workers.removeFirst().id()));
    startWorker();
    runFor(60_000);

    assertThat(rig.timeline().job(job).attempts()).isEqualTo(2);
    assertThat(unsealed).isEmpty();
  }

  @Test
  void aCorrectionCanBeUndoneUntilTheTableTakesARow() {
    append(new Random(1), 50);
    runFor(1_000);
    Map<Key, Long> before = visible();
    long first = rig.await(submit(UPDATE)).commit();
    assertThat(visible()).isNotEqualTo(before);
    assertThat(rig.await(rig.done(undo(first))).state()).isEqualTo(Job.State.SUCCEEDED);
    assertThat(visible()).isEqualTo(before);

    jobs.clear();
    long second = rig.await(submit(UPDATE)).commit();
    append(new Random(2), 50);
    runFor(1_000);
    assertThat(rig.apply(undo(second)).toString()).contains("has taken rows since");
  }

  /** N2901. */
  @Test
  void aFinalDeleteKeepsOutItsRowsButNotTheirKeys() {
    RowBatch erased = append(new Random(1), 1).getLast();
    runFor(1_000);
    rig.await(submit(UPDATE));
    rig.await(submit(UPDATE));
    rig.await(submit("DELETE FROM t", JobSpec.Mode.FINAL));
    RowBatch later = append(new Random(1), 1).getLast();

    assertThat(ErasedRows.of(table()).dropFrom(erased).rows()).isZero();
    assertThat(ErasedRows.of(table()).dropFrom(later).rows()).isOne();
  }

  @Test
  @KnownBug(id = "N4216", failsWith = "the erased key's earlier row")
  void anOldFileDoesNotBringAnErasedKeyBack() {
    RowBatch earlier = append(new Random(1), 1).getLast();
    runFor(1_000);
    append(new Random(1), 1);
    runFor(1_000);
    rig.await(submit("DELETE FROM t", JobSpec.Mode.FINAL));

    assertThat(ErasedRows.of(table()).judge(earlier, (_, _) -> false).keptOf(earlier).rows())
        .as("the erased key's earlier row")
        .isZero();
  }

  /** N4450. */
  @Test
  void aSparedKeyThatReturnsToAnEarlierRowIsRefusedAndNotDropped() {
    RowBatch earlier = append(new Random(1), 1).getLast();
    runFor(1_000);
    rig.await(submit("UPDATE t SET v = -1"));
    rig.await(submit("DELETE FROM t WHERE v >= 0", JobSpec.Mode.FINAL));

    ErasedRows.Verdict verdict = ErasedRows.of(table()).judge(earlier, (_, _) -> false);
    assertThat(verdict.erased().cardinality()).isZero();
    assertThat(verdict.doubtful().cardinality()).isOne();
  }

  /** N3000. */
  @ParameterizedTest
  @ValueSource(strings = {UPDATE, "DELETE FROM t"})
  void noOlderRecordBringsAnEarlierRowOfAnErasedKeyBack(String statement) {
    RowBatch earlier = append(new Random(1), 1).getLast();
    runFor(1_000);
    append(new Random(1), 1);
    runFor(1_000);
    rig.await(submit(statement, JobSpec.Mode.FINAL));
    ErasedRows erased = ErasedRows.of(table());

    assertThat(erased.judge(earlier, (_, _) -> true).keptOf(earlier).rows()).isZero();
    assertThat(erased.judge(earlier, (_, _) -> false).keptOf(earlier).rows()).isOne();
    RowBatch others = append(new Random(2), 50).getLast();
    assertThat(erased.judge(others, (_, _) -> true).erased().stream())
        .allMatch(row -> others.get(1, row) == 0);
  }

  @Test
  void aFinalUpdateThatOnlyRewritesFilesKeepsNoRecordOut() {
    append(new Random(1), 5);
    runFor(1_000);

    assertThat(rig.await(submit("UPDATE t SET v = v", JobSpec.Mode.FINAL)).error()).isNull();
    assertThat(table().tombstones()).isEmpty();
  }

  @Test
  void aDerivedColumnCannotReadATime() {
    var hour = new Transform.Derived("v", "HOUR(__time)");
    TableSchema derived = SCHEMA.transformedBy(Transform.of(List.of(), List.of(hour), null));

    assertThatThrownBy(() -> SqlPlanner.planTransform(derived))
        .hasMessageContaining("__time not found");
  }

  private static Command undo(long commit) {
    return new Command.Undo(-commit, Rig.TABLE, commit, null, false);
  }

  private void startWorker() {
    workers.add(rig.startWorker());
    sealers.add(new SealScheduler(workers.getLast().context, null));
  }

  private long submit(String sql) {
    return submit(sql, JobSpec.Mode.COMMIT);
  }

  private long submit(String sql, JobSpec.Mode mode) {
    var spec =
        new JobSpec(
            Rig.TABLE,
            Interval.ALL,
            new JobRequest(new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0), false, true)
                .toJson(),
            null,
            sql.startsWith("UPDATE") ? JobSpec.Kind.UPDATE : JobSpec.Kind.DELETE,
            mode,
            null,
            null,
            null,
            List.of());
    long job = rig.done(new Command.SubmitJob(1_000 + rig.timeline().commit(), spec));
    jobs.put(job, sql);
    return job;
  }

  /** As two segments, in which keys repeat. */
  private List<RowBatch> append(Random random, int count) {
    Map<Key, Long> last = new HashMap<>();
    List<RowBatch> segments = new ArrayList<>();
    while (segments.size() < 2) {
      var rows = new RowBatchBuilder(SCHEMA.types());
      for (int i = 0; i < count; i++) {
        var key = new Key(random.nextInt(count), random.nextBoolean() ? "a" : "b");
        rows.putLong(0, 0);
        rows.putLong(1, key.k);
        rows.putString(2, key.part);
        rows.putLong(3, ++value * 7919 % 100_003);
        rows.endRow();
        last.put(key, value * 7919 % 100_003);
      }
      segments.add(rows.build());
    }
    rig.append(segments);
    unsealed.put(table().inbox().waiting().getLast().commit(), last);
    return segments;
  }

  /** A step is too short for both a seal and a job to begin and commit in it. */
  private void runFor(int millis) {
    for (int passed = 0; passed < millis; passed += 5) {
      sealers.forEach(sealer -> sealer.onTimeline(rig.timeline()));
      rig.loop.run(5);
      boolean corrected = followJobs();
      if (followSeals() || corrected) {
        assertThat(visible()).isEqualTo(model);
      }
    }
  }

  private boolean followJobs() {
    List<Long> ended =
        jobs.keySet().stream().filter(id -> rig.timeline().job(id).finished()).toList();
    for (long id : ended) {
      assertThat(rig.timeline().job(id).error()).isNull();
      if (jobs.remove(id).equals(UPDATE)) {
        model.replaceAll((key, v) -> key.k % 2 == 0 ? -v : v);
      } else {
        model.keySet().removeIf(key -> key.k % 3 == 0);
      }
    }
    return !ended.isEmpty();
  }

  private boolean followSeals() {
    List<Inbox.Append> waiting = table().inbox().waiting();
    Map<Long, Map<Key, Long>> sealed =
        unsealed.headMap(waiting.isEmpty() ? Long.MAX_VALUE : waiting.getFirst().commit());
    boolean any = !sealed.isEmpty();
    sealed.values().forEach(model::putAll);
    sealed.clear();
    return any;
  }

  private TableView table() {
    return rig.timeline().requireTable(Rig.TABLE);
  }

  private Map<Key, Long> visible() {
    Map<Key, Long> rows = new HashMap<>();
    RowBatch all = rig.entries().isEmpty() ? RowBatch.empty(SCHEMA.types()) : rig.visible();
    for (int row = 0; row < all.rows(); row++) {
      assertThat(rows.put(new Key(all.get(1, row), (String) all.value(2, row)), all.get(3, row)))
          .isNull();
    }
    return rows;
  }
}
