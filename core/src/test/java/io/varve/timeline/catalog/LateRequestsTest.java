package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.timeline.JobSpec;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Requests that come after the catalog has dropped the details of what they refer to. */
final class LateRequestsTest {
  private final World world = new World();

  @Test
  void aJobIsNotRunAgainOnceItsRecordIsGone() {
    long first = world.done(submit("first"));
    world.done(new Command.CancelJob(first));
    for (int i = 0; world.follower.job(first) != null; i++) {
      world.done(new Command.CancelJob(world.done(submit("later" + i))));
    }
    world.restart();

    assertThat(world.done(submit("first"))).isEqualTo(first);
  }

  @Test
  void aPartWithoutAHashIsNotTakenForAnother() {
    long lock = world.lock(THE_HOUR);
    world.stage(lock, 0, H, List.of(1L));

    var other = new Command.StagePart(lock, 0, List.of(world.upload(H, List.of(2L))), false, 7, 0);
    assertThat(world.refuses(other, Reason.CONFLICT)).contains("cannot be compared");
  }

  @Test
  void anExportIsStaleOnceRetentionHasEmptiedItsHour() {
    long exportedAt = world.push(H, World.ids(0, 10));
    world.wall += 3 * World.HOUR;
    keep(Duration.ofHours(1));
    world.pass(Duration.ofSeconds(4));
    keep(null);
    world.restart();

    assertThat(world.refuses(world.lockOf(THE_HOUR, exportedAt), Reason.CONFLICT))
        .contains("Retention");
    world.done(world.lockOf(THE_HOUR, world.follower.commit()));
    world.done(world.lockOf(World.hours(1, 2), exportedAt));
  }

  @Test
  void aLockWhoseAnswerWasLostIsGivenUpWhicheverCommandComesFirst() {
    Command.LockReplace early = world.lockOf(THE_HOUR, null);
    Command.LockReplace late = world.lockOf(THE_HOUR, null);
    world.done(early);

    world.done(new Command.AbandonLock(early.request()));
    world.done(new Command.AbandonLock(late.request()));
    world.refuses(late, Reason.CONFLICT);

    assertThat(world.follower.locks()).isEmpty();
  }

  @Test
  void aLockOutlastsItsLeaseForAsLongAsAPartMayTakeToArrive() {
    long lock = world.lock(THE_HOUR);
    world.done(new Command.BeginPart(world.request(), lock, 0, world.worker));

    world.pass(Duration.ofMinutes(10));
    assertThat(world.follower.locks()).hasSize(1);
    world.pass(World.LEASE.plusSeconds(4));
    assertThat(world.follower.locks()).isEmpty();
  }

  @Test
  void aPartThatDiedWithItsRouterDoesNotKeepItsLock() {
    long lock = world.lock(THE_HOUR);
    world.done(new Command.BeginPart(world.request(), lock, 0, world.worker));
    world.done(new Command.CloseSession(world.worker));

    world.pass(World.LEASE.plusSeconds(4));
    assertThat(world.follower.locks()).isEmpty();
  }

  @Test
  void aBackdatedLocksCommitIsNoPlaceToCutItsTable() {
    long exportedAt = world.push(H, World.ids(0, 10));
    world.push(H, World.ids(10, 20));
    long lock = world.done(world.lockOf(THE_HOUR, exportedAt));
    world.done(new Command.AbortReplace(lock, "given up", false));
    world.restart();

    assertThat(world.refuses(world.lockOf(THE_HOUR, lock), Reason.CONFLICT))
        .contains("through commit " + exportedAt);
  }

  @Test
  void aChangeThatArrivesAfterALaterOneIsRefused() {
    long seen = world.follower.commit();
    define(new Command.DropTable(0, TABLE));
    define(new Command.PutTable(0, TABLE, World.SCHEMA));
    world.push(H, World.ids(0, 10));
    world.restart();

    var expiring = World.schema(Duration.ofHours(1), new Column("id", ColumnType.LONG));
    for (Command late :
        List.of(new Command.DropTable(0, TABLE), new Command.PutTable(0, TABLE, expiring))) {
      world.refuses(new Command.Define(world.request(), TABLE, seen, late), Reason.FENCED);
    }
    var idle = new Command.PutTable(0, TABLE, World.SCHEMA);
    world.done(new Command.Define(world.request(), TABLE, seen, idle));

    assertThat(world.rows()).hasSize(10);
    assertThat(world.table().schema()).isEqualTo(World.SCHEMA);
  }

  @Test
  void aCommandForADroppedTableLeavesItsNamesakeAlone() {
    TableView old = world.table();
    Command carriedOut = submit("early").meantFor(old);
    long job = world.done(carriedOut);
    define(new Command.DropTable(0, TABLE));
    world.refuses(submit("between").meantFor(old), Reason.NOT_FOUND);
    define(new Command.PutTable(0, TABLE, World.SCHEMA));

    for (Command late :
        List.of(
            submit("late"),
            world.lockOf(THE_HOUR, null),
            new Command.PutSnapshot(world.request(), "close"))) {
      assertThat(world.refuses(late.meantFor(old), Reason.CONFLICT)).contains("created again");
    }
    assertThat(world.done(carriedOut)).as("a repeat").isEqualTo(job);
    world.done(submit("new").meantFor(world.table()));
  }

  private void define(Command change) {
    world.done(new Command.Define(world.request(), TABLE, world.follower.commit(), change));
  }

  private Command submit(String requestId) {
    return new Command.SubmitJob(world.request(), new JobSpec(TABLE, THE_HOUR, "sql", requestId));
  }

  private void keep(Duration retention) {
    var schema = World.schema(retention, new Column("id", ColumnType.LONG));
    world.done(new Command.PutTable(world.request(), TABLE, schema));
  }
}
