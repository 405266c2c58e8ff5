package io.varve.sim;

import io.varve.cluster.api.WriterApi;
import io.varve.timeline.command.Command;
import java.util.List;
import java.util.function.Predicate;

/**
 * The ways in which events come late without any node's being lost, for long enough to need a mark.
 * Beside them are the routine changes, which must give none.
 */
record Delays(Cluster cluster, Faults faults) {
  static boolean areIn(World world) {
    return (Math.abs(world.seed) & Simulation.DELAYING) != 0;
  }

  List<Runnable> causes() {
    return List.of(
        this::stopTheLog,
        () -> hold("hung broker", message -> message.from().equals(Broker.NAME)),
        () -> hold("held seals", message -> message.method().equals(nameOf(Command.Seal.class))),
        () ->
            hold(
                "late sightings",
                message ->
                    message.method().equals(WriterApi.SIGHTINGS.name())
                        && message.to().startsWith("router")),
        this::throttle,
        () -> openTransaction(length()),
        faults::addPartition,
        this::fallQuiet);
  }

  List<Runnable> routines() {
    return List.of(
        faults::regroupTasks,
        faults::addPartition,
        this::restartWriter,
        () -> faults.lasts("new router", "", 0, () -> restart(cluster.any(RouterMember.class))),
        () -> openTransaction(cluster.world.between(0, 1_000)),
        this::fallQuiet);
  }

  private int length() {
    return cluster.world.between(500, 9_000);
  }

  private static String nameOf(Class<? extends Command> command) {
    return command.getSimpleName();
  }

  private void hold(String kind, Predicate<Network.Message> matches) {
    faults.lasts(kind, "", length(), cluster.network.hold(matches)::open);
  }

  /** As without object storage: the leader confirms its last commit, and reveals no other. */
  private void stopTheLog() {
    cluster.meta.stopLog();
    faults.lasts("standing log", "", length(), cluster.meta::resumeLog);
  }

  private void throttle() {
    cluster.broker.throttled = true;
    faults.lasts("throttled broker", "", length(), () -> cluster.broker.throttled = false);
  }

  private void openTransaction(int millis) {
    int partition = cluster.world.between(0, cluster.broker.partitions() - 1);
    cluster.broker.beginTransaction(partition);
    faults.lasts("open transaction", "", millis, () -> cluster.broker.endTransaction(partition));
  }

  /** The last that the topic gets may be a record that gives no row. */
  private void fallQuiet() {
    int partition = cluster.world.between(0, cluster.broker.partitions() - 1);
    cluster.world.afterMillis(
        cluster.world.between(0, 3_000), () -> cluster.broker.leaveGap(partition));
    cluster.quietUntilNanos = cluster.world.now() + 2L * length() * World.MILLI;
    cluster.world.count("quiet spells");
  }

  /** It stops in order, if another writer can take its tasks. */
  private void restartWriter() {
    WriterMember writer = cluster.any(WriterMember.class);
    if (cluster.shape.writers() > 1) {
      var _ = writer.session.drain();
      faults.lasts("hand-over", writer.host.name, 3_000, () -> restart(writer));
    }
  }

  private void restart(Member member) {
    cluster.start(member.host.name);
  }
}
