package io.varve.timeline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A correction reaches the live rows that queries have shown, or does not run. */
final class FlushTest extends RaceSetting {
  private static final Duration LONG = Duration.ofMinutes(2);

  @Test
  void aJobWaitsForRowsThatHaveLostTheirWriter() {
    world.done(new Command.CloseSession(writer.task.session()));
    long job = submit(THE_HOUR);
    world.pass(LONG);
    world.restart();
    world.refuses(claim(job), Reason.CONFLICT);

    world.join("writer-b", Node.WRITER);
    FakeWriter successor = new FakeWriter(world, 0);
    successor.read(H, 10);
    successor.send(successor.prepare(List.of(), job));
    world.pass(Duration.ofSeconds(1));

    assertThat(world.input(world.done(claim(job)), THE_HOUR)).isEqualTo(World.ids(0, 110));
  }

  @Test
  void aJobWaitsForASlowTaskOnlyIfItHasRowsInTheInterval() {
    long here = submit(THE_HOUR);
    long elsewhere = submit(World.hours(1, 2));
    world.pass(LONG);

    world.refuses(claim(here), Reason.CONFLICT);
    world.done(claim(elsewhere));
  }

  @Test
  void aJobWaitsForTheLiveRowsOfAnotherTableThatItReads() {
    world.done(new Command.PutTable(world.request(), "copy", World.SCHEMA));
    var spec = new JobSpec("copy", World.hours(5, 6), "sql", null);
    long job = world.done(new Command.SubmitJob(world.request(), spec, 0, List.of(TABLE)));
    world.pass(LONG);
    world.refuses(claim(job), Reason.CONFLICT);

    writer.send(writer.prepare(List.of(), job));

    world.done(claim(job));
  }

  @Test
  void aCancelledJobLeavesNoFlush() {
    world.done(new Command.CancelJob(submit(THE_HOUR)));
    world.pass(LONG);

    assertThat(world.table().flushes()).isEmpty();
  }

  @Test
  void aLockOrAJobIsRefusedIfItsFlushFailed() {
    world.done(new Command.ReportTask(writer.task.id(), "Rows can't be stored"));
    long flush = world.done(new Command.RequestFlush(world.request(), TABLE, THE_HOUR));
    world.pass(LONG);
    world.restart();

    assertThat(world.table().flushes()).isEmpty();
    var lock = new Command.LockReplace(world.request(), TABLE, THE_HOUR, null, World.LEASE, flush);
    assertThat(world.refuses(lock, Reason.NOT_READY)).contains(World.STREAM, "can't be stored");
    var job =
        new Command.SubmitJob(
            world.request(), new JobSpec(TABLE, THE_HOUR, "sql", null), 0, List.of(), flush, 0);
    assertThat(world.refuses(job, Reason.NOT_READY)).contains("can't be stored");
  }

  @Test
  void aJobThatWasRefusedForItsFlushIsNewWhenItComesAgain() {
    world.done(new Command.ReportTask(writer.task.id(), "Rows can't be stored"));
    long flush = world.done(new Command.RequestFlush(world.request(), TABLE, THE_HOUR));
    world.pass(LONG);
    var spec = new JobSpec(TABLE, THE_HOUR, "sql", "once");
    long contents = 7;
    world.refuses(
        new Command.SubmitJob(world.request(), spec, contents, List.of(), flush, 0),
        Reason.NOT_READY);

    world.refuses(new Command.RecallJob(contents), Reason.NOT_FOUND);
    long job = world.done(new Command.SubmitJob(world.request(), spec, contents, List.of(), 0, 0));
    assertThat(world.done(new Command.RecallJob(contents))).isEqualTo(job);
    world.done(new Command.CancelJob(job));
  }

  private long submit(Interval interval) {
    return world.done(
        new Command.SubmitJob(world.request(), new JobSpec(TABLE, interval, "sql", null)));
  }

  private Command claim(long job) {
    return new Command.ClaimJob(world.request(), job, world.worker);
  }
}
