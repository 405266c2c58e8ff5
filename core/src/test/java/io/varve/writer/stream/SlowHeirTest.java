package io.varve.writer.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Loop;
import io.varve.cluster.api.LivePace;
import io.varve.known.KnownBug;
import io.varve.schema.TableSchema;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A task's heir runs on a machine whose clock is behind. */
class SlowHeirTest {
  private final WriterRig rig = new WriterRig(1);

  private record Behind(Loop loop, Duration by) implements Loop {
    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      loop.schedule(delay, task);
    }

    @Override
    public long nanos() {
      return loop.nanos();
    }

    @Override
    public long wallMillis() {
      return loop.wallMillis() - by.toMillis();
    }
  }

  @Test
  void anHeirWithinMaxFutureTakesAShownRow() {
    handOverAShownRow(Duration.ofMinutes(30));

    assertThat(rig.committed()).containsExactly(7L);
  }

  @Test
  void anHeirTakesAShownRowThatItsClockPutsBeyondMaxFuture() {
    handOverAShownRow(Duration.ofHours(2));

    assertThat(rig.committed()).as("the row that was shown").containsExactly(7L);
  }

  @Test
  @KnownBug(id = "N4751", failsWith = "the row that was shown")
  void anHeirTakesARowThatAFastPredecessorHasShown() {
    limitFutureTo(Duration.ofHours(1));
    rig.withStream();
    Duration ahead = Duration.ofHours(2);
    restartWith(ahead.negated());
    show(rig.loop.wallMillis() + ahead.toMillis());

    restartWith(Duration.ZERO);
    rig.loop.run(3_000);

    assertThat(rig.committed()).as("the row that was shown").containsExactly(7L);
  }

  private void handOverAShownRow(Duration behind) {
    limitFutureTo(Duration.ofHours(1));
    rig.withStream();
    show(rig.loop.wallMillis());
    restartWith(behind);
    rig.loop.run(3_000);
  }

  private void show(long time) {
    rig.topic.add(0, "{\"ts\":" + time + ",\"id\":7}");
    rig.loop.run(400);
    assertThat(rig.visible()).containsExactly(7L);
    assertThat(rig.committed()).isEmpty();
  }

  private void restartWith(Duration behind) {
    rig.feedLags = true; // Or the rig would start the heir, on its own clock.
    rig.restartWriter();
    rig.loop.run(50);
    Task task = rig.table().tasks().iterator().next();
    var limits =
        new TaskLimits(
            LivePace.USUAL.hold(),
            rig.commitEvery,
            Duration.ZERO,
            () -> rig.memoryBytes,
            1,
            rig.backlogRecords);
    var heir =
        new StreamTask(
            new Behind(rig.loop, behind), rig.env(), limits, rig.topic, rig.table(), task);
    rig.tasks.put(task.id(), heir);
    heir.start();
    rig.feedLags = false;
  }

  private void limitFutureTo(Duration maxFuture) {
    TableSchema plain = rig.table().schema();
    var limited =
        new TableSchema(
            plain.time(),
            plain.columns(),
            plain.segmentGranularity(),
            plain.clusterBy(),
            plain.projections(),
            null,
            plain.undoFor(),
            plain.unique(),
            null,
            maxFuture,
            null,
            null);
    rig.meta.done(new Command.PutTable(rig.request(), WriterRig.TABLE, limited));
  }
}
