package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.ids;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.known.KnownBug;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.timeline.Job;
import io.varve.timeline.Node;
import io.varve.timeline.Receipt;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the simulation leaves out for unique tables: drops, restores, lost files and retention. */
final class InboxRulesTest {
  private final World world = new World();

  @BeforeEach
  void makeTheTableUnique() {
    world.done(new Command.DropTable(world.request(), TABLE));
    define(null, Duration.ofMinutes(5));
  }

  @Test
  void aDropKeepsTheInboxForAsLongAsItCanBeUndone() {
    Receipt.Request batch = push("p", 0, ids(0, 5));
    long drop = world.done(new Command.DropTable(world.request(), TABLE));
    assertThatThrownBy(() -> receipt(batch)).hasMessageContaining("dropped");
    world.restart();
    world.collectAfterGrace();
    assertThat(NeededFile.in(world.catalog.image())).hasSize(1);

    world.done(new Command.Undo(world.request(), TABLE, drop, "admin", true));
    world.done(sealOfAll());
    assertThat(world.rows()).isEqualTo(ids(0, 5));

    push("p", 1, ids(5, 9));
    world.done(new Command.DropTable(world.request(), TABLE));
    world.pass(Duration.ofMinutes(5));
    world.collectAfterGrace();
    assertThat(world.objects).isEmpty();
  }

  @Test
  void aDropThatCannotBeUndoneFreesTheInbox() {
    define(null, Duration.ZERO);
    push("p", 0, ids(0, 5));
    world.done(new Command.DropTable(world.request(), TABLE));
    world.collectAfterGrace();
    assertThat(world.objects).isEmpty();
  }

  @Test
  void aRestoreKeepsTheInboxAndVoidsProbesAndWaits() {
    Receipt.Request batch = push("p", 0, ids(0, 5));
    Command.Seal early = sealOfAll();
    world.catalog =
        new Catalog(World.image(World.bytes(world.catalog.image())).restored(0, List.of()));
    world.follower = world.catalog.timeline();

    assertThatThrownBy(() -> receipt(batch)).hasMessageContaining("restored");
    world.refuses(early, Reason.CONFLICT);
    world.done(sealOfAll());
    assertThat(world.rows()).isEqualTo(ids(0, 5));
  }

  @Test
  void retentionVoidsAProbe() {
    push("p", 0, ids(0, 5));
    world.done(sealOfAll());
    world.push(H - 2 * World.HOUR, ids(5, 6));
    world.done(sealOfAll());
    push("p", 1, ids(6, 7));
    Command.Seal early = sealOfAll();
    define(Duration.ofHours(1), Duration.ZERO);
    world.pass(Duration.ofSeconds(1));
    world.refuses(early, Reason.CONFLICT);
  }

  @Test
  void aLostBatchIsNeverAcknowledgedAndCanBeSentAgain() {
    push("p", 0, ids(0, 2));
    world.done(sealOfAll());
    Receipt.Request lost = push("p", 1, ids(2, 4));
    Receipt.Request other = push("q", 0, ids(4, 6));
    world.done(
        new Command.DiscardAppend(TABLE, world.table().inbox().appends().getFirst().firstOrigin()));
    assertThatThrownBy(() -> receipt(lost)).hasMessageContaining("send it again");
    assertThat(receipt(other)).isEqualTo(Receipt.WAITING);

    Receipt.Request again = push("p", 1, ids(2, 4));
    assertThat(receipt(again)).isEqualTo(Receipt.WAITING);
    long seal = world.done(sealOfAll());
    assertThat(receipt(again)).isEqualTo(new Receipt(seal, 0));
    assertThat(world.rows()).isEqualTo(ids(0, 6));
  }

  @Test
  void aStreamReadsLostRowsAgain() {
    world.join("writer", Node.WRITER);
    world.startStream(1);
    FakeWriter writer = new FakeWriter(world, 0);
    for (int commit = 0; commit < 3; commit++) {
      writer.read(H, 10);
      writer.commit();
      if (commit == 0) {
        world.done(sealOfAll());
      }
    }
    assertThat(world.offsets()).containsEntry(0, 10L);

    world.done(
        new Command.DiscardAppend(TABLE, world.table().inbox().appends().getFirst().firstOrigin()));
    assertThat(world.table().inbox().appends()).isEmpty();
    assertThat(new FakeWriter(world, 0).readOffset()).isEqualTo(10);
    world.refuses(writer.prepare(), Reason.FENCED);
  }

  @Test
  void aSealMustAccountForEveryRow() {
    push("p", 0, ids(0, 5));
    long now = world.follower.commit();
    var rows = new Command.Sifted(H, List.of(world.upload(H, ids(0, 3))), List.of());
    world.refuses(
        new Command.Seal(world.request(), TABLE, now, now, List.of(1L), List.of(rows)),
        Reason.MISMATCH);
  }

  @Test
  void aLateCopyOfACommitDoesNotEndTheNextRound() {
    long outside = world.lock(World.THE_HOUR);
    world.stage(outside, 0, H, ids(0, 5));
    world.refuses(new Command.CommitReplace(outside, 1), Reason.NOT_READY);
    long lock = claim(world.follower.commit());
    world.done(new Command.AdvanceCarry(lock, 0, false, 0));
    world.done(new Command.AdvanceCarry(lock, 1, false, 0));
    push("p", 0, ids(4, 6));
    world.done(sealOfAll());
    var commit = new Command.CommitReplace(lock, 0, null, 1);
    world.refuses(commit, Reason.NOT_READY);

    world.done(new Command.AdvanceCarry(lock, 2, false, 3_000));
    world.refuses(commit, Reason.CONFLICT);

    push("p", 1, ids(6, 7));
    world.refuses(sealOfAll(), Reason.CONFLICT);
    world.pass(Duration.ofSeconds(3));
    world.done(sealOfAll());
  }

  @Test
  void anUndoKeepsItsCutBetweenAttempts() {
    long outside = world.lock(World.THE_HOUR);
    world.stage(outside, 0, H, ids(0, 5));
    world.refuses(new Command.CommitReplace(outside, 1), Reason.NOT_READY);
    long lock = claim(world.follower.commit());
    world.done(new Command.AdvanceCarry(lock, 0, false, 0));
    world.done(new Command.AdvanceCarry(lock, 1, false, 0));
    world.submit(new Command.CommitReplace(lock, 0, null, 1));
    long replaced = world.follower.commit();

    long undo = world.done(new Command.Undo(world.request(), TABLE, replaced, "admin", true));
    long first = claim(undo);
    world.done(new Command.AbortReplace(first, "its worker stops", true));
    world.pass(Duration.ofSeconds(10));
    assertThat(claim(undo)).isGreaterThan(first);
    assertThat(world.follower.jobs())
        .filteredOn(job -> job.id() == undo)
        .extracting(Job::shownLock)
        .containsExactly(first);
  }

  @Test
  @KnownBug(id = "N1006", failsWith = "the count of rejected records")
  void aRecordThatIsReadAgainIsRejectedOnce() {
    world.join("writer", Node.WRITER);
    world.startStream(1);
    commitRowsAndABadRecord();
    world.done(
        new Command.DiscardAppend(TABLE, world.table().inbox().appends().getFirst().firstOrigin()));
    commitRowsAndABadRecord();

    assertThat(world.catalog.image().progress(TABLE, World.STREAM).rejected())
        .as("the count of rejected records")
        .isEqualTo(1);
  }

  private void commitRowsAndABadRecord() {
    FakeWriter writer = new FakeWriter(world, 0);
    writer.read(H, 10);
    writer.skip(1);
    Command.CommitAppend rows = writer.prepare();
    writer.send(
        new Command.CommitAppend(
            rows.task(),
            rows.seq(),
            rows.segments(),
            rows.unused(),
            rows.advances(),
            1,
            null,
            rows.successors(),
            rows.flushed(),
            rows.lastChunk(),
            0));
  }

  private long claim(long job) {
    return world.done(new Command.ClaimJob(world.request(), job, world.worker));
  }

  private void define(@Nullable Duration retention, Duration undoFor) {
    TableSchema plain = World.SCHEMA;
    var schema =
        new TableSchema(
            plain.time(), plain.columns(), Granularity.HOUR, List.of("id"), List.of(), retention);
    world.done(
        new Command.PutTable(
            world.request(), TABLE, schema.undoableFor(undoFor).uniqueBy(List.of("id"))));
  }

  private Receipt.Request push(String producer, long seq, List<Long> rows) {
    long before = world.follower.commit();
    long commit =
        world.single(world.pushOf(producer, seq, H, rows)).expect(Outcome.Pushed.class).commit();
    return new Receipt.Request(
        TABLE, world.table().id(), before, commit, Receipt.ticketOf(TABLE, producer, seq, 0));
  }

  private Receipt receipt(Receipt.Request request) {
    return world.catalog.image().receipt(request);
  }

  private Command.Seal sealOfAll() {
    long now = world.follower.commit();
    List<Long> repeated = Collections.nCopies(world.table().inbox().appends().size(), 0L);
    return new Command.Seal(world.request(), TABLE, now, now, repeated, List.of());
  }
}
