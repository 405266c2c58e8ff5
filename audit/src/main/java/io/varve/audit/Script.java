package io.varve.audit;

import static io.varve.audit.Tasks.sleep;

import io.varve.audit.History.Trouble;
import io.varve.bench.rig.Switchboard.Cut;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Plays one episode of a chaos run. Every choice comes from the episode's own random numbers, and
 * replicas are drawn by rank with the leader first, so a seed repeats its schedule whoever leads.
 */
final class Script {
  /** What happens in an episode. */
  enum Kind {
    /** One node is killed, and started again. */
    KILL(Trouble.ONE_NODE),
    /** One node is frozen, and thawed. */
    PAUSE(Trouble.ONE_NODE),
    /** One node is killed, and started on an empty disk. */
    WIPE(Trouble.ONE_NODE),
    /** One node is killed, and started on a copy of its disk that was taken while it ran. */
    ROLLBACK(Trouble.ONE_NODE),
    /** Some links are cut, both ways or one way. */
    PARTITION(Trouble.CUT),
    /** The Kafka broker is killed, and started again. */
    KAFKA(Trouble.ONE_NODE),
    /** Several of the above at once. */
    STORM(Trouble.CUT),
    /** No quorum for longer than every lease, while a router and a store are restarted. */
    QUORUM_LOSS(Trouble.CUT),
    /** A rolled-back replica and a lagging one are left to form a majority. */
    FORGETFUL_MAJORITY(Trouble.CUT),
    /** Every node is killed at once. */
    BLACKOUT(Trouble.CUT),
    /** One node is cut off from object storage, and commits must go on without it. */
    STORAGE_CUT(Trouble.STORAGE),
    /** Every node is cut off from object storage. */
    STORAGE_OUTAGE(Trouble.STORAGE),
    /** A router is cut off from every replica, for longer than stores keep a commit. */
    ROUTER_CUT(Trouble.ROUTER_CUT);

    /** What it excuses in the load's answers. */
    final Trouble trouble;

    Kind(Trouble trouble) {
      this.trouble = trouble;
    }
  }

  /** From well under the shortest lease to past the longest. */
  private static final int MIN_HOLD_MILLIS = 300;

  private static final int MAX_HOLD_MILLIS = 6_000;

  /** Past every retry of a request. */
  private static final int MAX_STORAGE_OUTAGE_MILLIS = 15_000;

  private static final int ROUTER_CUT_MILLIS = 20_000;

  /** Long enough for some commits. */
  private static final int COMMITS_MILLIS = 1_500;

  private static final List<String> ROLES =
      List.of("meta", "meta", "writer", "writer", "store", "store", "router", "worker");

  private final Saboteur saboteur;
  private final Watch watch;
  private final Outage outage;
  private final SplittableRandom random;
  private final List<String> replicas;

  Script(Saboteur saboteur, Watch watch, Outage outage, SplittableRandom random) {
    this.saboteur = saboteur;
    this.watch = watch;
    this.outage = outage;
    this.random = random;
    this.replicas = watch.replicasLeaderFirst();
  }

  /** Returns once every fault has been undone. */
  void play(Kind kind) {
    switch (kind) {
      case KILL, PAUSE, WIPE, ROLLBACK, PARTITION, KAFKA -> {
        strike(kind, anyNode());
        hold();
      }
      case STORM -> storm();
      case QUORUM_LOSS -> loseQuorum();
      case FORGETFUL_MAJORITY -> leaveForgetfulMajority();
      case BLACKOUT -> saboteur.killAll();
      case STORAGE_CUT -> cutOneFromStorage(anyNode());
      case ROUTER_CUT -> {
        saboteur.cut(List.of(saboteur.separable(pick(nodes("router")))), replicas, Cut.BOTH_WAYS);
        sleep(ROUTER_CUT_MILLIS);
      }
      case STORAGE_OUTAGE -> {
        saboteur.cutAllFromStorage();
        sleep(random.nextInt(MIN_HOLD_MILLIS, MAX_STORAGE_OUTAGE_MILLIS));
      }
    }
    saboteur.repair(random.nextBoolean());
  }

  private void strike(Kind kind, String node) {
    switch (kind) {
      case KILL -> saboteur.kill(node);
      case PAUSE -> saboteur.pause(node);
      case WIPE -> saboteur.wipe(node);
      case ROLLBACK -> rollBack(node);
      case PARTITION -> partition(saboteur.separable(node));
      case KAFKA -> saboteur.killKafka();
      default -> throw new IllegalArgumentException(kind + " is not a single fault");
    }
  }

  private void cutOneFromStorage(String node) {
    saboteur.cutFromStorage(node);
    hold();
    watch.expectCommitsWithout(node);
    hold();
  }

  /** To a moment ago, or to whenever its disk was last copied. */
  private void rollBack(String node) {
    if (random.nextBoolean() || !saboteur.hasCopy(node)) {
      saboteur.takeCopy(node);
      sleep(COMMITS_MILLIS);
    }
    saboteur.rollBack(node);
  }

  /** Cuts a node from all others, from one role or from one node, or splits the cluster. */
  private void partition(String node) {
    List<String> near = new ArrayList<>(List.of(node));
    List<String> far = new ArrayList<>(watch.cluster.names());
    switch (random.nextInt(5)) {
      case 0 -> far = new ArrayList<>(nodes(pick(ROLES)));
      case 1 -> far = new ArrayList<>(List.of(saboteur.separable(anyNode())));
      case 2 ->
          far.stream().filter(it -> random.nextBoolean() && !it.equals(node)).forEach(near::add);
      default -> {}
    }
    far.removeAll(near);
    if (far.isEmpty()) {
      near = List.of(node);
      far = watch.cluster.names().stream().filter(other -> !other.equals(node)).toList();
    }
    Cut cut = pick(List.of(Cut.values()));
    if (random.nextBoolean()) {
      saboteur.cut(near, far, cut);
    } else {
      saboteur.cut(far, near, cut);
    }
  }

  /** At most one replica loses its disk, since a commit is on no more than a majority. */
  private void storm() {
    List<String> struck = new ArrayList<>();
    boolean replicaForgot = false;
    for (int faults = random.nextInt(2, 6); struck.size() < faults; ) {
      String node = anyNode();
      Kind kind = pick(List.of(Kind.KILL, Kind.PAUSE, Kind.WIPE, Kind.ROLLBACK, Kind.PARTITION));
      boolean forgets = replicas.contains(node) && (kind == Kind.WIPE || kind == Kind.ROLLBACK);
      if (!struck.contains(node) && !(forgets && replicaForgot)) {
        struck.add(node);
        replicaForgot |= forgets;
        strike(kind, node);
        sleep(random.nextInt(COMMITS_MILLIS));
      }
    }
    hold();
  }

  private void loseQuorum() {
    List<String> majority = shuffled(replicas).subList(0, replicas.size() / 2 + 1);
    String router = pick(nodes("router"));
    String store = pick(nodes("store"));
    int way = random.nextInt(4);
    if (random.nextBoolean()) {
      // It misses the last commits, and must get them from other nodes.
      String lagging = saboteur.separable(pick(nodes(pick(List.of("router", "store")))));
      saboteur.cut(List.of(lagging), replicas, Cut.BOTH_WAYS);
      sleep(COMMITS_MILLIS / 2);
    }
    switch (way) {
      case 0 -> saboteur.killTogether(majority);
      case 1 -> saboteur.killTogether(replicas);
      case 2 -> majority.forEach(saboteur::pause);
      default -> {
        for (int i = 1; i < replicas.size(); i++) {
          saboteur.cut(replicas.subList(i, i + 1), replicas.subList(0, i), Cut.BOTH_WAYS);
        }
      }
    }
    boolean emptyStore = random.nextBoolean();
    outage.check(
        router,
        () -> {
          saboteur.kill(router);
          strike(emptyStore ? Kind.WIPE : Kind.KILL, store);
          saboteur.start(List.of(router, store));
        });
    if (way == 1) {
      saboteur.start(majority);
      watch.expectCommits("with only " + majority + " started again");
    }
  }

  /** Commits reach two replicas. One of them forgets, and the other stops. */
  private void leaveForgetfulMajority() {
    List<String> order = shuffled(replicas);
    List<String> lagging = order.subList(0, order.size() / 2);
    String forgetful = order.get(order.size() / 2);
    saboteur.killTogether(lagging);
    saboteur.takeCopy(forgetful);
    watch.expectCommits("without " + lagging);
    saboteur.killTogether(order.subList(order.size() / 2 + 1, order.size()));
    if (random.nextBoolean()) {
      saboteur.rollBack(forgetful);
    } else {
      saboteur.wipe(forgetful);
    }
    saboteur.start(order.subList(0, order.size() / 2 + 1));
    sleep(MAX_HOLD_MILLIS);
  }

  private String anyNode() {
    String role = pick(ROLES);
    return role.equals("meta") && random.nextBoolean() ? replicas.getFirst() : pick(nodes(role));
  }

  private List<String> nodes(String role) {
    return role.equals("meta") ? replicas : watch.cluster.names(role);
  }

  private <T> T pick(List<T> among) {
    return among.get(random.nextInt(among.size()));
  }

  private List<String> shuffled(List<String> nodes) {
    List<String> copy = new ArrayList<>(nodes);
    Collections.shuffle(copy, random);
    return copy;
  }

  private void hold() {
    sleep(random.nextInt(MIN_HOLD_MILLIS, MAX_HOLD_MILLIS));
  }
}
