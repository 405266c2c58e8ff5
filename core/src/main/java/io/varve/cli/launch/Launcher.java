package io.varve.cli.launch;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cli.launch.ClusterFile.Member;
import io.varve.cli.launch.HealthProbe.Stage;
import io.varve.cli.node.GentleStart;
import io.varve.cli.node.NodeFile;
import io.varve.cluster.node.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Starts and stops a cluster of processes on this machine. */
public final class Launcher {
  private static final Duration START_LIMIT = Duration.ofMinutes(2);
  private static final Duration STOP_GRACE = Duration.ofSeconds(5);
  private static final Duration DYING_LIMIT = Duration.ofSeconds(3);
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration RESTART_CHECK = Duration.ofSeconds(2);

  /** The longest rehearsals come last, when they can have the cores to themselves. */
  private static final List<Role> START_ORDER =
      List.of(Role.META, Role.WORKER, Role.WRITER, Role.STORE, Role.ROUTER);

  private final ClusterFolder folder;
  private final boolean attached;

  /** A child's command line can't be read while it is being replaced, but its handle is sure. */
  private final Map<Long, ProcessHandle> children = new ConcurrentHashMap<>();

  private Launcher(Path dir, boolean attached) {
    this.folder = new ClusterFolder(dir);
    this.attached = attached;
  }

  /** The nodes that it starts end when this process does, even if it is killed. */
  public static Launcher attached(Path dir) {
    return new Launcher(dir, true);
  }

  /** The nodes that it starts outlive this process. */
  public static Launcher detached(Path dir) {
    return new Launcher(dir, false);
  }

  /** {@code cluster.json} as it is now. */
  public ClusterFile file() {
    return folder.read();
  }

  public Profile profile() {
    return Profile.of(file(), Machine.current(), System.getenv());
  }

  public String routerUrl() {
    return file().nodes(Role.ROUTER).getFirst().http();
  }

  public Path logs() {
    return folder.logs();
  }

  /** The node's process, if it is running or paused. */
  public Optional<ProcessHandle> process(String name) {
    return process(file().node(name));
  }

  /**
   * Creates or resumes the cluster, and returns when every node is ready. If one exits, those
   * started here are stopped. If one is only slow they stay, since a repair may need them.
   */
  public ClusterFile up(ClusterSpec spec) {
    refuseNewSecretsWhileRunning(spec.secrets());
    List<String> deferred = anyRunning() ? file().changedAtNextStartBy(spec) : List.of();
    ClusterFile cluster = folder.prepare(spec);
    if (!deferred.isEmpty()) {
      System.err.println(
          "Nodes that are running keep their old "
              + String.join(", ", deferred)
              + " until they restart");
    }
    List<String> kept = cluster.differencesFrom(spec);
    if (!kept.isEmpty()) {
      System.err.println("This cluster exists, and keeps its " + String.join(", ", kept));
    }
    ClassCache.makeAll();
    var probe = new HealthProbe(cluster);
    try {
      launchAll(cluster, probe);
      await(file().nodes(), 0, node -> probe.stageOf(node) == Stage.READY);
      await(file().nodes(Role.ROUTER), 0, probe::hasCaughtUp);
    } catch (VarveException failure) {
      if (failure.code() != ErrorCode.TIMEOUT) {
        stop(file().nodes().stream().filter(node -> children.containsKey(node.pid())).toList());
      }
      throw failure;
    }
    return file();
  }

  /** Running nodes would go on admitting whom they did, and could not talk to restarted ones. */
  private void refuseNewSecretsWhileRunning(@Nullable Path secrets) {
    if (secrets != null
        && anyRunning()
        && !NodeFile.absolute(secrets.toString()).equals(file().secrets())) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "The cluster is running without these secrets. Run 'varve down' first");
    }
  }

  private boolean anyRunning() {
    return folder.exists() && file().nodes().stream().anyMatch(node -> process(node).isPresent());
  }

  /** Starts a node unless it runs, and returns when it answers, ready or not. */
  public Member start(String name) {
    Member old = file().node(name);
    Machine machine = GentleStart.begin(Machine::current);
    // A process that was just killed takes a moment to go.
    waitUntil(() -> process(old).isEmpty(), DYING_LIMIT);
    Member node = launch(name, machine, true);
    await(List.of(node), 0, new HealthProbe(file())::answers);
    return node;
  }

  /** Stops every node, the metadata replicas last, and tells how many were running. */
  public int down() {
    ClusterFile cluster = file();
    try {
      cluster = folder.update(ClusterFile::asStopped);
    } catch (VarveException unwritable) {
      System.err.println(
          "An 'up' that is still running may start the nodes again. " + unwritable.getMessage());
    }
    return stop(cluster.nodes().stream().filter(node -> node.role() != Role.META).toList())
        + stop(cluster.nodes(Role.META));
  }

  /** Restarts nodes that die, until someone brings the cluster down. */
  public void supervise() {
    for (ClusterFile cluster = file(); !cluster.stopped(); cluster = file()) {
      for (Member node : cluster.nodes()) {
        if (process(node).isEmpty()) {
          System.err.println("Restarting " + node.name() + "; see " + folder.logOf(node.name()));
          try {
            record(now -> now.stopped() ? now : spawn(now, node.name(), Machine.current(), true));
          } catch (VarveException failure) {
            // The other nodes would end with this process.
            System.err.println("Cannot restart " + node.name() + " yet: " + failure.getMessage());
          }
        }
      }
      LockSupport.parkNanos(RESTART_CHECK.toNanos());
    }
    waitUntil(
        () -> children.values().stream().noneMatch(ProcessHandle::isAlive),
        STOP_GRACE.multipliedBy(3));
  }

  /** Starts about one JVM a core at a time, so that those already up keep their leases. */
  private void launchAll(ClusterFile cluster, HealthProbe probe) {
    int atOnce = Math.max(4, Machine.current().cores());
    List<Member> starting = List.of();
    for (Member node :
        cluster.nodes().stream()
            .sorted(Comparator.comparingInt(n -> START_ORDER.indexOf(n.role())))
            .toList()) {
      starting = await(starting, atOnce - 1, probe::hasStarted);
      starting.add(launch(node.name(), Machine.current(), false));
    }
  }

  private Member launch(String name, Machine machine, boolean restart) {
    return record(cluster -> spawn(cluster, name, machine, restart)).node(name);
  }

  /** Ends a node that was started but cannot be written down. */
  private ClusterFile record(UnaryOperator<ClusterFile> start) {
    Set<Long> recorded = Set.copyOf(children.keySet());
    try {
      return folder.update(start);
    } catch (VarveException unwritable) {
      // No later command could find it.
      children.values().stream()
          .filter(child -> !recorded.contains(child.pid()))
          .forEach(ProcessHandle::destroyForcibly);
      throw unwritable;
    }
  }

  private ClusterFile spawn(ClusterFile cluster, String name, Machine machine, boolean restart) {
    Member node = cluster.node(name);
    if (process(node).isPresent()) {
      return cluster;
    }
    ProcessHandle child =
        NodeProcess.spawn(cluster, node, machine, folder.logOf(name), attached, restart);
    children.remove(node.pid());
    children.put(child.pid(), child);
    return cluster.withPid(name, child.pid());
  }

  /** Waits until at most {@code allowed} of the nodes have not arrived, and returns those. */
  private List<Member> await(List<Member> nodes, int allowed, Predicate<Member> arrived) {
    List<Member> behind = new ArrayList<>(nodes);
    var problems = new StartProblems(() -> StartProblems.of(file()), System.nanoTime());
    BooleanSupplier done =
        () -> {
          problems
              .news(System.nanoTime())
              .ifPresent(problem -> System.err.println("Still starting. " + problem));
          if (behind.size() > allowed) {
            behind.removeIf(arrived);
            behind.forEach(this::checkRunning);
          }
          return behind.size() <= allowed;
        };
    if (!waitUntil(done, START_LIMIT)) {
      throw new VarveException(
          ErrorCode.TIMEOUT,
          "Not ready after %d s: %s. See the logs in %s"
              .formatted(
                  START_LIMIT.toSeconds(), behind.stream().map(Member::name).toList(), logs()));
    }
    return behind;
  }

  private void checkRunning(Member node) {
    if (process(node).isEmpty()) {
      Path log = folder.logOf(node.name());
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          node.name()
              + " exited while starting. The end of "
              + log
              + ":\n"
              + NodeProcess.endOf(log));
    }
  }

  /** Every node survives a kill, so one that is slow to stop or paused is not waited for. */
  private int stop(List<Member> nodes) {
    List<ProcessHandle> running = nodes.stream().flatMap(node -> process(node).stream()).toList();
    BooleanSupplier gone = () -> nodes.stream().allMatch(node -> process(node).isEmpty());
    running.forEach(ProcessHandle::destroy);
    if (!waitUntil(gone, STOP_GRACE)) {
      running.forEach(ProcessHandle::destroyForcibly);
      waitUntil(gone, STOP_GRACE);
    }
    return running.size();
  }

  private Optional<ProcessHandle> process(Member node) {
    ProcessHandle child = children.get(node.pid());
    return child == null
        ? NodeProcess.find(node)
        : Optional.of(child).filter(ProcessHandle::isAlive);
  }

  private static boolean waitUntil(BooleanSupplier condition, Duration limit) {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > limit.toNanos()) {
        return false;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
    return true;
  }
}
