package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.World.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Command.PutSnapshot;
import io.varve.timeline.command.Outcome.Reason;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SnapshotRulesTest {
  private final World world = new World();

  @Test
  void aSnapshotOfSomeTablesKeepsOnlyTheirFiles() {
    world.done(new Command.PutTable(world.request(), "other", World.schema(null)));
    replaceWith(10L);
    world.done(new PutSnapshot(world.request(), "of-other", List.of("other")));
    replaceWith(20L);
    long commit = world.done(new PutSnapshot(world.request(), "own", List.of(TABLE)));
    replaceWith(30L);
    world.refuses(new PutSnapshot(world.request(), "own"), Reason.CONFLICT);
    world.refuses(new PutSnapshot(world.request(), "slip", List.of("no")), Reason.NOT_FOUND);
    world.restart();
    world.pass(Duration.ofDays(1));
    world.collectAfterGrace();

    assertThat(world.input(commit, Interval.ALL)).containsExactly(20L);
    assertThat(world.objects).as("those of 20 and 30").hasSize(2);
  }

  private void replaceWith(long row) {
    long lock = world.lock(World.THE_HOUR);
    world.stage(lock, 0, World.H, List.of(row));
    world.commit(lock);
  }

  @Test
  void aSnapshotOfAnIntervalKeepsOnlyItsFiles() {
    replaceWith(10L);
    world.push(World.H + World.HOUR, List.of(11L));
    long commit =
        world.done(new PutSnapshot(world.request(), "late", null, World.hours(1, 2), null));
    world.refuses(new PutSnapshot(world.request(), "late"), Reason.CONFLICT);
    world.commit(world.lock(World.hours(0, 2)));
    world.restart();
    world.collectAfterGrace();

    assertThat(world.input(commit, Interval.ALL)).containsExactly(11L);
    assertThat(world.objects).hasSize(1);
  }
}
