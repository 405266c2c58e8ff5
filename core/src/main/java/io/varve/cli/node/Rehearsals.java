package io.varve.cli.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.varve.cli.rehearsal.Rehearsal;
import io.varve.cluster.api.StoreApi;
import io.varve.cluster.link.DeathNote;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.RoleNode;
import io.varve.cluster.node.Secrets;
import io.varve.cluster.warm.PeerTraffic;
import io.varve.cluster.warm.WarmUp;
import io.varve.router.sql.SqlRoutes;
import io.varve.store.warm.SavedScans;
import io.varve.timeline.Timeline;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Made-up work for a node that has no real traffic to {@link WarmUp} on, as in a new cluster, or
 * beside peers of 0.5.0. See journal/warming-on-traffic.md.
 */
record Rehearsals(Secrets secrets) {
  private static final Duration USUAL_LIMIT = Duration.ofSeconds(10);

  /** By then the optimizing compiler has been asked for whatever each query runs. */
  private static final int QUERIES = 20_000;

  private static final int QUERIES_FOR_QUICK_COMPILER = 1_500;

  /** A store reads a file of so many in lanes, and derives layouts from it. */
  private static final int DENSE_ROWS = 440_000;

  private static final long MIN_HEAP_BYTES = 400 << 20;

  /**
   * A writer or a store rehearses before it joins, since it would be given work at once. A router
   * loads the timeline meanwhile, and answers whoever does not wait for it.
   */
  RoleNode startRole(NodeContext context) {
    NodeConfig config = context.config();
    Duration limit = Duration.ofMillis(config.setting(WarmUp.SETTING, USUAL_LIMIT.toMillis()));
    if (!limit.isPositive() || Runtime.getRuntime().maxMemory() < MIN_HEAP_BYTES) {
      return NodeMain.startRole(context);
    }
    var rehearsal = new Rehearsal(config.dataDir().resolve("warm-up"), limit);
    switch (config.role()) {
      case WRITER -> {
        // Until it has blamed the record that it died of, that goes from one writer to the next.
        if (!DeathNote.isMarked(config.dataDir()) && !rowsWait(PeerTraffic.outline(context))) {
          rehearsal.ofStream();
        }
      }
      case STORE -> {
        if (!SavedScans.in(config.dataDir()).exist()
            && !PeerTraffic.exists(context, StoreApi.RECENT)) {
          rehearseCluster(rehearsal, DENSE_ROWS);
        }
      }
      case ROUTER -> {
        RoleNode router = NodeMain.startRole(context);
        if (!SqlRoutes.peersHaveTraffic(context)) {
          rehearseCluster(rehearsal, 0);
        }
        return router;
      }
      case META, WORKER -> {}
    }
    return NodeMain.startRole(context);
  }

  /** Then real rows are the better warm-up, and answers are marked until they have been read. */
  static boolean rowsWait(Timeline timeline) {
    return timeline.tables().stream()
        .flatMap(table -> table.tasks().stream())
        .anyMatch(task -> task.session() == 0 || task.inherits() || task.lagging());
  }

  private void rehearseCluster(Rehearsal rehearsal, int denseRows) {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    boolean quick = jvm.getVMOption("TieredStopAtLevel").getValue().equals("1");
    rehearsal.ofCluster(
        quick ? QUERIES_FOR_QUICK_COMPILER : QUERIES,
        quick ? 0 : denseRows,
        secrets.clusterKey(),
        NodeMain::startRole);
  }
}
