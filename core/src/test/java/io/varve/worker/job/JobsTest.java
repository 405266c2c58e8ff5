package io.varve.worker.job;

import static io.varve.segment.SampleRows.HOUR;
import static io.varve.segment.SampleRows.bag;
import static io.varve.segment.SampleRows.cells;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.cluster.FileCheck;
import io.varve.cluster.metadata.MetaApi;
import io.varve.query.exec.Limits;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.command.Command;
import io.varve.worker.Rig;
import io.varve.worker.env.Run;
import io.varve.worker.env.WorkerContext;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JobsTest {
  private static final int AMOUNT = 5;
  private static final String FIRST_TWO_HOURS =
      "__time >= TIMESTAMP '1970-01-01 00:00:00' AND __time < TIMESTAMP '1970-01-01 02:00:00'";

  private static final String MOST_ROWS = FIRST_TWO_HOURS + " AND amount <> 7";

  /** NaN and infinity are keys like any other, but no job may store them. They get stand-ins. */
  private static final String STORABLE_REAL =
      "CASE WHEN \"real\" > 1e300 * 1e300 THEN 3000 WHEN \"real\" > 1e300 THEN 2000 ELSE \"real\" END AS \"real\"";

  @TempDir Path scratch;
  private Rig rig;

  @BeforeEach
  void setUp() {
    rig = new Rig(scratch);
    for (int i = 0; i < 3; i++) {
      rig.append(2500, 0, 1, 2);
    }
  }

  private Job replace(String select) {
    rig.startWorker();
    return rig.await(submit(select));
  }

  private long submit(String select) {
    return rig.submit(
        Rig.hours(0, 2), "REPLACE INTO t OVERWRITE WHERE " + FIRST_TWO_HOURS + " " + select);
  }

  private static String select(String time, String amount) {
    return "SELECT %s AS __time, \"key\", \"text\", \"real\", flag, %s AS amount, wide, unset FROM t WHERE %s"
        .formatted(time, amount, FIRST_TWO_HOURS);
  }

  private void assertAmountsRaisedOnce() {
    List<List<Object>> expected = cells(RowBatch.concat(rig.appended));
    for (List<Object> row : expected) {
      if ((Long) row.getFirst() < 2 * HOUR && row.get(AMOUNT) instanceof Long amount) {
        row.set(AMOUNT, amount + 1);
      }
    }
    assertVisible(expected);
  }

  private void assertVisible(List<List<Object>> expected) {
    assertThat(bag(rig.visible()))
        .isEqualTo(expected.stream().map(List::toString).sorted().toList());
  }

  @Test
  void aCompactionKeepsItsRowsCarriesLaterOnesAndReportsProgress() {
    rig.heavyStep = Duration.ofMillis(500);
    long job = rig.submit(Rig.hours(0, 2), null);
    rig.startWorker();
    rig.loop.run(1500);
    rig.append(10, 0, 1);
    Job finished = rig.await(job);
    assertThat(finished.state()).isEqualTo(Job.State.SUCCEEDED);
    assertThat(rig.bucket(0).version()).isEqualTo(finished.lock());
    assertThat(rig.bucket(2).version()).isZero();
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
    assertThat(rig.logged(Command.ReportProgress.class))
        .extracting(Command.ReportProgress::fraction)
        .isSorted()
        .anyMatch(share -> share > 0 && share < 1);
  }

  @Test
  void scratchFilesThatGoBadFailAnAttemptAndReachNoOutput() throws IOException {
    rig.append(20_000, 0);
    rig.heavyStep = Duration.ofMillis(500);
    long job = rig.submit(Rig.hours(0, 1), null);
    rig.startWorker();
    List<File> files;
    do {
      rig.loop.run(100);
      files = rig.scratchFiles().stream().filter(file -> file.length() > 200_000).toList();
    } while (files.isEmpty());

    for (File file : files) {
      Files.write(file.toPath(), new byte[(int) file.length()]);
    }

    Job finished = rig.await(job);
    assertThat(finished.state()).isEqualTo(Job.State.SUCCEEDED);
    assertThat(finished.attempts()).isEqualTo(2);
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
  }

  @Test
  void aJobsOutputNeedsNoFurtherCompaction() {
    assertThat(replace(select("__time", "amount + 1")).state()).isEqualTo(Job.State.SUCCEEDED);
    List<Entry> output = rig.bucket(0).committed();
    rig.loop.run(600_000);
    assertThat(rig.bucket(0).committed()).isEqualTo(output);
    assertAmountsRaisedOnce();
    assertThat(rig.scratchFiles()).isEmpty();
  }

  @Test
  void withSeveralWorkersALargeBucketIsWrittenSlotBySlotAndLeftSo() {
    rig.startWorker();
    assertThat(replace(select("__time", "amount + 1")).state()).isEqualTo(Job.State.SUCCEEDED);
    List<Entry> output = rig.bucket(0).committed();

    rig.loop.run(600_000);

    assertThat(output).allMatch(entry -> Run.groupsOf(entry, Slots.COUNT) == 1);
    assertThat(rig.bucket(0).committed()).isEqualTo(output);
    assertAmountsRaisedOnce();
  }

  @Test
  void rowsMayMoveBetweenBuckets() {
    Job job =
        replace(select("MILLIS_TO_TIMESTAMP(7199999 - TIMESTAMP_TO_MILLIS(__time))", "amount"));
    assertThat(job.error()).isNull();
    List<List<Object>> expected = cells(RowBatch.concat(rig.appended));
    expected.stream()
        .filter(row -> (Long) row.getFirst() < 2 * HOUR)
        .forEach(row -> row.set(0, 2 * HOUR - 1 - (Long) row.getFirst()));
    assertVisible(expected);
  }

  @Test
  void aRowOutsideTheIntervalFailsTheJobAtOnceAndChangesNothing() {
    Job job =
        replace(select("MILLIS_TO_TIMESTAMP(TIMESTAMP_TO_MILLIS(__time) + 600000)", "amount"));
    assertThat(job.state()).isEqualTo(Job.State.FAILED);
    assertThat(job.attempts()).isOne();
    assertThat(job.error()).contains("outside the interval");
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
  }

  @Test
  void aColumnThatWasAddedWhileAJobWaitedIsNotEmptied() {
    String all = select("__time", "amount");
    rig.startWorker();
    Job job =
        rig.await(
            rig.submit(Interval.ALL, "REPLACE INTO t OVERWRITE ALL " + all.replace(", wide", "")));
    assertThat(job.error()).contains("[wide] were added");
    assertThat(rig.holdsExactlyWhatWasAppended()).isTrue();
    assertThat(replace(all.replace(", unset", "")).state()).isEqualTo(Job.State.SUCCEEDED);
  }

  @Test
  void aQueryWithNoRowsEmptiesItsHours() {
    assertThat(replace(select("__time", "amount") + " AND amount < -5000").state())
        .isEqualTo(Job.State.SUCCEEDED);
    assertThat(rig.visible().rows()).isEqualTo(7500);
    assertThat(rig.visible().min(0)).isGreaterThanOrEqualTo(2 * HOUR);
  }

  @Test
  @Timeout(120)
  void aSubqueryIsRunOnceHoweverManyWorkersThereAre() throws InterruptedException {
    rig.startWorker();
    rig.startWorker();
    long job =
        submit(
            select(
                "__time",
                "(SELECT CAST(APPROX_QUANTILE(TIMESTAMP_TO_MILLIS(__time), 0.5) AS BIGINT) FROM t)"));
    // A real thread waits for subqueries, so virtual time may not run ahead.
    while (!rig.timeline().job(job).finished()) {
      rig.loop.run(10);
      Thread.sleep(1);
    }

    assertThat(rig.timeline().job(job).error()).isNull();
    assertThat(rig.sharedPieces).as("pieces for which a helper would run it again").isEmpty();
    assertThat(
            cells(rig.visible()).stream()
                .filter(row -> (Long) row.getFirst() < 2 * HOUR)
                .map(row -> row.get(AMOUNT))
                .distinct())
        .hasSize(1);
  }

  @Test
  void aQueryMayGroup() {
    String nulls =
        "0 AS \"key\", '' AS \"text\", 0e0 AS \"real\", TRUE AS flag, 0 AS wide, '' AS unset";
    Job job =
        replace(
            "SELECT TIME_FLOOR(__time, 'PT1H') AS __time, COUNT(*) AS amount, "
                + nulls
                + " FROM t WHERE "
                + FIRST_TWO_HOURS
                + " GROUP BY 1");
    assertThat(job.error()).isNull();
    assertThat(cells(rig.open(rig.bucket(1).committed().getFirst()).toBatch()))
        .singleElement()
        .satisfies(row -> assertThat(row.get(AMOUNT)).isEqualTo(7500L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          __time                      | "key", "text", "real"
          TIME_FLOOR(__time, 'PT10M') | "key", "text", "real"
          TIME_FLOOR(__time, 'PT2H')  | "key", "text", "real", amount
          TIME_FLOOR(__time, 'PT8M')  | "text", "real", flag, amount
          TIME_FLOOR(__time, 'PT1H')  | "text", "real", amount
          MIN(__time)                 | "key", amount
          MIN(__time)                 | "text", amount
          """)
  void groupsComeOutTheSameHoweverLittleMemoryAndDiskThereIs(String time, String keys) {
    rig.append(List.copyOf(rig.appended.subList(0, 2)));
    String emptied =
        Stream.of("\"key\"", "\"text\"", "\"real\"", "flag", "amount", "unset")
            .filter(name -> !keys.contains(name))
            .map(name -> "NULL AS " + name)
            .collect(Collectors.joining(", "));
    String select =
        "SELECT %s AS __time, %s, %s, COUNT(*) AS wide FROM t WHERE %s GROUP BY %s%s"
            .formatted(
                time,
                keys.replace("\"real\"", STORABLE_REAL),
                emptied,
                MOST_ROWS,
                time.startsWith("MIN") ? "" : "1, ",
                keys.replace("\"real\"", "t.\"real\""));
    // A limit keeps all groups in one table.
    List<String> expected = rowsLeftBy(select + " LIMIT 1000000");

    assertThat(expected.stream().anyMatch(row -> row.contains(", 3000.0,")))
        .isEqualTo(keys.contains("real"));

    assertThat(rowsLeftBy(select)).isEqualTo(expected);
    rig.queryBytes = 20_000;
    assertThat(rowsLeftBy(select)).isEqualTo(expected);
    rig.diskBytes = rig.storedBytes();
    assertThat(rowsLeftBy(select)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"amount, wide, \"text\"", "\"key\", __time", "TIME_FLOOR(__time, 'PT1M'), flag"})
  void windowsComeOutTheSameHoweverLittleMemoryAndDiskThereIs(String partition) {
    rig.append(List.copyOf(rig.appended.subList(0, 2)));
    String select =
        """
        SELECT __time, "key", "text", %3$s, flag, amount, n AS wide, unset FROM (
          SELECT *, COUNT(*) OVER (PARTITION BY %1$s) AS n FROM t WHERE %2$s
          QUALIFY RANK() OVER (PARTITION BY %1$s, "real" ORDER BY __time DESC) = 1)
        """
            .formatted(partition, MOST_ROWS, STORABLE_REAL);
    RowBatch all = RowBatch.concat(rig.appended);
    SqlQuery whole =
        new SqlQuery("REPLACE INTO t OVERWRITE ALL " + select, List.of(), SqlQuery.DEFAULT_ZONE, 0);
    RowBatch kept =
        LocalStages.run(
            SqlPlanner.planReplace(whole, rig.timeline(), QueryMemory.UNCOUNTED).query(),
            0,
            all,
            Limits.NONE);
    List<String> expected =
        bag(RowBatch.concat(List.of(kept, all.byBucket(Granularity.HOUR).get(2 * HOUR))));

    rig.queryBytes = 40_000;
    assertThat(rowsLeftBy(select)).isEqualTo(expected);
    rig.diskBytes = rig.storedBytes();
    assertThat(rowsLeftBy(select)).isEqualTo(expected);
  }

  @Test
  void aGroupingBesideAJoinFallsBackOnLookingUpEachRowWhenItsGroupsAreTooMany() {
    rig.queryBytes = 200_000;
    WorkerContext context = rig.startWorker().directContext();
    String sql =
        """
        REPLACE INTO t OVERWRITE ALL
        SELECT __time, "key", n."text", COUNT(*) AS amount FROM t
        LEFT JOIN (SELECT "key" AS k, MAX("text") AS "text" FROM t GROUP BY 1) n ON "key" = k GROUP BY 1, 2, 3
        """;

    PlannedQuery last = resolved(sql, new JobScans(context, rig.timeline(), () -> false, _ -> {}));

    assertThat(PartitionedSource.keysOf(last)).isNotEmpty();
  }

  @Test
  void theBranchesOfAUnionShareAJobsMemory() {
    rig.queryBytes = 5_000_000;
    var runner =
        new JobScans(rig.startWorker().directContext(), rig.timeline(), () -> false, _ -> {});
    String sql =
        IntStream.range(0, 100)
            .mapToObj(branch -> select("__time", "amount + " + branch))
            .collect(Collectors.joining(" UNION ALL ", "REPLACE INTO t OVERWRITE ALL ", ""));

    assertThatThrownBy(() -> resolved(sql, runner)).hasMessageContaining("bytes of memory");
    assertThat(runner.heldBytes().get()).isBetween(1L, rig.queryBytes);
  }

  private static PlannedQuery resolved(String sql, JobScans scans) {
    var query = new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0);
    return SqlPlanner.planReplace(query, scans.tables(), QueryMemory.UNCOUNTED)
        .rows()
        .resolve(scans.schemas(), scans);
  }

  /** Runs a REPLACE on a new worker, and takes it back. */
  private List<String> rowsLeftBy(String select) {
    Job job = replace(select);
    assertThat(job.error()).isNull();
    List<String> rows = bag(rig.visible());
    rig.done(new Command.CloseSession(job.session()));
    rig.loop.run(1000);
    assertThat(rig.scratchFiles()).isEmpty();
    rig.done(new Command.Undo(-job.id(), Rig.TABLE, job.commit(), "", false));
    return rows;
  }

  @Test
  void manyBucketsOfAWideTableAreStagedInCommandsThatFit() {
    TableSchema narrow = SampleRows.schema(List.of("key"));
    List<Column> columns = new ArrayList<>(narrow.columns());
    StringBuilder values = new StringBuilder();
    while (columns.size() < 1000) {
      columns.add(new Column("c" + columns.size(), ColumnType.LONG));
      values.append(", 9000000000000000000 AS ").append(columns.getLast().name());
    }
    rig.define(
        new TableSchema(
            narrow.time(), columns, Granularity.HOUR, narrow.clusterBy(), List.of(), null));
    rig.startWorker();
    String sql =
        "REPLACE INTO t OVERWRITE ALL SELECT MILLIS_TO_TIMESTAMP(3600000 * MOD(amount + 1000, 2000)) AS __time, "
            + "\"key\", \"text\", 0.5 AS \"real\", flag, amount, wide, unset%s FROM t WHERE amount IS NOT NULL LIMIT 2500"
                .formatted(values);

    Job job = rig.await(rig.submit(Rig.hours(0, 2000), sql));

    assertThat(job.error()).isNull();
    assertThat(Run.rowsOf(rig.entries())).isEqualTo(2500);
    assertThat(rig.log)
        .extracting(
            command -> Mappers.BINARY.writerFor(Command.class).writeValueAsBytes(command).length)
        .allMatch(bytes -> bytes <= MetaApi.MAX_COMMAND_BYTES);
  }

  @Test
  void aJobThatIsTooLargeIsNotToldToLeaveRowsOut() {
    rig.queryBytes = 20_000;
    Job job = replace(select("__time", "amount") + " AND \"real\" < 2 LIMIT 1000000");
    assertThat(job.error()).contains("shorter intervals").doesNotContain("filter");
  }

  @Test
  void aMissingInputFailsTheJobRatherThanShortenIt() {
    rig.objects.delete(rig.entries().getFirst().stored().file().key());
    Job job = replace(select("__time", "amount"));
    assertThat(job.state()).isEqualTo(Job.State.FAILED);
    assertThat(job.error()).contains("unreadable");
    assertThat(Run.rowsOf(rig.entries())).isEqualTo(22_500);
  }

  @Test
  void aJobWhoseWorkerIsPresumedDeadIsAppliedOnceByAnother() {
    rig.heavyStep = Duration.ofMillis(100);
    long job = submit(select("__time", "amount + 1"));
    Rig.Worker first = rig.startWorker();
    for (int step = 0; step < 1000 && rig.logged(Command.StagePart.class).isEmpty(); step++) {
      rig.loop.run(10);
    }
    rig.done(new Command.CloseSession(first.id()));
    rig.startWorker();
    assertThat(rig.await(job).attempts()).isEqualTo(2);
    rig.loop.run(10_000);
    assertAmountsRaisedOnce();
  }

  @Test
  void everyLostReplyIsAskedForAgainAndTheJobAppliedOnce() {
    Set<Command> seen = new HashSet<>();
    rig.losesReply = seen::add;
    Job job = replace(select("__time", "amount + 1"));
    rig.loop.run(10_000);
    assertThat(job.attempts()).isOne();
    assertThat(rig.logged(Command.CommitReplace.class)).hasSize(2);
    assertThat(rig.logged(Command.AbortReplace.class)).isEmpty();
    assertAmountsRaisedOnce();
  }

  @Test
  void aJobOutlastsABriefFailureOfStorage() {
    long job = submit(select("__time", "amount + 1"));
    rig.objects.setFailing(true);
    rig.startWorker();
    rig.loop.run(1500);
    rig.objects.setFailing(false);
    assertThat(rig.await(job).state()).isEqualTo(Job.State.SUCCEEDED);
    assertAmountsRaisedOnce();
  }

  @Test
  void aJobWhoseRequestIsDamagedFailsAndChangesNothing() {
    String sql = "DELETE FROM t WHERE amount = 42";
    byte[] file = new SqlQuery(sql, List.of(), "UTC", 0).toJson().getBytes(ISO_8859_1);
    String key = ObjectKeys.of(rig.timeline().nodes().getFirst().session(), 999);
    FileRef request = FileCheck.upload(rig.objects, key, file);
    file[new String(file, ISO_8859_1).indexOf("42") + 1] ^= 1;
    rig.objects.put(request.key(), file);
    var spec =
        new JobSpec(
            Rig.TABLE,
            Interval.ALL,
            null,
            null,
            JobSpec.Kind.DELETE,
            JobSpec.Mode.COMMIT,
            request,
            sql,
            null,
            null);
    List<Entry> before = rig.entries();
    rig.startWorker();

    Job job = rig.await(rig.done(new Command.SubmitJob(1, spec)));

    assertThat(job.error()).contains("checksum", key);
    assertThat(rig.entries()).isEqualTo(before);
  }
}
