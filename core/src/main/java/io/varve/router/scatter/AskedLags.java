package io.varve.router.scatter;

import io.varve.base.Loop;
import io.varve.cluster.api.Timeouts;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.rpc.Empty;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Asks writers which tables lag, since the timeline says that only once the upgrade to protocol 5
 * is finalized. A writer's answer stands until it gives another, or has lost its session.
 */
final class AskedLags {
  private final Loop loop;
  private final Rpc rpc;
  private final TimelineFeed feed;
  private final Map<Long, List<String>> bySession = new HashMap<>();
  private final Set<Long> asking = new HashSet<>();
  private final Map<String, Long> laggedAtNanos = new HashMap<>();
  private volatile Set<String> tables = Set.of();

  AskedLags(Loop loop, Rpc rpc, TimelineFeed feed) {
    this.loop = loop;
    this.rpc = rpc;
    this.feed = feed;
  }

  /** For any thread. */
  Set<String> tables() {
    return tables;
  }

  /** It goes on past that while a table lags, whose task may not have told the catalog again. */
  void askUntil(BooleanSupplier finalized) {
    Timeline timeline = feed.current();
    if (timeline != null) {
      bySession.keySet().removeIf(session -> timeline.node(session) == null);
      review();
      if (finalized.getAsBoolean() && tables.isEmpty()) {
        return;
      }
      timeline.nodes().stream()
          .filter(node -> node.role().equals(Node.WRITER) && node.protocol() >= 5)
          .forEach(this::ask);
    }
    loop.schedule(Timeouts.PAUSE, () -> askUntil(finalized));
  }

  private void ask(Node writer) {
    long session = writer.session();
    if (asking.add(session)) {
      loop.await(
          rpc.call(writer.rpc(), WriterApi.LAGS, Empty.INSTANCE, Timeouts.STALE_AFTER),
          lags -> {
            asking.remove(session);
            bySession.put(session, lags.tables());
            review();
          },
          _ -> asking.remove(session));
    }
  }

  /** A table stays for as long as an unmarked snapshot can be older than a writer's word. */
  private void review() {
    long now = loop.nanos();
    bySession.values().forEach(names -> names.forEach(name -> laggedAtNanos.put(name, now)));
    laggedAtNanos.values().removeIf(at -> now - at > Timeouts.STALE_AFTER.toNanos());
    tables = Set.copyOf(laggedAtNanos.keySet());
  }
}
