package io.varve.audit;

import io.varve.audit.Node.Reply;
import io.varve.audit.Watch.Condition;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** Upgrades a cluster to the {@link NextRelease} as the manual says to, and takes it back. */
final class Roll {
  /** From when a load balancer drops a router until that is told to stop. */
  private static final long WITHDRAWAL_MILLIS = 1000;

  private final Watch watch;
  private final Cluster cluster;
  private final Supplier<Condition> served;
  private final Path old = LocalCluster.launcher();
  private final Path next;
  private int upgraded;

  Roll(Watch watch, Path next, Supplier<Condition> served) {
    this.watch = watch;
    this.next = next;
    this.served = served;
    cluster = watch.cluster;
  }

  void forward() {
    for (; upgraded < zones().size(); upgraded++) {
      List<Node> zone = zones().get(upgraded);
      String refusal = failureOf(next, "finalize-upgrade");
      observe(refusal.contains(zone.getLast() + " runs "), "finalizing too soon gave: " + refusal);
      restart(zone, next);
      expectNovelties(false, routerIn(zone));
    }
  }

  void back() {
    while (upgraded > 0) {
      oneZoneBack();
    }
  }

  void oneZoneBack() {
    restart(zones().get(--upgraded), old);
  }

  void finish() {
    String failure = failureOf(next, "finalize-upgrade");
    observe(failure.isEmpty(), "finalizing gave: " + failure);
    expectNovelties(true, cluster.router());
    List<Node> strays =
        List.of(
            cluster.node(watch.replicasLeaderFirst().getLast()),
            cluster.withRole("worker").getFirst());
    Tasks.together(
        strays,
        node -> {
          cluster.processes.stop(node.name);
          observe(exitsSaying(node, "has been finalized"), node + " ran the old release");
        });
    restart(strays, next);
    cluster.processes.switchTo(next);
  }

  private void restart(List<Node> nodes, Path release) {
    nodes.forEach(node -> node.withdrawn = true);
    Tasks.sleep(WITHDRAWAL_MILLIS);
    Tasks.together(
        nodes,
        node -> {
          cluster.processes.stop(node.name);
          node.deaths.incrementAndGet();
          cluster.processes.varveOf(release, "start", node.name);
          Tasks.await(node::ready);
          node.withdrawn = false;
        });
    watch.expectHealth("after restarting " + nodes, served.get());
    for (JsonNode listed :
        nodes.stream()
            .filter(Roll::isRouter)
            .findFirst()
            .orElseGet(cluster::router)
            .get("/v1/status")
            .json()
            .path("nodes")) {
      if (Node.names(nodes).contains(listed.path("name").asString())) {
        observe(
            listed.path("version").asString("").endsWith("-next") == release.equals(next),
            "after a restart from " + release + ": " + listed);
      }
    }
    Tasks.say(nodes.size() + " nodes now run " + release);
  }

  private boolean exitsSaying(Node node, String reason) {
    var _ = failureOf(old, "start", node.name); // It may answer for a moment before it exits.
    return Tasks.await(() -> !cluster.processes.isRunning(node.name))
        && Processes.tail(cluster.processes.logOf(node.name)).contains(reason);
  }

  /** The next release's rules word one refusal differently, and it has one more request. */
  private void expectNovelties(boolean on, Node router) {
    Reply forget = router.send("DELETE", "/v1/nodes/nobody", "");
    observe(
        forget.status() == 404 && forget.body().contains("The next rules") == on,
        "with the new rules " + (on ? "on: " : "off: ") + forget);
    Reply wave = router.send("POST", "/v1/wave", "");
    observe(
        on ? wave.status() == 200 : wave.body().contains("finalize-upgrade"),
        "the new request gave " + wave);
    JsonNode status = router.get("/v1/status").json();
    observe(status.path("finalized").asBoolean(!on) == on, "the status is " + status);
  }

  /** The end of the command's output if it fails, or else nothing. */
  private String failureOf(Path release, String... arguments) {
    try {
      cluster.processes.varveOf(release, arguments);
      return "";
    } catch (IllegalStateException failed) {
      return String.valueOf(failed.getMessage()).strip().lines().toList().getLast();
    }
  }

  private void observe(boolean held, String otherwise) {
    watch.history.observe(Promise.UPGRADES_WAIT_FOR_ALL, held, otherwise);
  }

  private List<List<Node>> zones() {
    return cluster.withRole("meta").stream().map(cluster::zoneOf).toList();
  }

  private static Node routerIn(List<Node> zone) {
    return zone.stream().filter(Roll::isRouter).findFirst().orElseThrow();
  }

  private static boolean isRouter(Node node) {
    return node.role.equals("router");
  }
}
