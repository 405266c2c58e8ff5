package io.varve.cluster.link;

import io.varve.base.Budget;
import io.varve.base.Clock;
import io.varve.base.Suspects;
import io.varve.base.Suspects.Suspect;
import io.varve.base.Texts;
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
import java.util.stream.Stream;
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

  /** A merge may have thousands of inputs. */
  private static final int MAX_LOGGED_CHARS = 2_000;

  private final NodeContext node;
  private final Suspects suspects;
  private final DeathNote note;
  private final List<String> blamed;
  private final long startedAtNanos = Clock.SYSTEM.nanos();
  private final Set<Long> toldSessions = ConcurrentHashMap.newKeySet();
  private final Thread sampler =
      Thread.ofPlatform().name("suspects").daemon().unstarted(this::sample);
  private volatile List<Node> nodes = List.of();
  private volatile List<String> filling = List.of();

  /** Stores are many, and have no other reason to connect to each other. */
  private volatile boolean hasRoutineWork;

  /** It must exist before the node registers, and so is given work. */
  public SuspectWatch(NodeContext node) {
    this.node = node;
    hasRoutineWork = node.config().role() != Role.STORE;
    suspects = new Suspects(Clock.SYSTEM, node.memory().limits().heap() / HEAP_PARTS);
    note = new DeathNote(node.config().dataDir());
    blamed = note.take();
    suspects.blame(blamed, node.config().name(), Suspects.BLAMED_FOR);
    if (!blamed.isEmpty()) {
      LOG.warn(
          "This node last ran out of memory while it worked on {}, which all nodes now refuse for {} minutes",
          Texts.abbreviate(String.join(" and ", blamed), MAX_LOGGED_CHARS),
          Suspects.BLAMED_FOR.toMinutes());
    }
    node.rpcServer()
        .serve(
            SuspectApi.BLAME,
            told -> {
              suspects.blame(told.names(), told.victim(), Duration.ofMillis(told.forMillis()));
              return CompletableFuture.completedFuture(Empty.INSTANCE);
            });
    node.rpcServer()
        .serve(
            SuspectApi.FILLING,
            told -> {
              suspects.hear(told.node(), told.names());
              return CompletableFuture.completedFuture(Empty.INSTANCE);
            });
  }

  public Suspects suspects() {
    return suspects;
  }

  /** For a store, as it begins to merge and seal. */
  public Suspects suspectsOfAStandIn() {
    hasRoutineWork = true;
    heirs().forEach(this::tellOrGreetAgain);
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
    for (Node heir : heirs()) {
      if (toldSessions.add(heir.session())) {
        var _ =
            greet(heir)
                .handle((_, failure) -> failure != null && toldSessions.remove(heir.session()));
      }
    }
  }

  /** The blame goes first, since the other call takes back what the last run warned of. */
  private CompletableFuture<?> greet(Node heir) {
    long millis = Suspects.BLAMED_FOR.minusNanos(Clock.SYSTEM.nanos() - startedAtNanos).toMillis();
    var blame = new SuspectApi.Blamed(blamed, node.config().name(), millis);
    CompletableFuture<?> told =
        blamed.isEmpty() || millis <= 0
            ? CompletableFuture.completedFuture(null)
            : node.rpc().call(heir.rpc(), SuspectApi.BLAME, blame, CALL_TIMEOUT);
    return told.thenCompose(
        _ -> hasRoutineWork ? tellFilling(heir) : CompletableFuture.completedFuture(null));
  }

  private void sample() {
    long heap = node.memory().limits().heap();
    var kept = new HeapGrowth.AfterCollections();
    boolean writer = node.config().role() == Role.WRITER;
    // No innocent record allocates enough to be suspect.
    var underOthers = new HeapGrowth(heap, writer ? () -> 0 : kept);
    var underRoutine = new HeapGrowth(heap, allowedToRoutineWork(), kept);
    try {
      for (Suspicion known = Suspicion.NONE; ; ) {
        if (known.toBlame().isEmpty()) {
          suspects.awaitWork();
        }
        Thread.sleep(SAMPLE_EVERY);
        Suspicion now = Suspicion.of(suspects.sample(), underOthers, underRoutine);

        for (Suspect alarming : now.alarming()) {
          routersToWarn().forEach(router -> warn(router, alarming.scan()));
        }
        if (!now.filling().equals(known.filling())) {
          filling = Suspicion.namesOf(now.filling());
          heirs().forEach(this::tellOrGreetAgain);
        }
        if (!now.toBlame().equals(known.toBlame())) {
          note.write(Suspicion.namesOf(now.toBlame()));
        }
        known = now;
      }
    } catch (InterruptedException _) {
      // The node is stopping.
    }
  }

  private long allowedToRoutineWork() {
    return switch (node.config().role()) {
      case WRITER -> node.memory().bytes(Budget.APPENDS);
      case WORKER -> node.memory().bytes(Budget.REWRITE_THREADS);
      default -> 0;
    };
  }

  private void tellOrGreetAgain(Node heir) {
    var _ =
        tellFilling(heir)
            .handle((_, failure) -> failure != null && toldSessions.remove(heir.session()));
  }

  private CompletableFuture<?> tellFilling(Node heir) {
    var warning = new SuspectApi.Filling(node.config().name(), filling);
    return node.rpc().call(heir.rpc(), SuspectApi.FILLING, warning, CALL_TIMEOUT);
  }

  /** The nodes that may be given this one's work. Stores merge and seal if no worker is left. */
  private List<Node> heirs() {
    Role role = node.config().role();
    return Stream.concat(
            listeners(role.label()).stream(),
            role == Role.WORKER ? listeners(Node.STORE).stream() : Stream.empty())
        .filter(each -> !each.name().equals(node.config().name()))
        .toList();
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
