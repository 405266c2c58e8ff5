package io.varve.writer.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.api.LiveApi.LivePoll;
import io.varve.cluster.api.LiveApi.LiveReply;
import io.varve.cluster.api.LiveApi.Need;
import io.varve.schema.Slots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    LongConsumer publishedThrough =
        commit -> {
          var _ =
              rig.task()
                  .poll(
                      new LivePoll(0, chunks(), WriterRig.ID, Slots.ALL, Need.MORE, commit),
                      _ -> {});
        };
    feed(30, () -> publishedThrough.accept(0));
    long chunks = chunks();
    feed(50, () -> publishedThrough.accept(0));
    assertThat(chunks()).isEqualTo(chunks);

    feed(5, () -> publishedThrough.accept(rig.meta.timeline().commit()));
    assertThat(rig.visible()).isEqualTo(rig.produced());
  }

  @Test
  void busyStoresSlowABacklogButNotWhatArrives() {
    feed(30, () -> poll(Slots.ALL, Need.NO_RUSH));
    assertThat(rig.visible()).isEqualTo(rig.produced());

    rig.produce(0, 0, 100 * FakeTopic.MAX_RECORDS);
    feed(1, () -> poll(Slots.ALL, Need.MORE));
    rig.restartWriter();
    rig.loop.run(100);
    feed(30, () -> poll(Slots.ALL, Need.NO_RUSH));
    long slowly = chunks();
    assertThat(slowly).isBetween(4L, 7L);

    feed(30, () -> poll(Slots.ALL, Need.MORE));
    assertThat(chunks() - slowly).isGreaterThan(25);
  }

  @Test
  void whatArrivedDuringAnOutageIsABacklogToo() {
    rig.memoryBytes = 1;
    rig.objects.setFailing(true);
    feed(60, () -> poll(Slots.ALL, Need.NO_RUSH));
    rig.produce(0, 0, 100 * FakeTopic.MAX_RECORDS);
    long before = chunks();

    rig.memoryBytes = 64 << 20;
    rig.objects.setFailing(false);
    feed(50, () -> poll(Slots.ALL, Need.NO_RUSH));

    assertThat(chunks() - before).isBetween(2L, 6L);
  }

  @Test
  void underManyQueriesABacklogGathersSpeedGradually() {
    rig.memoryBytes = 1;
    rig.objects.setFailing(true);
    feed(20, () -> poll(Slots.ALL, Need.GENTLY));
    feed(60, () -> {});
    rig.produce(0, 0, 100 * FakeTopic.MAX_RECORDS);
    long before = chunks();
    rig.memoryBytes = 64 << 20;
    rig.objects.setFailing(false);

    feed(20, () -> {});
    feed(30, () -> poll(Slots.ALL, Need.GENTLY));
    assertThat(chunks() - before).isBetween(3L, 20L);

    feed(200, () -> poll(Slots.ALL, Need.GENTLY));
    assertThat(chunks() - before).isGreaterThan(100);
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

  private void poll(long slots, Need need) {
    var _ = rig.task().poll(new LivePoll(0, chunks(), WriterRig.ID, slots, need), _ -> {});
  }
}
