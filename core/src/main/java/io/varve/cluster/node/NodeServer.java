package io.varve.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.varve.base.ErrorCode;
import io.varve.base.MemoryLimits;
import io.varve.base.VarveException;
import io.varve.http.Access;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.http.HttpServer;
import io.varve.objects.ObjectStores;
import io.varve.rpc.NettyRpc;
import io.varve.rpc.NettyRpcServer;
import io.varve.transport.Transport;
import io.varve.transport.ZoneMeter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node: its sockets, {@code /health} and {@code /metrics}, and the role that they serve. */
public final class NodeServer implements AutoCloseable {
  /** The status in {@code /health} of a node whose role does not run yet. */
  public static final String STARTING = "starting";

  public static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);

  /** The body of {@code /health}. The pid tells a launcher that its own process is answering. */
  public record Health(String status, String name, Role role, long pid) {}

  private final NodeConfig config;
  private final Identity identity = new Identity();
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private volatile @Nullable RoleNode role;
  private volatile boolean draining;

  private NodeServer(NodeConfig config) {
    this.config = config;
  }

  /** Takes the ports first, so that a second copy of a node fails before it touches anything. */
  public static NodeServer start(
      NodeConfig config, Secrets secrets, Function<NodeContext, RoleNode> startRole) {
    checkExposure(config, secrets);
    var node = new NodeServer(config);
    try {
      node.open(secrets, startRole);
      return node;
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /**
   * Returns, with the reason, only if this node turns out to be in the wrong cluster or storage.
   */
  public String awaitRefusal() {
    return identity.refusal().join();
  }

  /** What {@code /health} says. */
  public boolean ready() {
    RoleNode running = role;
    return !draining && running != null && running.ready();
  }

  /** Fails {@code /health}, and lets the role hand its work to other nodes. */
  public void drain(Duration limit) {
    draining = true;
    RoleNode running = role;
    if (running != null) {
      running
          .drain()
          .orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS)
          .handle((_, failure) -> {
            if (failure != null) {
              LOG.warn("Stopping without having handed over all work: {}", failure.toString());
            }
            return running;
          })
          .join();
    }
  }

  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LOG.warn("A part of {} did not close cleanly", config.name(), e);
      }
    }
  }

  private void open(Secrets secrets, Function<NodeContext, RoleNode> startRole) {
    var memory = new MemoryLedger(config, MemoryLimits.ofThisProcess());
    var storage = ObjectStores.openExisting(config.objects());
    own(new UpgradeMarks(storage).watch(identity));
    if (identity.refusal().isDone()) {
      throw new VarveException(ErrorCode.CONFLICT, awaitRefusal());
    }
    var zone = new ZoneMeter(config.zone());
    var transport =
        own(
            new Transport(
                (int) config.setting("io.threads", defaultIoThreads()),
                zone,
                identity.protocols()));
    var metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    var routes = new HttpRoutes();
    routes.add("GET", "/health", Access.OPEN, _ -> completedFuture(health()));
    routes.add(
        "GET",
        "/metrics",
        Access.READ,
        _ ->
            CompletableFuture.supplyAsync(
                () -> HttpResponse.of(200, PROMETHEUS_TEXT, metrics.scrape().getBytes(UTF_8)),
                transport.bulkLoop(metrics)));
    int rpcPort = config.port() + NodeConfig.RPC_PORT_OFFSET;
    var rpcServer =
        own(
            new NettyRpcServer(
                transport, config.host(), rpcPort, secrets.clusterKey(), identity::cluster));
    var options =
        new HttpServer.Options(
            config.host(),
            config.port(),
            secrets.tokens(),
            secrets.https(),
            Math.toIntExact(memory.bytes(memory.uploads())),
            memory.bytes(memory.httpReplies()));
    var http = own(new HttpServer(transport, routes, options, metrics));
    Supplier<String> problem =
        secrets.folder() == null
            ? () -> ""
            : own(new TokenReloader(secrets.folder(), secrets.tokens()).started())::problem;
    createDataDir();
    memory.export(metrics);
    FunctionCounter.builder("varve.rpc.cross.zone", zone, ZoneMeter::bytes)
        .baseUnit("bytes")
        .description("This node's calls to other zones, and their replies")
        .register(metrics);
    new JvmMemoryMetrics().bindTo(metrics);
    new ProcessorMetrics().bindTo(metrics);
    new UptimeMetrics().bindTo(metrics);
    own(new JvmGcMetrics()).bindTo(metrics);
    var rpc =
        new MeteredRpc(new NettyRpc(transport, secrets.clusterKey(), identity::cluster), metrics);
    var objects = new MeteredObjects(storage, metrics);
    role =
        own(
            startRole.apply(
                new NodeContext(
                    config,
                    memory,
                    identity,
                    StreamKeys.of(secrets.folder(), config.dataDir()),
                    objects,
                    rpc,
                    rpcServer,
                    routes,
                    transport,
                    secrets.https(),
                    secrets.tokens(),
                    metrics,
                    problem)));
    routes.markComplete();
    // The last requests need the role to answer them, so HTTP closes first.
    resources.remove(http);
    resources.push(http);
  }

  private <T extends AutoCloseable> T own(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Routers and stores do their quick work on these threads; the other roles only pass it on. */
  private int defaultIoThreads() {
    int cores = Runtime.getRuntime().availableProcessors();
    return switch (config.role()) {
      // They are all that a router has, and busy cores are shared by thread.
      case ROUTER -> Math.min(cores, Math.clamp(cores / 2, 8, 16));
      // They run most scans. With as many as a router has, each of its connections gets one.
      case STORE -> Math.clamp(16, cores / 2, cores);
      case META -> Math.clamp(cores / 4, 1, 2);
      case WRITER, WORKER -> 1;
    };
  }

  private HttpResponse health() {
    RoleNode running = role;
    boolean ready = ready();
    String status =
        ready ? "ready" : draining ? "stopping" : running == null ? STARTING : "not ready";
    return HttpResponse.json(
        ready ? 200 : 503,
        new Health(status, config.name(), config.role(), ProcessHandle.current().pid()));
  }

  private void createDataDir() {
    try {
      Files.createDirectories(config.dataDir());
    } catch (IOException e) {
      throw new VarveException(ErrorCode.BAD_INPUT, "Cannot create the data folder: " + e, e);
    }
  }

  private static void checkExposure(NodeConfig config, Secrets secrets) {
    String host = config.host();
    InetAddress address;
    try {
      address = InetAddress.getByName(host);
    } catch (UnknownHostException e) {
      throw new VarveException(ErrorCode.BAD_INPUT, "Unknown host " + host, e);
    }
    if (address.isLoopbackAddress()) {
      return;
    }
    if (secrets.clusterKey() == null) {
      throw VarveException.badInput(
          "Refusing to listen on "
              + host
              + " without credentials. Run 'varve secrets FOLDER' once, copy the folder to every"
              + " machine, and pass --secrets FOLDER");
    }
    if (secrets.https() == null && !Boolean.parseBoolean(config.settings().get("http.plain"))) {
      throw VarveException.badInput(
          "Refusing to take tokens unencrypted on %s. Add %s and %s to the secrets folder, or behind a proxy that ends TLS pass --set http.plain=true"
              .formatted(host, Secrets.HTTPS_CERTIFICATE, Secrets.HTTPS_KEY));
    }
    if (address.isAnyLocalAddress()) {
      throw VarveException.badInput(
          "Other nodes cannot reach this one at " + host + "; give this machine's name or address");
    }
  }
}
