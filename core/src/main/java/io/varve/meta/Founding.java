package io.varve.meta;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.Clock;
import io.varve.base.Durable;
import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.link.ReplicaAddresses;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.node.Identity;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.UpgradeMarks;
import io.varve.meta.log.ReplicatedLog;
import io.varve.meta.log.Witness;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStores;
import io.varve.rpc.Empty;
import io.varve.timeline.command.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out which cluster a replica belongs to before it opens its log, and founds one if neither
 * its folder, its peers nor object storage know of any. Its loop may block.
 */
final class Founding {
  private static final Logger LOG = LoggerFactory.getLogger(Founding.class);
  private static final Duration ASK_PEER = Duration.ofSeconds(1);
  private static final Duration RETRY = Duration.ofMillis(250);
  private static final Duration CHECK_CATALOG = Duration.ofSeconds(1);

  private final NodeContext node;
  private final ReplicaAddresses replicas;
  private final ReplicatedLog log;
  private final Ancestry ancestry;
  private final Loop loop;
  private final Path file;

  /** Holds the id of the storage on which the log began. It binds nothing until it is renamed. */
  private final Path draft;

  private volatile @Nullable UUID recorded;
  private volatile @Nullable String problem;

  Founding(
      NodeContext node,
      ReplicaAddresses replicas,
      ReplicatedLog log,
      Ancestry ancestry,
      Loop loop) {
    this.node = node;
    this.replicas = replicas;
    this.log = log;
    this.ancestry = ancestry;
    this.loop = loop;
    this.file = node.config().dataDir().resolve(Identity.FILE);
    this.draft = file.resolveSibling(Identity.FILE + ".draft");
  }

  /**
   * Runs {@code joined} once the folder and object storage agree. Otherwise the node is refused.
   */
  void start(Runnable joined) {
    node.rpcServer().serve(MetaApi.CLUSTER, _ -> recordedOrFailure());
    log.ifOnACopy(emptyMark ->
        node.identity()
            .refuse(
                "This replica knows of commits that %s lacks, so that is a copy or was rolled back. Check the objects setting, and that the share is mounted. If it has lost only its newest objects, put an empty one at %s and start every replica, which keeps all commits. If an old copy is all that is left, move the replicas' folders aside and run `bin/varve restore`, which gives up the later commits."
                    .formatted(node.config().objects(), emptyMark)));
    loop.execute(() -> join(joined));
  }

  /** Writes the id into a catalog that has none, and refuses to lead with another cluster's. */
  void holdCatalogToId(Leader leader) {
    loop.execute(() ->
        leader.repeat(loop, CHECK_CATALOG, "record the cluster's id", () -> compareIds(leader)));
  }

  private void compareIds(Leader leader) {
    UUID id = Objects.requireNonNull(node.identity().cluster());
    UUID own = leader.image().cluster();
    if (own == null) {
      leader.submit(new Command.Identify(id));
    } else if (!own.equals(id)) {
      node.identity().refuse(Identity.wrongStorage(node.config().objects(), id, own));
      return;
    }
    replicas.home().note();
  }

  /** Why it is not known yet, if something is in the way. */
  @Nullable String problem() {
    return problem;
  }

  private CompletableFuture<UUID> recordedOrFailure() {
    UUID id = recorded;
    return id == null
        ? CompletableFuture.failedFuture(new VarveException(ErrorCode.NOT_FOUND, "It has none yet"))
        : CompletableFuture.completedFuture(id);
  }

  private void join(Runnable joined) {
    try {
      recorded = read(file);
      // Peers come first: by the time that one has an id, the storage has it too.
      UUID expected = recorded == null ? askPeers() : recorded;
      mendId(expected);
      String objection = objection(expected);
      if (objection != null) {
        node.identity().refuse(objection);
        return;
      }
      UUID id = adoptStorage(expected);
      if (recorded == null && !log.existsOnDisk()) {
        writeDraft(id);
      } else if (expected == null && !id.equals(read(draft))) {
        Files.deleteIfExists(draft);
        ancestry.doubt();
      }
      node.identity().join(id);
      problem = null;
    } catch (IOException | VarveException e) {
      String found = "Its disk or object storage is failing: " + VarveException.of(e).getMessage();
      if (problem == null) {
        LOG.warn(found);
      }
      problem = found;
      loop.schedule(RETRY, () -> join(joined));
      return;
    }
    joined.run();
    recordOnceInQuorum();
  }

  /** Repairs the id in storage if it is damaged, from the replicas' or else from a backup's. */
  private void mendId(@Nullable UUID expected) {
    ObjectStore objects = node.objects();
    if (!Identity.isNowhere(objects)) {
      UUID known = expected == null ? idInABackup() : expected;
      if (known != null) {
        Identity.mendIn(objects, known);
      }
    }
  }

  private @Nullable UUID idInABackup() {
    StoredImages backups = StoredImages.backups(node.objects());
    List<StoredImages.Stored> stored = backups.list();
    try {
      return stored.isEmpty() ? null : backups.read(stored.getLast().number()).cluster();
    } catch (VarveException e) {
      if (e.code() != ErrorCode.DAMAGED) {
        throw e;
      }
      return null;
    }
  }

  /** Only the founding of a cluster makes a folder into storage. */
  private UUID adoptStorage(@Nullable UUID expected) {
    UUID id = expected;
    if (id == null) {
      id = Identity.establishIn(ObjectStores.open(node.config().objects()), null);
    }
    Identity.adopt(node.objects());
    if (!id.equals(Identity.storedIn(node.objects()))) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "Another folder has taken its place");
    }
    return id;
  }

  /** A damaged copy is as good as none, since peers and storage have it too. */
  private static @Nullable UUID read(Path file) throws IOException {
    try {
      String text = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
      UUID id = Identity.parse(text.lines().findFirst().orElse(""), Identity.FILE);
      return text.equals(copyOf(id)) ? id : null;
    } catch (VarveException damaged) {
      return null;
    }
  }

  /** The id stands twice, since with a bit flipped it may still be an id, of some other cluster. */
  private static String copyOf(UUID id) {
    return (id + "\n").repeat(2);
  }

  private @Nullable UUID askPeers() {
    return replicas.names().stream()
        .map(name -> replicas.call(name, MetaApi.CLUSTER, Empty.INSTANCE, ASK_PEER))
        .toList()
        .stream()
        .flatMap(answer -> answer.thenApply(Stream::of).exceptionally(_ -> Stream.empty()).join())
        .findFirst()
        .orElse(null);
  }

  private @Nullable String objection(@Nullable UUID expected) throws IOException {
    String location = node.config().objects();
    UUID stored =
        recorded == null && Identity.isNowhere(node.objects())
            ? null
            : Identity.storedIn(node.objects());
    if (expected != null && !expected.equals(stored)) {
      return Identity.wrongStorage(location, stored, expected)
          + (recorded == null ? "" : " To join another cluster, start it on an empty folder.");
    }
    // Release 0.1.0 had no ids, but left a mark in storage before it wrote a log entry.
    if (stored == null
        && log.existsOnDisk()
        && (Identity.isNowhere(node.objects())
            || new Witness(node.objects(), Clock.SYSTEM).isBlank())) {
      return "This replica has a log, but %s holds no cluster. Check the objects setting, and that the share is mounted. For a new cluster, start it on an empty folder."
          .formatted(location);
    }
    // A replica that knows its cluster has better advice about lost marks.
    boolean founds = expected == null && !log.existsOnDisk();
    String unfinished = founds ? UnfinishedCopy.objectionTo(node.objects()) : null;
    if (unfinished != null) {
      return location + " " + unfinished;
    }
    // It would take a later release's snapshot for a damaged one, and give up its folder.
    return stored == null
        ? null
        : UpgradeMarks.objectionTo(new UpgradeMarks(node.objects()).latest());
  }

  private void writeDraft(UUID id) throws IOException {
    if (!id.equals(read(draft))) {
      Files.writeString(draft, copyOf(id));
    }
    Durable.sync(draft);
    Durable.sync(draft.resolveSibling(""));
  }

  /** Not sooner, so that a first start on the wrong storage does not bind the folder to it. */
  private void recordOnceInQuorum() {
    UUID id = node.identity().cluster();
    if (recorded == null && id != null && log.isInQuorum()) {
      try {
        writeDraft(id);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        Durable.sync(file.resolveSibling(""));
        recorded = id;
      } catch (IOException e) {
        LOG.debug("Could not write {}; will try again", file, e);
      }
    }
    if (recorded == null) {
      loop.schedule(RETRY, this::recordOnceInQuorum);
    }
  }
}
