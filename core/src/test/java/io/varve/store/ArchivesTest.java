package io.varve.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.cluster.api.JobRequest;
import io.varve.known.KnownBug;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.relation.TimelineTables;
import io.varve.schema.ColumnChange;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.ShardRange;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.timeline.Change;
import io.varve.timeline.Condemned;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.NeededFile;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.Rig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rollups that outlive their rows, with real workers, stores and catalog in virtual time. */
final class ArchivesTest {
  private static final long HOUR = SampleRows.HOUR;
  private static final List<ShardRange> WHOLE = List.of(ShardRange.whole(Slots.ALL));
  private static final List<String> REFUSED = List.of("CONFLICT");
  private static final Duration LONG = Duration.ofDays(400);

  private static final Projection BY_KEY =
      new Projection(
              Granularity.HOUR, List.of("key"), List.of("amount"), List.of(), List.of("wide"))
          .keptFor(LONG);
  private static final Projection BY_TEXT =
      new Projection(Granularity.DAY, List.of("text"), List.of("amount"), List.of("text"))
          .keptFor(LONG);
  private static final Projection PASSING =
      new Projection(Granularity.MINUTE, List.of("key", "flag"), List.of("amount"));

  private static final String CHART =
      "SELECT TIME_FLOOR(__time, 'P1D'), COUNT(*), SUM(amount), MAX(amount) FROM t WHERE key = -3 GROUP BY 1";
  private static final List<String> CHARTS =
      List.of(
          CHART,
          "SELECT COUNT(*), SUM(amount) FROM t",
          "SELECT TIME_FLOOR(__time, 'P1M', NULL, 'America/New_York'), key, MIN(amount) FROM t GROUP BY 1, 2",
          "SELECT key, APPROX_COUNT_DISTINCT(wide), DS_THETA(wide) FROM t GROUP BY 1",
          "SELECT text, SUM(amount) FROM t WHERE text IN ('ab', '') GROUP BY 1");
  private static final List<String> OF_ROWS =
      List.of(
          "SELECT key, amount FROM t WHERE key = 7",
          "SELECT flag, SUM(amount) FROM t GROUP BY 1",
          "SELECT text, key, COUNT(*) FROM t GROUP BY 1, 2",
          "SELECT text, COUNT(*) FROM t WHERE key = -3 GROUP BY 1",
          "SELECT COUNT(DISTINCT wide) FROM t",
          "SELECT MIN(__time) FROM t",
          "SELECT TIME_FLOOR(__time, 'PT5M'), COUNT(*) FROM t GROUP BY 1",
          "SELECT TIME_FLOOR(__time, 'P1D', NULL, 'Asia/Kolkata'), COUNT(*) FROM t GROUP BY 1");

  private final Rig rig;
  private final FollowingStore oracle;
  private final int today;
  private Random random = new Random(3);

  ArchivesTest(@TempDir Path scratch) {
    rig = new Rig(scratch);
    oracle = new FollowingStore(rig);
    today = (int) (rig.loop.wallMillis() / Rollups.DAY) * 24;
    define(null, BY_KEY, BY_TEXT, PASSING);
  }

  @Test
  void aYearsChartIsRightAndShortOnceItsRowsHaveGoneAndAfterARestore() {
    fill(365);
    define(30, BY_KEY, BY_TEXT, PASSING);
    pass(200);

    assertThat(archives()).hasSize(365 - 30);
    assertThat(table().buckets().getFirst().start()).isGreaterThanOrEqualTo(daysAgo(30) * HOUR);
    CHARTS.forEach(this::assertRight);
    OF_ROWS.forEach(sql -> assertThat(ask(sql)).as(sql).isEqualTo(REFUSED));
    assertRight("SELECT * FROM t LIMIT 0");
    rig.reads.clear();
    assertRight(CHART);
    assertThat(Set.copyOf(rig.reads)).as("months stand for most days").hasSizeLessThan(110);

    CatalogImage backup = rig.image();
    Set<String> needed = new TreeSet<>();
    NeededFile.in(backup).stream()
        .filter(each -> !each.derived())
        .forEach(each -> needed.add(each.file().key()));
    rig.objects.list("").stream()
        .filter(each -> !needed.contains(each.key()))
        .forEach(each -> rig.objects.delete(each.key()));
    rig.restore(backup);
    for (StoredRollup rollup : table().rollups().built()) {
      rig.done(new Command.DropRollup(Rig.TABLE, rollup.span(), rollup.cut()));
    }
    assertThat(table().rollups().built()).isEqualTo(archives()).hasSize(365 - 30);
    CHARTS.forEach(this::assertRight);
  }

  @Test
  void rowsStayUntilAWorkerHasRolledThemUp() {
    rig.append(50, daysAgo(5));
    define(1, BY_KEY);
    pass(30);
    assertThat(rig.entries()).isNotEmpty();

    rig.startWorker().buildRollups();
    pass(30);
    assertThat(rig.entries()).isEmpty();
    assertRight(CHART);
  }

  @Test
  @KnownBug(id = "N4534", failsWith = "has only rollups before")
  void anErasureReachesTheKeysInArchives() {
    archiveSomeDays();
    String sql = "DELETE FROM t WHERE key = -3";
    String json = new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0).toJson();
    var spec =
        new JobSpec(
            Rig.TABLE,
            Interval.ALL,
            json,
            null,
            JobSpec.Kind.DELETE,
            JobSpec.Mode.FINAL,
            null,
            sql,
            null,
            null);

    assertThat(rig.await(rig.done(new Command.SubmitJob(random.nextLong(), spec))).error())
        .isNull();
  }

  @Test
  void rowsBesideARollupHoldItsDayUntilItHasThem() {
    fill(7);
    pass(30);
    rig.append(20, daysAgo(7) + 3);
    define(1, BY_KEY, BY_TEXT, PASSING);
    pass(15);

    assertThat(archives()).hasSize(6);
    CHARTS.forEach(this::assertRight);
  }

  @Test
  void nothingElseOfADayStaysInStorage() {
    define(null, BY_KEY.keptFor(null), PASSING);
    rig.append(9_000, daysAgo(5), daysAgo(5) + 1);
    rig.startWorker().buildRollups();
    pass(30);
    rig.define(schema(1, BY_KEY, PASSING).undoableFor(Duration.ZERO));
    pass(150);

    List<StoredRollup> left = table().rollups().built();
    assertThat(left).noneMatch(each -> each.reads(table().schema().indexOf("flag")));
    long kept =
        left.stream().flatMap(StoredRollup::files).mapToLong(it -> it.file().length()).sum();
    long stored = rig.objects.list("").stream().mapToLong(each -> each.size()).sum();
    assertThat(stored).isEqualTo(kept).isPositive();
  }

  @Test
  void eachProjectionGoesInItsOwnTime() {
    fill(12);
    define(2, BY_KEY.keptFor(Duration.ofDays(10)), BY_TEXT.keptFor(Duration.ofDays(5)));
    pass(40);
    rig.appended.removeIf(rows -> rows.get(0, 0) < daysAgo(10) * HOUR);

    assertThat(archives()).hasSize(8);
    assertRight(CHART);
    String byText = "SELECT text, SUM(amount) FROM t WHERE %s GROUP BY 1";
    assertRight(byText.formatted(window(daysAgo(5), today + 24)));
    assertThat(ask(byText.formatted(window(daysAgo(6), today + 24)))).isEqualTo(REFUSED);
  }

  @Test
  void noDefinitionLosesAnArchiveUnasked() {
    archiveSomeDays();
    Projection wider = new Projection(Granularity.DAY, List.of("text", "flag"), List.of("amount"));
    for (TableSchema other :
        List.of(
            schema(2, BY_KEY),
            schema(2, BY_KEY, BY_TEXT.keptFor(null)),
            schema(2, BY_KEY, wider.keptFor(LONG)),
            withRetention(SampleRows.schema(List.of("text"), BY_KEY, BY_TEXT), 2))) {
      assertThat(rig.apply(new Command.PutTable(random.nextLong(), Rig.TABLE, other)))
          .isInstanceOf(Outcome.Refused.class);
    }

    define(2, BY_KEY, BY_TEXT.keptFor(Duration.ofSeconds(1)), wider.keptFor(LONG));
    pass(2);
    define(2, BY_KEY, wider.keptFor(LONG));
    pass(30);
    assertRight(CHART);
    assertThat(ask(CHARTS.getLast())).isEqualTo(REFUSED);
  }

  @Test
  void aDamagedArchiveFailsItsQueriesAndIsKeptForItsRepair() {
    archiveSomeDays();
    List<StoredRollup> before = archives();
    List<String> keys = before.getFirst().files().map(it -> it.file().key()).distinct().toList();
    List<byte[]> copies = keys.stream().map(rig.objects::get).toList();
    keys.forEach(rig.objects::delete);

    assertThat(ask(CHART)).singleElement().isIn("NOT_FOUND", "DAMAGED");
    pass(5);
    assertThat(archives()).isEqualTo(before);

    IntStream.range(0, keys.size()).forEach(i -> rig.objects.put(keys.get(i), copies.get(i)));
    assertRight(CHART);
  }

  @Test
  void aRollupThatWasLostUnnoticedNeverTakesThePlaceOfItsRows() {
    fill(6);
    pass(30);
    table()
        .rollups()
        .builtIndex()
        .find(Rig.hours(daysAgo(5), daysAgo(4)))
        .files()
        .forEach(each -> rig.objects.delete(each.file().key()));
    define(2, BY_KEY, BY_TEXT, PASSING);
    pass(100);

    assertThat(archives()).hasSize(4);
    CHARTS.forEach(this::assertRight);
  }

  @Test
  @KnownBug(id = "N3103", failsWith = "CONFLICT")
  void aQueryMayTakeAMeasureAndASketchOfOneProjection() {
    archiveSomeDays();

    assertRight("SELECT key, SUM(amount), APPROX_COUNT_DISTINCT(wide) FROM t GROUP BY 1");
  }

  /** N4418. A join reads the side that seems smaller raw, which an archive cannot give. */
  @Test
  void aTableSeemsNoSmallerToAJoinOnceItsRowsAreArchived() {
    archiveSomeDays();

    assertThat(
            new TimelineTables(rig.timeline(), _ -> null)
                .approximateRows(new Source.Table(Rig.TABLE)))
        .isEqualTo(rig.appended.stream().mapToLong(each -> each.rows()).sum());
  }

  @Test
  void aCompactionPassesOverArchives() {
    archiveSomeDays();

    assertThat(rig.await(rig.submit(Interval.ALL, null)).state()).isEqualTo(Job.State.SUCCEEDED);
    assertRight(CHART);
  }

  /** N4207. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLateRowLeavesTheUndoOfRetentionAlone(boolean retentionRemoved) {
    archiveSomeDays();
    Change step = rig.image().history(Rig.TABLE).changes().getLast();
    define(retentionRemoved ? null : 2, BY_KEY, BY_TEXT);
    rig.append(30, (int) (step.interval().start() / HOUR));
    pass(100);
    CHARTS.forEach(this::assertRight);

    define(null, BY_KEY, BY_TEXT);
    assertThat(rig.image().history(Rig.TABLE).changes()).allMatch(this::undo);
    OF_ROWS.forEach(this::assertRight);
  }

  @Test
  void lateRowsStayWhileTheTableHasNoRetention() {
    archiveSomeDays();
    rig.define(schema(null, BY_KEY, BY_TEXT).undoableFor(Duration.ZERO));
    rig.append(30, daysAgo(5));
    pass(100);

    assertThat(table().buckets(Rig.hours(daysAgo(5), daysAgo(4)))).hasSize(1);
    CHARTS.forEach(this::assertRight);
  }

  @Test
  @KnownBug(id = "N4456", failsWith = "late rows after their erasure")
  void lateRowsBesideAnArchiveCanBeErased() {
    archiveSomeDays();
    define(30, BY_KEY, BY_TEXT);
    rig.append(30, daysAgo(5));
    var query = new SqlQuery("DELETE FROM t", List.of(), SqlQuery.DEFAULT_ZONE, 0);
    var erasure =
        new JobSpec(
            Rig.TABLE,
            Interval.ALL,
            new JobRequest(query, false, true).toJson(),
            null,
            JobSpec.Kind.DELETE,
            JobSpec.Mode.FINAL,
            null,
            null,
            null,
            List.of());
    rig.apply(new Command.SubmitJob(1_000_000, erasure));
    pass(30);

    assertThat(table().buckets(Rig.hours(daysAgo(5), daysAgo(4))))
        .as("late rows after their erasure")
        .isEmpty();
  }

  /** N4208. */
  @Test
  void anArchiveIsReadByADimensionThatIsADouble() {
    var byReal = new Projection(Granularity.HOUR, List.of("real"), List.of("amount"));
    var byBoth = new Projection(Granularity.HOUR, List.of("key", "real"), List.of("amount"));
    fill(7);
    define(2, byReal.keptFor(LONG), byBoth.keptFor(LONG));
    pass(60);
    assertThat(archives()).hasSize(5);
    rig.append(30, daysAgo(5));

    for (int split = 0; split < 8; split++) {
      assertRight("SELECT \"real\" + 0, SUM(amount), COUNT(*) FROM t GROUP BY 1");
      assertRight(
          "SELECT TIME_FLOOR(__time, 'P1D'), SUM(amount) FROM t WHERE \"real\" > 0 GROUP BY 1");
      assertRight("SELECT CAST(\"real\" AS VARCHAR), MAX(amount) FROM t WHERE key = 7 GROUP BY 1");
      assertRight("SELECT key, MIN(amount) FROM t WHERE \"real\" * 2 < 1 GROUP BY 1");
    }
  }

  @Test
  void lateRowsCountAtOnceAndThenGoIntoTheArchive() {
    archiveSomeDays();
    Change step = rig.image().history(Rig.TABLE).changes().getLast();
    rig.append(30, (int) (step.interval().start() / HOUR));
    CHARTS.forEach(this::assertRight);
    rig.define(schema(2, BY_KEY, BY_TEXT).undoableFor(Duration.ZERO));
    pass(30);

    assertThat(table().buckets(step.interval())).isEmpty();
    CHARTS.forEach(this::assertRight);
    define(null, BY_KEY, BY_TEXT);
    assertThat(undo(step)).as("it would lose the late rows").isFalse();
  }

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("archive.seeds", 6));
  }

  /** Every answer is that of all acknowledged rows, or a refusal. A chart is never refused. */
  @ParameterizedTest
  @MethodSource("seeds")
  void whateverHappensNoAnswerLacksARowOrCountsOneTwice(long seed) {
    random = new Random(seed);
    int days = random.nextBoolean() ? 8 : 45;
    fill(days);
    for (int step = 0; step < 40; step++) {
      int hour = daysAgo(random.nextInt(1, days + 1)) + random.nextInt(24);
      switch (step == 0 ? 0 : random.nextInt(11)) {
        case 0, 1 -> define(random.nextInt(1, days / 2), BY_KEY, BY_TEXT, PASSING);
        case 2, 3 -> rig.append(random.nextInt(1, 2_000), hour);
        case 4 -> delete(hour - hour % 24);
        case 5 -> rig.await(rig.submit(Interval.ALL, null));
        case 6 -> undoRetention();
        case 7 -> dropAndRevive();
        case 8 -> replaceTheWorker();
        case 9 -> renameAndBack();
        default -> rig.done(new Command.ChooseRollup(Rig.TABLE, null, Rig.hours(0, today)));
      }
      pass(List.of(0, 1, 3, 8, 70).get(random.nextInt(5)));
      assertRight(CHARTS.get(random.nextInt(CHARTS.size())));
      assertRight(
          "SELECT key, SUM(amount) FROM t WHERE %s GROUP BY 1".formatted(window(hour - 50, hour)));
      String sql = OF_ROWS.get(random.nextInt(OF_ROWS.size()));
      assertThat(ask(sql)).as(sql).isIn(REFUSED, oracle.truth(sql, rig.appended));
    }

    // Late rows stay for as long as their day's retention can be undone.
    rig.define(schema(1, BY_KEY, BY_TEXT, PASSING).undoableFor(Duration.ZERO));
    pass(200);
    assertThat(table().buckets(Rig.hours(0, daysAgo(1)))).as("rows behind the retention").isEmpty();
    CHARTS.forEach(this::assertRight);
  }

  private void delete(int from) {
    String sql = "DELETE FROM t WHERE " + window(from, from + 12);
    String json = new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0).toJson();
    Interval times = Rig.hours(from, from + 12);
    var spec =
        new JobSpec(
            Rig.TABLE,
            times,
            json,
            null,
            JobSpec.Kind.DELETE,
            JobSpec.Mode.COMMIT,
            null,
            sql,
            null,
            null);
    boolean archived = !table().rollups().archivesIn(times).isEmpty();
    Outcome outcome = rig.apply(new Command.SubmitJob(random.nextLong(), spec));
    assertThat(outcome instanceof Outcome.Refused).isEqualTo(archived);
    if (outcome instanceof Outcome.Done job) {
      rig.apply(new Command.Tick());
      assertThat(rig.await(job.commit()).state()).isEqualTo(Job.State.SUCCEEDED);
      rig.appended.removeIf(rows -> times.contains(rows.get(0, 0)));
    }
  }

  private void undoRetention() {
    define(null, BY_KEY, BY_TEXT, PASSING);
    rig.image().history(Rig.TABLE).changes().stream()
        .filter(each -> each.kind() == Change.Kind.RETENTION && random.nextBoolean())
        .forEach(this::undo);
  }

  private boolean undo(Change change) {
    var undo = new Command.Undo(random.nextLong(), Rig.TABLE, change.commit(), "", true);
    return rig.apply(undo) instanceof Outcome.Done;
  }

  private void dropAndRevive() {
    rig.done(new Command.DropTable(random.nextLong(), Rig.TABLE));
    pass(70);
    assertThat(undo(rig.image().history(Rig.TABLE).changes().getFirst())).isTrue();
  }

  private void replaceTheWorker() {
    rig.timeline().nodes().stream()
        .filter(node -> node.role().equals(Node.WORKER))
        .forEach(node -> rig.done(new Command.CloseSession(node.session())));
    rig.startWorker().buildRollups();
  }

  private void renameAndBack() {
    List<String> truth = oracle.truth(CHART, rig.appended);
    rename("amount", "cents");
    pass(random.nextInt(6));
    assertThat(ask(CHART.replace("amount", "cents"))).isEqualTo(truth);
    rename("cents", "amount");
  }

  private void rename(String from, String to) {
    List<ColumnChange> changes = List.of(new ColumnChange.Rename(from, to));
    long id = random.nextLong();
    rig.done(new Command.AlterColumns(id, Rig.TABLE, changes, null, "r" + id, id));
  }

  private void archiveSomeDays() {
    fill(6);
    define(2, BY_KEY, BY_TEXT);
    pass(40);
    assertThat(archives()).hasSize(4);
  }

  private void fill(int days) {
    for (int day = days; day > 0; day--) {
      rig.append(day % 7 == 0 ? 1_500 : 40, daysAgo(day) + day % 23, daysAgo(day) + 23);
    }
    rig.startWorker().buildRollups();
  }

  /** With ticks, and with deletions of all that the catalog lets go. */
  private void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      rig.loop.run(1_000);
      rig.apply(new Command.Tick());
      for (Condemned file : rig.image().condemned(Integer.MAX_VALUE)) {
        rig.objects.delete(file.key());
        rig.done(new Command.ConfirmDeleted(file.number()));
      }
    }
  }

  private void assertRight(String sql) {
    assertThat(ask(sql)).as(sql).isEqualTo(oracle.truth(sql, rig.appended)).isNotEqualTo(REFUSED);
  }

  private List<String> ask(String sql) {
    long some = random.nextLong();
    List<ShardRange> legs =
        random.nextBoolean() ? WHOLE : List.of(ShardRange.whole(some), ShardRange.whole(~some));
    FollowingStore store = new FollowingStore(rig);
    store.publish(legs, !sql.equals(CHART) && random.nextBoolean());
    List<String> first = store.ask(sql, legs);
    assertThat(store.ask(sql, legs)).as("a repeat of %s", sql).isEqualTo(first);
    return first;
  }

  private void define(@Nullable Integer days, Projection... projections) {
    rig.define(schema(days, projections));
  }

  private static TableSchema schema(@Nullable Integer days, Projection... projections) {
    return withRetention(SampleRows.schema(List.of("key"), projections), days);
  }

  private static TableSchema withRetention(TableSchema plain, @Nullable Integer days) {
    return new TableSchema(
        plain.time(),
        plain.columns(),
        plain.segmentGranularity(),
        plain.clusterBy(),
        plain.projections(),
        days == null ? null : Duration.ofDays(days));
  }

  private int daysAgo(int days) {
    return today - 24 * days;
  }

  private static String window(int fromHour, int toHour) {
    return "__time >= MILLIS_TO_TIMESTAMP(%d) AND __time < MILLIS_TO_TIMESTAMP(%d)"
        .formatted(fromHour * HOUR, toHour * HOUR);
  }

  private TableView table() {
    return rig.timeline().requireTable(Rig.TABLE);
  }

  private List<StoredRollup> archives() {
    return table().rollups().archivesIn(Interval.ALL);
  }
}
