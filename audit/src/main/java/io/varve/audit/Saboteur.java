package io.varve.audit;

import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Rig;
import io.varve.bench.rig.S3Server;
import io.varve.bench.rig.Switchboard;
import io.varve.bench.rig.Switchboard.Cut;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Does faults to real processes, notes each, and undoes them. Threads may strike different nodes.
 */
final class Saboteur {
  private static final int MAX_NAMED = 20;
  private static final int MAX_STARTING = 32;

  /** One thing done to a node, a set of links or the broker. */
  record Fault(String action, String target) {
    @Override
    public String toString() {
      return action + " " + target;
    }
  }

  private final Cluster cluster;
  private final LocalCluster processes;
  private final @Nullable Switchboard links;
  private final KafkaBroker kafka;
  private final @Nullable S3Server s3;
  private final List<Fault> faults = new CopyOnWriteArrayList<>();
  private final Set<String> killed = ConcurrentHashMap.newKeySet();
  private final Set<String> paused = ConcurrentHashMap.newKeySet();
  private boolean kafkaKilled;

  /** The rig has a broker. Without a switchboard, no link can be {@link #cut}. */
  Saboteur(Rig rig, Cluster cluster, @Nullable Switchboard links) {
    this.cluster = cluster;
    this.links = links;
    processes = cluster.processes;
    kafka = rig.kafka().orElseThrow();
    s3 = rig.s3().orElse(null);
  }

  void kill(String node) {
    stop(node, "kill -9");
  }

  /** Signals all before it waits for any, so that none sees another die. */
  void killTogether(List<String> nodes) {
    processes.nodes().stream()
        .filter(node -> nodes.contains(node.name()))
        .flatMap(node -> ProcessHandle.of(node.pid()).stream())
        .toList()
        .forEach(ProcessHandle::destroyForcibly);
    nodes.forEach(this::kill);
  }

  /** This counts as one fault. */
  void killAll() {
    int before = faults.size();
    killTogether(cluster.names());
    faults.subList(before, faults.size()).clear();
    note("kill -9", "every node");
  }

  /** Returns when the node has handed over its work and gone. */
  void drain(String node) {
    note("drain", node);
    killed.add(node);
    processes.stop(node);
  }

  void pause(String node) {
    note("pause", node);
    paused.add(node);
    processes.pause(node);
  }

  void resume(String node) {
    processes.resume(node);
    paused.remove(node);
  }

  void wipe(String node) {
    stop(node, "wipe");
    Disk.wipe(cluster.node(node));
  }

  boolean hasCopy(String node) {
    return Disk.hasCopy(cluster.node(node));
  }

  void takeCopy(String node) {
    Disk.takeCopy(cluster.node(node));
  }

  /** Kills a node, and puts back the last copy of its disk. */
  void rollBack(String node) {
    stop(node, "roll back");
    Disk.rollBack(cluster.node(node));
  }

  /** Returns how many of the node's files it has damaged. */
  int damage(String node, Random random) {
    note("damage", node);
    return Disk.damage(cluster.node(node), random);
  }

  void cut(List<String> from, List<String> to, Cut cut) {
    String arrow =
        switch (cut) {
          case BOTH_WAYS -> " | ";
          case BYTES_ONE_WAY -> " unheard by ";
          case CALLS_ONE_WAY -> " cannot call ";
        };
    note(
        cut == Cut.BOTH_WAYS ? "partition" : "one-way partition",
        describe(from) + arrow + describe(to));
    Objects.requireNonNull(links).cut(from, to, cut);
  }

  private static String describe(List<String> nodes) {
    return nodes.size() > MAX_NAMED ? nodes.size() + " nodes" : nodes.toString();
  }

  /** The node, or if it can't be cut off alone, the first of its role. */
  String separable(String node) {
    return Objects.requireNonNull(links).standsAlone(node)
        ? node
        : cluster.names(cluster.node(node).role).getFirst();
  }

  void cutFromStorage(String node) {
    note("no storage for", node);
    Objects.requireNonNull(s3).cut(node);
  }

  void cutAllFromStorage() {
    note("no storage for", "every node");
    Objects.requireNonNull(s3).cutAll();
  }

  void killKafka() {
    note("restart of", "Kafka");
    kafkaKilled = true;
    kafka.kill();
  }

  /** Starts killed nodes side by side, and returns when each answers on its port. */
  void start(Collection<String> nodes) {
    List<String> all = List.copyOf(nodes);
    Queue<String> left = new ConcurrentLinkedQueue<>(all);
    Tasks.together(
        all.subList(0, Math.min(all.size(), MAX_STARTING)),
        _ -> Stream.generate(left::poll).takeWhile(Objects::nonNull).forEach(processes::start));
    killed.removeAll(all);
  }

  /** Undoes every fault. {@code deliver} is whether traffic that a partition held still arrives. */
  void repair(boolean deliver) {
    if (links != null) {
      links.heal(deliver);
    }
    if (s3 != null) {
      s3.heal(deliver);
    }
    paused.forEach(this::resume);
    start(killed);
    if (kafkaKilled) {
      kafka.restart();
      kafkaKilled = false;
    }
  }

  /** Counts a fault, which may be one that the {@link Network} or the {@link Storage} makes. */
  void note(String action, String target) {
    faults.add(new Fault(action, target));
  }

  /** The faults since this was last called. */
  List<Fault> takeFaults() {
    List<Fault> done = new ArrayList<>(faults);
    faults.clear();
    return done;
  }

  private void stop(String node, String action) {
    note(action, node);
    killed.add(node);
    processes.kill(node);
    cluster.node(node).deaths.incrementAndGet();
  }
}
