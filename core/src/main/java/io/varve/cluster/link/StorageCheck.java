package io.varve.cluster.link;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.node.Identity;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.Probes;
import io.varve.objects.ObjectStore;
import io.varve.rpc.Empty;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows that a node's object storage is the cluster's, before it opens a session: the leader writes
 * an object under a name that the node draws, and the node must find it. A copy of the storage has
 * the cluster's id too, so comparing ids would not do.
 *
 * <p>A folder is put to that test again whenever its path leads to one that the node does not
 * recognize, which may be a copy, or the share itself after it was mounted again.
 */
final class StorageCheck {
  private static final Logger LOG = LoggerFactory.getLogger(StorageCheck.class);
  private static final Duration RETRY = Duration.ofMillis(400);
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);

  private final NodeContext node;
  private final LeaderLink link;
  private final Home home;
  private final SeenCommit seen;
  private final Loop loop;
  private final Outage outage;
  private boolean warned;

  StorageCheck(NodeContext node, LeaderLink link, Home home, SeenCommit seen, Loop loop) {
    this.home = home;
    this.seen = seen;
    this.node = node;
    this.link = link;
    this.loop = loop;
    this.outage = new Outage(loop);
  }

  /**
   * Keeps trying, and runs {@code admitted} on the loop unless the storage proves to be another.
   */
  void seek(Runnable admitted) {
    loop.await(
        test()
            .thenApplyAsync(objection -> objection.or(this::rollback), Thread::startVirtualThread),
        objection ->
            objection.ifPresentOrElse(
                node.identity()::refuse,
                () -> {
                  admitted.run();
                  lookAgainSoon();
                }),
        failure -> {
          report(failure);
          loop.schedule(RETRY, () -> seek(admitted));
        });
  }

  private CompletableFuture<Optional<String>> test() {
    UUID probe = UUID.randomUUID();
    return link.call(MetaApi.ADMIT, probe)
        .thenApplyAsync(cluster -> objection(cluster, probe), Thread::startVirtualThread);
  }

  private Optional<String> rollback() {
    long earlier = seen.earlierIn(cluster());
    long latest = earlier == 0 ? 0 : link.call(MetaApi.LATEST_COMMIT, Empty.INSTANCE).join();
    return earlier <= latest
        ? Optional.empty()
        : Optional.of(
            "This node has seen commit %d, but metadata and object storage end at %d, so both were rolled back. Put the later ones back, or to give those commits up, start this node on an empty folder."
                .formatted(earlier, latest));
  }

  private UUID cluster() {
    return Objects.requireNonNull(node.identity().cluster());
  }

  /** A folder that fails is only an outage by now, since the share may come back. */
  private void lookAgainSoon() {
    loop.schedule(
        LOOK_EVERY,
        () ->
            loop.await(
                CompletableFuture.runAsync(this::look, Thread::startVirtualThread),
                _ -> lookAgainSoon(),
                _ -> lookAgainSoon()));
  }

  private void look() {
    seen.save(cluster());
    if (node.objects().isAway()) {
      test().join();
    } else {
      home.note();
    }
  }

  private Optional<String> objection(UUID cluster, UUID probe) {
    ObjectStore objects = node.objects();
    String key = Probes.key(probe.toString());
    // To a reader, a directory that does not exist is only out of reach.
    boolean nowhere =
        objects.localFile(key).filter(file -> Files.notExists(file.resolveSibling(""))).isPresent();
    if (!nowhere && objects.has(key)) {
      objects.adoptExactly(key);
      node.identity().join(cluster);
      return Optional.empty();
    }
    return Optional.of(
        Identity.wrongStorage(node.config().objects(), idOf(objects, nowhere), cluster));
  }

  private static @Nullable UUID idOf(ObjectStore objects, boolean nowhere) {
    try {
      return Identity.storedIn(objects);
    } catch (VarveException e) {
      if (nowhere) {
        return null;
      }
      throw e;
    }
  }

  private void report(VarveException failure) {
    if (failure.code() != ErrorCode.NO_QUORUM && !warned) {
      warned = true;
      LOG.warn("This node joins once it can read object storage. {}", failure.getMessage());
    }
    outage.failed(seconds ->
        LOG.warn(
            "Could not join for {} s, so this node gets no work. {}",
            seconds,
            failure.getMessage()));
  }
}
