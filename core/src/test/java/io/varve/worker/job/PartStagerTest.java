package io.varve.worker.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.SuspectBodies;
import io.varve.base.Suspects;
import io.varve.cluster.api.WorkerApi;
import io.varve.input.InputFormat;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.Rig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartStagerTest {
  private Rig rig;
  private PartStager stager;
  private long lock;
  private long sendings;

  @BeforeEach
  void setUp(@TempDir Path scratch) {
    rig = new Rig(scratch);
    rig.append(50, 0, 1);
    lock =
        rig.done(new Command.LockReplace(1, Rig.TABLE, Rig.hours(0, 2), null, Duration.ofHours(1)));
    stager = new PartStager(rig.startWorker().context, 10);
  }

  private CompletableFuture<Outcome.Staged> offer(int part, String rows) {
    return stager.stage(
        new WorkerApi.Part(
            lock, part, ++sendings, InputFormat.CSV, ("ts,key\n" + rows).getBytes(UTF_8)),
        rig.timeline());
  }

  private CompletableFuture<Outcome.Staged> send(int part, String rows) {
    CompletableFuture<Outcome.Staged> staged = offer(part, rows);
    rig.loop.run(100);
    return staged;
  }

  @Test
  void aPartThatIsBlamedForAWorkersDeathIsRefused() {
    long table = rig.timeline().requireTable(Rig.TABLE).id();
    var names = SuspectBodies.namesOf("part", table, "0", "ts,key\n5,1\n");
    rig.suspects().forEach(each -> each.blame(names, "worker-9", Suspects.BLAMED_FOR));

    assertThat(send(0, "5,1\n")).isCompletedExceptionally();
    assertThat(send(0, "5,1\n").exceptionNow()).hasMessageContaining("worker-9 ran out of memory");
    assertThat(send(0, "5,2\n")).isCompletedWithValue(new Outcome.Staged(1, false));
  }

  @Test
  void partsCountOnceAndAreCompactedAfterTheCommit() {
    assertThat(send(0, "5,1\n3600005,2\n")).isCompletedWithValue(new Outcome.Staged(2, false));
    assertThat(send(0, "5,1\n3600005,2\n")).isCompletedWithValue(new Outcome.Staged(2, true));
    assertThat(send(0, "5,1\n3600005,3\n").exceptionNow()).hasMessageContaining("other contents");
    assertThat(send(1, "6,1\n")).isCompletedWithValue(new Outcome.Staged(1, false));
    assertThat(send(2, "")).isCompletedWithValue(new Outcome.Staged(0, false));
    rig.done(new Command.CommitReplace(lock, 3));
    assertThat(rig.entries()).hasSize(3);
    rig.loop.run(5000);
    assertThat(rig.entries()).hasSize(2);
    assertThat(rig.visible().column(0).values()).containsExactly(5, 6, 3_600_005);
  }

  @Test
  void aPartLargerThanAThreadsHeapIsWrittenAsItIsReadAndStagedOnlyIfWhole() {
    String rows = "5,1\n3600005,2\n".repeat(100_000);

    assertThat(send(0, rows + "oops,1\n").exceptionNow()).hasMessageContaining("line 200002");
    assertThat(rig.logged(Command.StagePart.class)).isEmpty();
    assertThat(send(0, rows)).isCompletedWithValue(new Outcome.Staged(200_000, false));
    assertThat(rig.logged(Command.StagePart.class).getFirst().segments()).hasSizeGreaterThan(2);
  }

  @Test
  void aPartThatTheRouterSendsAgainIsNoDuplicate() {
    assertThat(send(0, "5,1\n")).isCompletedWithValue(new Outcome.Staged(1, false));
    sendings--;
    assertThat(send(0, "5,1\n")).isCompletedWithValue(new Outcome.Staged(1, false));
    assertThat(send(0, "5,1\n")).isCompletedWithValue(new Outcome.Staged(1, true));
  }

  @Test
  void aPartWhoseSegmentsAreMoreThanAThreadsHeapIsRefused() {
    lock =
        rig.done(
            new Command.LockReplace(
                2, Rig.TABLE, Rig.hours(2, 200_000), null, Duration.ofHours(1)));
    String rows =
        LongStream.range(1_000, 200_000)
            .mapToObj(hour -> hour * 3_600_000 + ",1\n")
            .collect(Collectors.joining());

    assertThat(send(0, rows).exceptionNow()).hasMessageContaining("Too many segments");
    assertThat(rig.logged(Command.StagePart.class)).isEmpty();
  }

  @Test
  void aRowOutsideTheIntervalIsNamed() {
    assertThat(send(0, "5,1\n7200000,1\n").exceptionNow())
        .hasMessageContainingAll("line 3", "outside the interval");
  }

  @Test
  void anEndedReplaceTakesNoPart() {
    rig.done(new Command.AbortReplace(lock, "given up", false));
    assertThat(send(0, "5,1\n").exceptionNow()).hasMessageContaining("not open");
  }

  @Test
  void aFullQueueRefusesUntilItDrains() {
    CompletableFuture<Outcome.Staged> waiting = offer(0, "5,1\n");
    assertThat(send(1, "6,1\n").exceptionNow()).hasMessageContaining("too many parts");
    assertThat(waiting).isCompleted();
    assertThat(send(1, "6,1\n")).isCompleted();
  }
}
