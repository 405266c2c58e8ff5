package io.varve.bench;

import io.varve.bench.SurgeOptions.Excess;
import io.varve.bench.SurgeOptions.Neighbour;
import io.varve.bench.load.Crew;
import io.varve.bench.load.EventFlood;
import io.varve.bench.load.Load;
import io.varve.bench.load.QueryDriver;
import io.varve.bench.load.Span;
import io.varve.bench.report.Observations.Surge;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.S3Server;
import io.varve.bench.rig.StorageLatency;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.workload.Bursts;
import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Mixes;
import io.varve.bench.workload.Query;
import io.varve.bench.workload.QueryMix;
import io.varve.bench.workload.QueryShape;
import io.varve.bench.workload.Workload;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/** Raises the load, or hampers the cluster, for a while, and notes each time for the report. */
final class Surges {
  static final int COLD_BURSTS = 3;
  static final int RESTARTS = 3;

  private static final Duration READY_WITHIN = Duration.ofMinutes(2);

  /** A burst of reads of old weeks adds this share of the usual queries. */
  private static final double OLD_WEEKS_SHARE = 0.2;

  private static final int BURST_QUERY_FACTOR = 5;
  private static final int HEAVY_CLIENTS = 12;
  private static final StorageLatency SLOW_STORAGE = StorageLatency.fixed(Duration.ofMillis(500));

  /** For a flood to make its batches and open its first connections. */
  private static final Duration PREPARATION = Duration.ofSeconds(1);

  /** The busiest key, as far as the workloads have one. */
  private static final int FLOODING_KEY = 0;

  private final List<Load> loads;
  private final Load load;
  private final Events events;
  private final int rate;
  private final SurgeOptions options;
  private final List<Surge> seen;

  /** The first load is the one that is watched, and {@code rate} its usual queries a second. */
  Surges(List<Load> loads, int rate, SurgeOptions options, List<Surge> seen) {
    this.loads = loads;
    this.load = loads.getFirst();
    this.events = load.ledger().events();
    this.rate = rate;
    this.options = options;
    this.seen = seen;
  }

  /** Filler changes no answer only if it can neither be counted nor reach a top list. */
  static void requireRoomForFiller(Workload workload) {
    for (QueryShape shape : workload.queries()) {
      boolean byKey =
          shape.drawn().stream().anyMatch(drawn -> drawn.name().equals(workload.key().name()));
      if (shape.top() == 0 && !byKey) {
        throw new IllegalArgumentException(
            "a flood of events would change the answers of " + shape.name());
      }
    }
  }

  /** Multiplies the queries whenever the events burst. */
  void followBursts() {
    Bursts bursts = events.layout().bursts();
    for (int n = 0; n < bursts.count() && load.clock().sleepUntil(bursts.start(n)); n++) {
      Span span = new Span(bursts.start(n), bursts.start(n) + bursts.length());
      load.queries().setRate(BURST_QUERY_FACTOR * rate);
      load.clock().sleepUntil(span.end());
      load.queries().setRate(rate);
      long calmEnd = span.end() + (bursts.period() - bursts.length()) / 2;
      seen.add(new Surge("burst " + (n + 1), span, calmEnd, 0, 0, _ -> true));
    }
  }

  void overload() {
    load.queries().liftConnectionLimit();
    for (Excess excess : options.excesses) {
      options.times.forEach(times -> overload(excess, times));
    }
  }

  private void overload(Excess excess, double times) {
    int queryCapacity = excess == Excess.EVENTS ? 0 : options.queryCapacity;
    int eventCapacity = excess == Excess.QUERIES ? 0 : options.eventCapacity;
    long extraEvents = (long) (times * eventCapacity) - events.layout().eventsPerSecond();
    Span span = next(Variant.OVERLOAD);
    try (EventFlood _ = extraEvents > 0 ? load.flood(extraEvents, span) : null) {
      runUntil(span.start());
      load.queries().setRate(Math.max(rate, times * queryCapacity));
      runUntil(span.end());
      load.queries().setRate(rate);
      String name = excess + " x" + BigDecimal.valueOf(times).stripTrailingZeros().toPlainString();
      seen.add(
          new Surge(
              name.toLowerCase(Locale.ROOT),
              span,
              calm(),
              queryCapacity,
              eventCapacity,
              _ -> true));
    }
  }

  void neighbours() {
    Dimension key = events.workload().key();
    Predicate<Query> othersLight =
        query -> query.shape().drawn().contains(key) && query.values()[0] != FLOODING_KEY;
    for (Neighbour neighbour : options.neighbours) {
      Span span = next(Variant.NEIGHBOURS);
      long calmEnd =
          switch (neighbour) {
            case KEY ->
                floodQueries(
                    load,
                    QueryMix.ofKey(events.workload(), events.layout(), FLOODING_KEY),
                    floodRate(),
                    span);
            case TABLE -> floodTable(loads.getLast(), span);
            case HEAVY -> runHeavyClients(span);
          };
      seen.add(
          new Surge(neighbour.name().toLowerCase(Locale.ROOT), span, calmEnd, 0, 0, othersLight));
    }
  }

  /** Adds bursts of queries on old weeks, and watches those on the last day. */
  void readOldWeeks() {
    QueryMix oldWeeks = QueryMix.ofAnyKey(Mixes.oldWeeks(events.workload()), events.layout());
    Predicate<Query> lastDay =
        query -> {
          QueryShape.Window window = query.shape().window();
          return !window.past() && window.length().compareTo(Duration.ofDays(1)) <= 0;
        };
    for (int n = 1; n <= COLD_BURSTS; n++) {
      Span span = next(Variant.COLD);
      long calmEnd = floodQueries(load, oldWeeks, OLD_WEEKS_SHARE * rate, span);
      seen.add(new Surge("old weeks " + n, span, calmEnd, 0, 0, lastDay));
    }
  }

  /** Makes object storage slow, and then takes it away. */
  void failStorage(S3Server storage) {
    endure(
        Variant.S3,
        "s3 500 ms",
        () -> storage.setLatency(SLOW_STORAGE),
        () -> storage.setLatency(StorageLatency.AMAZON));
    endure(Variant.S3, "s3 down", storage::cutAll, () -> storage.heal(false));
  }

  /** Kills a store and starts it at once, and later another, on an empty disk. */
  void restartStores(LocalCluster cluster) {
    List<LocalCluster.Node> stores = cluster.nodes("store");
    endure(Variant.MONTH, "restart", () -> restart(cluster, stores.getFirst(), false), () -> {});
    endure(Variant.MONTH, "empty disk", () -> restart(cluster, stores.getLast(), true), () -> {});
  }

  /** Kills and starts a store, another on an empty disk, and a router, one after the other. */
  void restartNodes(LocalCluster cluster) {
    List<LocalCluster.Node> stores = cluster.nodes("store");
    restartUntilReady("store", cluster, stores.getFirst(), false);
    restartUntilReady("empty disk", cluster, stores.getLast(), true);
    restartUntilReady("router", cluster, cluster.nodes("router").getFirst(), false);
  }

  /**
   * The surge lasts until the node has been ready for its length. As behind a load balancer, a
   * router gets no queries from its death until its {@code /health} is good again.
   */
  private void restartUntilReady(
      String name, LocalCluster cluster, LocalCluster.Node node, boolean empty) {
    long start = load.clock().now();
    cluster.kill(node.name());
    load.queries().setInService(node.http(), false);
    if (empty) {
      Processes.deleteTree(node.dataDir());
    }
    cluster.start(node.name());
    var client = new VarveClient(node.http(), READY_WITHIN);
    Processes.await(
        node.name() + " to be ready",
        READY_WITHIN,
        () -> client.send("GET", "/health", "").status() == 200);
    load.queries().setInService(node.http(), true);
    Span span = new Span(start, load.clock().now() + options.surge(Variant.RESTARTS).toNanos());
    runUntil(span.end());
    seen.add(new Surge(name, span, calm(), 0, 0, _ -> true));
  }

  private static void restart(LocalCluster cluster, LocalCluster.Node store, boolean empty) {
    cluster.kill(store.name());
    if (empty) {
      Processes.deleteTree(store.dataDir());
    }
    cluster.start(store.name());
  }

  private void endure(Variant variant, String name, Runnable start, Runnable end) {
    Span span = next(variant);
    runUntil(span.start());
    start.run();
    runUntil(span.end());
    end.run();
    seen.add(new Surge(name, span, calm(), 0, 0, _ -> true));
  }

  private double floodRate() {
    return options.times.getFirst() * options.queryCapacity;
  }

  private long floodQueries(Load on, QueryMix mix, double perSecond, Span span) {
    try (QueryDriver flood = on.moreQueries()) {
      flood.liftConnectionLimit();
      flood.setMix(mix);
      runUntil(span.start());
      flood.setRate(perSecond);
      runUntil(span.end());
      flood.setRate(0);
      long calmEnd = calm();
      flood.drain();
      return calmEnd;
    }
  }

  private long floodTable(Load other, Span span) {
    Events its = other.ledger().events();
    try (EventFlood _ =
        other.flood((long) (options.times.getFirst() * options.eventCapacity), span)) {
      return floodQueries(other, new QueryMix(its.workload(), its.layout()), floodRate(), span);
    }
  }

  private long runHeavyClients(Span span) {
    runUntil(span.start());
    try (Crew clients = new Crew()) {
      for (int i = 0; i < HEAVY_CLIENTS; i++) {
        load.startClient(clients, new QueryMix(Mixes.heavy(events.workload()), events.layout()));
      }
      runUntil(span.end());
      clients.finish();
    }
    return calm();
  }

  private Span next(Variant variant) {
    long start = load.clock().now() + PREPARATION.toNanos();
    return new Span(start, start + options.surge(variant).toNanos());
  }

  private long calm() {
    long end = load.clock().now() + options.calm().toNanos();
    runUntil(end);
    return end;
  }

  private void runUntil(long time) {
    load.runFor(Duration.ofNanos(time - load.clock().now()));
    loads.forEach(Load::check);
  }
}
