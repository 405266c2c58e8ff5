package io.varve.timeline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.timeline.Entry;
import io.varve.timeline.Node;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.Advance;
import io.varve.timeline.command.Command.Allocate;
import io.varve.timeline.command.Command.Batch;
import io.varve.timeline.command.Command.CloseSession;
import io.varve.timeline.command.Command.CommitAppend;
import io.varve.timeline.command.Command.Merge;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.timeline.command.Command.Push;
import io.varve.timeline.command.Command.RenewLeases;
import io.varve.timeline.command.Command.ReportTask;
import io.varve.timeline.command.Command.ResetStream;
import io.varve.timeline.command.Command.Sealed;
import io.varve.timeline.command.Command.StagePart;
import io.varve.timeline.command.Command.StartTask;
import io.varve.timeline.command.Command.Tick;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Writers, their successors, and Kafka. */
final class WriterRacesTest extends RaceSetting {
  @Test
  void r28_aZombieIsFencedInOneStep() {
    FakeWriter successor = takeOver();
    assertThat(successor.task.inherits()).isTrue();
    assertThat(world.taskOf(1).inherits()).as("its predecessor showed nothing").isFalse();
    shows(0, 100);
    successor.read(H, 20);
    alwaysShows(0, 120);
    world.refuses(new Allocate(writer.task.id(), 9, List.of(H)), Reason.FENCED);
    world.refuses(writer.prepare(), Reason.FENCED);
    successor.commit();
  }

  @Test
  void r29_aRetryLearnsTheFirstOutcome() {
    CommitAppend append = writer.prepare(List.of(H), 0);
    Outcome first = writer.send(append);
    long version = world.compact(THE_HOUR);
    long switched = world.commit(version);
    world.collectAfterGrace();
    assertThat(world.submit(append)).isEqualTo(first);

    world.push(H, World.ids(110, 115));
    takeOver();
    alwaysShows(0, 115);
    assertThat(world.submit(append)).isEqualTo(first);
    assertThat(world.commit(version)).isEqualTo(switched);
  }

  @Test
  void r30_anUncommittedUploadNeverStandsForOtherRows() {
    CommitAppend abandoned = writer.prepare();
    FakeWriter successor = takeOver();
    world.compact(THE_HOUR);
    successor.read(H, 20);
    successor.commit();
    world.refuses(abandoned, Reason.FENCED);
    shows(0, 120);
    assertThat(world.offsets()).containsEntry(0, 20L);
  }

  @Test
  void r31_aSuccessorStartsAtTheCommittedOffset() {
    CommitAppend slow = writer.prepare();
    FakeWriter successor = takeOver();
    assertThat(successor.readOffset()).isZero();
    List<Advance> ahead = List.of(new Advance(0, 10, LogPosition.at(20)));
    world.refuses(
        new CommitAppend(
            successor.task.id(), 1, List.of(), List.of(), ahead, 0, null, List.of(), 0, 0, 0),
        Reason.CONFLICT);
    world.refuses(slow, Reason.FENCED);
    assertThat(world.offsets()).containsEntry(0, 0L);
  }

  @Test
  void r32_oneCommitCoversAllItsHours() {
    writer.read(H + HOUR, 5);
    writer.read(H + 2 * HOUR, 5);
    alwaysShows(0, 120);
    long lock = lockAndRewrite(THE_HOUR);
    world.compact(World.hours(1, 2));
    writer.commit();
    world.commit(lock);
    assertThat(world.rows(world.follower, Interval.ALL, false)).hasSize(120);
    writer.skip(7);
    writer.commit();
    assertThat(world.offsets()).containsEntry(0, 27L);
  }

  @Test
  void r32_aCommitWithOneBadSegmentChangesNothing() {
    writer.read(H + HOUR, 5);
    CommitAppend good = writer.prepare();
    Sealed misplaced =
        new Sealed(good.segments().getLast().origin(), world.upload(H, World.ids(110, 115)));
    TableView before = world.table();
    world.refuses(
        new CommitAppend(
            good.task(),
            good.seq(),
            List.of(good.segments().getFirst(), misplaced),
            List.of(),
            good.advances(),
            0,
            null,
            List.of(H),
            0,
            0,
            0),
        Reason.INVALID);
    assertThat(world.table()).isSameAs(before);
    assertThat(world.offsets()).containsEntry(0, 0L);
  }

  @Test
  void r33_aRecreatedTopicStopsTheStreamUntilItIsReset() {
    writer.commit();
    world.refuses(new StartTask(writer.task.id(), "other", World.ranges(2)), Reason.FENCED);
    assertThat(world.stream().state()).isEqualTo(StreamView.State.FAILED);
    assertThat(world.stream().error()).contains("recreated");
    assertThat(world.table().tasks()).isEmpty();

    world.done(new ResetStream(world.request(), TABLE, World.STREAM, Map.of()));
    world.submit(new StartTask(world.table().tasks().getFirst().id(), "other", World.ranges(2)));
    assertThat(world.stream().state()).isEqualTo(StreamView.State.RUNNING);
    assertThat(world.offsets()).isEqualTo(Map.of(0, 0L, 1, 0L));
  }

  @Test
  void r34_resettingOnePartitionLeavesTheOthers() {
    Task other = world.taskOf(1);
    world.done(new ReportTask(other.id(), "Offsets 0 to 499 have expired"));
    assertThat(world.taskOf(1).error()).contains("expired");
    world.done(
        new ResetStream(world.request(), TABLE, World.STREAM, Map.of(1, ResetStream.EARLIEST)));
    assertThat(world.taskOf(1).id()).isNotEqualTo(other.id());
    assertThat(world.taskOf(1).error()).isNull();
    List<OffsetRange> ranges = List.of(new OffsetRange(0, 900), new OffsetRange(500, 900));
    assertThat(world.submit(new StartTask(world.taskOf(1).id(), World.TOPIC_ID, ranges)))
        .isInstanceOfSatisfying(
            Outcome.TaskStarted.class,
            started -> assertThat(started.positions()).isEqualTo(Map.of(1, LogPosition.at(500))));
    writer.commit();
    assertThat(world.offsets()).isEqualTo(Map.of(0, 10L, 1, 500L));
  }

  @Test
  void r35_aNewPartitionIsReadFromItsStart() {
    writer.skip(3);
    writer.commit();
    long untouched = world.taskOf(1).id();
    world.refuses(new StartTask(writer.task.id(), World.TOPIC_ID, World.ranges(3)), Reason.FENCED);
    assertThat(world.taskOf(2).partitions()).containsExactly(0, 2);
    assertThat(world.taskOf(1).id()).isEqualTo(untouched);
    assertThat(world.offsets()).isEqualTo(Map.of(0, 13L, 1, 0L, 2, 0L));
  }

  @Test
  void r36_allocationsVanishWithTheirOwnerAndASlowOneSurvives() {
    world.join("crasher", Node.WRITER);
    Task doomed = world.taskOf(1);
    assertThat(doomed.session()).isNotEqualTo(writer.task.session());
    world
        .submit(new Allocate(doomed.id(), 1, Collections.nCopies(10_000, H)))
        .expect(Outcome.Allocated.class);
    world.refuses(new Allocate(doomed.id(), 2, Collections.nCopies(10_000, H)), Reason.LIMIT);
    alwaysShows(0, 110);
    List<Entry> pending = world.bucket(H).pending();
    world.compact(THE_HOUR);
    assertThat(world.bucket(H).pending()).as("upgraded without being copied").isSameAs(pending);
    world.done(new CloseSession(doomed.session()));
    assertThat(world.follower.pendingSegments()).isOne();
    writer.commit();
    assertThat(world.follower.pendingSegments()).isZero();
  }

  @Test
  void r38_anOutageExpiresNothing() {
    alwaysShows(0, 110);
    long lock = lockAndRewrite(THE_HOUR);
    world.pass(World.LEASE.minusSeconds(1));
    world.restart();
    world.wall += 24 * HOUR;
    world.pass(World.LEASE.minusSeconds(10));
    world.done(new RenewLeases());
    world.pass(World.LEASE.minusSeconds(1));
    world.commit(lock);
    world.wall += 24 * HOUR;
    world.submit(new Tick());
    assertThat(world.catalog.image().condemned(1)).isEmpty();
    writer.commit();
  }

  @Test
  void electionsThatKeepComingEndOnlyASilentHoldersLock() {
    long silent = world.lock(World.hours(5, 6));
    long heard = world.lock(World.hours(6, 7));
    for (int election = 0; election < 9; election++) {
      world.wall += HOUR;
      // An outage in which entries are written, but every tick fails.
      for (long second = 0; second < World.LEASE.toSeconds(); second++) {
        world.wall += 1_500;
        world.done(new RenewLeases());
      }
      world.pass(World.LEASE.dividedBy(4));
      world.done(new Command.RenewReplace(heard));
      world.restart();
      assertThat(election > 2 || world.catalog.timeline().lock(silent) != null).isTrue();
    }
    assertThat(world.catalog.timeline().lock(silent)).isNull();
  }

  @Test
  void r39_aSwitchSendsNoSegmentToFollowers() {
    long lock = world.lock(World.hours(0, 720));
    String pack = world.newObject(world.worker);
    List<StoredSegment> output =
        LongStream.range(0, 7_200)
            .mapToObj(i -> world.segment(pack, H + i % 720 * HOUR, List.of(-1 - i)))
            .toList();
    world.submit(new StagePart(lock, 0, output)).expect(Outcome.Staged.class);
    world.observer =
        (_, applied) ->
            assertThat(Mappers.BINARY.writeValueAsBytes(applied.delta()).length)
                .isLessThan(720 * 40);
    world.commit(lock);
    writer.commit();
    assertThat(world.rows()).hasSize(7_210);
  }

  @Test
  void r40_anHourTakesAnyNumberOfSegmentsAndStaysSmall() {
    String pack = world.newObject(world.worker);
    List<StoredSegment> tiny =
        LongStream.range(-40_000, 0).mapToObj(id -> world.segment(pack, H, List.of(id))).toList();
    world
        .single(
            new Push(
                world.request(), TABLE, world.table().id(), List.of(new Batch(null, 0, 0, tiny))))
        .expect(Outcome.Pushed.class);
    Merge merge = world.mergeOf(H, world.bucket(H).committed());
    for (int hour = 1; hour <= 5; hour++) {
      writer.read(H - hour * HOUR, 1);
    }
    writer.commit();
    world.single(merge).expect(Outcome.Done.class);
    shows(-40_000, 115);
    assertThat(world.bucket(H).committed()).hasSize(2);
  }
}
