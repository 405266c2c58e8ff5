package io.varve.meta.recovery;

import static java.util.stream.Collectors.toSet;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.node.Identity;
import io.varve.cluster.node.UpgradeMarks;
import io.varve.meta.UnfinishedCopy;
import io.varve.meta.Verify;
import io.varve.meta.log.Witness;
import io.varve.meta.recovery.Standby.Sighting;
import io.varve.meta.recovery.Standby.Whole;
import io.varve.objects.ObjectStore;
import io.varve.timeline.FileRef;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.NeededFile;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Standby} up with its original, which it only reads. It may be killed or paused at
 * any point, and several may run at once. One thread runs the rounds.
 */
public final class Follower {
  /** A listing finds what other followers have left, and what the standby has lost. */
  private static final Duration LIST_EVERY = Duration.ofMinutes(10);

  private final ObjectStore original;
  private final ObjectStore target;
  private final Standby standby;
  private final boolean acceptsLoss;
  private final Clock clock;
  private @Nullable UUID cluster;
  private @Nullable CopiedFiles files;
  private long listedNanos;
  private Set<FileRef> lacked = Set.of();
  private volatile @Nullable Sighting reached;

  /**
   * @param acceptsLoss whether to go on without the files that the original has lost
   */
  public Follower(ObjectStore original, ObjectStore target, boolean acceptsLoss, Clock clock) {
    this.original = original;
    this.target = target;
    this.standby = new Standby(target);
    this.acceptsLoss = acceptsLoss;
    this.clock = clock;
  }

  /** The standby's commit, or 0 while it has none. */
  public long commit() {
    Sighting last = reached;
    return last == null ? 0 : last.commit();
  }

  /** The standby has all that the original acknowledged so long ago. Infinite while it has none. */
  public double lagSeconds() {
    Sighting last = reached;
    return last == null
        ? Double.POSITIVE_INFINITY
        : Math.max(0, clock.wallMillis() - last.wallMillis()) / 1e3;
  }

  /**
   * Brings the standby to the original's present commit. After {@code CONFLICT} it never can. After
   * any other failure, the next round keeps what this one has copied.
   */
  public void round() {
    standby.requireUnfenced();
    requireSameOriginal();
    CopiedFiles copied = listedFiles();
    long held = standby.commit();
    long began = clock.wallMillis();
    CatalogImage state = latestFrom(held);
    var sighting = new Sighting(state.timeline().commit(), began);
    standby.requireUnfenced();
    standby.note(sighting);
    List<NeededFile> needed = NeededFile.in(state);
    requireExcused(copied.fetch(original, needed, standby::requireUnfenced));
    publish(sighting, state, held);
    standby.deleteStates(commit -> commit < sighting.commit(), standby::requireUnfenced);
    copied.deleteDead(state, needed, standby::requireUnfenced);
    reached = sighting;
  }

  private void requireSameOriginal() {
    UUID found = Identity.storedIn(original);
    if (found == null) {
      throw new VarveException(
          cluster == null ? ErrorCode.CONFLICT : ErrorCode.UNAVAILABLE,
          "The original's location holds no cluster");
    }
    if (cluster == null) {
      new Copy(target, Standby.originOf(found)).claim();
      cluster = found;
    } else if (!cluster.equals(found)) {
      throw new VarveException(
          ErrorCode.CONFLICT, "The original's location now holds another cluster, " + found);
    }
    String objection = UpgradeMarks.objectionTo(new UpgradeMarks(original).latest());
    if (objection != null) {
      throw new VarveException(ErrorCode.CONFLICT, objection);
    }
  }

  private CopiedFiles listedFiles() {
    if (files == null || clock.nanos() - listedNanos >= LIST_EVERY.toNanos()) {
      // What was under way before the fence is a follower's, and a living one uploads again.
      List<ObjectStore.Unfinished> left =
          Stream.of(ObjectKeys.PREFIX, UnfinishedCopy.STANDBY)
              .flatMap(prefix -> target.unfinished(prefix).stream())
              .distinct()
              .toList();
      standby.requireUnfenced();
      left.forEach(target::abort);
      Whole last = readableState();
      CopiedFiles listed = new CopiedFiles(target);
      if (last != null) {
        listed.trust(last.state());
        reached = reached == null ? last.sighting() : reached;
      }
      files = listed;
      listedNanos = clock.nanos();
    }
    return files;
  }

  /** Without one, every file is read again, and the original's next commit mends the standby. */
  private @Nullable Whole readableState() {
    try {
      return standby.newest();
    } catch (VarveException e) {
      if (e.code() != ErrorCode.DAMAGED) {
        throw e;
      }
      return null;
    }
  }

  private CatalogImage latestFrom(long held) {
    History history = History.read(original);
    CatalogImage state = history.latest();
    long commit = state.timeline().commit();
    if (state.cluster() != null && !state.cluster().equals(cluster)) {
      throw new VarveException(
          ErrorCode.CONFLICT, "The original's location now holds another cluster");
    } else if (!history.isWhole()) {
      throw new VarveException(
          ErrorCode.DAMAGED,
          "The original's log in object storage breaks off after commit %d. A new backup ends that"
              .formatted(commit));
    } else if (commit < held) {
      throw new VarveException(
          ErrorCode.DAMAGED,
          "The original ends at commit %d, before the standby's %d, so its storage was rolled back"
              .formatted(commit, held));
    }
    return state;
  }

  /** A file that a later state needs too was not merely deleted while this lagged. */
  private void requireExcused(List<Verify.Fault> faults) {
    Set<FileRef> before = lacked;
    lacked = faults.stream().map(Verify.Fault::file).collect(toSet());
    if (!lacked.isEmpty() && !(acceptsLoss && before.containsAll(lacked))) {
      throw new VarveException(
          ErrorCode.DAMAGED,
          "%d files could not be copied, such as %s. %s"
              .formatted(
                  lacked.size(),
                  faults.getFirst(),
                  before.contains(faults.getFirst().file())
                      ? "Repair the original, or to go on without them, add --accept-loss."
                      : "The original may have deleted them meanwhile, so a later commit is tried."));
    }
  }

  /** A promotion that has not begun when this returns takes this state or a later one. */
  private void publish(Sighting sighting, CatalogImage state, long held) {
    try {
      if (sighting.commit() > held) {
        standby.add(sighting, state);
      }
      standby.requireUnfenced();
    } catch (VarveException e) {
      if (e.code() == ErrorCode.CONFLICT && !new Witness(target, clock).isBlank()) {
        standby.deleteStates(_ -> true, () -> {}); // The promotion may have cleared up already.
      }
      throw e;
    }
  }
}
