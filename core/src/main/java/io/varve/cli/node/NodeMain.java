package io.varve.cli.node;

import io.varve.base.ErrorCode;
import io.varve.base.Mappers;
import io.varve.base.MemoryLimits;
import io.varve.base.VarveException;
import io.varve.cluster.link.StoredLog;
import io.varve.cluster.node.MemoryLedger;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.NodeServer;
import io.varve.cluster.node.Role;
import io.varve.cluster.node.RoleNode;
import io.varve.cluster.node.Secrets;
import io.varve.meta.MetaNode;
import io.varve.meta.recovery.WitnessedLog;
import io.varve.router.RouterNode;
import io.varve.store.StoreNode;
import io.varve.worker.WorkerNode;
import io.varve.writer.WriterNode;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's process. It skips the command-line library, which would slow every start. */
public final class NodeMain {
  /** Set when standard input is a pipe from a launcher that the node must not outlive. */
  public static final String ATTACHED = "varve.attached";

  private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);
  private static final Duration DRAIN_LIMIT = Duration.ofSeconds(30);

  private NodeMain() {}

  /** Takes a {@link NodeFile} as JSON. */
  public static void main(String[] args) {
    if (Boolean.getBoolean(ATTACHED)) {
      Thread.ofPlatform().daemon().name("launcher-watch").start(NodeMain::endWithLauncher);
    }
    LogRotation.startIfAsked();
    try {
      run(Mappers.JSON.readValue(args[0], NodeFile.class));
    } catch (VarveException refusal) {
      LOG.error("Cannot start: {}", refusal.getMessage());
      System.exit(1);
    }
  }

  /** Runs the node until the process ends. */
  public static void run(NodeFile file) {
    Thread.setDefaultUncaughtExceptionHandler(NodeMain::die);
    NodeConfig config = file.toConfig();
    new MemoryLedger(config, MemoryLimits.ofThisProcess()).requireFit();
    prepareProcess(config.role());
    Secrets secrets = file.loadSecrets();
    NodeServer node = NodeServer.start(config, secrets, new Rehearsals(secrets)::startRole);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node), "shutdown"));
    GentleStart.endOnce(node::ready);
    LOG.info("{} is listening on {}", config.name(), config.httpAddress());
    throw new VarveException(ErrorCode.CONFLICT, node.awaitRefusal());
  }

  /** What a JVM does once, before its node starts. */
  public static void prepareProcess(Role role) {
    Thread.startVirtualThread(SoftHeapLimit::followLiveData);
    Thread.startVirtualThread(OldGenerationLimit::followLiveData);
    if (role == Role.WRITER || role == Role.WORKER) {
      NativeCodecs.load();
    }
  }

  /** Starts the role that the context's configuration names. */
  public static RoleNode startRole(NodeContext context) {
    StoredLog log = new WitnessedLog(context.objects(), context.identity());
    return switch (context.config().role()) {
      case META -> MetaNode.start(context);
      case WRITER -> WriterNode.start(context);
      case STORE ->
          StoreNode.start(context, log, (meta, watch) -> WorkerNode.standIn(context, meta, watch));
      case ROUTER -> RouterNode.start(context, log);
      case WORKER -> WorkerNode.start(context);
    };
  }

  private static void stop(NodeServer node) {
    LOG.info("Stopping");
    // Parts that are closing may trip over each other, which must not cut the stop short.
    Thread.setDefaultUncaughtExceptionHandler(NodeMain::noteWhileStopping);
    node.drain(DRAIN_LIMIT);
    node.close();
  }

  private static void noteWhileStopping(Thread thread, Throwable failure) {
    // Work that is under way finds its pools closed.
    if (!(failure instanceof RejectedExecutionException)) {
      LOG.warn("Failure in thread {} while stopping", thread.getName(), failure);
    }
  }

  /** The cluster survives a dead node, but not one that lives on with a broken thread. */
  private static void die(Thread thread, Throwable failure) {
    try {
      LOG.error(
          "Exiting, because thread {} failed. It is safe to start this node again.",
          thread.getName(),
          failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private static void endWithLauncher() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      LOG.warn("The pipe from the launcher broke", e);
    }
    LOG.info("Exiting, because the launcher has");
    Runtime.getRuntime().halt(0);
  }
}
