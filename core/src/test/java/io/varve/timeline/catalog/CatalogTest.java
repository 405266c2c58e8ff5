package io.varve.timeline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.timeline.Bucket;
import io.varve.timeline.Delta;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.Timelines;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.AbandonPart;
import io.varve.timeline.command.Command.AbortReplace;
import io.varve.timeline.command.Command.Batch;
import io.varve.timeline.command.Command.BeginPart;
import io.varve.timeline.command.Command.CancelJob;
import io.varve.timeline.command.Command.ClaimJob;
import io.varve.timeline.command.Command.CloseSession;
import io.varve.timeline.command.Command.CommitReplace;
import io.varve.timeline.command.Command.DeleteStream;
import io.varve.timeline.command.Command.DropTable;
import io.varve.timeline.command.Command.Merge;
import io.varve.timeline.command.Command.Push;
import io.varve.timeline.command.Command.PutStream;
import io.varve.timeline.command.Command.PutTable;
import io.varve.timeline.command.Command.RenewReplace;
import io.varve.timeline.command.Command.ReportProgress;
import io.varve.timeline.command.Command.StartTask;
import io.varve.timeline.command.Command.SubmitJob;
import io.varve.timeline.command.Command.Swap;
import io.varve.timeline.command.Command.Tick;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Tables, tasks, producers, parts, jobs, merges and snapshots, apart from any race. */
final class CatalogTest extends RaceSetting {
  private static final Column ID = new Column("id", ColumnType.LONG);
  private static final Column NAME = new Column("name", ColumnType.STRING);

  private PutTable put(TableSchema schema) {
    return new PutTable(world.request(), TABLE, schema);
  }

  private Job job(long id) {
    return Objects.requireNonNull(world.follower.job(id));
  }

  @Test
  void aTableGainsColumnsAtItsEndAndLosesNone() {
    writer.commit();
    long lock = world.lock(THE_HOUR);
    world.done(put(World.schema(null, NAME, ID)));
    List<Column> columns = world.table().schema().columns();
    Long olderRowsEnd = columns.getLast().history().olderRowsEnd();
    assertThat(olderRowsEnd).isGreaterThanOrEqualTo(H + HOUR);
    assertThat(columns).containsExactly(Column.TIME, ID, NAME.added(0, olderRowsEnd));
    assertThat(world.catalog.image().input(lock).requireTable(TABLE).schema())
        .isEqualTo(World.SCHEMA);
    world.refuses(put(World.SCHEMA), Reason.CONFLICT);
    world.refuses(
        put(World.schema(null, NAME, new Column("id", ColumnType.DOUBLE))), Reason.CONFLICT);
    world.refuses(put(World.schema(null, ID, NAME, NAME)), Reason.INVALID);
    world.refuses(new PutTable(world.request(), "../x", World.SCHEMA), Reason.INVALID);
  }

  @Test
  void droppingATableEndsItsWorkOnce() {
    long lock = claimCompaction();
    DropTable drop = new DropTable(world.request(), TABLE);
    long dropped = world.done(drop);
    world.refuses(writer.prepare(), Reason.FENCED);
    world.refuses(new CommitReplace(lock, null), Reason.FENCED);
    assertThat(world.follower.jobs().getFirst().state()).isEqualTo(Job.State.FAILED);
    world.done(put(World.SCHEMA));
    assertThat(world.done(drop)).isEqualTo(dropped);
    assertThat(world.table().buckets()).isEmpty();
  }

  @Test
  void retentionEmptiesOldHoursThatAreNotLocked() {
    world.push(H - 2 * HOUR, World.ids(-20, -10));
    world.push(H - HOUR, World.ids(-10, 0));
    long lock = world.lock(World.hours(-2, -1));
    world.done(put(World.schema(Duration.ofHours(2), ID)));
    world.done(new Command.ConfirmDefinition(writer.task.id(), world.follower.commit()));
    world.wall = H + 2 * HOUR + 1;
    world.done(new Command.AcceptCalendar(world.wall));
    world.submit(new Tick());
    assertThat(world.table().buckets()).extracting(Bucket::start).containsExactly(H - 2 * HOUR, H);
    world.done(new AbortReplace(lock, "given up", false));
    world.pass(Duration.ofHours(1));
    shows(100, 110);
  }

  @Test
  void positionsOutliveAStreamAndAPartitionAddedMeanwhileIsReadFromItsStart() {
    writer.commit();
    world.done(new DeleteStream(world.request(), TABLE, World.STREAM));
    StreamSpec spec =
        new StreamSpec("topic", Map.of("password", "secret"), "json", 1, StreamSpec.StartAt.LATEST);
    world.done(new PutStream(world.request(), TABLE, World.STREAM, spec));
    world.submit(
        new StartTask(world.table().tasks().getFirst().id(), World.TOPIC_ID, World.ranges(3)));
    assertThat(world.offsets()).isEqualTo(Map.of(0, 10L, 1, 0L, 2, 0L));
    assertThat(world.follower.toString()).doesNotContain("secret");

    world.done(new PutStream(world.request(), TABLE, "twin", spec));
    world.refuses(
        new StartTask(world.table().tasks().getLast().id(), World.TOPIC_ID, World.ranges(3)),
        Reason.FENCED);
    assertThat(world.table().streams().getLast().error()).contains("already reads");
  }

  @Test
  void aProducersBatchCountsOnce() {
    for (int seq = 0; seq < 3; seq++) {
      world.single(world.pushOf("p", seq, H, List.of(110L + seq))).expect(Outcome.Pushed.class);
    }
    long last = world.follower.commit();
    alwaysShows(0, 113);
    for (int seq = 0; seq < 3; seq++) {
      assertThat(world.single(world.pushOf("p", seq, H, List.of(110L + seq))))
          .isEqualTo(new Outcome.Pushed(last, 1, true));
    }
    for (long seq : List.of(0L, 2L, 4L)) {
      assertThat(world.refuses(world.pushOf("p", seq, H, List.of(999L)), Reason.CONFLICT))
          .contains("expected seq is 3");
    }
  }

  @Test
  void batchesOfOneCommandSucceedOrFailSeparately() {
    String pack = world.newObject(world.worker);
    List<Batch> batches =
        List.of(
            new Batch("early", 5, 0, List.of(world.segment(pack, H, List.of(999L)))),
            new Batch(null, 0, 0, List.of(world.segment(pack, H, List.of(110L)))));
    Push push = new Push(world.request(), TABLE, world.table().id(), batches);
    Outcome.Each first = world.submit(push).expect(Outcome.Each.class);
    assertThat(first.outcomes())
        .hasExactlyElementsOfTypes(Outcome.Refused.class, Outcome.Pushed.class);
    assertThat(world.submit(push)).isEqualTo(first);
    world.refuses(new Push(world.request(), TABLE, push.tableId(), batches), Reason.FORGOTTEN);
    shows(0, 111);
  }

  @Test
  void aProducerIsRememberedForSevenIdleDays() {
    world.single(world.pushOf("p", 0, H, List.of(110L)));
    world.pass(Duration.ofDays(7));
    assertThat(world.catalog.image().positions(TABLE).producers()).containsKey("p");
    world.pass(Duration.ofSeconds(1));
    assertThat(world.catalog.image().positions(TABLE).producers()).isEmpty();
  }

  @Test
  void aCommitWaitsForItsParts() {
    long lock = world.lock(THE_HOUR);
    long router = world.join("router", Node.ROUTER);
    BeginPart abandoned = new BeginPart(world.request(), lock, 2, world.worker);
    world.done(abandoned);
    world.done(new BeginPart(world.request(), lock, 0, world.worker));
    world.done(new BeginPart(world.request(), lock, 1, router));
    world.stage(lock, 0, H, World.ids(0, 100));
    world.done(new AbandonPart(lock, abandoned.request()));
    assertThat(world.refuses(new CommitReplace(lock, null), Reason.CONFLICT))
        .contains("Part 1 is still arriving");
    world.done(new CloseSession(router));
    world.pass(World.LEASE.minusSeconds(1));
    world.refuses(new CommitReplace(lock, 2), Reason.CONFLICT);
    world.pass(World.LEASE.minusSeconds(1));
    assertThat(world.submit(new BeginPart(world.request(), lock, 0, world.worker)))
        .isEqualTo(new Outcome.Staged(100, true));
    world.done(new CommitReplace(lock, 1));
    world.refuses(new AbortReplace(lock, "too late", false), Reason.FENCED);
    world.refuses(new RenewReplace(lock + 1), Reason.NOT_FOUND);
  }

  @Test
  void aJobWaitsUntilLiveRowsAreCommitted() {
    long id =
        world.done(new SubmitJob(world.request(), new JobSpec(TABLE, THE_HOUR, "sql", "mine")));
    assertThat(
            world.done(new SubmitJob(world.request(), new JobSpec(TABLE, THE_HOUR, "sql", "mine"))))
        .isEqualTo(id);
    writer.send(writer.prepare(List.of(H), id - 1));
    world.refuses(new ClaimJob(world.request(), id, world.worker), Reason.CONFLICT);
    writer.send(writer.prepare(List.of(H), id));
    long lock = world.done(new ClaimJob(world.request(), id, world.worker));
    assertThat(world.input(lock, THE_HOUR)).hasSize(110);
    world.push(H, World.ids(110, 111));
    world.done(new ReportProgress(lock, 0.5));
    assertThat(job(id).progress()).isEqualTo(0.5);
    long commit = world.commit(lock);
    assertThat(job(id))
        .extracting(Job::state, Job::lock, Job::commit)
        .containsExactly(Job.State.SUCCEEDED, lock, commit);
    assertThat(job(id)).extracting(Job::upgraded, Job::carried).containsExactly(1L, 1L);
    assertThat(world.catalog.image().positionsAt(lock)).isNotNull();
  }

  @Test
  void aJobOutlivesItsWorkerAndKeepsItsPlaceInTheQueue() {
    long lost = claimCompaction();
    long first = world.follower.jobs().getFirst().id();
    long second =
        world.done(new SubmitJob(world.request(), new JobSpec(TABLE, Interval.ALL, null, null)));
    world.rewrite(lost, rows -> rows);
    world.pass(World.LEASE.multipliedBy(2));
    assertThat(job(first).state()).isEqualTo(Job.State.RUNNING);
    world.worker = world.join("worker", Node.WORKER);
    world.refuses(new CommitReplace(lost, null), Reason.FENCED);
    world.refuses(new ClaimJob(world.request(), second, world.worker), Reason.CONFLICT);
    for (int attempt = 2; attempt <= 10; attempt++) {
      world.done(
          new AbortReplace(
              world.done(new ClaimJob(world.request(), first, world.worker)), "no disk", true));
    }
    assertThat(job(first))
        .extracting(Job::state, Job::error)
        .containsExactly(Job.State.FAILED, "no disk");
    world.done(new ClaimJob(world.request(), second, world.worker));
    world.done(new CancelJob(second));
    assertThat(world.follower.locks()).isEmpty();
  }

  @Test
  void aMergeNeedsVisibleUnfrozenInputsAndTheSameRows() {
    long lock = lockAndRewrite(THE_HOUR);
    writer.commit();
    world.push(H, World.ids(110, 120));
    alwaysShows(0, 120);
    world.refuses(world.mergeOf(H, world.bucket(H).committed()), Reason.CONFLICT);
    List<Entry> late = world.bucket(H).committedAfter(lock);
    Swap lossy =
        new Swap(
            H,
            late.stream().map(Entry::key).toList(),
            List.of(world.upload(H, World.ids(100, 119))));
    world.refuses(new Merge(world.request(), TABLE, List.of(lossy)), Reason.MISMATCH);
    Merge winner = world.mergeOf(H, late);
    Merge loser = world.mergeOf(H, late);
    world.commit(lock);
    Outcome first = world.single(winner).expect(Outcome.Done.class);
    world.refuses(loser, Reason.CONFLICT);
    assertThat(world.single(winner)).isEqualTo(first);
  }

  @Test
  void aCommitMovesItsTasksOffsetsInTheTimelineAndNotInItsOutline() {
    Timeline before = world.catalog.timeline();
    writer.commit();
    Timeline after = world.catalog.timeline();

    assertThat(world.table().committed())
        .isNotEmpty()
        .isNotEqualTo(before.requireTable(TABLE).committed());
    assertThat(Delta.between(before.outline(), after.outline()).changesNothing()).isTrue();
  }

  @Test
  void whatACommitLeavesAloneIsTheSameObject() {
    world.push(H + HOUR, World.ids(110, 120));
    TableView before = world.table();
    writer.commit();
    assertThat(world.table().schema()).isSameAs(before.schema());
    assertThat(world.table().tasks()).isSameAs(before.tasks());
    assertThat(world.bucket(H + HOUR)).isSameAs(before.bucket(H + HOUR));
    assertThat(world.table().buckets(new Interval(H + HOUR - 1, H + HOUR)))
        .containsExactly(world.bucket(H));
    assertThat(World.overTheWire(world.table().restrictedTo(THE_HOUR), TableView.class).buckets())
        .containsExactly(world.bucket(H));
  }

  @Test
  void aTimelineStreamsWholeButForColumnTotals() throws IOException {
    lockAndRewrite(THE_HOUR);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Timelines.write(world.follower, out);
    Timeline streamed = Timelines.read(new ByteArrayInputStream(out.toByteArray()));
    Delta whole = Delta.between(Timeline.EMPTY, world.follower);

    assertThat(streamed)
        .usingRecursiveComparison()
        .ignoringFieldsMatchingRegexes(".*packedTotals")
        .isEqualTo(world.follower);
    assertThat(streamed).isEqualTo(Timeline.EMPTY.apply(Delta.decode(whole.encode())));
    assertThat(streamed.locks().getFirst().staged().getFirst().committed())
        .isNotEmpty()
        .allMatch(entry -> entry.stored().summary().totals().length == 0);
  }

  @Test
  void anyDamageToASnapshotIsNoticed() {
    lockAndRewrite(THE_HOUR);
    byte[] whole = World.bytes(world.catalog.image());
    for (int at = 0; at < whole.length; at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= (byte) (1 << at % 8);
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, at))) {
        assertThatThrownBy(() -> World.image(damaged))
            .as("damage at byte %d", at)
            .isInstanceOfSatisfying(
                VarveException.class,
                failure -> assertThat(failure.code()).isEqualTo(ErrorCode.DAMAGED));
      }
    }
  }

  @Test
  void rememberedOutcomesAreBounded() {
    Memory memory = Memory.of(10);
    for (long key = 0; key < 1_005; key++) {
      memory = memory.with(key, 0, new Outcome.Done(key));
    }
    assertThat(memory.find(995)).isNotNull();
    assertThat(memory.newer().size() + memory.older().size()).isLessThan(20);
  }
}
