package io.varve.bench.chaos;

import static io.varve.bench.chaos.Promise.WITHOUT_QUORUM;

import io.varve.bench.load.Crew;
import io.varve.bench.load.RunClock;
import io.varve.bench.rig.VarveClient.Reply;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks what a cluster promises while it has no metadata quorum. */
record Outage(Watch watch, List<Traffic> traffic, RunClock clock, Violations violations) {
  private static final Duration REFUSED_WITHIN = Duration.ofSeconds(10);
  private static final Duration QUERY_GAP = Duration.ofMillis(100);

  /** Time for what was under way to land, before the restarts. */
  private static final Duration SETTLE = Duration.ofSeconds(2);

  private static final Duration RESTART_LIMIT = Duration.ofSeconds(30);

  /**
   * Call once quorum is lost. It returns after the writes have been refused, which takes longer
   * than every lease.
   *
   * @param restart restarts that router and a store
   */
  void check(String router, Runnable restart) {
    List<String> routers = watch.names("router");
    String steady = routers.get((routers.indexOf(router) + 1) % routers.size());
    String writer = watch.names("writer").getLast();
    try (Crew writes = new Crew();
        Crew queries = new Crew()) {
      writes.start("append", () -> expectRefusal("an append", () -> watch.appendCanary(steady)));
      writes.start(
          "append", () -> expectRefusal("a direct append", () -> watch.appendCanary(writer)));
      writes.start("compact", () -> expectRefusal("a compaction", () -> compact(steady)));
      traffic.forEach(each -> queries.repeat("count", QUERY_GAP, () -> expectAnswer(steady, each)));
      clock.sleep(SETTLE);
      long[] before = traffic.stream().mapToLong(each -> count(steady, each, true)).toArray();
      restart.run();
      writes.finish();
      watch.expect(WITHOUT_QUORUM, "one last commit everywhere", RESTART_LIMIT, this::disagreement);
      for (int i = 0; i < before.length; i++) {
        expectRows(steady, traffic.get(i), before[i]);
        expectRows(router, traffic.get(i), before[i]);
      }
      queries.finish();
    }
  }

  private Reply compact(String router) {
    String body = "{\"interval\": \"1970-01-01T00:00:00Z/1970-01-01T01:00:00Z\"}";
    return watch.client(router).send("POST", Watch.CANARY + "/compact", body);
  }

  private void expectRefusal(String what, Supplier<Reply> write) {
    long sent = clock.now();
    try {
      Reply reply = write.get();
      long took = clock.now() - sent;
      if (reply.status() != 503 || took > REFUSED_WITHIN.toNanos()) {
        String outcome = "%s got %d after %.1f s: ".formatted(what, reply.status(), took / 1e9);
        violations.add(WITHOUT_QUORUM, sent, outcome + reply.body());
      }
    } catch (UncheckedIOException e) {
      violations.add(WITHOUT_QUORUM, sent, what + " got no answer: " + e.getMessage());
    }
  }

  private void expectAnswer(String router, Traffic each) {
    count(router, each, true);
  }

  /** The table's rows, or -1 after noting that the query failed. */
  private long count(String router, Traffic each, boolean live) {
    long sent = clock.now();
    try {
      Reply reply = watch.count(router, each.table(), Map.of("live", live));
      if (reply.ok()) {
        return Watch.rows(reply);
      }
      violations.add(WITHOUT_QUORUM, sent, router + " answered " + Watch.errorOf(reply));
    } catch (UncheckedIOException e) {
      violations.add(WITHOUT_QUORUM, sent, router + " did not answer: " + e.getMessage());
    }
    return -1;
  }

  /** No row that was visible has gone, and a stream's uncommitted rows are among them. */
  private void expectRows(String router, Traffic each, long before) {
    long live = count(router, each, true);
    long committed = count(router, each, false);
    if (live < before || (each.streamed() && live <= committed)) {
      violations.add(
          WITHOUT_QUORUM,
          clock.now(),
          "%s counts %d rows in %s, %d of them committed, after %d were visible"
              .formatted(router, live, each.table(), committed, before));
    }
  }

  /** A store can serve a router from what it holds only if both stopped at the same commit. */
  private @Nullable String disagreement() {
    Map<String, Long> commits = new TreeMap<>();
    Stream.concat(watch.names("router").stream(), watch.names("store").stream())
        .forEach(node -> commits.put(node, watch.gauge(node, "varve_timeline_commit")));
    return commits.values().stream().distinct().count() == 1 && !commits.containsValue(-1L)
        ? null
        : commits.toString();
  }
}
