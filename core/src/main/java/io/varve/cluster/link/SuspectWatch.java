package io.varve.cluster.link;

import io.varve.base.Clock;
import io.varve.base.Suspects;
import io.varve.base.Suspects.Suspect;
import io.varve.cluster.api.SuspectApi;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.Role;
import io.varve.rpc.Empty;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps work that has run one node out of memory from doing so to all others. It notes a node's
 * {@link Suspects} as it goes, and blames those that its last run died with.
 */
public final class SuspectWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SuspectWatch.class);

  /** Work is suspect once it has allocated this part of the heap. */
  private static final int HEAP_PARTS = 16;

  /** Filling the smallest heap takes over ten times as long. */
  private static final Duration SAMPLE_EVERY = Duration.ofMillis(10);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private final NodeContext node;
  private final Suspects suspects;
  private final DeathNote note;
  private final List<String> blamed;
  private final long startedAtNanos = Clock.SYSTEM.nanos();
  private final Set<Long> toldSessions = ConcurrentHashMap.newKeySet();
  private final Thread sampler =
      Thread.ofPlatform().name("suspects").daemon().unstarted(this::sample);
  private volatile List<Node> nodes = List.of();

  /** It must exist before the node registers, and so is given work. */
  public SuspectWatch(NodeContext node) {
    this.node = node;
    suspects = new Suspects(Clock.SYSTEM, node.memory().limits().heap() / HEAP_PARTS);
    note = new DeathNote(node.config().dataDir());
    blamed = note.take();
    suspects.blame(blamed, node.config().name(), Suspects.BLAMED_FOR);
    if (!blamed.isEmpty()) {
      LOG.warn(
          "This node last ran out of memory while it worked on {}, which all nodes now refuse for {} minutes",
          String.join(" and ", blamed),
          Suspects.BLAMED_FOR.toMinutes());
    }
    node.rpcServer()
        .serve(
            SuspectApi.BLAME,
            told -> {
              suspects.blame(told.names(), told.victim(), Duration.ofMillis(told.forMillis()));
              return CompletableFuture.completedFuture(Empty.INSTANCE);
            });
  }

  public Suspects suspects() {
    return suspects;
  }

  public void start(MetaClient meta) {
    meta.feed().subscribe(this::onTimeline);
    sampler.start();
  }

  @Override
  public void close() {
    sampler.interrupt();
  }

  private void onTimeline(Timeline timeline) {
    nodes = timeline.nodes();
    // Once a heap is filling, there is no time to connect and load classes.
    for (Node router : routersToWarn()) {
      if (toldSessions.add(router.session())) {
        warn(router, 0);
      }
    }
    long millis = Suspects.BLAMED_FOR.minusNanos(Clock.SYSTEM.nanos() - startedAtNanos).toMillis();
    if (blamed.isEmpty() || millis <= 0) {
      return;
    }
    var blame = new SuspectApi.Blamed(blamed, node.config().name(), millis);
    for (Node peer : listeners(node.config().role().label())) {
      if (toldSessions.add(peer.session())) {
        var _ =
            node.rpc()
                .call(peer.rpc(), SuspectApi.BLAME, blame, CALL_TIMEOUT)
                .handle((_, failure) -> failure != null && toldSessions.remove(peer.session()));
      }
    }
  }

  private void sample() {
    // No innocent record allocates enough to be suspect.
    var growth =
        new HeapGrowth(
            node.memory().limits().heap(),
            node.config().role() == Role.WRITER ? () -> 0 : new HeapGrowth.AfterCollections());
    try {
      for (Set<Suspect> known = Set.of(); ; ) {
        if (known.isEmpty()) {
          suspects.awaitWork();
        }
        Thread.sleep(SAMPLE_EVERY);
        Set<Suspect> now = suspects.sample();

        for (Suspect alarming : growth.alarming(now)) {
          routersToWarn().forEach(router -> warn(router, alarming.scan()));
        }
        Set<Suspect> toBlame = growth.likeliest().map(Set::of).orElse(now);
        note.write(toBlame.stream().map(Suspect::name).distinct().sorted().toList());
        known = now;
      }
    } catch (InterruptedException _) {
      // The node is stopping.
    }
  }

  private void warn(Node router, long scan) {
    var warning = new SuspectApi.SuspectScan(node.config().name(), scan);
    var _ = node.rpc().call(router.rpc(), SuspectApi.SUSPECT_SCAN, warning, CALL_TIMEOUT);
  }

  private List<Node> routersToWarn() {
    return node.config().role() == Role.STORE ? listeners(Node.ROUTER) : List.of();
  }

  private List<Node> listeners(String role) {
    return node.identity().protocols().finalized() < 5
        ? List.of()
        : nodes.stream().filter(each -> each.role().equals(role)).toList();
  }
}
