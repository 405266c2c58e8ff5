package io.varve.cli.launch;

import io.varve.base.VarveException;
import io.varve.cli.node.NodeFile;
import io.varve.cluster.api.LivePace;
import io.varve.cluster.node.Role;
import io.varve.cluster.warm.WarmUp;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * All that makes a node of a local cluster differ from one that {@code varve node} runs, apart from
 * its share of the machine. The user's own settings and JVM options still win.
 */
public enum Profile {
  /** Nothing differs. */
  STANDARD,

  /**
   * A fleet's writers on one machine. Each has little to do, so they run light, and their compilers
   * leave the cores to those of stores and routers, which finish their warm-up.
   */
  PACKED,

  /**
   * Several nodes a core. A role with more nodes than cores runs light, since their optimizing
   * compilers would take minutes to repay. Leases are long, and chunks are fewer and larger.
   */
  CROWD,

  /**
   * Up to four cores, where compilers would starve the heartbeats. Only stores keep the optimizing
   * one, without which a long scan is six times slower. Leases are longer, and nothing warms up.
   */
  SMALL,

  /** As {@link #SMALL}, for a cluster with so many nodes that stores must run light too. */
  TINY,

  /**
   * For many clusters side by side. Every node runs light, in the same size on any machine, and
   * does not warm up. Leases, elections and commits keep their usual timing.
   */
  TEST;

  /** Names the profile of a new cluster, if {@code --profile} does not. */
  public static final String VARIABLE = "VARVE_PROFILE";

  private static final int FEW_CORES = 4;
  private static final int CROWD_A_CORE = 3;
  private static final long TEST_HEAP_MEBIBYTES = 2_048;
  private static final int TEST_CORES = 4;

  /** A store or router needs up to 150 CPU seconds, and stops as soon as it is warm. */
  private static final long WHOLE_WARM_UP_MILLIS = 90_000;

  /** A store is then back before the leader gives its shards away. */
  private static final long GENTLE_WARM_UP_MILLIS = 30_000;

  /** Busy cores are shared by thread, and one for each would get a router too little of them. */
  private static final long SMALL_ROUTER_THREADS = 4;

  /** On few cores every node that a chunk or a log entry wakes finds the caches cold. */
  private static final long SMALL_CHUNK_MILLIS = 320;

  /** A poll costs its two ends about 0.3 ms, so this is a fourteenth of the machine. */
  private static final int LIVE_POLLS_A_CORE_SECOND = 240;

  /** Fetching a chunk, and its part of a commit, cost about as much as this many polls. */
  private static final int POLLS_FOR_A_CHUNK = 8;

  /** A table is on about this many at most, at a load that one machine can carry. */
  private static final int STORES_OF_A_TABLE = 8;

  private static final long MAX_CHUNK_MILLIS = 1_500;
  private static final long MAX_COMMIT_MILLIS = 4_000;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static Profile named(String label) {
    List<String> labels = Stream.of(values()).map(Profile::label).toList();
    if (!labels.contains(label)) {
      throw VarveException.badInput(
          "There is no profile '" + label + "'; choose one of " + String.join(", ", labels));
    }
    return values()[labels.indexOf(label)];
  }

  /** The cluster's own profile, or else the environment's, or else the one that suits it. */
  static Profile of(ClusterFile cluster, Machine machine, Map<String, String> environment) {
    if (cluster.profile() != null) {
      return named(cluster.profile());
    }
    String asked = environment.getOrDefault(VARIABLE, "");
    if (!asked.isEmpty()) {
      return named(asked);
    }
    int stores = cluster.nodes(Role.STORE).size();
    if (machine.cores() <= FEW_CORES) {
      return stores + cluster.nodes(Role.ROUTER).size() > machine.cores() + 1 ? TINY : SMALL;
    }
    boolean crowd =
        cluster.nodes().size() > CROWD_A_CORE * machine.cores() || stores > machine.cores();
    if (crowd) {
      return CROWD;
    }
    return 2 * cluster.nodes(Role.WRITER).size() > machine.cores() ? PACKED : STANDARD;
  }

  /** Other zones do a restarted node's work, so it warms up on the cores that they leave. */
  private boolean restartsGently(ClusterFile.Member node) {
    return node.zone() != null && this != TEST;
  }

  /** For one of {@code count} nodes of a role. */
  JvmFlags flags(Role role, int count, Machine machine) {
    JvmFlags share = JvmFlags.sharing(role, count, machine);
    return switch (this) {
      case STANDARD -> share;
      case PACKED -> role == Role.WRITER ? share.with(JvmFlags.Tuning.LIGHT) : share;
      case CROWD -> count > machine.cores() ? crowded(share, machine) : share;
      case SMALL -> role == Role.STORE ? share : share.with(JvmFlags.Tuning.LIGHT);
      case TINY -> share.with(JvmFlags.Tuning.LIGHT);
      case TEST ->
          new JvmFlags(
              role, TEST_HEAP_MEBIBYTES, TEST_HEAP_MEBIBYTES, TEST_CORES, JvmFlags.Tuning.LIGHT);
    };
  }

  /** Few of a crowd's stores have busy tables, and the others never touch most of their heaps. */
  private static JvmFlags crowded(JvmFlags share, Machine machine) {
    long busy = JvmFlags.sharing(Role.STORE, 2 * STORES_OF_A_TABLE, machine).heapMebibytes();
    long heap = Math.max(share.heapMebibytes(), share.role() == Role.STORE ? busy : 0);
    return new JvmFlags(
        share.role(),
        heap,
        Math.max(heap, share.directMebibytes()),
        share.cores(),
        JvmFlags.Tuning.CROWDED);
  }

  /**
   * A node's configuration, over this profile's settings.
   *
   * @param restart whether the node has been lost from a running cluster, which wants it back soon
   */
  NodeFile configOf(ClusterFile cluster, ClusterFile.Member node, int cores, boolean restart) {
    Map<String, Long> settings = new TreeMap<>();
    switch (this) {
      case STANDARD, PACKED -> {}
      case CROWD -> {
        // Nodes that wait long for a core would start elections and lose leases with nothing wrong.
        settings.put("meta.electionMillis", 500L);
        settings.put("meta.writerLeaseMillis", 10_000L);
        settings.put("meta.leaseMillis", 10_000L);
        settings.putAll(pace(cluster, cores, 0));
      }
      case SMALL, TINY -> {
        settings.put("meta.electionMillis", 1_000L);
        settings.put("meta.writerLeaseMillis", 4_000L);
        settings.putAll(pace(cluster, cores, SMALL_CHUNK_MILLIS));
        settings.put(WarmUp.SETTING, 0L);
        if (node.role() == Role.ROUTER) {
          settings.put("io.threads", SMALL_ROUTER_THREADS);
        }
      }
      case TEST -> settings.put(WarmUp.SETTING, 0L);
    }
    if ((this == PACKED || this == CROWD) && !restart) {
      // Under load, its compilers would get no cores.
      settings.put(WarmUp.SETTING, WHOLE_WARM_UP_MILLIS);
    } else if ((this == PACKED || this == CROWD) && restartsGently(node)) {
      settings.put(WarmUp.SETTING, GENTLE_WARM_UP_MILLIS);
    }
    Map<String, String> texts = new TreeMap<>();
    settings.forEach((key, value) -> texts.put(key, value.toString()));
    return cluster
        .configOf(node)
        .over(new NodeFile(null, null, null, null, null, null, null, null, texts, null));
  }

  /**
   * Each of a table's stores takes every chunk of its writers, however few of its rows it holds. So
   * many of both get fewer and larger ones.
   */
  private static Map<String, Long> pace(ClusterFile cluster, int cores, long leastChunkMillis) {
    long polls =
        (long) cluster.nodes(Role.WRITER).size()
            * (Math.min(cluster.nodes(Role.STORE).size(), STORES_OF_A_TABLE) + POLLS_FOR_A_CHUNK);
    long chunk =
        Math.clamp(
            1_000 * polls / cores / LIVE_POLLS_A_CORE_SECOND, leastChunkMillis, MAX_CHUNK_MILLIS);
    if (chunk <= LivePace.USUAL.chunkPeriod().toMillis()) {
      return Map.of();
    }
    return Map.of(
        LivePace.SETTING,
        chunk,
        "writer.commitMillis",
        Math.clamp(4 * chunk, 1_000, MAX_COMMIT_MILLIS),
        "meta.entryMillis",
        chunk / 8);
  }
}
