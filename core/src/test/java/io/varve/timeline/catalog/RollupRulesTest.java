package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.HOUR;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static io.varve.timeline.catalog.World.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.schema.Column;
import io.varve.schema.ColumnChange;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.FileRef;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.StoredRollup.Layer;
import io.varve.timeline.StoredRollup.Shape;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class RollupRulesTest {
  private static final Interval THE_DAY = Granularity.DAY.bucketOf(H);
  private static final Interval NEXT_HOUR = World.hours(1, 2);
  private static final Shape SUM_OF_IDS = new Shape(HOUR, List.of(0), List.of(1));

  private final World world = new World();

  RollupRulesTest() {
    world.push(H, ids(0, 10));
    world.push(H + HOUR, ids(10, 20));
  }

  @Test
  void noMergeCrossesTheCutOfABuildOrARollupUntilALaterOneTakesItsPlace() {
    long cut = begin(THE_HOUR);
    world.push(H, ids(20, 22));
    world.refuses(world.mergeOf(H, world.bucket(H).committed()), Reason.CONFLICT);
    String first = stage(cut, ids(0, 10));
    world.restart();
    world.done(commitOf(cut));
    world.refuses(world.mergeOf(H, world.bucket(H).committed()), Reason.CONFLICT);

    String second = build(THE_HOUR);
    world.submit(world.mergeOf(H, world.bucket(H).committed()));
    assertThat(world.bucket(H).committed()).hasSize(1);
    world.collectAfterGrace();
    assertThat(world.objects).contains(second).doesNotContain(first);
  }

  @Test
  void aRenameKeepsRollupsAndADropEndsThoseWithTheColumnsValues() {
    String file = build(THE_HOUR);
    String id = world.table().schema().columns().get(1).name();
    world.done(
        new Command.ChooseProjection(
            TABLE, new Projection(Granularity.HOUR, List.of(), List.of(id)), 0));

    alter(new ColumnChange.Rename(id, "other"));
    world.restart();
    assertThat(spans()).containsExactly(THE_HOUR);
    assertThat(world.table().rollups().chosen().getFirst().projection().measures())
        .containsExactly("other");

    alter(new ColumnChange.Drop("other"));
    assertThat(world.table().rollups()).isEqualTo(Rollups.NONE);
    world.collectAfterGrace();
    assertThat(world.objects).doesNotContain(file);
  }

  private void alter(ColumnChange change) {
    world.done(new Command.AlterColumns(world.request(), TABLE, List.of(change), null, null, 0));
  }

  @Test
  void aLayerMustHaveTheTotalsOfTheRowsThroughItsCut() {
    build(THE_HOUR);
    world.push(H, ids(20, 22));
    for (List<Long> wrong : List.of(ids(0, 20), ids(1, 23))) {
      long cut = begin(THE_DAY);
      stage(cut, wrong);
      world.refuses(commitOf(cut), Reason.MISMATCH);
      world.done(new Command.DropRollup(TABLE, THE_DAY, cut));
    }
    build(THE_DAY);
    assertThat(spans()).containsExactly(THE_HOUR, THE_DAY);
  }

  @Test
  void aBuildNeedsAnAlignedSpanWithRowsAndNoOtherBuild() {
    world.refuses(beginOf(World.hours(0, 2)), Reason.INVALID);
    world.refuses(beginOf(World.hours(0, 24)), Reason.INVALID);
    world.refuses(beginOf(World.hours(2, 3)), Reason.CONFLICT);
    begin(THE_HOUR);
    world.refuses(beginOf(THE_DAY), Reason.CONFLICT);
  }

  @Test
  void aReplaceDropsTheRollupsAndBuildsOverItsBucketsAndNoOthers() {
    List<String> dropped = List.of(build(THE_HOUR), build(THE_DAY));
    String kept = build(NEXT_HOUR);
    long cut = begin(THE_DAY);
    String staged = stage(cut, ids(0, 20));

    world.commit(world.lock(THE_HOUR));

    assertThat(spans()).containsExactly(NEXT_HOUR);
    world.refuses(commitOf(cut), Reason.FENCED);
    world.collect();
    assertThat(world.objects).as("within the grace").containsAll(dropped);
    world.collectAfterGrace();
    assertThat(world.objects)
        .contains(kept)
        .doesNotContain(staged)
        .doesNotContainAnyElementsOf(dropped);
  }

  @Test
  void aReplaceThatFillsAnEmptyBucketDropsTheDay() {
    long lock = world.lock(World.hours(2, 3));
    build(THE_DAY);
    world.stage(lock, 0, H + 2 * HOUR, ids(30, 31));
    world.commit(lock);
    assertThat(spans()).isEmpty();
  }

  @Test
  void aCompactionKeepsTheRollupsThatCoverAllItsInput() {
    build(THE_DAY);
    world.push(H, ids(20, 22));
    build(THE_HOUR);
    long job =
        world.done(
            new Command.SubmitJob(world.request(), new JobSpec(TABLE, THE_HOUR, null, null)));
    long lock = world.done(new Command.ClaimJob(world.request(), job, world.worker));
    world.push(H, ids(22, 24));
    world.rewrite(lock, rows -> rows);
    world.commit(lock);

    assertThat(spans()).containsExactly(THE_HOUR);
    long cut = world.table().rollups().built().getFirst().cutOf(H);
    assertThat(world.rowsOf(world.bucket(H).committedAfter(cut))).isEqualTo(ids(22, 24));
  }

  @Test
  void aBuildEndsWithItsSessionAndWithARestore() {
    String built = build(NEXT_HOUR);
    String staged = stage(begin(THE_HOUR), ids(0, 10));
    Rollups restored =
        world.catalog.image().restored(0, List.of()).timeline().requireTable(TABLE).rollups();
    assertThat(restored.builds()).isEmpty();
    assertThat(restored.built()).isEqualTo(world.table().rollups().built());

    world.done(new Command.CloseSession(world.worker));
    world.collectAfterGrace();
    assertThat(world.table().rollups().builds()).isEmpty();
    assertThat(world.objects).contains(built).doesNotContain(staged);
  }

  @Test
  void aSnapshotKeepsItsRollupsAndALocksInputHasNone() {
    String file = build(THE_HOUR);
    long snapshot = world.done(new Command.PutSnapshot(world.request(), "s", List.of(TABLE)));
    long lock = world.lock(THE_HOUR);
    assertThat(world.catalog.image().input(lock).requireTable(TABLE).rollups().built()).isEmpty();
    world.commit(lock);
    world.collectAfterGrace();

    assertThat(world.catalog.image().input(snapshot).requireTable(TABLE).rollups().built())
        .hasSize(1);
    assertThat(NeededFile.in(world.catalog.image()))
        .anyMatch(each -> each.file().key().equals(file));
    assertThat(world.objects).contains(file);
    world.done(new Command.DropSnapshot(world.request(), "s"));
    world.collectAfterGrace();
    assertThat(world.objects).doesNotContain(file);
  }

  @Test
  void anAddedColumnKeepsRollupsAndAnotherKeyDropsThem() {
    build(THE_HOUR);
    TableSchema wider =
        World.schema(null, new Column("id", ColumnType.LONG), new Column("more", ColumnType.LONG));
    world.done(new Command.PutTable(world.request(), TABLE, wider));
    assertThat(spans()).containsExactly(THE_HOUR);

    TableSchema keyed =
        new TableSchema(
            wider.time(), wider.columns(), Granularity.HOUR, List.of("id"), List.of(), null);
    world.done(new Command.PutTable(world.request(), TABLE, keyed));
    assertThat(spans()).isEmpty();
  }

  @Test
  void retentionAndADropLeaveNoFile() {
    build(THE_HOUR);
    build(NEXT_HOUR);
    build(THE_DAY);
    TableSchema brief = World.schema(Duration.ofHours(1), new Column("id", ColumnType.LONG));
    world.done(new Command.PutTable(world.request(), TABLE, brief));
    world.pass(Duration.ofMinutes(121));
    assertThat(spans()).containsExactly(NEXT_HOUR);

    world.done(new Command.DropTable(world.request(), TABLE));
    world.collectAfterGrace();
    assertThat(world.objects).isEmpty();
  }

  @Test
  void aChosenProjectionKeepsItsEarliestTimeAndLapsesUnlessItIsAskedForAgain() {
    Projection byId = new Projection(Granularity.HOUR, List.of("id"), List.of());
    world.done(new Command.ChooseProjection(TABLE, byId, H));
    world.pass(Duration.ofDays(1));
    world.done(new Command.ChooseProjection(TABLE, byId, Long.MAX_VALUE));
    world.pass(Duration.ofDays(7).minusMinutes(1));
    assertThat(world.table().rollups().chosen())
        .extracting(Rollups.Chosen::from)
        .containsExactly(H);
    world.pass(Duration.ofMinutes(1));
    assertThat(world.table().rollups().chosen()).isEmpty();

    Projection unknown = new Projection(Granularity.HOUR, List.of("nothing"), List.of());
    world.refuses(new Command.ChooseProjection(TABLE, unknown, H), Reason.INVALID);
  }

  @Test
  void aReplaceLeavesAHoleInKeptRowsUnlessItEmptiesTheBucket() {
    String file = keepRows(THE_DAY, null);
    replaceTheHour();
    replaceTheHour();
    world.compact(THE_HOUR);
    world.restart();
    assertThat(world.table().rollups().built().getFirst().holes()).containsExactly(H);

    world.commit(world.lock(THE_HOUR));
    world.collectAfterGrace();
    assertThat(spans()).isEmpty();
    assertThat(world.objects).doesNotContain(file);
  }

  @Test
  void anErasureEndsARollupWithAHoleThoughItChangesNoSegment() {
    String file = keepRows(THE_DAY, null);
    replaceTheHour();
    var spec =
        new JobSpec(
            TABLE,
            Interval.ALL,
            "sql",
            null,
            JobSpec.Kind.DELETE,
            JobSpec.Mode.FINAL,
            null,
            null,
            null,
            List.of());
    long job = world.done(new Command.SubmitJob(world.request(), spec));
    world.commit(world.done(new Command.ClaimJob(world.request(), job, world.worker)));

    assertThat(spans()).isEmpty();
    world.collectAfterGrace();
    world.pass(Duration.ofMinutes(5));
    world.collectAfterGrace();
    assertThat(world.objects).doesNotContain(file);
  }

  @Test
  void aMonthThatEndsEarlyIgnoresItsLaterDays() {
    Interval month = Rollups.spanOf(H, Rollups.MONTH);
    long later = THE_DAY.end();
    world.push(later, ids(20, 30));
    world.refuses(
        new Command.BeginRollup(
            world.request(), TABLE, world.worker, month, 0, later + HOUR, false),
        Reason.INVALID);
    keepRows(month, later);
    StoredRollup built = world.table().rollups().built().getFirst();

    world.push(later, ids(30, 40));
    world.submit(world.mergeOf(later, world.bucket(later).committed()));
    assertThat(world.bucket(later).committed()).hasSize(1);
    world.commit(world.lock(new Interval(later, later + HOUR)));
    assertThat(world.table().rollups().built()).containsExactly(built);
  }

  @Test
  void keptRowsMustHaveTheTotalsOfTheSegmentsAndGoWithAnyDroppedColumn() {
    long cut = begin(THE_DAY);
    Layer one = new Layer(Shape.ofRows(1), List.of(world.upload(H, ids(0, 10))));
    world.done(new Command.StageRollup(world.request(), cut, List.of(one)));
    world.refuses(
        new Command.CommitRollup(world.request(), TABLE, cut, List.of(one.shape())),
        Reason.MISMATCH);
    world.done(new Command.DropRollup(TABLE, THE_DAY, cut));

    TableSchema wider =
        World.schema(null, new Column("id", ColumnType.LONG), new Column("more", ColumnType.LONG));
    world.done(new Command.PutTable(world.request(), TABLE, wider));
    keepRows(THE_DAY, null);
    alter(new ColumnChange.Drop("more"));
    assertThat(spans()).isEmpty();
  }

  private void replaceTheHour() {
    long lock = world.lock(THE_HOUR);
    world.stage(lock, 0, H, ids(0, 5));
    world.commit(lock);
  }

  /** Copies the two hours that every test starts with. Gives the key of their object. */
  private String keepRows(Interval span, @Nullable Long until) {
    long cut =
        world.done(
            new Command.BeginRollup(world.request(), TABLE, world.worker, span, 0, until, false));
    StoredSegment first = world.upload(H, ids(0, 10));
    Layer rows = new Layer(Shape.ofRows(1), List.of(first, world.upload(H + HOUR, ids(10, 20))));
    world.done(new Command.StageRollup(world.request(), cut, List.of(rows)));
    world.done(new Command.CommitRollup(world.request(), TABLE, cut, List.of(rows.shape())));
    return first.file().key();
  }

  private List<Interval> spans() {
    return world.table().rollups().built().stream().map(StoredRollup::span).toList();
  }

  /** Gives the key of its file. */
  private String build(Interval span) {
    long cut = begin(span);
    String file = stage(cut, world.rows(world.follower, span, false));
    world.done(commitOf(cut));
    return file;
  }

  private Command beginOf(Interval span) {
    return new Command.BeginRollup(world.request(), TABLE, world.worker, span, 0);
  }

  private long begin(Interval span) {
    return world.done(beginOf(span));
  }

  private String stage(long cut, List<Long> rows) {
    long sum = rows.stream().mapToLong(Long::longValue).sum();
    long[] sums = {0, rows.size(), rows.size(), sum, 0, 0};
    var summary = new SegmentSummary(1, 0, 0, -1, 1, 0, new long[] {1, 1, 1, 1, 1, 1}, sums);
    String key = world.newObject(world.worker);
    Layer layer =
        new Layer(SUM_OF_IDS, List.of(new StoredSegment(new FileRef(key, 0, 1), summary)));
    world.done(new Command.StageRollup(world.request(), cut, List.of(layer)));
    return key;
  }

  private Command commitOf(long cut) {
    return new Command.CommitRollup(world.request(), TABLE, cut, List.of(SUM_OF_IDS));
  }
}
