package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.H;
import static io.varve.timeline.catalog.World.TABLE;
import static io.varve.timeline.catalog.World.THE_HOUR;
import static io.varve.timeline.catalog.World.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.timeline.JobSpec;
import io.varve.timeline.SameRows;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.Merge;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Merges of an hour that a replace has locked. */
final class MergeRulesTest {
  private final World world = new World();

  @BeforeEach
  void fill() {
    world.done(
        new Command.PutTable(
            world.request(), TABLE, World.SCHEMA.undoableFor(Duration.ofHours(1))));
    world.push(H, ids(0, 2));
    world.push(H, ids(2, 4));
  }

  @Test
  void aReplaceReadsHidesAndGivesBackAnInputThatWasMerged() {
    long lock = world.lock(THE_HOUR);
    world.single(mergeOfAll()).expect(Outcome.Done.class);
    world.push(H, ids(4, 5));
    world.collectAfterGrace();

    assertThat(world.input(lock, THE_HOUR)).isEqualTo(ids(0, 4));
    world.stage(lock, 0, H, List.of(9L));
    long commit = world.commit(lock);
    assertThat(world.rows()).containsExactly(4L, 9L);
    world.collectAfterGrace();
    world.done(new Command.Undo(world.request(), TABLE, commit, "someone", false));
    assertThat(world.rows()).isEqualTo(ids(0, 5));
  }

  /** N3023. */
  @Test
  void aMergeLeavesTheSameRowsAndAReplaceOfAsManyDoesNot() {
    TableView before = world.table();
    long lock = world.lock(THE_HOUR);
    world.single(mergeOfAll()).expect(Outcome.Done.class);
    assertThat(world.table()).isNotEqualTo(before);
    assertThat(SameRows.in(before, world.table())).isTrue();

    world.stage(lock, 0, H, ids(5, 9));
    world.commit(lock);
    world.single(mergeOfAll()).expect(Outcome.Done.class);
    assertThat(SameRows.in(before, world.table())).isFalse();
  }

  @Test
  void aMergeOfTheInputThatOutlastsTheReplaceIsRefused() {
    long lock = world.lock(THE_HOUR);
    Merge slow = mergeOfAll();
    world.commit(lock);

    world.refuses(slow, Reason.CONFLICT);
  }

  @Test
  void aMergeThatBeganBeforeTheLockMayNotCrossItsExport() {
    long exportedAt = world.follower.commit();
    world.push(H, ids(4, 5));
    Merge slow = mergeOfAll();
    world.done(world.lockOf(THE_HOUR, exportedAt));

    assertThat(world.refuses(slow, Reason.CONFLICT)).contains("both sides");
  }

  @Test
  void theUndoCutHoldsWithinALocksInput() {
    world.compact(THE_HOUR);
    world.push(H, ids(4, 5));
    world.lock(THE_HOUR);

    assertThat(world.refuses(mergeOfAll(), Reason.CONFLICT)).contains("both sides");
  }

  @ParameterizedTest
  @CsvSource({"DELETE, COMMIT", "UPDATE, DRY_RUN", "REPLACE, FINAL"})
  void anEditOrAnErasureFreezesOnlyItsInput(JobSpec.Kind kind, JobSpec.Mode mode) {
    var spec =
        new JobSpec(TABLE, Interval.ALL, "sql", null, kind, mode, null, null, null, List.of());
    long job = world.done(new Command.SubmitJob(world.request(), spec));
    long lock = world.done(new Command.ClaimJob(world.request(), job, world.worker));

    assertThat(world.refuses(mergeOfAll(), Reason.CONFLICT)).contains("edit or an erasure");
    world.push(H, ids(4, 5));
    world.single(world.mergeOf(H, world.bucket(H).committedAfter(lock))).expect(Outcome.Done.class);
  }

  private Merge mergeOfAll() {
    return world.mergeOf(H, world.bucket(H).committed());
  }
}
