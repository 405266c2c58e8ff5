package io.varve.cli.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.varve.cli.rehearsal.Rehearsal;
import io.varve.cluster.link.DeathNote;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.Role;
import io.varve.cluster.node.RoleNode;
import io.varve.cluster.node.Secrets;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** Gets the code of writers, stores and routers compiled before they say that they are ready. */
public record WarmUp(Secrets secrets) {
  public static final String SETTING = "warmUpMillis";

  private static final Duration LIMIT = Duration.ofSeconds(10);

  /** By then the optimizing compiler has been asked for whatever each query runs. */
  private static final int QUERIES = 20_000;

  private static final int QUERIES_FOR_QUICK_COMPILER = 1_500;
  private static final long MIN_HEAP_BYTES = 400 << 20;

  /**
   * A writer or a store warms up before it joins, since it would be given work at once. A router
   * loads the timeline meanwhile, and answers whoever does not wait for it.
   */
  RoleNode startRole(NodeContext context) {
    if (context.config().role() == Role.ROUTER) {
      RoleNode router = NodeMain.startRole(context);
      rehearse(context.config());
      return router;
    }
    // Until a writer has blamed the record that it died of, that goes from one writer to the next.
    if (context.config().role() != Role.WRITER || !DeathNote.isMarked(context.config().dataDir())) {
      rehearse(context.config());
    }
    return NodeMain.startRole(context);
  }

  private void rehearse(NodeConfig config) {
    Duration limit = Duration.ofMillis(config.setting(SETTING, LIMIT.toMillis()));
    if (!limit.isPositive() || Runtime.getRuntime().maxMemory() < MIN_HEAP_BYTES) {
      return;
    }
    var rehearsal = new Rehearsal(config.dataDir().resolve("warm-up"), limit);
    switch (config.role()) {
      case WRITER -> rehearsal.ofStream();
      case STORE, ROUTER ->
          rehearsal.ofCluster(queries(), secrets.clusterKey(), NodeMain::startRole);
      case META, WORKER -> {}
    }
  }

  private static int queries() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    boolean quick = jvm.getVMOption("TieredStopAtLevel").getValue().equals("1");
    return quick ? QUERIES_FOR_QUICK_COMPILER : QUERIES;
  }
}
