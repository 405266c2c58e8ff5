package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static io.varve.timeline.catalog.World.ids;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.timeline.JobSpec;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What holds for a backfill under any rules. Rows 0 to 2 were there when one of rows 10 and 11 was
 * asked for.
 */
abstract class BackfillCases {
  final World world;
  long job;

  BackfillCases(Rules rules) {
    world = new World(rules);
    world.push(H, ids(0, 3));
    job = submit(THE_HOUR);
  }

  final long submit(Interval hours) {
    return submit(hours, JobSpec.Kind.BACKFILL, JobSpec.Mode.COMMIT, 0);
  }

  final long submit(Interval hours, JobSpec.Kind kind, JobSpec.Mode mode, long arrival) {
    var spec = new JobSpec(TABLE, hours, "request", null, kind, mode, null, null, null, List.of());
    return world.done(new Command.SubmitJob(world.request(), spec, 0, List.of(), 0, arrival));
  }

  @Test
  void itCarriesWhatCameWhileItWaited() {
    world.push(H, ids(3, 5));

    finish(claim());

    assertThat(world.rows()).containsExactly(3L, 4L, 10L, 11L);
    assertThat(world.follower.job(job).figures().before().rows()).isEqualTo(3);
    assertThat(world.catalog.image().thaw().pinned).isEmpty();
  }

  @Test
  void soDoesItsSecondAttempt() {
    world.push(H, ids(3, 5));
    world.done(new Command.AbortReplace(claim(), "a passing fault", true));
    world.restart();
    world.push(H, ids(5, 6));

    finish(claim());

    assertThat(world.rows()).containsExactly(3L, 4L, 5L, 10L, 11L);
    assertThat(world.follower.job(job).lockCommit()).isEqualTo(job);
  }

  @Test
  void itHidesTheOutputOfAReplaceThatCameFirst() {
    long other = world.lock(THE_HOUR);
    world.stage(other, 0, H, ids(0, 2));
    world.commit(other);

    finish(claim());

    assertThat(world.rows()).isEqualTo(ids(10, 12));
  }

  @Test
  void aCompactionThatWouldPassItGivesWay() {
    world.done(new Command.CancelJob(job));
    world.lock(World.hours(1, 2));
    long waiting = submit(World.hours(0, 2));
    world.push(H, ids(3, 5));
    long compaction =
        world.done(
            new Command.SubmitJob(world.request(), new JobSpec(TABLE, THE_HOUR, null, null)));

    world.submit(new Command.ClaimJob(world.request(), compaction, world.worker));

    assertThat(world.follower.job(compaction).error()).contains("a backfill is waiting");
    assertThat(world.follower.job(waiting).finished()).isFalse();
  }

  @Test
  void aRowThatComesAfterTheOtherReplaceIsCarried() {
    long other = world.lock(THE_HOUR);
    world.stage(other, 0, H, ids(0, 2));
    world.commit(other);
    world.push(H, ids(3, 4));

    finish(claim());

    assertThat(world.rows()).containsExactly(3L, 10L, 11L);
  }

  @Test
  void soItIsIfThatReplacesOutputWasMerged() {
    long other = world.lock(THE_HOUR);
    world.stage(other, 0, H, ids(0, 2));
    world.commit(other);
    world.single(world.mergeOf(H, world.bucket(H).committed()));
    world.push(H, ids(3, 4));
    world.done(new Command.AbortReplace(claim(), "a passing fault", true));
    finish(claim());
    assertThat(world.rows()).containsExactly(3L, 10L, 11L);
  }

  @Test
  void aDryRunAheadOfItDoesItNoHarm() {
    world.done(new Command.CancelJob(job));
    long dryRun = submit(THE_HOUR, JobSpec.Kind.BACKFILL, JobSpec.Mode.DRY_RUN, 0);
    job = submit(THE_HOUR);
    world.push(H, ids(3, 4));
    finish(claim(dryRun));
    finish(claim());
    assertThat(world.rows()).containsExactly(3L, 10L, 11L);
  }

  @Test
  void itCarriesWhatClientsSentWhileItsRequestWaited() {
    long arrival = announce();
    world.push(H, ids(3, 5));
    load(5);
    assertThat(world.single(world.mergeOf(H, world.bucket(H).committed())))
        .isInstanceOf(Outcome.Refused.class);
    job = submit(THE_HOUR, JobSpec.Kind.BACKFILL, JobSpec.Mode.COMMIT, arrival);
    world.restart();
    world.done(new Command.AbortReplace(claim(), "a passing fault", true));
    finish(claim());
    assertThat(world.rows()).containsExactly(3L, 4L, 5L, 10L, 11L);
    assertThat(world.follower.job(job).figures().before().rows()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSecondBackfillReplacesThoseRowsWhateverBecomesOfTheFirst(boolean firstSucceeds) {
    long arrival = announce();
    world.push(H, ids(3, 5));
    job = submit(THE_HOUR, JobSpec.Kind.BACKFILL, JobSpec.Mode.COMMIT, arrival);
    long second = submit(THE_HOUR);
    if (firstSucceeds) {
      finish(claim());
    } else {
      world.done(new Command.AbortReplace(claim(), "a bad row", false));
    }
    assertThat(world.follower.job(second).error()).isNull();

    finish(claim(second));

    assertThat(world.rows()).isEqualTo(ids(10, 12));
  }

  @Test
  void itIsRefusedOnceAnotherReplaceHasReadThoseRows() {
    long arrival = announce();
    world.push(H, ids(3, 5));
    finish(world.lock(THE_HOUR));
    assertThatThrownBy(() -> lockAfter(arrival)).hasMessageContaining("No lock was taken");
    assertThat(world.follower.locks()).isEmpty();
  }

  final long lockAfter(long arrival) {
    return world.done(lockOf(THE_HOUR, arrival));
  }

  final Command.LockReplace lockOf(Interval hours, long arrival) {
    return new Command.LockReplace(
        world.request(), TABLE, hours, null, Duration.ofMinutes(5), 0, false, arrival);
  }

  @Test
  void aRetryWhoseArrivalHasLapsedIsRefusedOnceIfRowsHaveCome() {
    long arrival = announceRetried();
    world.push(H, ids(3, 5));
    world.pass(Duration.ofMillis(BackfillRules.PREPARATION_MILLIS));
    world.restart();

    assertThat(announceRetried()).isEqualTo(arrival);
    assertThatThrownBy(() -> submit(THE_HOUR, JobSpec.Kind.BACKFILL, JobSpec.Mode.COMMIT, arrival))
        .hasMessageContaining("No job was started");

    world.done(new Command.WithdrawBackfill(TABLE, arrival, 7));
    assertThat(announceRetried()).isGreaterThan(arrival);
  }

  final long announceRetried() {
    return world.done(new Command.AnnounceBackfill(world.request(), TABLE, THE_HOUR, 7, false));
  }

  @Test
  void theArrivalOfADeadRouterLapses() {
    announce();
    world.pass(Duration.ofMillis(BackfillRules.PREPARATION_MILLIS));
    assertThat(world.table().arrivals()).isEmpty();
  }

  /** Starts over, with a request that has only just arrived. */
  final long announce() {
    world.done(new Command.CancelJob(job));
    return world.done(new Command.AnnounceBackfill(world.request(), TABLE, THE_HOUR));
  }

  final void load(int id) {
    long lock = claim(submit(Interval.NONE, JobSpec.Kind.LOAD, JobSpec.Mode.COMMIT, 0));
    world.stage(lock, 0, H, ids(id, id + 1));
    world.commit(lock);
  }

  final long claim(long id) {
    return world.done(new Command.ClaimJob(world.request(), id, world.worker));
  }

  final long claim() {
    return claim(job);
  }

  final void finish(long lock) {
    world.stage(lock, 0, H, ids(10, 12));
    world.commit(lock);
  }
}
