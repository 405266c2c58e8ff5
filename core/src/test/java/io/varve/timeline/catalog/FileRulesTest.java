package io.varve.timeline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.streams.StreamProblems;
import io.varve.timeline.FileRef;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.RejectFile;
import io.varve.timeline.StreamProgress;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.AbortReplace;
import io.varve.timeline.command.Command.CommitAppend;
import io.varve.timeline.command.Command.CommitReplace;
import io.varve.timeline.command.Command.CondemnOrphans;
import io.varve.timeline.command.Command.KeepBackup;
import io.varve.timeline.command.Command.Push;
import io.varve.timeline.command.Command.Tick;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which objects are condemned, and when. {@link World} fails on reading one that was deleted. */
final class FileRulesTest extends RaceSetting {
  @Test
  void r37_aPackLivesWhileAnyOfItsSegmentsDoes() {
    writer.read(H + HOUR, 5);
    writer.commit();
    String pack = world.bucket(H + HOUR).committed().getFirst().stored().file().key();
    world.compact(THE_HOUR);
    world.collectAfterGrace();
    shows(0, 115);
    world.compact(World.hours(1, 2));
    world.collectAfterGrace();
    assertThat(world.objects).hasSize(2).doesNotContain(pack);
  }

  @Test
  void r37_aCondemnedOrphanCanNeverBeCommitted() {
    Push slow = world.pushOf("p", 0, H, World.ids(110, 120));
    world.done(new CondemnOrphans(List.copyOf(world.objects)));
    world.refuses(slow, Reason.EXPIRED);
    world.collect();
    world.pass(Duration.ofMillis(FileRules.UPLOAD_MILLIS));
    world.refuses(new Push(world.request(), TABLE, slow.tableId(), slow.batches()), Reason.EXPIRED);
    assertThat(world.objects).hasSize(1);
    world.push(H, World.ids(110, 120));
    shows(0, 120);
  }

  @Test
  void r37_aRecentSnapshotKeepsItsFiles() {
    Timeline recent = world.follower;
    world.compact(THE_HOUR);
    world.pass(Duration.ofMillis(FileRules.GRACE_MILLIS - 1));
    world.collect();
    assertThat(world.rows(recent, THE_HOUR, false)).hasSize(100);
  }

  @Test
  void r37_aReplaceKeepsWhatItMayReadInOtherHoursAndNothingNewer() {
    long lock = world.lock(World.hours(5, 6));
    world.compact(THE_HOUR);
    world.compact(THE_HOUR);
    world.collectAfterGrace();
    world.restart();
    assertThat(world.input(lock, THE_HOUR)).isEqualTo(World.ids(0, 100));
    assertThat(world.objects).hasSize(2);
    world.done(new AbortReplace(lock, "given up", false));
    world.submit(new Tick());
    world.collect();
    assertThat(world.objects).hasSize(1);
  }

  @Test
  void foreignNamesAreNeverCondemned() {
    world.done(
        new CondemnOrphans(
            List.of("meta/backup", "data/x-1", "data/02-1", ObjectKeys.of(9_999, 1))));
    assertThat(world.catalog.image().condemned(9)).isEmpty();
  }

  @Test
  void aRestoredBackupHasItsFilesAndReusesNoId() {
    long lostLock = lockAndRewrite(THE_HOUR);
    CatalogImage backup = world.catalog.image();
    world.done(
        new KeepBackup(
            world.request(), backup.timeline().commit(), backup.timeline().nextOrigin()));
    writer.commit();
    world.commit(lostLock);
    world.collectAfterGrace();
    Timeline lost = world.follower;

    CatalogImage restored = World.image(World.bytes(backup)).restored(lost.commit(), List.of());
    world.catalog = new Catalog(restored);
    world.follower = restored.timeline();
    shows(0, 100);
    assertThat(world.follower.commit()).isGreaterThan(lost.commit());
    assertThat(world.follower.nextOrigin()).isGreaterThan(lost.nextOrigin());
    assertThat(world.follower.nodes()).isEmpty();
    assertThat(backup.restored(restored.timeline().commit(), List.of()).timeline().commit())
        .isGreaterThan(world.follower.nextOrigin());
    world.refuses(new CommitReplace(lostLock, null), Reason.FENCED);
    world.refuses(world.lockOf(THE_HOUR, lost.commit()), Reason.CONFLICT);

    FakeWriter successor = takeOver();
    successor.read(H, 10);
    successor.commit();
    shows(0, 110);
  }

  @Test
  void aBackupIsRefusedOnceItsFilesMayBeGone() {
    Timeline old = world.follower;
    world.compact(THE_HOUR);
    world.collectAfterGrace();
    world.refuses(new KeepBackup(world.request(), old.commit(), old.nextOrigin()), Reason.CONFLICT);
  }

  @Test
  void rejectedRecordsAreKeptAndReportedUntilTheyAreDiscardedThoughTheirStreamIsDeleted() {
    for (int seq = 1; seq <= 103; seq++) {
      FileRef file = new FileRef(world.newObject(writer.task.session()), 0, 9);
      CommitAppend commit =
          new CommitAppend(
              writer.task.id(), seq, List.of(), List.of(), List.of(), 2, file, List.of(), 0, 0, 0);
      writer.send(commit);
      writer.send(commit);
    }
    assertThat(world.catalog.image().progress(TABLE, World.STREAM).rejected()).isEqualTo(206);
    world.done(new Command.DeleteStream(world.request(), TABLE, World.STREAM));

    Catalog catalog = new Catalog(world.catalog.image());
    long wall = 0;
    for (; wall < RejectRules.KEPT_MILLIS + 100_000; wall += Catalog.MAX_CLOCK_STEP_MILLIS) {
      catalog.apply(wall, List.of(new Command.Tick()));
    }
    assertThat(catalog.image().progress(TABLE, World.STREAM).rejectedFiles()).hasSize(103);
    assertThat(catalog.image().condemned(200)).isEmpty();
    assertThat(StreamProblems.ofDeleted(catalog.image().keptRejects()))
        .contains("/v1/tables/clicks/streams/kafka/rejected");

    var discard = new Command.DiscardRejects(world.request(), TABLE, World.STREAM, Long.MAX_VALUE);
    catalog.apply(wall, List.of(discard));
    for (long end = wall + 100_000; wall < end; wall += Catalog.MAX_CLOCK_STEP_MILLIS) {
      catalog.apply(wall, List.of(new Command.Tick()));
    }
    assertThat(catalog.image().keptRejects()).isEmpty();
    assertThat(catalog.image().condemned(200)).hasSize(103);
  }

  @Test
  void rejectedRecordsFromBeforeVersion6AreReportedOnceItBegins() {
    FileRef file = new FileRef(world.newObject(writer.task.session()), 0, 9);
    CommitAppend rows = writer.prepare();
    var commit =
        new CommitAppend(
            rows.task(),
            rows.seq(),
            rows.segments(),
            rows.unused(),
            rows.advances(),
            1,
            file,
            List.of(),
            0,
            rows.lastChunk(),
            0);
    Catalog catalog = new Catalog(world.catalog.image());
    catalog.apply(Rules.V5, 0, List.of(commit));
    assertThat(StreamProblems.of(catalog.timeline())).isEmpty();

    catalog.apply(Rules.V6, 0, List.of(new Command.Tick()));
    assertThat(StreamProblems.of(catalog.timeline()))
        .singleElement()
        .asString()
        .contains("rejected");
  }

  @Test
  void rejectedRecordsOfTheFirstRulesAreTakenOver() {
    FileRef file = new FileRef(world.newObject(writer.task.session()), 0, 9);
    Catalog catalog = new Catalog(world.catalog.image());
    catalog.apply(
        Rules.V1,
        0,
        List.of(
            new CommitAppend(
                writer.task.id(),
                99,
                List.of(),
                List.of(),
                List.of(),
                2,
                file,
                List.of(),
                0,
                0,
                0)));

    catalog.apply(0, List.of(new Command.Tick(), new Command.Tick()));

    StreamProgress progress = catalog.image().progress(TABLE, World.STREAM);
    assertThat(progress.rejected()).isEqualTo(2);
    assertThat(progress.rejectedFiles()).extracting(RejectFile::file).containsExactly(file);
  }
}
