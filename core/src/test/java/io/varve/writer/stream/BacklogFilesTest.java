package io.varve.writer.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.api.LiveApi.LivePoll;
import io.varve.cluster.api.LiveApi.Need;
import io.varve.input.RecordReader;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.timeline.Entry;
import io.varve.timeline.Task;
import io.varve.timeline.Width;
import io.varve.timeline.command.Command;
import io.varve.writer.live.BucketedRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog's rows reach stores only as files. */
final class BacklogFilesTest {
  private static final int BACKLOG = 40 * FakeTopic.MAX_RECORDS;

  private final WriterRig rig = new WriterRig(1);

  BacklogFilesTest() {
    rig.backlogRecords = 2 * FakeTopic.MAX_RECORDS;
  }

  @Test
  void aBacklogIsNeverLiveAndTheRowsAfterItAre() {
    rig.produce(0, 0, BACKLOG);
    rig.withStream();
    for (int step = 0; step < 300 && rig.committed().size() < BACKLOG; step++) {
      assertThat(WriterRig.held(rig.task()).chunks()).allMatch(chunk -> chunk.rows().rows() == 0);
      rig.loop.run(100);
    }
    rig.assertAllCommittedOnce();
    assertThat(entries()).allMatch(entry -> entry.source() == Entry.Source.BACKLOG);

    rig.objects.setFailing(true);
    rig.produce(0, 0, 5);
    rig.loop.run(1_000);
    assertThat(rig.visible()).hasSize(BACKLOG + 5);
    assertThat(rig.table().tasks()).noneMatch(Task::lagging);
  }

  @Test
  void projectionsThatOutgrowTheHeapAreWrittenInPieces() {
    List<String> dimensions = IntStream.range(0, 16).mapToObj(i -> "d" + i).toList();
    List<String> measures = IntStream.range(0, 20).mapToObj(i -> "m" + i).toList();
    List<Column> columns = new ArrayList<>(List.of(Column.TIME));
    Stream.concat(dimensions.stream(), measures.stream())
        .forEach(name -> columns.add(new Column(name, ColumnType.LONG)));
    List<Projection> projections =
        dimensions.stream()
            .map(name -> new Projection(Granularity.HOUR, List.of(name), measures))
            .toList();
    var schema =
        new TableSchema(
            new TimeSpec("ts", TimeSpec.Format.MILLIS),
            columns,
            Granularity.HOUR,
            List.of(),
            projections,
            null);
    var reader = new RecordReader(schema);
    Random random = new Random(1);
    for (int row = 0; row < 32_000; row++) {
      StringJoiner record = new StringJoiner(",", "{\"ts\":1700000000000,", "}");
      dimensions.forEach(name -> record.add("\"" + name + "\":" + random.nextInt(10_000)));
      measures.forEach(name -> record.add("\"" + name + "\":" + random.nextInt()));
      assertThat(reader.add(record.toString().getBytes(UTF_8), null)).isNull();
    }
    Generation backlog = new Generation();
    var rows = BucketedRows.of(reader.finish(), Granularity.HOUR);
    backlog.addBacklog(new DecodedRecords(rows, List.of(), 0, new LatestEvents()), 0);
    long heapBytes = 16 << 20;

    var stored = backlog.upload(rig.env(), schema, List.of(), 1, heapBytes).backlog();

    assertThat(stored.stream().mapToLong(each -> each.summary().rows()).sum()).isEqualTo(32_000);
    assertThat(rig.objects.list("")).allMatch(object -> object.size() < heapBytes);
  }

  @Test
  void onlyABacklogsWorkGivesWay() {
    rig.produce(0, 0, BACKLOG);
    rig.withStream().loop.run(10_000);
    rig.assertAllCommittedOnce();
    int fetches = BACKLOG / FakeTopic.MAX_RECORDS;
    int done = rig.backlogWork();
    assertThat(done).as("each fetch's parsing, and the files").isGreaterThan(fetches);

    rig.produce(0, 0, 5);
    rig.loop.run(10_000);
    rig.assertAllCommittedOnce();
    assertThat(rig.backlogWork()).isEqualTo(done);
  }

  @Test
  void aBusyHourIsDividedByTheTablesGroupsAndALateOneIsNot() {
    rig.meta.done(
        new Command.SetWidth(WriterRig.TABLE, rig.table().width(), new Width(4, 4, 4, 0)));
    rig.topic.fetchMillis = 10;
    rig.produce(0, 0, 10);
    rig.produce(0, 1, BACKLOG);
    rig.withStream().loop.run(3_000);

    rig.assertAllCommittedOnce();
    assertThat(rig.table().buckets().getFirst().committed()).singleElement().matches(Entry::fresh);
    assertThat(entries())
        .filteredOn(entry -> !entry.fresh())
        .extracting(entry -> Long.bitCount(entry.stored().summary().slots()))
        .containsExactly(16, 16, 16, 16);
  }

  @Test
  void aBacklogShowsSoonHoweverRareCommitsAre() {
    rig.commitEvery = Duration.ofHours(1);
    rig.produce(0, 0, BACKLOG);
    rig.withStream().loop.run(1_500);
    assertThat(rig.visible()).isNotEmpty();
    assertThat(rig.table().tasks()).allMatch(Task::lagging);

    rig.loop.run(4_000);
    assertThat(rig.visible()).isEqualTo(rig.produced());
  }

  /** N3040 */
  @Test
  void aSlowBacklogStillMakesFilesThatSkipTheTails() {
    rig.backlogRecords = Entry.MAX_FRESH_ROWS;
    rig.topic.fetchMillis = 200;
    rig.produce(0, 0, BACKLOG);
    rig.withStream().loop.run(7_500);

    assertThat(entries()).hasSize(2).noneMatch(Entry::fresh);
  }

  /** N3040 */
  @Test
  void commitsDoNotGrowWhileTheyWaitForACore() {
    rig.backgroundDelay = Duration.ofSeconds(3);
    rig.produce(0, 0, 2 * BACKLOG);
    rig.withStream().loop.run(40_000);

    rig.assertAllCommittedOnce();
    assertThat(entries())
        .allMatch(entry -> entry.stored().summary().rows() <= 12 * FakeTopic.MAX_RECORDS);
  }

  @Test
  void aBacklogIsReadOnWhileItsCommitWaitsForStorage() {
    rig.objects.setFailing(true);
    rig.produce(0, 0, BACKLOG);
    rig.withStream().loop.run(5_000);

    assertThat(rig.task().progress().lag()).isZero();
  }

  /** N3040. Stores sort nothing that is past the cut, and it would all show at once. */
  @Test
  void noLiveRowsPileUpBehindABacklogThatWaitsForACore() {
    rig.backgroundDelay = Duration.ofSeconds(5);
    rig.produce(0, 0, BACKLOG / 8);
    rig.withStream().loop.run(1_000);
    for (int step = 0; step < 40; step++) {
      rig.produce(0, 0, 10);
      rig.loop.run(100);
    }
    assertThat(rig.published()).isEmpty();

    rig.loop.run(1_500);
    assertThat(rig.visible()).isEqualTo(rig.produced());
  }

  @Test
  void laterRowsDoNotShowBeforeABacklogIsCommitted() {
    rig.objects.setFailing(true);
    rig.produce(0, 0, BACKLOG / 8);
    rig.withStream().loop.run(2_000);
    rig.produce(0, 0, 5);
    rig.loop.run(1_000);
    assertThat(rig.published()).hasSize(5);
    assertThat(rig.visible()).isEmpty();

    rig.objects.setFailing(false);
    rig.loop.run(3_000);
    rig.assertAllCommittedOnce();
  }

  @Test
  void aHandOverKeepsWhatWasReadOfABacklog() {
    rig.produce(0, 0, BACKLOG);
    rig.withStream().loop.run(550);
    long read = rig.task().progress().read().get(0);
    assertThat(rig.committed()).hasSizeLessThan(Math.toIntExact(read));

    rig.meta.done(new Command.DrainSession(rig.table().tasks().getFirst().session()));
    rig.loop.run(500);

    assertThat(rig.committed()).hasSizeBetween(Math.toIntExact(read), BACKLOG - 1);
  }

  /** K19 */
  @Test
  void whatCameDuringAStallOfStorageIsABacklog() {
    rig.memoryBytes = 100_000;
    rig.withStream().objects.setFailing(true);
    rig.produce(0, 0, BACKLOG);
    rig.loop.run(10_000);
    rig.memoryBytes = 64 << 20;
    rig.objects.setFailing(false);
    rig.loop.run(5_000);

    rig.assertAllCommittedOnce();
    assertThat(liveRows()).isLessThan(BACKLOG / 4);
  }

  /** N3120 */
  @Test
  void whatCameDuringATakeOverIsLiveAndWaitsForNoStorage() {
    rig.withStream().loop.run(500);
    rig.objects.setFailing(true);
    produceStamped(-2_500, BACKLOG / 8);
    rig.restartWriter();
    rig.loop.run(1_000);
    assertThat(rig.visible()).isEqualTo(rig.produced());

    rig.objects.setFailing(false);
    rig.loop.run(3_000);
    rig.assertAllCommittedOnce();
  }

  @ParameterizedTest
  @ValueSource(longs = {-60_000, 60_000})
  void recordsThatAreNotStampedLatelyAreABacklogAtOnce(long fromNowMillis) {
    produceStamped(fromNowMillis, BACKLOG / 8);
    rig.withStream().loop.run(3_000);

    rig.assertAllCommittedOnce();
    assertThat(entries()).allMatch(entry -> entry.source() == Entry.Source.BACKLOG);
  }

  @Test
  void aNewTaskGoesOverToFilesOnceItsRowsAreLateAnyway() {
    produceStamped(-4_000, BACKLOG);
    rig.withStream().loop.run(7_000);

    rig.assertAllCommittedOnce();
    assertThat(liveRows()).isBetween(BACKLOG / 8L, BACKLOG / 4L);
  }

  @Test
  void aNewTaskThatFullTailsHoldBackGoesOverToFilesToo() {
    produceStamped(-2_000, BACKLOG / 4);
    rig.withStream();
    for (int step = 0; step < 60; step++) {
      var _ = rig.task().poll(new LivePoll(0, 0, 1, Slots.ALL, Need.ROOM, Long.MAX_VALUE), _ -> {});
      rig.loop.run(100);
    }

    rig.assertAllCommittedOnce();
    assertThat(liveRows()).isEqualTo(3 * FakeTopic.MAX_RECORDS);
  }

  @Test
  void aSurgeIsABacklogOnceTheTaskHasCaughtUp() {
    rig.withStream().loop.run(500);
    produceStamped(0, BACKLOG);
    rig.loop.run(7_000);

    rig.assertAllCommittedOnce();
    assertThat(liveRows()).isEqualTo(FakeTopic.MAX_RECORDS);
  }

  @Test
  void untilTheUpgradeIsFinalizedABacklogIsLive() {
    rig.protocol = 5;
    rig.produce(0, 0, BACKLOG);
    rig.withStream().loop.run(6_000);

    rig.assertAllCommittedOnce();
    assertThat(entries()).allMatch(entry -> entry.source() == Entry.Source.STREAM);
  }

  private void produceStamped(long fromNowMillis, int count) {
    rig.topic.stamp = rig.loop.wallMillis() + fromNowMillis;
    rig.produce(0, 0, count);
  }

  private long liveRows() {
    return entries().stream()
        .filter(entry -> entry.source() == Entry.Source.STREAM)
        .mapToLong(entry -> entry.stored().summary().rows())
        .sum();
  }

  private List<Entry> entries() {
    return rig.table().buckets().stream().flatMap(bucket -> bucket.committed().stream()).toList();
  }
}
