package io.varve.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.base.VirtualLoop;
import io.varve.cluster.node.Identity;
import io.varve.known.KnownBug;
import io.varve.meta.recovery.Failover;
import io.varve.meta.recovery.Follower;
import io.varve.meta.recovery.History;
import io.varve.meta.recovery.Promotion;
import io.varve.meta.recovery.Restore;
import io.varve.objects.InterruptedStore;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.ObjectStore;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.segment.SampleRows;
import io.varve.timeline.Bucket;
import io.varve.timeline.FileRef;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.Lineage;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that come again after going back or a promotion meet a state that they never met. */
final class LostWindowTest {
  private static final StreamSpec STREAM =
      new StreamSpec("topic", Map.of(), "json", 1, StreamSpec.StartAt.EARLIEST);

  private final VirtualLoop time = new VirtualLoop();
  private final MemoryObjectStore objects = new MemoryObjectStore(time);
  private final Path dir;
  private StoredLeader leader;
  private long requests;

  LostWindowTest(@TempDir Path dir) {
    this.dir = dir;
    Identity.establishIn(objects, null);
    leader = new StoredLeader(objects, time, null, dir, 1);
    done(new Command.PutTable(++requests, "t", SampleRows.schema(List.of())));
  }

  @Test
  void aJobThatRunsAgainKeepsTheRowsThatCameAfterIt() throws Restore.WouldLose {
    var spec = new JobSpec("t", Interval.ALL, "", null).awaitingStreams(true);
    long job = done(new Command.SubmitJob(++requests, spec));
    long backup = leader.backUp();
    long worker = join(Node.WORKER);
    done(new Command.CommitReplace(done(new Command.ClaimJob(++requests, job, worker)), null));
    push(worker);

    var _ = leader.kill();
    var _ = new Restore(objects, backup, false, false).run(null);
    startOn(objects);
    worker = join(Node.WORKER);
    push(worker);
    assertThat(Bucket.committedOf(table().buckets())).hasSize(1);
    if (leader.submit(new Command.ClaimJob(++requests, job, worker)) instanceof Outcome.Done lock) {
      done(new Command.CommitReplace(lock.commit(), null));
    }

    assertThat(Bucket.committedOf(table().buckets()))
        .as("the rows that came after the job")
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPromotionCancelsAJobWithoutACutUnlessItHasEveryCommit(boolean catchesUp) {
    var spec = new JobSpec("t", Interval.ALL, "", null);
    long cut = done(new Command.SubmitJob(++requests, spec));
    done(new Command.ClaimJob(++requests, cut, join(Node.WORKER)));
    done(new Command.SubmitJob(++requests, spec));
    var _ = leader.backUp();
    var standby = new MemoryObjectStore(time);
    new Follower(objects, standby, false, time).round();

    var promotion = new Promotion(standby, false);
    var _ = catchesUp ? new Failover(objects, promotion, time, _ -> {}).run() : promotion.run();

    assertThat(History.read(standby).latest().timeline().jobs())
        .map(Job::state)
        .containsExactly(Job.State.QUEUED, catchesUp ? Job.State.QUEUED : Job.State.FAILED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreCancelsAJobWithoutACutIfTheLogBreaksOff(boolean replays) throws Restore.WouldLose {
    long job = queueAJobAndBackUp();
    run(job);
    done(new Command.PutTable(++requests, "later", SampleRows.schema(List.of())));
    var _ = leader.kill();
    var marks = objects.list("meta/witness/");
    marks.subList(0, marks.size() - 1).forEach(mark -> objects.put(mark.key(), new byte[] {0}));

    var report = new Restore(objects, null, replays, true).run(null);

    assertThat(report.cancelled()).containsExactly(job);
    assertThat(History.read(objects).latest().timeline().jobs())
        .map(Job::state)
        .containsExactly(Job.State.FAILED);
  }

  @Test
  void goingBackCancelsAJobThatRanDuringTheRestore() throws Restore.WouldLose {
    long job = queueAJobAndBackUp();
    var slow = new InterruptedStore(objects, 0, () -> run(job));

    var report = new Restore(slow, null, false, false).run(null);

    assertThat(report.cancelled()).containsExactly(job);
    assertThat(History.read(objects).latest().timeline().jobs())
        .map(Job::state)
        .containsExactly(Job.State.FAILED);
  }

  @Test
  void goingBackGivesUpABreakThatCameDuringTheRestore() {
    CatalogImage planned = leader.image();
    byte[] disk = leader.kill();
    time.run(10_000);
    leader = new StoredLeader(objects, time, disk, dir, 2);
    push(join(Node.WRITER));
    CatalogImage followed = leader.image();
    long last = followed.timeline().commit();
    time.run(1_000);

    var besideALeader = Lineage.succeeding(planned, true, planned, time.wallMillis());
    var ofAnOldCopy = Lineage.succeeding(planned, false, planned, time.wallMillis());

    assertThat(Lineage.descends(besideALeader.restored(last, List.of()), followed)).isTrue();
    assertThat(Lineage.descends(ofAnOldCopy.restored(last, List.of()), followed)).isFalse();
  }

  @Test
  void aRestoreOfAPlainCopyCancelsAJobWithoutACut() throws Restore.WouldLose {
    long job = queueAJobAndBackUp();
    var copy = new MemoryObjectStore(time);
    objects.list("").forEach(object -> copy.put(object.key(), objects.get(object.key())));
    run(job);

    assertThat(new Restore(copy, null, true, false, true).run(null).cancelled())
        .as("a job that the original has run")
        .containsExactly(job);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPromotedStreamWaitsUntilLostChangesCanHaveBeenRepeated(boolean byReset) {
    ObjectStore standby = standbyWithAStream();
    var _ = leader.kill();
    assertThat(new Promotion(standby, false).run().lines(null))
        .anyMatch(line -> line.contains("stream live waits"))
        .noneMatch(line -> line.contains("by itself"));
    startOn(standby);
    var _ = join(Node.WRITER);

    assertThat(table().tasksOf("live"))
        .as("tasks that read with the standby's definition")
        .isEmpty();
    assertThat(table().lacksLiveRows()).isTrue();
    List<Column> columns = new ArrayList<>(table().schema().columns());
    columns.add(new Column("spend", ColumnType.LONG));
    done(new Command.PutTable(++requests, "t", table().schema().withColumns(columns)));
    assertThat(table().tasksOf("live")).isEmpty();

    done(
        byReset
            ? new Command.ResetStream(++requests, "t", "live", Map.of(), false)
            : new Command.PutStream(++requests, "t", "live", STREAM));
    startTheTask("its id");
    assertThat(table().tasks())
        .singleElement()
        .matches(task -> task.inherits() && !task.standsIn());
    assertThat(leader.image().progress("t", "live").committed()).isEqualTo(Map.of(0, 5L));
  }

  @Test
  void aHeldStreamThatGoesOnNoticesAMirrorOfItsTopic() {
    ObjectStore standby = standbyWithAStream();
    var _ = leader.kill();
    var _ = new Promotion(standby, false).run();
    startOn(standby);
    var _ = join(Node.WRITER);
    done(new Command.ResetStream(++requests, "t", "live", Map.of(), false));

    startTheTask("another id");

    assertThat(table().streams().getFirst().error()).contains("is in another cluster");
  }

  @Test
  void aFailoverThatLacksNoCommitHoldsNoStream() {
    ObjectStore standby = standbyWithAStream();

    var _ = new Failover(objects, new Promotion(standby, false), time, _ -> {}).run();

    assertThat(History.read(standby).latest().timeline().requireTable("t").tasksOf("live"))
        .hasSize(1);
  }

  @Test
  @KnownBug(id = "N4750", failsWith = "tasks that read with the copy's definition")
  void aStreamOfARestoredPlainCopyWaitsToo() throws Restore.WouldLose {
    var _ = standbyWithAStream();
    var copy = new MemoryObjectStore(time);
    objects.list("").forEach(object -> copy.put(object.key(), objects.get(object.key())));

    var _ = new Restore(copy, null, true, false, true).run(null);

    assertThat(History.read(copy).latest().timeline().requireTable("t").tasksOf("live"))
        .as("tasks that read with the copy's definition")
        .isEmpty();
  }

  private ObjectStore standbyWithAStream() {
    var _ = join(Node.WRITER);
    done(new Command.PutStream(++requests, "t", "live", STREAM));
    startTheTask("its id");
    var _ = leader.backUp();
    var standby = new MemoryObjectStore(time);
    new Follower(objects, standby, false, time).round();
    return standby;
  }

  private void startTheTask(String topicId) {
    long task = table().tasksOf("live").getFirst().id();
    leader.submit(new Command.StartTask(task, topicId, List.of(new Command.OffsetRange(5, 9, 0))));
  }

  private long queueAJobAndBackUp() {
    long job = done(new Command.SubmitJob(++requests, new JobSpec("t", Interval.ALL, "", null)));
    var _ = leader.backUp();
    return job;
  }

  private void run(long job) {
    long lock = done(new Command.ClaimJob(++requests, job, join(Node.WORKER)));
    done(new Command.CommitReplace(lock, null));
  }

  private void startOn(ObjectStore storage) {
    leader = new StoredLeader(storage, time, null, dir, 2);
  }

  private long join(String role) {
    return done(new Command.OpenSession(++requests, role, role, "h:1", "h:2"));
  }

  private void push(long session) {
    var file = new FileRef(ObjectKeys.of(session, 1), 0, 1);
    var segment = new StoredSegment(file, StorageLife.SEGMENT.summary());
    var batch = new Command.Batch(null, 0, 0, List.of(segment));
    leader.submit(new Command.Push(++requests, "t", table().id(), List.of(batch)));
  }

  private TableView table() {
    return leader.image().timeline().requireTable("t");
  }

  private long done(Command command) {
    return leader.submit(command).expect(Outcome.Done.class).commit();
  }
}
