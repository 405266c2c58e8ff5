package io.varve.writer.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.api.LiveApi.LivePoll;
import io.varve.cluster.api.LiveApi.LiveReply;
import io.varve.cluster.api.LiveApi.Need;
import io.varve.schema.Slots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A task leaves rows in its source while no store of some slot can take them. */
class FollowersTest {
  private static final long LOW_SLOTS = 0xffff_ffffL;

  private final WriterRig rig = new WriterRig(1).withStream();

  @Test
  void aTaskWaitsForAStrainedStoreAndThenReadsEverything() {
    feed(20, () -> poll(Slots.ALL, Need.PAUSE));
    assertThat(chunks()).isEqualTo(3);
    assertThat(rig.committed()).hasSizeBetween(1, 5);

    feed(5, () -> poll(Slots.ALL, Need.MORE));
    rig.loop.run(2_000);
    rig.assertAllCommittedOnce();
  }

  @Test
  void oneGoodStoreForEachSlotIsEnough() {
    feed(
        20,
        () -> {
          poll(Slots.ALL, Need.PAUSE);
          poll(LOW_SLOTS, Need.MORE);
          poll(~LOW_SLOTS, Need.MORE);
        });
    assertThat(rig.visible()).isEqualTo(rig.produced());
  }

  @Test
  void otherSlotsStoresDoNotStandIn() {
    feed(
        20,
        () -> {
          poll(LOW_SLOTS, Need.PAUSE);
          poll(~LOW_SLOTS, Need.MORE);
        });
    assertThat(chunks()).isEqualTo(3);
  }

  @Test
  void aStoreThatStopsAskingIsWaitedForOnlyAWhile() {
    List<LiveReply> pushed = new ArrayList<>();
    var _ = rig.task().poll(new LivePoll(0, 0, WriterRig.ID, Slots.ALL, Need.MORE), pushed::add);
    feed(5, () -> {});
    assertThat(pushed).hasSize(5);
    feed(25, () -> {});
    assertThat(pushed).hasSize(5);
    assertThat(chunks()).isEqualTo(pushed.size() + 3);
    feed(10, () -> {});
    assertThat(rig.visible()).isEqualTo(rig.produced());
  }

  @Test
  void aStoreThatStaysStrainedCannotStopATask() {
    feed(320, () -> poll(Slots.ALL, Need.PAUSE));
    assertThat(chunks()).isEqualTo(5);
  }

  @Test
  void aTaskWaitsForStoresThatTakeItsChunksButDoNotPublishItsCommits() {
    feed(30, () -> pollHavingPublished(0));
    long chunks = chunks();
    feed(50, () -> pollHavingPublished(0));
    assertThat(chunks()).isEqualTo(chunks);

    feed(5, () -> pollHavingPublished(rig.meta.timeline().commit()));
    assertThat(rig.visible()).isEqualTo(rig.produced());
  }

  /** Stores of 0.5.0 still say these. */
  @ParameterizedTest
  @EnumSource(names = {"NO_RUSH", "GENTLY"})
  void busyStoresDoNotSlowWhatArrives(Need need) {
    feed(30, () -> poll(Slots.ALL, need));
    assertThat(rig.visible()).isEqualTo(rig.produced());
  }

  /** N4860 */
  @Test
  void busyStoresDoNotSlowABacklog() {
    beginBacklog();
    feed(120, () -> poll(Slots.ALL, Need.GENTLY));

    assertThat(rig.visible()).isEqualTo(rig.produced());
  }

  private void beginBacklog() {
    rig.backlogRecords = 100;
    rig.restartWriter();
    rig.loop.run(100);
    rig.produce(0, 0, 100 * FakeTopic.MAX_RECORDS);
  }

  @Test
  void aBacklogWaitsForStoresThatDoNotPublishItsCommits() {
    beginBacklog();
    feed(30, () -> pollHavingPublished(0));
    long read = rig.task().progress().read().get(0);
    feed(50, () -> pollHavingPublished(0));
    assertThat(rig.committed()).hasSize(Math.toIntExact(read)).hasSizeLessThan(100_000);

    feed(120, () -> pollHavingPublished(rig.meta.timeline().commit()));
    assertThat(rig.visible()).isEqualTo(rig.produced());
  }

  /** K19. The slower source gives each commit too few rows for a file that is read in place. */
  @ParameterizedTest
  @CsvSource({"60, true", "100, false"})
  void fullTailsHoldABacklogOnlyIfItsFilesWouldGoThere(int fetchMillis, boolean clears) {
    rig.backlogRecords = 100;
    rig.topic.fetchMillis = fetchMillis;
    rig.restartWriter();
    rig.loop.run(100);
    rig.produce(0, 0, 8 * 1_000 / fetchMillis * FakeTopic.MAX_RECORDS);

    feed(110, () -> poll(Slots.ALL, Need.PAUSE));

    assertThat(rig.task().progress().lag() < 100).isEqualTo(clears);
  }

  /** N870. */
  @Test
  void aStrainedStoreDoesNotKeepAnHeirFromTheRowsThatItOwes() {
    rig.objects.setFailing(true);
    rig.produce(0, 0, 8 * FakeTopic.MAX_RECORDS);
    feed(12, () -> poll(Slots.ALL, Need.MORE));
    rig.restartWriter();
    rig.produce(0, 0, 100 * FakeTopic.MAX_RECORDS);
    rig.loop.run(100);

    feed(30, () -> poll(Slots.ALL, Need.PAUSE));

    assertThat(rig.table().lacksLiveRows()).as("partial").isFalse();
    assertThat(chunks()).isLessThanOrEqualTo(9);
  }

  /** K14 */
  @Test
  void withoutQuorumTheBacklogStaysInTheSource() {
    feed(20, () -> poll(Slots.ALL, Need.MORE));
    long before = chunks();

    rig.meta.network = _ -> FakeMetadata.Fate.LOST;
    feed(300, () -> poll(Slots.ALL, Need.MORE));
    assertThat(chunks() - before).isLessThan(30);

    rig.meta.network = _ -> FakeMetadata.Fate.PROMPT;
    feed(30, () -> poll(Slots.ALL, Need.MORE));
    rig.loop.run(2_000);
    rig.assertAllCommittedOnce();
  }

  /** N1281. The longer outage also stops the task's reading. */
  @ParameterizedTest
  @ValueSource(ints = {1, 50})
  void rowsShowSoonAfterLostReportsHoweverRareCommitsAre(int rowsInTheOutage) {
    WriterRig rare = new WriterRig(1);
    rare.commitEvery = Duration.ofHours(1);
    rare.withStream().produce(0, 0, 1);
    rare.loop.run(500);

    rare.meta.network = _ -> FakeMetadata.Fate.LOST;
    for (int row = 0; row < rowsInTheOutage; row++) {
      rare.produce(0, 0, 1);
      rare.loop.run(200);
    }
    rare.loop.run(1_000);
    rare.meta.network = _ -> FakeMetadata.Fate.PROMPT;
    rare.loop.run(3_000);

    assertThat(rare.visible()).isEqualTo(rare.produced());
    assertThat(rare.committed()).isEmpty();
  }

  /** Adds a row each tenth of a second. */
  private void feed(int rows, Runnable stores) {
    for (int row = 0; row < rows; row++) {
      stores.run();
      rig.produce(0, 0, 1);
      rig.loop.run(100);
    }
    rig.loop.run(100);
  }

  private long chunks() {
    return WriterRig.held(rig.task()).seq();
  }

  private void pollHavingPublished(long commit) {
    var poll = new LivePoll(0, chunks(), WriterRig.ID, Slots.ALL, Need.MORE, commit);
    var _ = rig.task().poll(poll, _ -> {});
  }

  private void poll(long slots, Need need) {
    var _ = rig.task().poll(new LivePoll(0, chunks(), WriterRig.ID, slots, need), _ -> {});
  }
}
