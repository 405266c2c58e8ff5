package io.varve.bench.chaos;

import io.varve.bench.chaos.Episode.Action;
import io.varve.bench.chaos.Episode.Fault;
import io.varve.bench.load.Crew;
import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.S3Server;
import io.varve.bench.rig.Switchboard;
import io.varve.bench.rig.Switchboard.Cut;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Does faults to real processes, notes each, and undoes them. One thread uses it. */
final class Saboteur {
  private static final int MAX_NAMED = 20;
  private static final int MAX_STARTING = 32;

  private final LocalCluster cluster;
  private final Switchboard links;
  private final KafkaBroker kafka;
  private final @Nullable S3Server s3;
  private final Disks disks;
  private final List<Fault> faults = new ArrayList<>();
  private final Set<String> killed = new LinkedHashSet<>();
  private final Set<String> paused = new LinkedHashSet<>();
  private boolean kafkaKilled;

  Saboteur(
      LocalCluster cluster,
      Switchboard links,
      KafkaBroker kafka,
      @Nullable S3Server s3,
      Disks disks) {
    this.s3 = s3;
    this.cluster = cluster;
    this.links = links;
    this.kafka = kafka;
    this.disks = disks;
  }

  void kill(String node) {
    stop(node, Action.KILL);
  }

  /** Signals all before it waits for any, so that none sees another die. */
  void killTogether(List<String> nodes) {
    cluster.nodes().stream()
        .filter(node -> nodes.contains(node.name()))
        .flatMap(node -> ProcessHandle.of(node.pid()).stream())
        .toList()
        .forEach(ProcessHandle::destroyForcibly);
    nodes.forEach(this::kill);
  }

  /** This counts as one fault. */
  void killAll() {
    int before = faults.size();
    killTogether(cluster.nodes().stream().map(LocalCluster.Node::name).toList());
    faults.subList(before, faults.size()).clear();
    faults.add(new Fault(Action.KILL, "every node"));
  }

  void pause(String node) {
    faults.add(new Fault(Action.PAUSE, node));
    paused.add(node);
    cluster.pause(node);
  }

  void wipe(String node) {
    stop(node, Action.WIPE);
    disks.wipe(cluster.node(node));
  }

  boolean hasCopy(String node) {
    return disks.hasCopy(cluster.node(node));
  }

  void takeCopy(String node) {
    disks.takeCopy(cluster.node(node));
  }

  /** Kills a node, and puts back the last copy of its disk. */
  void rollBack(String node) {
    stop(node, Action.ROLLBACK);
    disks.rollBack(cluster.node(node));
  }

  void cut(List<String> from, List<String> to, Cut cut) {
    String arrow =
        switch (cut) {
          case BOTH_WAYS -> " | ";
          case BYTES_ONE_WAY -> " unheard by ";
          case CALLS_ONE_WAY -> " cannot call ";
        };
    faults.add(
        new Fault(
            cut == Cut.BOTH_WAYS ? Action.PARTITION : Action.ONE_WAY,
            describe(from) + arrow + describe(to)));
    links.cut(from, to, cut);
  }

  private static String describe(List<String> nodes) {
    return nodes.size() > MAX_NAMED ? nodes.size() + " nodes" : nodes.toString();
  }

  /** The node, or if it can't be cut off alone, the first of its role. */
  String separable(String node) {
    return links.standsAlone(node)
        ? node
        : cluster.nodes(cluster.node(node).role()).getFirst().name();
  }

  void cutFromStorage(String node) {
    faults.add(new Fault(Action.STORAGE, node));
    Objects.requireNonNull(s3).cut(node);
  }

  void cutAllFromStorage() {
    faults.add(new Fault(Action.STORAGE, "every node"));
    Objects.requireNonNull(s3).cutAll();
  }

  void killKafka() {
    faults.add(new Fault(Action.KAFKA, "Kafka"));
    kafkaKilled = true;
    kafka.kill();
  }

  /** Starts killed nodes side by side, and returns when each answers on its port. */
  void start(Collection<String> nodes) {
    try (Crew crew = new Crew()) {
      Queue<String> left = new ConcurrentLinkedQueue<>(nodes);
      for (int i = 0; i < Math.min(nodes.size(), MAX_STARTING); i++) {
        crew.start(
            "start-" + i,
            () -> Stream.generate(left::poll).takeWhile(Objects::nonNull).forEach(cluster::start));
      }
      crew.finish();
    }
    killed.removeAll(List.copyOf(nodes));
  }

  /** Undoes every fault. {@code deliver} is whether traffic that a partition held still arrives. */
  void repair(boolean deliver) {
    links.heal(deliver);
    if (s3 != null) {
      s3.heal(deliver);
    }
    paused.forEach(cluster::resume);
    paused.clear();
    start(killed);
    if (kafkaKilled) {
      kafka.restart();
      kafkaKilled = false;
    }
  }

  /** The faults since this was last called. */
  List<Fault> takeFaults() {
    List<Fault> done = List.copyOf(faults);
    faults.clear();
    return done;
  }

  private void stop(String node, Action action) {
    faults.add(new Fault(action, node));
    killed.add(node);
    cluster.kill(node);
  }
}
