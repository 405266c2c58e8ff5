package io.varve.cluster.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.Clock;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.node.NodeConfig;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.rpc.Empty;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls metadata replicas by name. A replica is where the configuration says, or at an address that
 * an operator has recorded in object storage. Either may be the outdated one, so whenever a replica
 * does not answer, we ask at both.
 */
public final class ReplicaAddresses {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaAddresses.class);
  private static final String PREFIX = "meta/replicas/";
  private static final Duration LOOK_EVERY = Duration.ofSeconds(3);
  private static final Duration ASK = Duration.ofSeconds(2);

  private final List<String> names;
  private final Map<String, String> configured;
  private final Map<String, String> addresses;
  private final ObjectStore objects;
  private final Home home;
  private final Rpc rpc;
  private final AtomicLong lookAfterNanos = new AtomicLong(Clock.SYSTEM.nanos());

  public ReplicaAddresses(NodeConfig node, ObjectStore objects, Rpc rpc) {
    this(node.metaRpcAddresses(), node.objects(), objects, rpc);
  }

  /**
   * @param configured each replica's RPC address
   * @param location of {@code objects}, as the configuration has it
   */
  public ReplicaAddresses(
      Map<String, String> configured, String location, ObjectStore objects, Rpc rpc) {
    this.home = new Home(objects, location, configured.values());
    this.names = configured.keySet().stream().sorted().toList();
    this.configured = Map.copyOf(configured);
    this.addresses = new ConcurrentHashMap<>(configured);
    this.objects = objects;
    this.rpc = rpc;
  }

  /** Tells every node, running or not, that a replica now has another {@code host:port}. */
  public static void move(ObjectStore objects, String name, String httpAddress) {
    objects.put(PREFIX + name, httpAddress.getBytes(UTF_8));
  }

  void forgetMoves() {
    objects.list(PREFIX).forEach(move -> objects.delete(move.key()));
  }

  public Home home() {
    return home;
  }

  public List<String> names() {
    return names;
  }

  public String addressOf(String name) {
    return Objects.requireNonNull(addresses.get(name), name);
  }

  public <Q, R> CompletableFuture<R> call(
      String name, Method<Q, R> method, Q request, Duration timeout) {
    return rpc.call(addressOf(name), method, request, timeout)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            lookForMovesSoon();
          }
        });
  }

  private void lookForMovesSoon() {
    long now = Clock.SYSTEM.nanos();
    long due = lookAfterNanos.get();
    if (now - due >= 0 && lookAfterNanos.compareAndSet(due, now + LOOK_EVERY.toNanos())) {
      Thread.startVirtualThread(this::lookForMoves);
    }
  }

  void lookForMoves() {
    try {
      for (ObjectInfo info : objects.list(PREFIX)) {
        String name = info.key().substring(PREFIX.length());
        if (names.contains(name) && home.isHere()) {
          follow(name, new String(objects.get(info.key()), UTF_8));
        }
      }
    } catch (VarveException e) {
      LOG.debug("Could not look for moved metadata replicas", e);
    }
  }

  private void follow(String name, String movedTo) {
    Stream<String> moved =
        Stream.of(movedTo)
            .filter(http -> http.matches(".+:[0-9]{1,5}"))
            .map(http -> NodeConfig.shifted(http, NodeConfig.RPC_PORT_OFFSET));
    Stream.concat(moved, Stream.of(Objects.requireNonNull(configured.get(name))))
        .filter(address -> answersAt(name, address))
        .findFirst()
        .ifPresent(address -> {
          if (!address.equals(addresses.put(name, address))) {
            LOG.info(
                "Metadata replica {} has moved to {}",
                name,
                NodeConfig.shifted(address, -NodeConfig.RPC_PORT_OFFSET));
          }
        });
  }

  private boolean answersAt(String name, String address) {
    return rpc.call(address, MetaApi.STATUS, Empty.INSTANCE, ASK)
        .handle((status, failure) -> failure == null && status.name().equals(name))
        .join();
  }
}
