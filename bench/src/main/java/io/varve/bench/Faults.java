package io.varve.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.bench.load.Crew;
import io.varve.bench.load.Endpoints;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Span;
import io.varve.bench.report.Observations.Injected;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.VarveClient;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;

/** The faults variant: kills one node of each role, and later pauses one, at even intervals. */
final class Faults {
  private static final List<String> ROLES = List.of("meta", "writer", "store", "worker", "router");

  /** How long a node stays down and the fault is watched, unless the run is too short for that. */
  private static final Duration OUTAGE = Duration.ofSeconds(10);

  private static final Duration CANARY_GAP = Duration.ofMillis(25);
  private static final Duration TIMEOUT = Duration.ofSeconds(12);
  private static final String CANARY = "/v1/tables/canary";

  private final LocalCluster cluster;
  private final RunClock clock;
  private final List<Injected> injected;

  /** When each of a steady trickle of one-row appends was acknowledged. */
  private final NavigableSet<Long> commits = new ConcurrentSkipListSet<>();

  Faults(LocalCluster cluster, RunClock clock, List<Injected> injected) {
    this.cluster = cluster;
    this.clock = clock;
    this.injected = injected;
  }

  /** Faults strike the first node of a role, so the last ones are asked how things stand. */
  void start(Crew crew, Duration over) {
    Endpoints router = lastFirst("router");
    Endpoints writer = lastFirst("writer");
    String spec =
        "{\"time\": {\"field\": \"ts\", \"format\": \"millis\"}, \"columns\": [{\"name\": \"n\", \"type\": \"long\"}]}";
    router.call(client -> client.send("PUT", CANARY, spec));
    byte[] row = "{\"ts\": 0, \"n\": 1}".getBytes(UTF_8);
    crew.repeat(
        "canary",
        CANARY_GAP,
        () -> {
          writer.call(client -> client.send("POST", CANARY + "/append", VarveClient.NDJSON, row));
          commits.add(clock.now());
        });
    crew.start("faults", () -> strikeAll(router, over));
  }

  private void strikeAll(Endpoints router, Duration over) {
    long start = clock.now();
    long slot = over.toNanos() / (2L * ROLES.size());
    long outage = Math.min(OUTAGE.toNanos(), slot / 2);
    for (int i = 0; i < 2 * ROLES.size() && clock.sleepUntil(start + i * slot + slot / 10); i++) {
      String role = ROLES.get(i % ROLES.size());
      String node =
          role.equals("meta")
              ? router.get("/v1/status").json().path("leader").asString()
              : cluster.nodes(role).getFirst().name();
      strike(node, i < ROLES.size(), outage);
    }
  }

  private void strike(String node, boolean kill, long outage) {
    Span span = new Span(clock.now(), clock.now() + outage);
    if (kill) {
      cluster.kill(node);
    } else {
      cluster.pause(node);
    }
    clock.sleepUntil(span.end());
    injected.add(new Injected(kill ? "kill" : "pause", node, span, longestGap(span)));
    if (kill) {
      cluster.start(node);
    } else {
      cluster.resume(node);
    }
  }

  private long longestGap(Span span) {
    long longest = 0;
    long previous = span.start();
    for (long commit : commits.subSet(span.start(), span.end())) {
      longest = Math.max(longest, commit - previous);
      previous = commit;
    }
    return Math.max(longest, span.end() - previous);
  }

  private Endpoints lastFirst(String role) {
    List<URI> nodes = cluster.nodes(role).stream().map(LocalCluster.Node::http).toList();
    return new Endpoints(nodes.reversed(), 0, TIMEOUT);
  }
}
