package io.varve.meta;

import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.node.Probes;
import io.varve.meta.log.Archive;
import io.varve.meta.log.Log;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.timeline.Job;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files that the catalog has condemned, and tells it of uploads that were never
 * committed. It decides nothing itself, and does nothing without a quorum.
 */
final class Reaper {
  private static final Logger LOG = LoggerFactory.getLogger(Reaper.class);
  private static final Duration DELETE_EVERY = Duration.ofMillis(500);
  private static final Duration LIST_EVERY = Duration.ofMinutes(5);

  /** How long an uploader has to commit its object. */
  private static final Duration ORPHAN_AGE = Duration.ofMinutes(10);

  /**
   * A lost merge's upload may hold erased rows, so an erasure gives each upload this long to end,
   * and then to be committed. An uploader that is merely slow uploads again.
   */
  private static final Duration PATIENCE_OF_ERASURE = Duration.ofSeconds(30);

  private static final int KEYS_A_COMMAND = 1000;

  private final Leader leader;
  private final ObjectStore objects;
  private final Loop loop;
  private final Deletions deletions;
  private final UnfinishedUploads unfinished;
  private final Unaccounted unaccounted;
  private final NodeDisks disks;
  private final Set<Round> doneEarly = new HashSet<>();
  private volatile @Nullable String awaited;
  private @Nullable Sweep sweep;
  private long turn;
  private long listAfterNanos;
  private boolean warnedOfUploads;

  Reaper(Leader leader, ObjectStore objects, Backups backups, NodeDisks disks, Loop loop) {
    this.disks = disks;
    this.leader = leader;
    this.objects = objects;
    this.loop = loop;
    this.deletions =
        new Deletions(leader, objects, new Clearance(leader::image, backups::states, loop));
    this.unfinished = new UnfinishedUploads(objects, loop);
    this.unaccounted = new Unaccounted(objects, leader::image);
    this.listAfterNanos = loop.nanos();
    // Replicas that often restart must not always begin with the same names.
    this.turn = loop.wallMillis() / LIST_EVERY.toMillis();
  }

  void start() {
    loop.execute(() -> leader.repeat(loop, DELETE_EVERY, "delete dead files", this::reap));
  }

  double deleted() {
    return (double) deletions.count();
  }

  @Nullable String problem() {
    String undeleted = deletions.problem();
    return undeleted == null ? awaited : undeleted;
  }

  private void reap() {
    if (loop.nanos() - listAfterNanos >= 0) {
      listAfterNanos = loop.nanos() + LIST_EVERY.toNanos();
      condemnOrphans(unaccounted.inTurn(turn++), ORPHAN_AGE);
      abortAbandonedUploads();
    }
    deletions.runIfRested();
    finishErasures();
  }

  private void finishErasures() {
    CatalogImage image = leader.image();
    Map<Round, Job> due = new LinkedHashMap<>();
    image
        .erasuresDue()
        .forEach(job -> due.put(new Round(job.id(), image.awaitsSnapshots(job)), job));
    doneEarly.retainAll(due.keySet());
    due.keySet().removeAll(doneEarly);
    if (sweep == null || due.keySet().stream().noneMatch(sweep::serves)) {
      sweep = due.isEmpty() ? null : new Sweep(due.keySet());
    }
    if (due.isEmpty()) {
      awaited = null;
    }
    if (sweep != null && sweep.advance()) {
      for (Round round : due.keySet().stream().filter(sweep::serves).toList()) {
        Job erasure = Objects.requireNonNull(due.get(round));
        if (sweep.cleared.contains(round)
            || (clearDisks(erasure) && clearLog(erasure) && clearBeginnings(erasure))) {
          sweep.cleared.add(round);
          if (round.early()) {
            doneEarly.add(round);
          } else if (clearStandbys(erasure, sweep)) {
            leader.submit(new Command.ConfirmErased(erasure.id()));
          }
        }
      }
    }
  }

  /**
   * One clearing for an erasure. A snapshot may stay for years, so all else is cleared {@code
   * early}, and once more when the snapshot has gone.
   */
  private record Round(long erasure, boolean early) {}

  /**
   * Follows all that storage held outside the catalog when some erasures were due, until it is
   * committed, condemned or aborted. Unfinished uploads come first, since they may become orphans.
   */
  private final class Sweep {
    private final Set<Round> rounds;
    private final Set<Round> cleared = new HashSet<>();
    private final long commit = leader.image().timeline().commit();
    private final long begunNanos = loop.nanos();
    private final Set<String> uploads = new HashSet<>(unfinished.abortSeenFor(PATIENCE_OF_ERASURE));
    private @Nullable List<String> orphans;
    private long listedNanos;
    private boolean done;

    Sweep(Set<Round> due) {
      rounds = Set.copyOf(due);
    }

    boolean serves(Round round) {
      return rounds.contains(round);
    }

    /** True once nothing is left. */
    boolean advance() {
      if (!done && hasSettledAll()) {
        deletions.run();
        done = true;
      }
      return done;
    }

    private boolean hasSettledAll() {
      if (!uploads.isEmpty()) {
        uploads.retainAll(unfinished.abortSeenFor(PATIENCE_OF_ERASURE));
        return false;
      }
      if (orphans == null) {
        orphans = condemnOrphans(unaccounted.all(), PATIENCE_OF_ERASURE);
        listedNanos = loop.nanos();
      }
      orphans = orphans.stream().filter(leader.image()::unaccounted).toList();
      if (loop.nanos() - listedNanos >= PATIENCE_OF_ERASURE.toNanos()) {
        condemn(orphans);
        orphans = List.of();
      }
      return orphans.isEmpty();
    }
  }

  private boolean clearDisks(Job erasure) {
    List<String> nodes = disks.mayHold(erasure, leader.image());
    awaited =
        nodes.isEmpty()
            ? null
            : "Erasure %d waits for the disks of %s, which may hold its rows. Start those nodes, or free their disks. If a store is gone for good, wipe its disk and send DELETE /v1/nodes/NAME."
                .formatted(erasure.id(), String.join(", ", nodes));
    return nodes.isEmpty();
  }

  /** A standby that has the sweep's commit has deleted the erasure's files. */
  private boolean clearStandbys(Job erasure, Sweep of) {
    List<ObjectInfo> behind = new KnownStandbys(objects).before(of.commit);
    if (!behind.isEmpty() && loop.nanos() - of.begunNanos >= PATIENCE_OF_ERASURE.toNanos()) {
      awaited =
          "Erasure %d waits for a standby, whose follower last reported at %s. Start that follower. If the standby is promoted or gone for good, delete the object %s from this cluster's storage."
              .formatted(erasure.id(), behind.getFirst().modified(), behind.getFirst().key());
    }
    return behind.isEmpty();
  }

  /** False until a backup can take the place of the entries that may quote the rows. */
  private boolean clearLog(Job erasure) {
    Archive archive = new Archive(objects);
    List<Long> pinned = leader.image().backups();
    StoredImages.backups(objects).list().stream()
        .map(StoredImages.Stored::number)
        .filter(pinned::contains)
        .findFirst()
        .ifPresent(archive::cutThrough);
    return !archive.reachesBackTo(erasure.commit());
  }

  /** False until a snapshot and a backup can take the current one's place. */
  private boolean clearBeginnings(Job erasure) {
    Log.Reign reign = leader.log().reign();
    if (reign == null || (reign.incarnation() > 0 && !outgrewBeginning())) {
      return false;
    }
    Beginnings beginnings = new Beginnings(objects);
    List<String> left = beginnings.leftFromBefore(erasure, reign.incarnation());
    leader.proposer().barrier().join();
    if (!reign.equals(leader.log().reign())) {
      return false;
    }
    left.forEach(objects::delete);
    // A follower's put may have arrived after this storage was promoted.
    objects.list(UnfinishedCopy.STANDBY).forEach(late -> objects.delete(late.key()));
    beginnings.retire(reign.incarnation());
    return true;
  }

  private boolean outgrewBeginning() {
    CatalogImage image = leader.image();
    long first = CatalogImage.firstCommitOfIncarnationAt(image.timeline().commit());
    return leader.log().startsFromASnapshot()
        && StoredImages.backups(objects).list().stream()
            .anyMatch(
                backup -> backup.number() >= first && image.backups().contains(backup.number()));
  }

  private void abortAbandonedUploads() {
    try {
      unfinished.abortSeenFor(UnfinishedUploads.ABANDONED_AGE);
    } catch (VarveException e) {
      if (!warnedOfUploads) {
        warnedOfUploads = true;
        LOG.warn("Parts that a killed node leaves stay, and erasures wait. {}", e.getMessage());
      }
    }
  }

  /** Returns the keys of those that are younger. */
  private List<String> condemnOrphans(List<ObjectInfo> uploads, Duration age) {
    Instant horizon = Instant.ofEpochMilli(loop.wallMillis()).minus(age);
    List<String> old = new ArrayList<>();
    List<String> young = new ArrayList<>();
    for (ObjectInfo upload : uploads) {
      (upload.modified().isBefore(horizon) ? old : young).add(upload.key());
    }
    condemn(old);
    Probes.deleteBefore(objects, horizon);
    return young;
  }

  private void condemn(List<String> orphans) {
    orphans.stream()
        .gather(Gatherers.windowFixed(KEYS_A_COMMAND))
        .forEach(keys -> leader.submit(new Command.CondemnOrphans(keys)));
  }
}
