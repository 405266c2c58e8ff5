package io.varve.sim;

import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;

/** The runs in which tasks read few records at a time, and the topic gets many at once. */
final class Backlogs {
  private Backlogs() {}

  static boolean areIn(World world) {
    return (Math.abs(world.seed) & Simulation.BACKLOGGED) != 0;
  }

  /** Some records for each partition, in all hours, with the odd gap and bad record. */
  static void surge(Cluster cluster) {
    World world = cluster.world;
    for (int run = world.between(2, 12); run > 0; run--) {
      int partition = world.between(0, cluster.broker.partitions() - 1);
      cluster.broker.produce(partition, world.between(0, Table.HOURS - 1), world.between(1, 12));
      if (world.chance(0.1)) {
        cluster.broker.leaveGap(partition);
      } else if (world.chance(0.05)) {
        cluster.broker.produceBadRecord(partition);
      }
    }
  }

  /** Counts what a backlog's commit has raced. */
  static void count(World world, Timeline before, Command.CommitAppend command) {
    var table = before.table(Table.NAME);
    var task = table == null ? null : table.task(command.task());
    if (command.backlog() == null || table == null || task == null) {
      return;
    }
    world.count("backlogs");
    countIf(world, !command.segments().isEmpty(), "backlogs behind live rows");
    countIf(world, !before.locks().isEmpty(), "backlogs under a lock");
    countIf(world, !table.flushes().isEmpty(), "backlogs under a flush");
    countIf(world, task.leaving(), "backlogs that hand over");
    countIf(world, task.inherits(), "backlogs of heirs");
    countIf(world, !table.arrivals().isEmpty(), "backlogs beside a backfill's cut");
    countIf(world, command.lateFor() != null, "backlogs that are late for a cut");
  }

  private static void countIf(World world, boolean happened, String what) {
    if (happened) {
      world.count(what);
    }
  }
}
