package io.varve.audit;

import io.varve.audit.History.Trouble;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The audit's episodes, which a seed shuffles and gives their victims. */
final class Deck {
  /**
   * An episode that is yet to be played. The target is a role, or "leader" or "follower" for a
   * replica.
   */
  record Card(String fault, String target, Trouble trouble, Consumer<Node> action) {
    String name() {
      return fault + " " + target;
    }
  }

  /** Longer than every lease, and than the 10 s within which writes must be refused. */
  private static final long OUTAGE_MILLIS = 11_000;

  /** Long enough for the shards of one lost store to move. */
  private static final long ZONE_MILLIS = 60_000;

  /** Long enough for each kind of replace to come round. */
  private static final long BEFORE_ROLL_MILLIS = 30_000;

  private final Episodes episodes;
  private final Saboteur saboteur;
  private final Watch watch;
  private final Cluster cluster;
  private final Random random;

  Deck(Episodes episodes, long seed) {
    this.episodes = episodes;
    saboteur = episodes.saboteur;
    watch = episodes.watch;
    cluster = watch.cluster;
    random = new Random(seed);
  }

  List<Card> standard(@Nullable Network network) {
    List<Card> deck = new ArrayList<>();
    for (String target : List.of("leader", "writer", "store", "router", "worker")) {
      Trouble trouble = target.equals("writer") ? Trouble.ONE_WRITER : Trouble.ONE_NODE;
      deck.add(new Card("kill", target, trouble, node -> restart(node, saboteur::kill)));
      deck.add(new Card("wipe", target, trouble, node -> restart(node, saboteur::wipe)));
      deck.add(new Card("rollback", target, trouble, node -> restart(node, saboteur::rollBack)));
      deck.add(new Card("pause", target, trouble, this::pause));
    }
    deck.add(
        new Card(
            "damage-running",
            "store",
            Trouble.ONE_NODE,
            node -> {
              damage(node.name);
              Tasks.sleep(3000);
            }));
    deck.add(
        new Card(
            "damage-stopped",
            "store",
            Trouble.ONE_NODE,
            node -> restart(node, this::killAndDamage)));
    deck.add(
        new Card(
            "damage-stopped",
            "follower",
            Trouble.ONE_NODE,
            node -> restart(node, this::killAndDamage)));
    deck.add(new Card("drain", "store", Trouble.ONE_NODE, this::drain));
    deck.add(new Card("storm", "leader", Trouble.CUT, this::storm));
    deck.add(new Card("quorum-loss", "follower", Trouble.MAJORITY, this::loseQuorum));
    deck.add(new Card("forgetful-majority", "follower", Trouble.MAJORITY, this::forget));
    if (network != null) {
      for (String target : List.of("leader", "writer", "store", "router")) {
        boolean bothWays = !target.matches("writer|store") || random.nextBoolean();
        deck.add(
            new Card(
                bothWays ? "cut" : "cut-incoming",
                target,
                Trouble.CUT,
                node -> cut(network, node, bothWays)));
      }
    }
    Collections.shuffle(deck, random);
    // Tasks hand over in these, so they excuse no partial answer.
    deck.add(new Card("drain", "writer", Trouble.ONE_NODE, this::drain));
    deck.add(new Card("regroup", "all", Trouble.ONE_NODE, _ -> regroup()));
    return deck;
  }

  /** The episodes that need a storage server, or stores to spare. */
  List<Card> wide(Storage storage, Runnable flood) {
    return List.of(
        new Card("flood", "all", Trouble.OVERLOAD, _ -> flood.run()),
        new Card("join", "store", Trouble.ONE_NODE, _ -> join()),
        new Card(
            "storage-slow",
            "all",
            Trouble.SLOW_STORAGE,
            _ -> slow(storage, 500, () -> Tasks.sleep(OUTAGE_MILLIS))),
        new Card(
            "storage-slow-pause",
            "leader",
            Trouble.SLOW_STORAGE,
            node -> electSlowly(storage, node)),
        new Card("storage-cut", "all", Trouble.STORAGE, _ -> cutAllFromStorage(storage)),
        new Card(
            "storage-cut", "leader", Trouble.STORAGE, node -> cutFromStorage(storage, node, 5000)),
        new Card(
            "storage-cut", "store", Trouble.ONE_NODE, node -> cutFromStorage(storage, node, 5000)),
        new Card(
            "storage-cut",
            "writer",
            Trouble.ONE_WRITER,
            node -> cutFromStorage(storage, node, 10_000)));
  }

  /** The leader's whole zone is lost. That excuses only what a lost writer does. */
  List<Card> zones(@Nullable Network network) {
    List<Card> deck = new ArrayList<>();
    deck.add(
        new Card(
            "zone-kill", "leader", Trouble.ONE_WRITER, node -> loseZone(node, this::killZone)));
    if (network != null) {
      Consumer<List<Node>> cut =
          zone -> {
            saboteur.note("partition", "a zone");
            network.cut(zone, true, ZONE_MILLIS);
          };
      deck.add(new Card("zone-cut", "leader", Trouble.ONE_WRITER, node -> loseZone(node, cut)));
    }
    return deck;
  }

  /** Every node is stopped in good order, so it excuses no failure and no mark. */
  Card upgrade(Roll roll) {
    return new Card(
        "zone-roll",
        "all",
        Trouble.ONE_NODE,
        _ -> {
          saboteur.note("upgrade", "every node");
          episodes.span(
              Trouble.BEFORE_ROLL,
              "  of that, before the roll",
              () -> Tasks.sleep(BEFORE_ROLL_MILLIS));
          episodes.span(Trouble.ROLL, "  of that, forward", roll::forward);
          episodes.span(Trouble.ROLL, "  of that, back", roll::back);
          episodes.span(Trouble.ROLL, "  of that, forward again", roll::forward);
          episodes.span(Trouble.ROLL, "  of that, finalizing", roll::finish);
        });
  }

  private void loseZone(Node leader, Consumer<List<Node>> fault) {
    List<Node> zone = cluster.zoneOf(leader);
    takeOut(
        zone.stream().filter(node -> node.role.equals("router")).findFirst().orElseThrow(),
        () ->
            episodes.span(
                Trouble.STORE_PAUSED,
                "  of that, until the zone is ready",
                () -> {
                  fault.accept(zone);
                  Tasks.await(() -> zone.stream().allMatch(Node::ready));
                  Tasks.sleep(1000);
                }));
  }

  private void killZone(List<Node> zone) {
    saboteur.killTogether(Node.names(zone));
    Tasks.sleep(ZONE_MILLIS);
    watch.expectCommitsNow("without a zone");
    start(zone);
  }

  void play(Card card) {
    List<Node> candidates =
        switch (card.target) {
          case "leader", "all" -> List.of(leader());
          case "follower" -> without(cluster.withRole("meta"), leader());
          default -> cluster.withRole(card.target);
        };
    Node victim = candidates.get(random.nextInt(candidates.size()));
    String name = card.name() + (card.target.equals("all") ? "" : " " + victim);
    episodes.play(card.trouble, name, () -> card.action.accept(victim));
  }

  /** Kills every replica, store and router at once, and leaves only the replicas their disks. */
  void blackout() {
    List<Node> victims =
        cluster.nodes.stream().filter(node -> node.role.matches("meta|store|router")).toList();
    saboteur.killTogether(Node.names(victims));
    victims.stream().filter(node -> !node.role.equals("meta")).forEach(Disk::wipe);
    saboteur.repair(true);
    watch.expectHealth("after the blackout", () -> null);
  }

  /** The fault leaves the node of that name dead. */
  private void restart(Node node, Consumer<String> fault) {
    long millis = random.nextLong(100, 2500);
    takeOut(
        node,
        () -> {
          fault.accept(node.name);
          Tasks.sleep(millis);
          start(List.of(node));
          Tasks.await(node::ready);
        });
  }

  private void start(List<Node> nodes) {
    saboteur.start(Node.names(nodes));
  }

  /** Pauses a node for longer than its lease, so that it wakes to find its work given away. */
  private void pause(Node node) {
    long millis = random.nextLong(4200, 5500);
    takeOut(
        node,
        () -> {
          saboteur.pause(node.name);
          if (node.role.equals("store")) {
            episodes.span(Trouble.STORE_PAUSED, node.name, () -> Tasks.sleep(millis));
          } else {
            Tasks.sleep(millis);
          }
          saboteur.resume(node.name);
          Tasks.sleep(1000);
        });
  }

  private void join() {
    cluster.processes.varve("up", "--detach", "--stores=" + (cluster.withRole("store").size() + 1));
    cluster.meetNewNodes();
    saboteur.takeCopy(cluster.names("store").getLast());
  }

  private void cutFromStorage(Storage storage, Node node, long allowedMillis) {
    saboteur.note("no storage for", node.name);
    takeOut(
        node,
        () ->
            storage.cut(
                node.name::equals, () -> expectCommits(node + " has no storage", allowedMillis)));
  }

  private void cutAllFromStorage(Storage storage) {
    saboteur.note("no storage for", "every node");
    storage.cut(_ -> true, () -> Tasks.sleep(OUTAGE_MILLIS));
  }

  private void slow(Storage storage, long millis, Runnable meanwhile) {
    saboteur.note("slow storage for", "every node");
    storage.slow(millis, meanwhile);
  }

  private void electSlowly(Storage storage, Node leader) {
    slow(
        storage,
        200,
        () -> {
          Tasks.sleep(1000);
          saboteur.pause(leader.name);
          expectCommits(leader + " is paused", 3000);
          saboteur.resume(leader.name);
        });
  }

  /** Gives a node its time to give way first. */
  private void expectCommits(String trouble, long allowedMillis) {
    Tasks.sleep(allowedMillis);
    watch.expectCommitsNow("while " + trouble);
    Tasks.sleep(2000);
  }

  private void cut(Network network, Node node, boolean bothWays) {
    saboteur.note(bothWays ? "partition" : "one-way partition", node.name);
    network.cut(List.of(node), bothWays, 6000);
  }

  private void drain(Node node) {
    saboteur.drain(node.name);
    start(List.of(node));
  }

  private void regroup() {
    for (JsonNode stream : cluster.router().get("/v1/streams").json().path("streams")) {
      String table = stream.path("table").asString();
      String path = "/v1/tables/" + table + "/streams/" + stream.path("name").asString();
      JsonNode status = cluster.router().get(path).json();
      int tasks = status.path("tasks").asInt();
      saboteur.note("fewer tasks for", table);
      setTasks(path, status, Math.ceilDiv(tasks, 3));
      setTasks(path, status, tasks);
    }
  }

  private void setTasks(String path, JsonNode status, int tasks) {
    Node router = cluster.router();
    router.create(
        path,
        Map.of("topic", status.path("topic"), "consumer", status.path("consumer"), "tasks", tasks));
    watch.history.observe(
        Promise.RECOVERS,
        Tasks.await(() -> router.get(path).json().path("runningTasks").asInt() == tasks),
        "the stream does not come to run " + tasks + " tasks");
    Tasks.sleep(3000);
  }

  /** A writer, a worker and both copies of some slots are lost along with the leader. */
  private void storm(Node leader) {
    List<Node> victims = new ArrayList<>(cluster.withRole("store").subList(0, 2));
    victims.addAll(
        List.of(
            leader, cluster.withRole("writer").getFirst(), cluster.withRole("worker").getFirst()));
    Tasks.together(victims, node -> restart(node, saboteur::rollBack));
  }

  private void damage(String node) {
    watch.history.observe(
        Promise.COVERAGE,
        saboteur.damage(node, new Random(random.nextLong())) > 0,
        "no file to damage on " + node);
  }

  private void killAndDamage(String node) {
    saboteur.kill(node);
    damage(node);
  }

  /** One follower is left, while a router and every store restart on empty disks. */
  private void loseQuorum(Node survivor) {
    List<Node> lost = without(cluster.withRole("meta"), survivor);
    saboteur.killTogether(Node.names(lost));
    List<Node> stores = cluster.withRole("store");
    List<Node> first = List.of(cluster.withRole("router").getLast(), stores.getLast());
    withoutQuorum(() -> {
      Tasks.together(first, node -> restart(node, saboteur::wipe));
      without(stores, stores.getLast()).forEach(store -> restart(store, saboteur::wipe));
      Tasks.sleep(1000);
    });
    start(lost);
  }

  /** A replica that lags and one that has forgotten are a majority, and must not act as one. */
  private void forget(Node lagging) {
    List<Node> others = without(cluster.withRole("meta"), lagging);
    saboteur.kill(lagging.name);
    Tasks.sleep(1500);
    saboteur.killTogether(Node.names(others));
    Consumer<Node> loss = random.nextBoolean() ? Disk::wipe : Disk::rollBack;
    loss.accept(others.getFirst());
    withoutQuorum(() -> start(List.of(lagging, others.getFirst())));
    start(List.of(others.getLast()));
  }

  private void withoutQuorum(Runnable meanwhile) {
    episodes.span(
        Trouble.NO_QUORUM,
        "  of that, without quorum",
        () -> {
          long end = Tasks.now() + OUTAGE_MILLIS;
          var other = Tasks.spawn(meanwhile);
          watch.expectRefusals(cluster.withRole("router").getFirst());
          other.join();
          Tasks.sleepUntil(end);
        });
  }

  private void takeOut(Node node, Runnable fault) {
    node.out = true;
    if (node.role.equals("router")) {
      episodes.span(Trouble.ROUTER_OUT, node.name, fault);
    } else {
      fault.run();
    }
    node.out = false;
  }

  private Node leader() {
    return cluster.node(watch.replicasLeaderFirst().getFirst());
  }

  private static List<Node> without(List<Node> nodes, Node one) {
    return nodes.stream().filter(node -> !node.equals(one)).toList();
  }
}
