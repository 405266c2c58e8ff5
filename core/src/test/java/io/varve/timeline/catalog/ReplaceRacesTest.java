package io.varve.timeline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.timeline.Delta;
import io.varve.timeline.Entry;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Positions;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.CommitAppend;
import io.varve.timeline.command.Command.CommitReplace;
import io.varve.timeline.command.Command.DropTable;
import io.varve.timeline.command.Command.LockReplace;
import io.varve.timeline.command.Command.Push;
import io.varve.timeline.command.Command.PutTable;
import io.varve.timeline.command.Command.Sealed;
import io.varve.timeline.command.Command.StagePart;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Appends against replaces. */
final class ReplaceRacesTest extends RaceSetting {
  @Test
  void r01_liveAndCommittedCopiesShareOneOrigin() {
    alwaysShows(0, 110);
    long origin = writer.origin(H);
    String firstId = world.bucket(H).idOf(TABLE, world.bucket(H).pending().getFirst());
    world.compact(THE_HOUR);
    Entry upgraded = world.bucket(H).pending().getFirst();
    assertThat(world.bucket(H).parentOf(TABLE, upgraded)).isEqualTo(firstId);
    assertThat(world.bucket(H).idOf(TABLE, upgraded)).isNotEqualTo(firstId);

    writer.commit();
    assertThat(world.bucket(H).pending()).isEmpty();
    assertThat(world.bucket(H).committed().getLast().origin()).isEqualTo(origin);
    assertThat(world.bucket(H).parentOf(TABLE, world.bucket(H).committed().getLast()))
        .isEqualTo(firstId);
    assertThat(world.bucket(H).parentOf(TABLE, world.bucket(H).committed().getFirst())).isNull();
  }

  @Test
  void r02_appendCommittedDuringAReplaceIsCarried() {
    alwaysShows(0, 110);
    long lock = world.lock(THE_HOUR);
    writer.commit();
    StoredSegment appended = world.bucket(H).committed().getLast().stored();
    assertThat(world.input(lock, THE_HOUR)).isEqualTo(World.ids(0, 100));
    world.rewrite(lock, rows -> rows);
    world.commit(lock);
    assertThat(world.bucket(H).committed().getLast().stored()).isSameAs(appended);
    world.collectAfterGrace();
    assertThat(world.objects).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void r03_appendTiedWithTheGrantTakesExactlyOneRoute(boolean appendFirst) {
    CommitAppend append = writer.prepare();
    LockReplace grant = world.lockOf(THE_HOUR, null);
    Catalog.Applied applied =
        world.catalog.apply(
            world.wall, appendFirst ? List.of(append, grant) : List.of(grant, append));
    world.follower = world.follower.apply(applied.delta());
    long lock = world.follower.locks().getFirst().id();
    alwaysShows(0, 110);
    assertThat(world.input(lock, THE_HOUR)).isEqualTo(World.ids(0, appendFirst ? 110 : 100));
    world.rewrite(lock, rows -> rows);
    world.commit(lock);
  }

  @Test
  void r04_commitPreparedBeforeAnUpgradeLandsInTheNewVersion() {
    alwaysShows(0, 110);
    CommitAppend append = writer.prepare();
    long lock = lockAndRewrite(THE_HOUR);
    world.restart();
    world.commit(lock);
    world.restart();
    writer.send(append);
    assertThat(world.bucket(H).version()).isEqualTo(lock);
    assertThat(world.bucket(H).pending()).isEmpty();
    assertThat(world.follower.locks()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void r05_twentyReplacesOverOneLiveSegment(boolean appendBeforeTheLast) {
    world.compact(THE_HOUR);
    writer.read(H, 5);
    alwaysShows(0, 115);
    for (int i = 0; i < 18; i++) {
      world.compact(THE_HOUR);
      assertThat(world.bucket(H).pending()).hasSize(1);
    }
    long last = lockAndRewrite(THE_HOUR);
    if (appendBeforeTheLast) {
      writer.commit();
    }
    world.commit(last);
    writer.commit();
    assertThat(world.bucket(H).committed()).hasSize(2);
    assertThat(world.follower.pendingSegments()).isZero();
  }

  @Test
  void r06_aCommitCoversOnlyItsOwnOrigins() {
    FakeWriter other = new FakeWriter(world, 1);
    other.read(H, 10);
    long theirs = other.origin(H);
    List<Long> all = world.rows();
    world.compact(THE_HOUR);
    writer.commit();
    assertThat(world.bucket(H).pending()).extracting(Entry::origin).containsExactly(theirs);

    List<Sealed> stolen = List.of(new Sealed(theirs, world.upload(H, World.ids(0, 10))));
    world.refuses(
        new CommitAppend(
            writer.task.id(), 99, stolen, List.of(), List.of(), 0, null, List.of(), 0, 0, 0),
        Reason.CONFLICT);
    other.commit();
    assertThat(world.rows(world.follower, THE_HOUR, false)).isEqualTo(all).hasSize(120);
  }

  @Test
  void r07_aCommittedSegmentIsNotUpgradedAsPending() {
    alwaysShows(0, 110);
    writer.commit();
    world.compact(THE_HOUR);
    assertThat(world.bucket(H).committed()).hasSize(1);
    assertThat(world.bucket(H).pending()).isEmpty();
  }

  @Test
  void r08_aSuccessorGetsANewOriginInTheVisibleVersion() {
    long old = writer.origin(H);
    FakeWriter successor = takeOver();
    world.compact(THE_HOUR);
    successor.read(H, 10);
    assertThat(successor.origin(H)).isGreaterThan(old);
    successor.commit();
    shows(0, 110);
  }

  @Test
  void r09_noIdComesRoundAgain() {
    writer.commit();
    long firstTable = world.table().id();
    long highest = world.bucket(H).committed().getLast().origin();
    Push late = world.pushOf(null, 0, H, World.ids(900, 901));
    world.commit(world.lock(THE_HOUR));
    world.done(new DropTable(world.request(), TABLE));
    world.collectAfterGrace();
    world.done(new PutTable(world.request(), TABLE, World.SCHEMA));
    world.refuses(late, Reason.CONFLICT);
    world.push(H, World.ids(500, 505));
    shows(500, 505);
    assertThat(world.table().id()).isGreaterThan(firstTable);
    assertThat(world.bucket(H).committed().getFirst().origin()).isGreaterThan(highest);
  }

  @Test
  void r10_aWriterNeedsNoNoticeOfAnUpgrade() {
    Timeline outline = world.follower.outline();
    world.compact(THE_HOUR);
    assertThat(Delta.between(outline, world.follower.outline()).changesNothing()).isTrue();
    writer.read(H, 1);
    alwaysShows(0, 111);
    writer.commit();
  }

  @Test
  void r11_aStalledReplaceLosesItsLockAndItsFiles() {
    alwaysShows(0, 110);
    long stalled = lockAndRewrite(THE_HOUR);
    writer.commit();
    world.pass(World.LEASE.plusSeconds(1));
    world.compact(THE_HOUR);
    assertThat(world.refuses(new CommitReplace(stalled, null), Reason.FENCED))
        .contains("lease expired");
    world.collectAfterGrace();
    assertThat(world.objects).hasSize(1);
  }

  @Test
  void r12_overlappingReplacesTakeTurns() {
    long compaction = lockAndRewrite(THE_HOUR);
    world.refuses(world.lockOf(World.hours(-1, 1), null), Reason.CONFLICT);
    world.lock(World.hours(1, 2));
    world.refuses(world.lockOf(World.hours(1, 2), null), Reason.CONFLICT);
    long first = world.commit(compaction);
    long backfill = world.lock(World.hours(-1, 1));
    world.rewrite(backfill, _ -> World.ids(50, 100));
    world.commit(backfill);
    assertThat(world.commit(compaction)).isEqualTo(first);
    shows(50, 110);
  }

  @Test
  void r13_anEmptyReplaceKeepsOnlyLiveRows() {
    world.push(H + HOUR, World.ids(110, 120));
    world.push(H + 2 * HOUR, World.ids(120, 130));
    long lock = world.lock(World.hours(0, 3));
    world.stage(lock, 0, H + HOUR, World.ids(110, 120));
    world.commit(lock);
    alwaysShows(100, 120);
    writer.commit();
    world.collectAfterGrace();
    assertThat(world.table().bucket(H + 2 * HOUR)).isNull();
  }

  @Test
  void r14_anEarlierExportCarriesLaterAppends() {
    alwaysShows(0, 110);
    long exportedAt = world.follower.commit();
    writer.commit();
    long lock = world.done(world.lockOf(THE_HOUR, exportedAt));
    assertThat(world.input(lock, THE_HOUR)).isEqualTo(World.ids(0, 100));
    world.stage(lock, 0, H, World.ids(0, 100));
    world.commit(lock);
  }

  @Test
  void r14_anExportIsRefusedOnceAMergeStraddlesIt() {
    long exportedAt = world.follower.commit();
    writer.commit();
    world.single(world.mergeOf(H, world.bucket(H).committed())).expect(Outcome.Done.class);
    assertThat(world.refuses(world.lockOf(THE_HOUR, exportedAt), Reason.CONFLICT))
        .contains("merged");
  }

  @Test
  void r14_anExportIsRefusedOnceAReplaceEmptiedTheHour() {
    world.push(H + HOUR, World.ids(500, 510));
    long exportedAt = world.follower.commit();
    world.commit(world.lock(World.hours(1, 2)));
    assertThat(world.refuses(world.lockOf(World.hours(1, 2), exportedAt), Reason.CONFLICT))
        .contains("replaced");
    world.refuses(world.lockOf(THE_HOUR, world.follower.commit() + 9), Reason.INVALID);
  }

  @Test
  void r15_aBackfillCutsItsSourceAtTheLocksPositions() {
    writer.commit();
    writer.read(H, 10);
    world.single(world.pushOf("p", 0, H + HOUR, World.ids(120, 121)));
    long lock = world.lock(THE_HOUR);
    FakeWriter successor = takeOver();
    successor.read(H, 10);
    successor.commit();
    Positions positions = Objects.requireNonNull(world.catalog.image().positionsAt(lock));
    assertThat(positions)
        .isEqualTo(new Positions(Map.of(World.STREAM, Map.of(0, 10L, 1, 0L)), Map.of("p", 1L)));
    world.stage(lock, 0, H, World.ids(0, FakeWriter.id(0, 10)));
    world.commit(lock);
    shows(0, 121);
  }

  @Test
  void r16_boundariesMustLineUp() {
    world.refuses(world.lockOf(new Interval(H, H + HOUR / 2), null), Reason.INVALID);
    long day = lockAndRewrite(World.hours(0, 24));
    StagePart stray = new StagePart(day, 1, List.of(world.upload(H - HOUR, World.ids(900, 901))));
    assertThat(world.refuses(stray, Reason.INVALID)).contains("outside");
    world.commit(day);
    writer.read(H + 7 * HOUR, 1);
    writer.commit();
    shows(0, 111);
  }

  @Test
  void r17_theCalendarOrdersNothing() {
    long first = world.compact(THE_HOUR);
    world.wall -= HOUR;
    writer.commit();
    long second = world.lock(THE_HOUR);
    world.rewrite(second, _ -> World.ids(1, 110));
    world.commit(second);
    writer.read(H, 1);
    assertThat(second).isGreaterThan(first);
    shows(1, 111);
  }

  @Test
  void aJobWaitsForTheSuccessorOfATaskThatShowedRowsButNotForOneThatIsStalled() {
    writer.read(H, 5);
    long job =
        world.done(
            new Command.SubmitJob(world.request(), new JobSpec(TABLE, THE_HOUR, null, null)));
    world.done(
        new Command.ResetStream(
            world.request(), TABLE, world.table().streams().getFirst().name(), Map.of(0, 0L)));
    world.pass(Duration.ofSeconds(10));
    assertThat(world.table().flushing(job)).isTrue();

    world
        .table()
        .tasks()
        .forEach(task -> world.done(new Command.ReportTask(task.id(), "No broker")));
    world.pass(Duration.ofSeconds(1));
    assertThat(world.table().flushing(job)).isFalse();
  }

  @Test
  void r18_oneAttemptsOutputIsCommittedAndItMustAddUp() {
    alwaysShows(0, 110);
    long lock = claimCompaction();
    world.stage(lock, 0, H, World.ids(0, 60));
    assertThat(world.submit(new StagePart(lock, 0, List.of(world.upload(H, World.ids(0, 60))))))
        .isEqualTo(new Outcome.Staged(60, true));
    assertThat(world.refuses(new CommitReplace(lock, null), Reason.MISMATCH))
        .contains("row count by -40");
    world.stage(lock, 1, H, World.ids(60, 100));
    world.commit(lock);

    long other = claimCompaction();
    world.refuses(new CommitReplace(other, null), Reason.MISMATCH);
    world.stage(other, 0, H, World.ids(1, 101));
    assertThat(world.refuses(new CommitReplace(other, null), Reason.MISMATCH))
        .contains("sum of column 1");
  }

  @Test
  void r19_aVersionAppearsWholeInOneStep() {
    long lock = world.lock(THE_HOUR);
    writer.commit();
    writer.read(H, 5);
    for (int part = 0; part < 3; part++) {
      world.stage(lock, part, H, World.ids(-30 + 10 * part, -20 + 10 * part));
      shows(0, 115);
    }
    world.commit(lock);
    assertThat(world.rows())
        .hasSize(45)
        .containsAll(World.ids(-30, 0))
        .containsAll(World.ids(100, 115));
  }

  @Test
  void r20_aStaleSnapshotStaysConsistentAndCatchesUp() {
    Timeline stale = world.follower;
    long lock = world.lock(THE_HOUR);
    world.rewrite(lock, _ -> World.ids(50, 100));
    world.commit(lock);
    writer.commit();
    assertThat(world.rows(stale, THE_HOUR, true)).isEqualTo(World.ids(0, 110));

    Delta missed = Delta.between(stale, world.follower);
    assertThat(stale.apply(missed)).isEqualTo(world.follower);
    assertThatThrownBy(() -> world.follower.apply(missed))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
