package io.varve.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.VarveException;
import io.varve.base.Version;
import io.varve.objects.NumberedKey;
import io.varve.objects.ObjectStore;
import io.varve.transport.Protocols;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An object for each finalized upgrade. The catalog decides, and these repeat it for a process that
 * is too old to read the catalog or to talk to the nodes that can.
 */
public record UpgradeMarks(ObjectStore objects) {
  private static final String PREFIX = "meta/upgrades/";
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** The latest protocol that is marked as finalized. Blocks. */
  public int latest() {
    return objects.list(PREFIX).stream()
        .map(mark -> NumberedKey.parse(PREFIX, mark.key()))
        .filter(Objects::nonNull)
        .mapToInt(key -> (int) key.number())
        .reduce(Version.FIRST_ROLLING_PROTOCOL, Math::max);
  }

  /** Blocks. */
  public void add(int protocol) {
    objects.put(new NumberedKey(protocol).in(PREFIX), (Version.CURRENT + "\n").getBytes(UTF_8));
  }

  /** Why this release must keep away from a cluster with that protocol, or null. */
  public static @Nullable String objectionTo(int protocol) {
    return protocol <= Version.PROTOCOL
        ? null
        : "The cluster's upgrade to protocol %d has been finalized, and release %s knows only up to %d. Use the release that the other nodes run."
            .formatted(protocol, Version.CURRENT, Version.PROTOCOL);
  }

  /**
   * Tells a node of the upgrades before its start, and refuses it if it is or becomes too old,
   * until the result is closed. It reads storage again only after meeting a peer that is too new.
   */
  AutoCloseable watch(Identity node) {
    Protocols protocols = node.protocols();
    var firstLook = new CompletableFuture<Boolean>();
    Runnable watch =
        () -> {
          boolean seen = false;
          while (!Thread.currentThread().isInterrupted()) {
            if (!seen || protocols.metLater()) {
              seen = tell(node);
              firstLook.complete(seen);
            }
            LockSupport.parkNanos(LOOK_EVERY.toNanos());
          }
        };
    Thread watcher = Thread.ofVirtual().name("upgrade-marks").start(watch);
    // Stores and routers must start even while storage does not answer.
    firstLook.completeOnTimeout(false, LOOK_EVERY.toMillis(), TimeUnit.MILLISECONDS).join();
    return watcher::interrupt;
  }

  private boolean tell(Identity node) {
    int protocol;
    try {
      protocol = latest();
    } catch (VarveException outOfReach) {
      return false;
    }
    node.protocols().raiseTo(protocol);
    String objection = objectionTo(protocol);
    if (objection != null) {
      node.refuse(objection);
    }
    return true;
  }
}
