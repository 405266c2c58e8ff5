package io.varve.worker.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.base.Suspects;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.cluster.api.BackfillRequest;
import io.varve.cluster.api.ExportRequest;
import io.varve.input.BackfillGuards;
import io.varve.input.DataFiles;
import io.varve.known.KnownBug;
import io.varve.objects.LakeFolder;
import io.varve.objects.MemoryLake;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import io.varve.worker.Rig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LakeJobsTest {
  private static final TableSchema SCHEMA = SampleRows.schema(List.of("key"));
  private static final BackfillGuards.Allowed NO_LOSS = new BackfillGuards.Allowed(false, Set.of());

  private Rig rig;
  private MemoryLake.Folder folder;
  private long requests;

  @BeforeEach
  void startTwoWorkers(@TempDir Path scratch) {
    rig = new Rig(scratch);
    folder = rig.lake.open("lake");
    rig.startWorker();
    rig.startWorker();
  }

  @Test
  void anExportIsReadBackAsTheSameRowsWithBothWorkersAtWork() {
    fill();
    succeeds(export("SELECT * FROM t", null));
    List<String> exported = SampleRows.bag(rig.visible());
    rig.append(10, 0);

    succeeds(backfill(true, NO_LOSS));

    assertThat(SampleRows.bag(rig.visible())).isEqualTo(exported);
    assertThat(rig.sharedPieces)
        .extracting(piece -> piece.job().kind())
        .contains(JobSpec.Kind.EXPORT, JobSpec.Kind.BACKFILL);
    assertThat(folder.drafts()).isEmpty();
  }

  @Test
  void anExportRunsItsSubqueriesOnOneWorker() {
    fill();
    long job =
        export("SELECT * FROM t WHERE amount > (SELECT APPROX_QUANTILE(amount, 0.5) FROM t)", null);
    // It is planned on a thread of its own, which virtual time does not wait for.
    while (!rig.timeline().job(job).finished()) {
      rig.loop.run(10);
      LockSupport.parkNanos(100_000);
    }
    succeeds(job);

    assertThat(folder.parquet(SCHEMA)).hasSizeGreaterThan(1);
    assertThat(rig.sharedPieces).isEmpty();
  }

  @Test
  void piecesWhoseAnswersAreLostCountOnce() {
    fill();
    rig.mute = _ -> true;

    succeeds(export("SELECT * FROM t", null));
    succeeds(backfill(true, NO_LOSS));

    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
    assertThat(folder.drafts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "draft part-00001",
        "draft manifest",
        "publish part-00001",
        "publish _SUCCESS",
        "publish manifest"
      })
  void aWorkerThatGoesOnAfterItsSessionLeavesTheFirstCommitsRowsOnce(String step) {
    fill();
    List<String> before = SampleRows.bag(rig.visible());
    long job = export("SELECT * FROM t", null);
    once(
        step,
        () -> {
          rig.done(new Command.CloseSession(rig.timeline().job(job).session()));
          rig.append(10, 0);
        });

    assertThat(succeeds(job).attempts()).isGreaterThan(1);
    rig.loop.run(5_000);

    assertThat(SampleRows.bag(RowBatch.concat(folder.parquet(SCHEMA)))).isEqualTo(before);
    assertThat(Mappers.JSON.readTree(folder.get(DataFiles.MANIFEST)).get("rows").asInt())
        .isEqualTo(before.size());
  }

  @ParameterizedTest
  @EnumSource(names = {"FORBIDDEN", "UNAVAILABLE"})
  void anExportWhoseManifestIsRefusedLeavesNothing(ErrorCode code) {
    fill();
    rig.lake.before =
        step -> {
          if (step.startsWith("publish manifest")) {
            throw new VarveException(code, "refused");
          }
        };

    assertLeavesNothing(export("SELECT * FROM t", null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"draft part", "publish part", "publish _SUCCESS", "publish manifest"})
  void norDoesOneThatIsCancelled(String step) {
    fill();
    long job = export("SELECT * FROM t", null);
    once(step, () -> rig.done(new Command.CancelJob(job)));

    assertLeavesNothing(job);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOneThatIsBlamedForAWorkersDeath(boolean blameComesFirst) {
    fill();
    long job = export("SELECT * FROM t", null);
    once(
        "publish _SUCCESS",
        () -> {
          List<String> names =
              rig.suspects()
                  .flatMap(each -> each.sample().stream())
                  .map(Suspects.Suspect::name)
                  .toList();
          Runnable blame =
              () ->
                  rig.suspects()
                      .forEach(each -> each.blame(names, "worker-9", Suspects.BLAMED_FOR));
          rig.heavyStep = Duration.ofSeconds(1);
          rig.loop.schedule(Duration.ofMillis(blameComesFirst ? 0 : 500), blame);
          rig.done(new Command.CloseSession(rig.timeline().job(job).session()));
        });

    assertLeavesNothing(job);
    assertThat(rig.timeline().job(job).error())
        .contains("worker-9 ran out of memory", "job " + job);
    assertThat(rig.timeline().job(job).attempts()).isEqualTo(2);
    rig.loop.run(10_000);
    assertThat(rig.suspects()).allSatisfy(each -> assertThat(each.sample()).isEmpty());
    succeeds(export("SELECT * FROM t", null));
  }

  @Test
  void norOneThatIsCancelledBetweenItsAttempts() {
    fill();
    long job = export("SELECT * FROM t", null);
    once(
        "publish manifest",
        () -> {
          rig.loop.schedule(Duration.ofMillis(1), () -> rig.done(new Command.CancelJob(job)));
          throw new VarveException(ErrorCode.UNAVAILABLE, "not now");
        });

    assertLeavesNothing(job);
  }

  @Test
  void norOneWhoseWorkerIsLostBeforeItHasCleanedUp() {
    fill();
    long job = export("SELECT * FROM t", null);
    once("publish _SUCCESS", () -> rig.done(new Command.CancelJob(job)));
    rig.lake.afterDelete =
        _ -> {
          rig.lake.afterDelete = _ -> {};
          throw new VarveException(ErrorCode.FORBIDDEN, "it gets no further");
        };
    rig.await(job);
    rig.loop.run(1_000);
    assertThat(folder.list(10)).isNotEmpty();

    rig.done(new Command.CloseSession(rig.timeline().job(job).session()));

    assertLeavesNothing(job);
  }

  /** A delete may arrive again, long after the retry that was answered. */
  @Test
  void aLaterAttemptAddsTheManifestAndDeletesNothing() {
    fill();
    List<String> deleted = new ArrayList<>();
    rig.lake.afterDelete = deleted::add;
    once(
        "publish manifest",
        () -> {
          throw new VarveException(ErrorCode.UNAVAILABLE, "not now");
        });

    assertThat(succeeds(export("SELECT * FROM t", null)).attempts()).isEqualTo(2);

    assertThat(deleted).isEmpty();
    var manifest = Mappers.JSON.readTree(folder.get(DataFiles.MANIFEST));
    assertThat(manifest.get("rows").asInt()).isEqualTo(SampleRows.bag(rig.visible()).size());
    assertThat(manifest.get("files")).hasSize(folder.parquet(SCHEMA).size());
    assertThat(folder.drafts()).isEmpty();
  }

  @Test
  void aCleanUpDeletesNoMarkerThatItsExportDidNotWrite() {
    fill();
    List<String> deleted = new ArrayList<>();
    rig.lake.afterDelete = deleted::add;
    once(
        "publish _SUCCESS",
        () -> {
          throw new VarveException(ErrorCode.FORBIDDEN, "refused");
        });

    assertLeavesNothing(export("SELECT * FROM t", null));

    assertThat(deleted).doesNotContain("_SUCCESS", DataFiles.MANIFEST);
  }

  @Test
  void aSlowCleanUpSparesTheMarkersOfTheNextExport() {
    fill();
    long job = export("SELECT * FROM t", null);
    once("publish manifest", () -> rig.done(new Command.CancelJob(job)));
    rig.lake.afterDelete =
        _ -> {
          rig.lake.afterDelete = _ -> {};
          folder.list(100).forEach(file -> folder.delete(file.name()));
          put("_SUCCESS", "");
        };

    rig.await(job);
    rig.loop.run(1_000);

    assertThat(folder.list(10)).extracting(LakeFolder.Version::name).containsExactly("_SUCCESS");
  }

  @Test
  void aHelperThatWakesAfterTheExportLeavesNoDraft() {
    fill();
    long job = export("SELECT * FROM t", null);
    List<String> late = new ArrayList<>();
    rig.lake.before =
        step -> {
          String holders = "-" + rig.timeline().job(job).session() + ".zstd.parquet";
          if (late.isEmpty() && step.startsWith("draft part") && !step.endsWith(holders)) {
            late.add(step);
            rig.loop.run(10_000);
            assertThat(rig.timeline().job(job).finished()).isTrue();
          }
        };
    rig.loop.run(20_000);
    succeeds(job);
    assertThat(late).isNotEmpty();
    assertThat(folder.drafts()).isEmpty();
  }

  @Test
  @KnownBug(id = "B22", failsWith = "Expecting empty but was.*part-")
  void aCancelledExportLeavesNothingThoughAllWorkersWereLost(@TempDir Path scratch) {
    fill();
    long job = export("SELECT * FROM t", null);
    Rig later = new Rig(scratch);
    once(
        "publish _SUCCESS",
        () -> {
          rig.log.stream().skip(later.log.size()).forEach(later::apply);
          folder.list(100).forEach(file -> later.lake.open("lake").put(file.name(), new byte[1]));
        });
    succeeds(job);
    rig = later;
    folder = later.lake.open("lake");
    rig.done(new Command.CancelJob(job));
    rig.startWorker();
    rig.startWorker();
    assertLeavesNothing(job);
  }

  private void assertLeavesNothing(long job) {
    assertThat(rig.await(job).state()).isEqualTo(Job.State.FAILED);
    rig.loop.run(1_000);
    assertThat(folder.list(10)).isEmpty();
    assertThat(folder.drafts()).isEmpty();
  }

  @Test
  void aRestoredClusterLeavesTheFolderOfAnEarlierExportAlone() {
    fill();
    long job = export("SELECT * FROM t", null);
    CatalogImage backup = rig.image();
    succeeds(job);
    List<LakeFolder.Version> finished = folder.list(100);

    rig.restore(backup);
    rig.startWorker();

    Job again = rig.await(job);
    rig.loop.run(5_000);
    assertThat(folder.list(100)).isEqualTo(finished);
    assertThat(again.error()).contains("restored or copied");
  }

  @Test
  void readersExportsHoldUpNoCorrectionAndHaveATimeLimit() {
    fill();
    rig.readerStep = Duration.ofHours(1);
    List<Long> exports = IntStream.range(0, 12).mapToObj(n -> exportBy("reader " + n)).toList();
    rig.loop.run(3_000);

    succeeds(rig.submit(Interval.ALL, "REPLACE INTO t OVERWRITE ALL SELECT DISTINCT * FROM t"));

    assertThat(exports)
        .map(rig.timeline()::job)
        .filteredOn(job -> job.state() == Job.State.RUNNING)
        .hasSize(2);
    rig.loop.run(ReaderLane.USUAL_TIME_LIMIT.toMillis());
    assertThat(rig.timeline().job(exports.getFirst()).error()).contains("can run for 600 s");
  }

  private long exportBy(String reader) {
    var query = new SqlQuery("SELECT DISTINCT * FROM t", List.of(), SqlQuery.DEFAULT_ZONE, 0);
    String request = Mappers.JSON.writeValueAsString(new ExportRequest("r", reader, query, null));
    var spec =
        new JobSpec(
            Rig.TABLE,
            Interval.NONE,
            request,
            null,
            JobSpec.Kind.EXPORT,
            JobSpec.Mode.COMMIT,
            null,
            null,
            reader,
            List.of(Rig.TABLE));
    return rig.done(new Command.SubmitJob(++requests, spec.byAReaderWith(1)));
  }

  @Test
  void twoExportsNeverShareAFolder() {
    fill();
    long one = export("SELECT * FROM t", null);
    long other = export("SELECT * FROM t", null);

    long succeeded =
        Stream.of(rig.await(one), rig.await(other))
            .filter(job -> job.state() == Job.State.SUCCEEDED)
            .count();

    assertThat(succeeded).isLessThan(2);
    assertThat(folder.parquet(SCHEMA).stream().mapToLong(RowBatch::rows).sum())
        .isEqualTo(succeeded * rig.visible().rows());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM t",
        "SELECT * FROM t ORDER BY amount",
        "SELECT __time, flag FROM t GROUP BY 1, 2",
        "SELECT __time, flag, COUNT(*) OVER (PARTITION BY amount) AS n FROM t"
      })
  void aTenantExportsOnlyItsRows(String sql) {
    fill();

    succeeds(export(sql, new Tenant("acme", Map.of("t", "flag = TRUE"))));

    assertThat(SampleRows.cells(RowBatch.concat(folder.parquet(SCHEMA))))
        .extracting(row -> row.get(SCHEMA.indexOf("flag")))
        .containsOnly(true);
  }

  @Test
  void foldersFillTheColumnsThatRowsLeaveEmpty() {
    put("key=7/text=a%2Fb%20%C3%BC+/day=1/a.csv", "ts,amount\n1,5\n2,6");
    put(
        "key=__HIVE_DEFAULT_PARTITION__/text=NULL/b.json",
        "{\"ts\": 3}\n{\"ts\": 4, \"text\": \"own\"}");

    succeeds(backfill(false, NO_LOSS));

    assertThat(SampleRows.cells(rig.visible()))
        .extracting(row -> row.get(1) + " " + row.get(2))
        .containsExactlyInAnyOrder("7 a/b ü+", "7 a/b ü+", "null NULL", "null own");
  }

  @Test
  void aBadRowFailsTheJobWithItsPlace() {
    put("a.csv", "ts,amount\n1,5");
    put("b.csv", "ts,amount\n1,5\n2,five");

    assertThat(rig.await(backfill(false, NO_LOSS)).error())
        .startsWith("lake/b.csv: Bad row on line 3: column 'amount'");
    assertThat(rig.entries()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "b.csv"})
  void aFileThatChangesBeforeOrAfterItIsReadFailsTheJob(String name) {
    put("a.csv", "ts\n1");
    put("b.csv", "ts\n2");
    once("read b.csv", () -> put(name, "ts\n3"));

    assertThat(rig.await(backfill(false, NO_LOSS)).error())
        .startsWith("lake/" + name + ": it was changed");
    assertThat(rig.entries()).isEmpty();
  }

  @Test
  void aLaterAttemptReadsTheSameFilesAndCarriesWhatCameSinceTheFirst() {
    put("a.csv", "ts\n1");
    long job = backfill(false, NO_LOSS);
    once(
        "read a.csv",
        () -> {
          rig.done(new Command.CloseSession(rig.timeline().job(job).session()));
          put("b.csv", "ts\n2");
          rig.append(10, 0);
        });

    assertThat(succeeds(job).attempts()).isEqualTo(2);
    assertThat(rig.visible().rows()).isEqualTo(11);
  }

  @Test
  void oneForAnEmptyIntervalKeepsWhatComesWhileItWaits() {
    put("a.csv", "ts\n1");
    long lock =
        rig.done(
            new Command.LockReplace(-1, Rig.TABLE, Rig.hours(1, 2), null, Duration.ofHours(1)));
    long job = backfill(false, NO_LOSS);
    rig.append(10, 0);
    rig.done(new Command.AbortReplace(lock, "given up", false));

    assertThat(succeeds(job).carried()).isEqualTo(1);
    assertThat(rig.visible().rows()).isEqualTo(11);
  }

  @Test
  void theGuardsJudgeTheRowsThatTheLockHides() {
    rig.append(100, 0);
    put("a.csv", "ts,key,text,real,flag,wide\n1,1,a,1,true,1");
    put("b.csv", "ts");

    assertThat(rig.await(backfill(false, NO_LOSS)).error()).contains("already has 100 rows");
    assertThat(rig.await(backfill(true, NO_LOSS)).error()).contains("lake/b.csv holds no rows");
    assertThat(rig.await(backfill(true, new BackfillGuards.Allowed(true, Set.of()))).error())
        .contains("lake/a.csv has no column amount");
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();

    succeeds(backfill(true, new BackfillGuards.Allowed(true, Set.of("amount"))));
  }

  @Test
  void anExportKeepsItsTimeBesideAColumnThatIsNamedLikeTheTimeField() {
    put("a.csv", "ts,amount\n7,5");
    succeeds(backfill(false, NO_LOSS));
    folder.delete("a.csv");
    succeeds(export("SELECT __time, amount AS ts FROM t", null));
    TableSchema sent =
        new TableSchema(
            SCHEMA.time(),
            List.of(
                Column.TIME,
                new Column("ts", ColumnType.LONG).readFrom(new InputField("$.sent.ts", false))),
            SCHEMA.segmentGranularity(),
            List.of(),
            List.of(),
            null);

    assertThat(SampleRows.cells(RowBatch.concat(folder.parquet(sent)))).hasToString("[[7, 5]]");
  }

  private void fill() {
    Random random = new Random(1);
    rig.append(
        IntStream.range(0, 8)
            .mapToObj(hour -> finite(SampleRows.random(random, 2_500, hour * SampleRows.HOUR)))
            .toList());
    rig.loop.run(100);
  }

  /** No input may hold NaN or an infinity. */
  private static RowBatch finite(RowBatch rows) {
    long[] reals = rows.column(SCHEMA.indexOf("real")).values();
    Arrays.setAll(
        reals, row -> Double.isFinite(Double.longBitsToDouble(reals[row])) ? reals[row] : 0);
    return rows;
  }

  private void put(String name, String text) {
    folder.put(name, text.getBytes(UTF_8));
  }

  private void once(String step, Runnable mishap) {
    rig.lake.before =
        next -> {
          if (next.startsWith(step)) {
            rig.lake.before = _ -> {};
            mishap.run();
          }
        };
  }

  private Job succeeds(long id) {
    Job job = rig.await(id);
    assertThat(job.state()).as("%s", job).isEqualTo(Job.State.SUCCEEDED);
    return job;
  }

  private long export(String sql, @Nullable Tenant tenant) {
    return submit(
        JobSpec.Kind.EXPORT,
        Interval.NONE,
        new ExportRequest(
            "e" + requests,
            "lake",
            new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0),
            tenant));
  }

  private long backfill(boolean overwrite, BackfillGuards.Allowed allowed) {
    return submit(
        JobSpec.Kind.BACKFILL,
        Rig.hours(0, 8),
        new BackfillRequest(
            "lake", DataFiles.in(rig.lake, "lake").files(), 0, overwrite, null, allowed, false));
  }

  private long submit(JobSpec.Kind kind, Interval interval, Record request) {
    var spec =
        new JobSpec(
            Rig.TABLE,
            interval,
            Mappers.JSON.writeValueAsString(request),
            null,
            kind,
            JobSpec.Mode.COMMIT,
            null,
            null,
            null,
            List.of(Rig.TABLE));
    return rig.done(new Command.SubmitJob(++requests, spec));
  }
}
