package io.varve.audit;

import io.varve.audit.History.Span;
import io.varve.audit.History.Trouble;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * A seeded deck of episodes. Each starts on a healthy cluster, and ends when it is healthy again.
 */
final class Faults {
  /** The target is a role, or "leader" or "follower" for a replica. */
  record Episode(String fault, String target, Trouble trouble, Consumer<Node> action) {
    String name() {
      return fault + " " + target;
    }
  }

  /** Longer than every lease, and than the 10 s within which writes must be refused. */
  private static final long OUTAGE_MILLIS = 11_000;

  private final Session session;
  private final Cluster cluster;
  private final BooleanSupplier serving;
  private final Random random;

  /** The condition says whether clients are being served without a blemish. */
  Faults(Session session, BooleanSupplier serving) {
    this.session = session;
    this.serving = serving;
    cluster = session.cluster;
    random = new Random(session.events.seed());
  }

  List<Episode> deck(boolean partitions) {
    List<Episode> deck = new ArrayList<>();
    for (String target : List.of("leader", "writer", "store", "router", "worker")) {
      Trouble trouble = target.equals("writer") ? Trouble.ONE_WRITER : Trouble.ONE_NODE;
      deck.add(new Episode("kill", target, trouble, node -> restart(node, _ -> {})));
      deck.add(new Episode("wipe", target, trouble, node -> restart(node, Disk::wipe)));
      deck.add(new Episode("rollback", target, trouble, node -> restart(node, Disk::rollBack)));
      deck.add(new Episode("pause", target, trouble, this::pause));
    }
    deck.add(
        new Episode(
            "damage-running",
            "store",
            Trouble.ONE_NODE,
            node -> {
              damage(node);
              Tasks.sleep(3000);
            }));
    deck.add(
        new Episode(
            "damage-stopped", "store", Trouble.ONE_NODE, node -> restart(node, this::damage)));
    deck.add(
        new Episode(
            "damage-stopped", "follower", Trouble.ONE_NODE, node -> restart(node, this::damage)));
    deck.add(new Episode("drain", "store", Trouble.ONE_NODE, this::drain));
    deck.add(new Episode("storm", "leader", Trouble.CUT, this::storm));
    deck.add(new Episode("quorum-loss", "follower", Trouble.MAJORITY, this::loseQuorum));
    deck.add(new Episode("forgetful-majority", "follower", Trouble.MAJORITY, this::forget));
    if (partitions) {
      Network network = new Network(cluster);
      for (String target : List.of("leader", "writer", "store", "router")) {
        boolean bothWays = !target.matches("writer|store") || random.nextBoolean();
        deck.add(
            new Episode(
                bothWays ? "cut" : "cut-incoming",
                target,
                Trouble.CUT,
                node -> network.cut(node, bothWays, 6000)));
      }
    }
    Collections.shuffle(deck, random);
    return deck;
  }

  /** The episodes that need a storage server, or stores to spare. */
  List<Episode> wideDeck(Storage storage, Runnable flood) {
    return List.of(
        new Episode("flood", "all", Trouble.OVERLOAD, _ -> flood.run()),
        new Episode("join", "store", Trouble.ONE_NODE, _ -> join()),
        new Episode(
            "storage-slow",
            "all",
            Trouble.STORAGE,
            _ -> storage.slow(500, () -> Tasks.sleep(OUTAGE_MILLIS))),
        new Episode(
            "storage-slow-pause", "leader", Trouble.STORAGE, node -> electSlowly(storage, node)),
        new Episode(
            "storage-cut",
            "all",
            Trouble.STORAGE,
            _ -> storage.cut(_ -> true, () -> Tasks.sleep(OUTAGE_MILLIS))),
        new Episode(
            "storage-cut", "leader", Trouble.STORAGE, node -> cutFromStorage(storage, node, 5000)),
        new Episode(
            "storage-cut", "store", Trouble.ONE_NODE, node -> cutFromStorage(storage, node, 5000)),
        new Episode(
            "storage-cut",
            "writer",
            Trouble.ONE_WRITER,
            node -> cutFromStorage(storage, node, 10_000)));
  }

  void play(Episode episode) {
    List<Node> candidates =
        switch (episode.target) {
          case "leader", "all" -> List.of(leader());
          case "follower" -> without(cluster.withRole("meta"), leader());
          default -> cluster.withRole(episode.target);
        };
    Node victim = candidates.get(random.nextInt(candidates.size()));
    String name = episode.name() + (episode.target.equals("all") ? "" : " " + victim);
    Tasks.say(name);
    span(
        episode.trouble,
        name,
        () -> {
          episode.action.accept(victim);
          long repaired = Tasks.now();
          boolean recovered =
              Tasks.await(
                  () -> Tasks.now() > repaired + 1000 && serving.getAsBoolean() && healthy());
          session.history.observe(
              Promise.RECOVERS, recovered, "60 s after " + name + ": " + status());
        });
  }

  /** Kills every replica, store and router at once, and leaves only the replicas their disks. */
  void blackout() {
    List<Node> victims =
        cluster.nodes.stream().filter(node -> node.role.matches("meta|store|router")).toList();
    Tasks.together(victims, cluster::kill);
    victims.stream().filter(node -> !node.role.equals("meta")).forEach(Disk::wipe);
    Tasks.together(victims, cluster::start);
    session.history.observe(
        Promise.RECOVERS, Tasks.await(this::healthy), "60 s after the blackout: " + status());
  }

  private void restart(Node node, Consumer<Node> meanwhile) {
    long millis = random.nextLong(100, 2500);
    takeOut(
        node,
        () -> {
          cluster.kill(node);
          meanwhile.accept(node);
          Tasks.sleep(millis);
          cluster.start(node);
          Tasks.await(node::ready);
        });
  }

  /** Pauses a node for longer than its lease, so that it wakes to find its work given away. */
  private void pause(Node node) {
    long millis = random.nextLong(4200, 5500);
    takeOut(
        node,
        () -> {
          cluster.signal(node, "STOP");
          if (node.role.equals("store")) {
            span(Trouble.STORE_PAUSED, node.name, () -> Tasks.sleep(millis));
          } else {
            Tasks.sleep(millis);
          }
          cluster.signal(node, "CONT");
          Tasks.sleep(1000);
        });
  }

  private void join() {
    cluster.up("--stores " + (cluster.withRole("store").size() + 1));
    Disk.keepCopy(cluster.withRole("store").getLast());
  }

  private void cutFromStorage(Storage storage, Node node, long allowedMillis) {
    takeOut(
        node,
        () ->
            storage.cut(
                node.name::equals, () -> expectCommits(node + " has no storage", allowedMillis)));
  }

  private void electSlowly(Storage storage, Node leader) {
    storage.slow(
        200,
        () -> {
          Tasks.sleep(1000);
          cluster.signal(leader, "STOP");
          expectCommits(leader + " is paused", 3000);
          cluster.signal(leader, "CONT");
        });
  }

  /** Once a node has had its time to give way, every router must take a push within 2 s. */
  private void expectCommits(String trouble, long allowedMillis) {
    Tasks.sleep(allowedMillis);
    Tasks.together(
        cluster.withRole("router"),
        router -> {
          long sent = Tasks.now();
          Node.Reply reply = router.send("POST", "/v1/tables/probes/append", "ts,n\n1,1\n");
          long took = Tasks.now() - sent;
          session.history.observe(
              Promise.COMMITS_RESUME,
              reply.status() == 200 && took <= 2000,
              "while %s, %s took %d ms for %d %s"
                  .formatted(trouble, router, took, reply.status(), reply.body()));
        });
    Tasks.sleep(2000);
  }

  private void drain(Node node) {
    cluster.signal(node, "TERM");
    Tasks.await(() -> !cluster.runs(node));
    cluster.start(node);
  }

  /** A writer, a worker and both copies of some slots are lost along with the leader. */
  private void storm(Node leader) {
    List<Node> victims = new ArrayList<>(cluster.withRole("store").subList(0, 2));
    victims.addAll(
        List.of(
            leader, cluster.withRole("writer").getFirst(), cluster.withRole("worker").getFirst()));
    Tasks.together(victims, node -> restart(node, Disk::rollBack));
  }

  private void damage(Node node) {
    session.history.observe(
        Promise.COVERAGE,
        Disk.damage(node, new Random(random.nextLong())) > 0,
        "no file to damage on " + node);
  }

  /** One follower is left, while a router and a store restart on empty disks. */
  private void loseQuorum(Node survivor) {
    List<Node> lost = without(cluster.withRole("meta"), survivor);
    Tasks.together(lost, cluster::kill);
    List<Node> restarted =
        List.of(cluster.withRole("router").getLast(), cluster.withRole("store").getLast());
    withoutQuorum(() -> Tasks.together(restarted, node -> restart(node, Disk::wipe)));
    Tasks.together(lost, cluster::start);
  }

  /** A replica that lags and one that has forgotten are a majority, and must not act as one. */
  private void forget(Node lagging) {
    List<Node> others = without(cluster.withRole("meta"), lagging);
    cluster.kill(lagging);
    Tasks.sleep(1500);
    Tasks.together(others, cluster::kill);
    Consumer<Node> loss = random.nextBoolean() ? Disk::wipe : Disk::rollBack;
    loss.accept(others.getFirst());
    withoutQuorum(() -> Tasks.together(List.of(lagging, others.getFirst()), cluster::start));
    cluster.start(others.getLast());
  }

  /** Tries each kind of write, on a table of its own since a refused one may yet take effect. */
  private void withoutQuorum(Runnable meanwhile) {
    Node router = cluster.withRole("router").getFirst();
    Map<String, Object> interval = Map.of("interval", "1970-01-01/P1D", "requestId", "probe");
    Map<String, Object> writes =
        Map.of(
            "append",
            "ts,n\n1,1\n",
            "compact",
            interval,
            "replaces",
            Map.of("interval", "1970-01-02/P1D", "leaseSeconds", 1));
    span(
        Trouble.NO_QUORUM,
        "  of that, without quorum",
        () -> {
          long end = Tasks.now() + OUTAGE_MILLIS;
          var other = Tasks.spawn(meanwhile);
          Tasks.together(
              writes.entrySet(),
              write ->
                  session.attempt(
                      router,
                      "/v1/tables/probes/" + write.getKey(),
                      write.getValue(),
                      List.of("503")));
          other.join();
          Tasks.sleepUntil(end);
        });
  }

  private void takeOut(Node node, Runnable fault) {
    node.out = true;
    if (node.role.equals("router")) {
      span(Trouble.ROUTER_OUT, node.name, fault);
    } else {
      fault.run();
    }
    node.out = false;
  }

  private void span(Trouble trouble, String name, Runnable body) {
    long from = Tasks.now();
    try {
      body.run();
    } finally {
      session.history.spans.add(new Span(trouble, name, from, Tasks.now()));
    }
  }

  private boolean healthy() {
    JsonNode status = status();
    return status.path("quorum").asBoolean(false)
        && !status.hasNonNull("problem")
        && status.path("nodes").valueStream().filter(node -> node.path("alive").asBoolean()).count()
            == cluster.nodes.size()
        && cluster.nodes.stream().allMatch(Node::ready);
  }

  private JsonNode status() {
    return cluster.router().get("/v1/status").json();
  }

  private Node leader() {
    Tasks.await(() -> status().hasNonNull("leader"));
    String name = status().path("leader").asString("");
    return cluster.nodes.stream().filter(node -> node.name.equals(name)).findFirst().orElseThrow();
  }

  private static List<Node> without(List<Node> nodes, Node one) {
    return nodes.stream().filter(node -> !node.equals(one)).toList();
  }
}
