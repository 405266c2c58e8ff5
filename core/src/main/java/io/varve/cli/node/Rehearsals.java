package io.varve.cli.node;

import io.varve.cli.rehearsal.Rehearsal;
import io.varve.cluster.link.DeathNote;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.Role;
import io.varve.cluster.node.RoleNode;
import io.varve.cluster.node.Secrets;
import io.varve.cluster.warm.WarmUp;
import java.nio.file.Path;
import java.time.Duration;

/** Made-up work before a node joins, for where it has no real traffic to {@link WarmUp} on. */
public record Rehearsals(Secrets secrets) {
  /**
   * How long a store or a router may run a made-up cluster first. That spares a new cluster its
   * slow first seconds, but costs each node 90 CPU seconds, so it is off. Turn it on for a cluster
   * that gets a heavy load at once, with no peer warm. See journal/warming-on-traffic.md.
   */
  public static final String SETTING = "rehearsalMillis";

  /** By then the optimizing compiler has been asked for whatever each query runs. */
  private static final int QUERIES = 20_000;

  private static final long MIN_HEAP_BYTES = 400 << 20;

  RoleNode startRole(NodeContext context) {
    NodeConfig config = context.config();
    Path folder = config.dataDir().resolve("warm-up");
    boolean off =
        WarmUp.limitOf(config).isZero() || Runtime.getRuntime().maxMemory() < MIN_HEAP_BYTES;
    Duration limit = off ? Duration.ZERO : limitOf(config);
    if (limit.isPositive() && config.role() == Role.WRITER) {
      new Rehearsal(folder, limit).ofStream();
    } else if (limit.isPositive()) {
      new Rehearsal(folder, limit).ofCluster(QUERIES, secrets.clusterKey(), NodeMain::startRole);
    }
    return NodeMain.startRole(context);
  }

  private static Duration limitOf(NodeConfig config) {
    return switch (config.role()) {
      // It is given tasks at once, and cannot copy another's. But until it has blamed the record
      // that it died of, that goes from one writer to the next.
      case WRITER -> DeathNote.isMarked(config.dataDir()) ? Duration.ZERO : WarmUp.limitOf(config);
      case STORE, ROUTER -> Duration.ofMillis(config.setting(SETTING, 0));
      case META, WORKER -> Duration.ZERO;
    };
  }
}
