package io.varve.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.base.VirtualLoop;
import io.varve.meta.recovery.History;
import io.varve.meta.recovery.Restore;
import io.varve.meta.recovery.RestoreReport;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.ObjectStore;
import io.varve.segment.SampleRows;
import io.varve.timeline.FileRef;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What becomes of the jobs that were unfinished in a backup, and of its stores. */
final class GoingBackTest {
  private final VirtualLoop time = new VirtualLoop();
  private final MemoryObjectStore objects = new MemoryObjectStore(time);
  private final StoredLeader leader;

  GoingBackTest(@TempDir Path dir) {
    leader = new StoredLeader(objects, time, null, dir, 1);
  }

  @Test
  void aCancelledJobStaysCancelledAndTheReportNamesTheOthers() throws Restore.WouldLose {
    long worker = done(new Command.OpenSession(1, "w", Node.WORKER, "h:1", "h:2"));
    done(new Command.PutTable(2, "t", SampleRows.schema(List.of())));
    var spec = new JobSpec("t", Interval.ALL, "", null);
    long mistake = done(new Command.SubmitJob(3, spec));
    done(new Command.ClaimJob(4, mistake, worker));
    long wanted = done(new Command.SubmitJob(5, spec));
    long backup = leader.backUp();
    done(new Command.CancelJob(mistake));

    List<String> report = new Restore(objects, backup, false, false).run(null).lines();

    CatalogImage restored = History.read(objects).latest();
    assertThat(restored.timeline().jobs())
        .map(Job::state)
        .containsExactly(Job.State.FAILED, Job.State.QUEUED);
    assertThat(restored.timeline().locks()).isEmpty();
    assertThat(restored.backups()).contains(backup);
    assertThat(report)
        .anyMatch(line -> line.contains("job " + mistake) && line.contains("is cancelled"))
        .anyMatch(line -> line.contains("job " + wanted) && line.contains("runs again"));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aJobThatHasSucceededRunsAgainOnlyWithItsCutAndIfItHidNoRows(boolean hasCut, boolean hides)
      throws Restore.WouldLose {
    long worker = done(new Command.OpenSession(1, "w", Node.WORKER, "h:1", "h:2"));
    long table = done(new Command.PutTable(2, "t", SampleRows.schema(List.of())));
    if (hides) {
      var file = new FileRef(ObjectKeys.of(worker, 1), 0, 1);
      var segment = new StoredSegment(file, StorageLife.SEGMENT.summary());
      leader.submit(
          new Command.Push(
              3, "t", table, List.of(new Command.Batch(null, 0, 0, List.of(segment)))));
    }
    long job = done(new Command.SubmitJob(4, new JobSpec("t", Interval.ALL, "", null)));
    long queued = leader.backUp();
    long lock = done(new Command.ClaimJob(5, job, worker));
    long backup = hasCut ? leader.backUp() : queued;
    done(new Command.CommitReplace(lock, null));
    boolean runs = hasCut && !hides;

    RestoreReport report = new Restore(objects, backup, false, true).run(null);

    assertThat(History.read(objects).latest().timeline().jobs())
        .map(Job::state)
        .containsExactly(runs ? Job.State.QUEUED : Job.State.FAILED);
    assertThat(report.cancelled().contains(job)).isEqualTo(!runs);
  }

  @Test
  void aJobThatFoundNothingToChangeAfterACancelledOneIsCancelledToo() throws Restore.WouldLose {
    long worker = done(new Command.OpenSession(1, "w", Node.WORKER, "h:1", "h:2"));
    long table = done(new Command.PutTable(2, "t", SampleRows.schema(List.of())));
    var file = new FileRef(ObjectKeys.of(worker, 1), 0, 1);
    var segment = new StoredSegment(file, StorageLife.SEGMENT.summary());
    leader.submit(
        new Command.Push(3, "t", table, List.of(new Command.Batch(null, 0, 0, List.of(segment)))));
    var spec = new JobSpec("t", Interval.ALL, "", null);
    long first = done(new Command.SubmitJob(4, spec));
    long second = done(new Command.SubmitJob(5, spec));
    long waiting = done(new Command.SubmitJob(6, spec));
    long backup = leader.backUp();
    done(new Command.CommitReplace(done(new Command.ClaimJob(7, first, worker)), null));
    done(new Command.CommitReplace(done(new Command.ClaimJob(8, second, worker)), null));

    RestoreReport report = new Restore(objects, backup, false, true).run(null);

    assertThat(report.cancelled()).containsExactly(first, second, waiting);
    assertThat(History.read(objects).latest().timeline().jobs()).allMatch(Job::finished);
  }

  @Test
  void soIsADeleteThatFoundNothing() throws Restore.WouldLose {
    long worker = done(new Command.OpenSession(1, "w", Node.WORKER, "h:1", "h:2"));
    done(new Command.PutTable(2, "t", SampleRows.schema(List.of())));
    var delete =
        new JobSpec(
            "t",
            Interval.ALL,
            "",
            null,
            JobSpec.Kind.DELETE,
            JobSpec.Mode.COMMIT,
            null,
            null,
            null,
            null);
    long job = done(new Command.SubmitJob(3, delete));
    long backup = leader.backUp();
    done(new Command.CommitReplace(done(new Command.ClaimJob(4, job, worker)), null));

    assertThat(new Restore(objects, backup, false, true).run(null).cancelled())
        .containsExactly(job);
  }

  @Test
  void theNewestBackupIsChosenAgainIfALeaderReplacesItMeanwhile() throws Restore.WouldLose {
    done(new Command.PutTable(1, "t", SampleRows.schema(List.of())));
    long replaced = leader.backUp();
    var reads = new AtomicInteger();
    InvocationHandler overtaken =
        (_, method, arguments) -> {
          if (method.getName().equals("get")
              && arguments[0].toString().startsWith("meta/backups/")
              && reads.incrementAndGet() == 2) {
            IntStream.range(0, 3).forEach(_ -> leader.backUp());
          }
          try {
            return method.invoke(objects, arguments);
          } catch (InvocationTargetException failure) {
            throw failure.getCause();
          }
        };
    var slow =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, overtaken);

    RestoreReport report = new Restore(slow, null, false, true).run(null);

    assertThat(report.state().timeline().commit()).isGreaterThan(replaced);
  }

  @Test
  void storesAreRememberedUntilTheyReturnEvenIfTheyJoinedAfterTheBackup() throws Restore.WouldLose {
    done(new Command.OpenSession(1, "early", Node.STORE, "h:1", "h:2"));
    done(new Command.OpenSession(2, "w", Node.WORKER, "h:3", "h:4"));
    long backup = leader.backUp();
    done(new Command.OpenSession(3, "late", Node.STORE, "h:5", "h:6"));
    done(
        new Command.CloseSession(
            done(new Command.OpenSession(4, "dead", Node.STORE, "h:7", "h:8"))));

    var _ = new Restore(objects, backup, false, true).run(null);

    assertThat(History.read(objects).latest().gone())
        .map(Node::name)
        .containsExactlyInAnyOrder("early", "late", "dead");
  }

  private long done(Command command) {
    return leader.submit(command).expect(Outcome.Done.class).commit();
  }
}
