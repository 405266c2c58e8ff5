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
import io.varve.timeline.catalog.Lineage;
import io.varve.timeline.catalog.NeededFile;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link Standby} up with its original, where it writes only its {@link Registration}. It
 * may be killed or paused at any point, and several may run at once. One thread runs the rounds.
 */
public final class Follower {
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

  /** A listing finds what other followers have left, and what the standby has lost. */
  private static final Duration LIST_EVERY = Duration.ofMinutes(10);

  private final ObjectStore original;
  private final ObjectStore target;
  private final Standby standby;
  private final boolean acceptsLoss;
  private final Clock clock;
  private final boolean promotes;
  private final Registration registration;
  private @Nullable UUID cluster;
  private @Nullable CopiedFiles files;
  private long listedNanos;
  private Set<FileRef> lacked = Set.of();
  private boolean heldUp;

  /** A file may have rotted since, and a promotion is the last chance to copy it again. */
  private boolean trustsEarlierReads;

  private @Nullable CatalogImage known;
  private volatile @Nullable Sighting reached;

  /**
   * @param acceptsLoss whether to go on without the files that the original has lost
   */
  public Follower(ObjectStore original, ObjectStore target, boolean acceptsLoss, Clock clock) {
    this(original, target, acceptsLoss, clock, false);
  }

  /**
   * @param promotes whether it is a promotion's own. That one deletes nothing, so it may go past
   *     the fence.
   */
  Follower(
      ObjectStore original,
      ObjectStore target,
      boolean acceptsLoss,
      Clock clock,
      boolean promotes) {
    this.promotes = promotes;
    this.original = original;
    this.target = target;
    this.standby = new Standby(target);
    this.acceptsLoss = acceptsLoss;
    this.trustsEarlierReads = !promotes || acceptsLoss;
    this.registration = new Registration(original, standby);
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
    heldUp = false;
    requireWanted();
    requireSameOriginal();
    if (!promotes) {
      registration.beforeRound(this::requireWanted);
    }
    CopiedFiles copied = listedFiles();
    long held = standby.commit();
    CatalogImage own = known != null && known.timeline().commit() == held ? known : ownState();
    long began = clock.wallMillis();
    CatalogImage state = latestFrom(held, own);
    var sighting = new Sighting(state.timeline().commit(), began);
    requireWanted();
    standby.note(sighting);
    List<NeededFile> needed = NeededFile.in(state);
    List<Verify.Fault> faults = copied.fetch(original, needed, this::requireWanted);
    requireExcused(faults, state);
    publish(sighting, state, held, faults);
    if (!promotes) {
      standby.deleteStates(commit -> commit < sighting.commit(), this::requireWanted);
      copied.deleteDead(state, needed, this::requireWanted);
      registration.reached(sighting.commit());
    }
    known = state;
    trustsEarlierReads = true;
    reached = sighting;
  }

  /** How many objects the standby is known to have. */
  int objects() {
    return files == null ? 0 : files.count();
  }

  /** Whether the last round failed for a file that the original has lost. */
  boolean isHeldUp() {
    return heldUp;
  }

  private void requireWanted() {
    if (promotes) {
      standby.requireNoCluster();
    } else {
      standby.requireUnfenced();
    }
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
      if (!promotes) {
        abortUploads();
      }
      Whole last = readableState();
      CopiedFiles listed = new CopiedFiles(target);
      if (last != null) {
        if (trustsEarlierReads) {
          listed.trust(last.state(), standby.badObjects());
        }
        known = last.state();
        reached = reached == null ? last.sighting() : reached;
      }
      files = listed;
      listedNanos = clock.nanos();
    }
    return files;
  }

  /** What was under way before the fence is a follower's, and a living one uploads again. */
  private void abortUploads() {
    List<ObjectStore.Unfinished> left =
        Stream.of(ObjectKeys.PREFIX, UnfinishedCopy.STANDBY)
            .flatMap(prefix -> target.unfinished(prefix).stream())
            .distinct()
            .toList();
    requireWanted();
    left.forEach(target::abort);
  }

  private @Nullable CatalogImage ownState() {
    Whole last = readableState();
    return last == null ? null : last.state();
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

  /** The original's present state, which must descend from the standby's own. */
  private CatalogImage latestFrom(long held, @Nullable CatalogImage own) {
    History history = History.read(original);
    CatalogImage state = history.latest();
    long commit = state.timeline().commit();
    boolean behind = commit < (own == null ? held : own.timeline().commit());
    if (state.cluster() != null && !state.cluster().equals(cluster)) {
      throw new VarveException(
          ErrorCode.CONFLICT, "The original's location now holds another cluster");
    } else if (!history.isWhole() && (behind || !(promotes && acceptsLoss))) {
      throw new VarveException(
          ErrorCode.DAMAGED,
          "The original's log in object storage breaks off after commit %d. A new backup ends that"
              .formatted(commit));
    } else if (behind || (own != null && !Lineage.descends(state, own))) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "The original is at commit %d, and its history lacks the standby's commit %d, so its storage was rolled back. The standby keeps what the original has lost. Promote it without --from, or follow into an empty location."
              .formatted(commit, held));
    }
    return state;
  }

  /**
   * A file that a later state needs too was not merely deleted while this lagged. The standby's own
   * commit may have its rows in other files, and so stays, unless they are wanted only for an undo.
   */
  private void requireExcused(List<Verify.Fault> faults, CatalogImage state) {
    Set<FileRef> before = lacked;
    lacked = faults.stream().map(Verify.Fault::file).collect(toSet());
    if (lacked.isEmpty()) {
      return;
    }
    Set<FileRef> vital =
        acceptsLoss
            ? Set.of()
            : NeededFile.withoutUndoIn(state).stream().map(NeededFile::file).collect(toSet());
    for (Verify.Fault fault : faults) {
      if (before.contains(fault.file()) && vital.contains(fault.file())) {
        heldUp = true;
        throw notCopied(fault, "Repair the original, or to go on without them, add --accept-loss.");
      }
    }
    for (Verify.Fault fault : faults) {
      if (!before.contains(fault.file())) {
        throw notCopied(
            fault, "The original may have deleted them meanwhile, so a later commit is tried.");
      }
    }
  }

  private VarveException notCopied(Verify.Fault example, String advice) {
    return new VarveException(
        ErrorCode.DAMAGED,
        "%d files could not be copied, such as %s. %s".formatted(lacked.size(), example, advice));
  }

  /** A promotion that has not begun when this returns takes this state or a later one. */
  private void publish(
      Sighting sighting, CatalogImage state, long held, List<Verify.Fault> faults) {
    Set<String> noted = standby.badObjects();
    Set<String> bad = faults.stream().map(fault -> fault.file().key()).collect(toSet());
    try {
      for (Verify.Fault fault : faults) {
        if (noted.add(fault.file().key())) {
          requireWanted();
          standby.noteBad(fault.file().key());
          LOG.warn("The standby goes on without a file: {}", fault);
        }
      }
      if (sighting.commit() > held) {
        standby.add(sighting, state, this::requireWanted);
      }
      requireWanted();
    } catch (VarveException e) {
      if (e.code() == ErrorCode.CONFLICT && !new Witness(target, clock).isBlank()) {
        standby.deleteStates(_ -> true, () -> {}); // The promotion may have cleared up already.
      }
      throw e;
    }
    noted.stream().filter(key -> !bad.contains(key)).forEach(standby::forgetBad);
  }
}
