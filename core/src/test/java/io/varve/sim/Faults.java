package io.varve.sim;

import io.varve.cluster.metadata.MetaApi;
import io.varve.timeline.Node;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.command.Command;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Draws faults, each of which is undone after a while, or when all faults stop. */
final class Faults {
  private static final int MAX_STORES = 5;

  private final Cluster cluster;
  private final World world;
  private final Set<Runnable> undos = new LinkedHashSet<>();
  private boolean stopped;

  Faults(Cluster cluster, Weather weather) {
    this.cluster = cluster;
    world = cluster.world;
    cluster.weather = weather;
    if (world.hasRemoteStorage()) {
      world.storage.setAmazonsLatency();
    }
    switch (weather) {
      case CALM -> {}
      case ROUTINE -> draw(new Delays(cluster, this).routines(), 2_000, true);
      case SINGLE ->
          draw(
              List.of(
                  () -> crash(backEnd()),
                  () -> pause(backEnd()),
                  () -> loseQuorum(world.between(300, 1_500))),
              400,
              true);
      case OUTAGE -> {
        draw(List.of(() -> loseQuorum(world.between(1_000, 20_000))), 1_000, true);
        draw(List.of(() -> cluster.start(cluster.any(RouterMember.class).host.name)), 3_000, false);
      }
      case STORM -> storm();
    }
  }

  void stop() {
    stopped = true;
    List.copyOf(undos).forEach(this::undo);
  }

  /** Each run has only some kinds of fault, so that the rare ones are not drowned by the rest. */
  private void storm() {
    Network network = cluster.network;
    network.loss = world.oneOf(List.of(0.0, 0.0, 0.002, 0.02));
    network.lateness = world.oneOf(List.of(0.0, 0.01, 0.1, 0.5));
    network.lateMillis = world.oneOf(List.of(20, 100, network.lateness < 0.5 ? 1_500 : 200));
    cluster.meta.duplication = world.oneOf(List.of(0.0, 0.05, 0.3));
    undos.add(() -> {
      network.loss = 0;
      network.lateness = 0;
      cluster.meta.duplication = 0;
    });
    List<Runnable> kinds =
        new ArrayList<>(
            List.of(
                () -> crash(cluster.any(Member.class)),
                () -> crash(cluster.any(WriterMember.class)),
                () -> pause(cluster.any(Member.class)),
                () -> loseQuorum(duration()),
                this::isolate,
                this::cutLink,
                this::lagFeed,
                this::slowDisk,
                this::failStorage,
                this::jumpClock,
                this::raceClock,
                this::condemnOrphans,
                this::addStore,
                this::drain,
                this::addPartition,
                this::regroupTasks,
                this::abortReplace,
                this::restartAll));
    Runnable sure = world.oneOf(kinds);
    kinds.removeIf(_ -> world.chance(0.6));
    kinds.add(sure);
    draw(kinds, world.oneOf(List.of(200, 500, 1_000)), false);
    if (Delays.areIn(world)) {
      draw(new Delays(cluster, this).causes(), 2_000, false);
    }
    if (world.hasRemoteStorage()) {
      draw(
          List.of(this::cutOneFromStorage, this::cutAllFromStorage, this::delayStorage),
          1_000,
          false);
    }
  }

  private void draw(List<Runnable> kinds, int meanMillis, boolean singly) {
    world.afterMillis(
        world.between(0, 2 * meanMillis),
        () -> {
          if (!stopped) {
            if (!singly || undos.isEmpty()) {
              world.oneOf(kinds).run();
            }
            draw(kinds, meanMillis, singly);
          }
        });
  }

  /** Some end before anyone notices, and some outlast every lease. */
  private int duration() {
    return world.between(0, world.oneOf(List.of(100, 1_000, 3_000, 6_000)));
  }

  private void note(String kind, String subject) {
    world.count("faults: " + kind);
    world.trace(() -> "FAULT " + kind + " " + subject);
  }

  void lasts(String kind, String subject, int millis, Runnable ending) {
    note(kind, subject + " for " + millis + " ms");
    undos.add(ending);
    world.afterMillis(millis, () -> undo(ending));
  }

  private void undo(Runnable ending) {
    if (undos.remove(ending)) {
      ending.run();
    }
  }

  private Member backEnd() {
    return cluster.any(
        world.oneOf(List.of(StoreMember.class, WriterMember.class, WorkerMember.class)));
  }

  private void crash(Member member) {
    if (member.host.alive()) {
      member.host.kill();
      lasts("crash", member.host.name, outageOf(member), () -> cluster.start(member.host.name));
    }
  }

  private void pause(Member member) {
    if (!member.host.paused()) {
      member.host.pause();
      lasts("pause", member.host.name, outageOf(member), member.host::resume);
    }
  }

  private int outageOf(Member member) {
    int millis = duration();
    if (member instanceof StoreMember) {
      cluster.storeOutages.add(new Cluster.Outage(world.now(), world.now() + millis * World.MILLI));
    }
    return millis;
  }

  private void loseQuorum(int millis) {
    cluster.meta.loseQuorum();
    lasts("lost quorum", "", millis, cluster.meta::regainQuorum);
  }

  private void hold(String kind, String subject, Predicate<Network.Message> matches) {
    Network.Gate gate = cluster.network.hold(matches);
    lasts(kind, subject, duration(), world.chance(0.7) ? gate::open : gate::drop);
  }

  private void isolate() {
    String name = cluster.any(Member.class).host.name;
    boolean mute = world.chance(0.7);
    boolean deaf = !mute || world.chance(0.6);
    hold(
        mute && deaf ? "partition" : "one-way partition",
        name + (mute ? " mute" : "") + (deaf ? " deaf" : ""),
        message -> (mute && message.from().equals(name)) || (deaf && message.to().equals(name)));
  }

  private void cutLink() {
    String one = cluster.any(Member.class).host.name;
    String other =
        world.oneOf(
            List.of(
                MetadataService.NAME,
                Broker.NAME,
                cluster.any(StoreMember.class).host.name,
                cluster.any(WriterMember.class).host.name));
    boolean outwards = world.chance(0.5);
    String from = outwards ? one : other;
    String to = outwards ? other : one;
    hold(
        "cut link",
        from + " to " + to,
        message -> message.from().equals(from) && message.to().equals(to));
  }

  private void lagFeed() {
    String name = cluster.any(Member.class).host.name;
    hold(
        "lagging feed",
        name,
        message -> message.to().equals(name) && message.method().equals(MetaApi.POLL.name()));
  }

  private void slowDisk() {
    Host host = cluster.any(Member.class).host;
    host.slownessMillis = world.between(50, 1_500);
    lasts("slow disk", host.name, duration(), () -> host.slownessMillis = 0);
  }

  private void failStorage() {
    cluster.objects.setFailing(true);
    lasts("failing storage", "", duration(), () -> cluster.objects.setFailing(false));
  }

  private void cutOneFromStorage() {
    cutFromStorage(
        "one cut off from storage", List.of(cluster.any(Member.class).host.name), duration());
  }

  /** Commits need the witness, so they stop too. */
  private void cutAllFromStorage() {
    int millis = duration();
    cutFromStorage(
        "all cut off from storage",
        cluster.all(Member.class).stream().map(member -> member.host.name).toList(),
        millis);
    loseQuorum(millis);
  }

  private void cutFromStorage(String kind, List<String> hosts, int millis) {
    world.storage.cutOff.addAll(hosts);
    lasts(kind, hosts.toString(), millis, () -> hosts.forEach(world.storage.cutOff::remove));
  }

  private void delayStorage() {
    int millis = world.oneOf(List.of(80, 200, 1_000));
    world.storage.setLatency(millis);
    lasts(
        "slow storage",
        millis + " ms a request",
        duration(),
        () -> world.storage.setAmazonsLatency());
  }

  private void jumpClock() {
    Host host = world.chance(0.5) ? cluster.meta.host : cluster.any(Member.class).host;
    int most = world.oneOf(List.of(1_000, 10_000, 7_200_000));
    host.skewMillis += world.between(-most, most);
    note("clock jump", host.name);
  }

  private void raceClock() {
    cluster.meta.racingMillis = world.between(1_000, 2_000);
    lasts("racing clock", "", world.between(1_000, 6_000), () -> cluster.meta.racingMillis = 0);
  }

  private void condemnOrphans() {
    note("early search for orphans", "");
    cluster.meta.condemnOrphans();
  }

  private void addStore() {
    int stores = cluster.all(StoreMember.class).size();
    if (stores < MAX_STORES) {
      note("new store", cluster.start(Node.STORE + "-" + (stores + 1)).host.name);
    }
  }

  private void drain() {
    Member member = backEnd();
    var _ = member.session.drain();
    lasts("drain and restart", member.host.name, duration(), () -> cluster.start(member.host.name));
  }

  void regroupTasks() {
    note("new number of tasks", "");
    var _ = cluster.clientMetadata.submit(cluster.putStream(world.between(1, 3)));
  }

  /** Takes a lock away from a holder that goes on working. A job is then queued again. */
  private void abortReplace() {
    List<ReplaceLock> locks = cluster.meta.timeline().locks();
    if (!locks.isEmpty()) {
      note("lost lock", "");
      var _ =
          cluster.clientMetadata.submit(
              new Command.AbortReplace(world.oneOf(locks).id(), "revoked", true));
    }
  }

  /** Nodes that start without quorum may find only an old timeline, as from a backup. */
  private void restartAll() {
    loseQuorum(duration());
    cluster.meta.fallback =
        cluster.log.timelineAt(
            cluster.log.commitAt(world.random.nextLong(100 * World.MILLI, world.now() + 1)));
    cluster
        .all(world.oneOf(List.of(StoreMember.class, RouterMember.class, Member.class)))
        .forEach(this::crash);
  }

  void addPartition() {
    note("new partition", "");
    cluster.broker.addPartition();
  }
}
