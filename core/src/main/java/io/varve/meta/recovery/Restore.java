package io.varve.meta.recovery;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.metadata.StoredImages.Stored;
import io.varve.cluster.node.Identity;
import io.varve.meta.log.Mark;
import io.varve.meta.log.Witness;
import io.varve.objects.ObjectStore;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.KnownStores;
import io.varve.timeline.catalog.Lineage;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Starts a new incarnation of metadata from the history in object storage, or from one of its
 * backups. It works on storage alone: replicas find the new incarnation there, whether or not they
 * are running. Nothing that it writes counts until one mark names it, so it may be paused, killed
 * or overtaken at any point.
 *
 * @param wanted the commit of the backup to go back to, or null for the newest
 * @param replays whether to apply what was committed after that, and not go back
 * @param acceptsLoss whether to go on with commits lost or files unreadable that nobody chose
 * @param mayBeACopy whether the original may have commits of which this storage has no trace
 */
public record Restore(
    ObjectStore objects,
    @Nullable Long wanted,
    boolean replays,
    boolean acceptsLoss,
    boolean mayBeACopy) {

  /** On the cluster's own storage. */
  public Restore(ObjectStore objects, @Nullable Long wanted, boolean replays, boolean acceptsLoss) {
    this(objects, wanted, replays, acceptsLoss, false);
  }

  /** A restore that changed nothing, because it would have lost more than was asked for. */
  public static final class WouldLose extends Exception {
    private static final long serialVersionUID = 1;

    private final transient RestoreReport report;

    WouldLose(RestoreReport report) {
      super(String.join("\n", report.lines()));
      this.report = report;
    }

    public RestoreReport report() {
      return report;
    }
  }

  /** What a restore would lose if it ran now. Changes nothing. */
  public RestoreReport preview() {
    RestorePlan plan = plan();
    return plan.report(objects, plan.history().last(), plan.faultsIn(objects, true));
  }

  /** Restores in place, where no node has seen more than storage has. */
  public RestoreReport run(@Nullable Mark still) throws WouldLose {
    return run(still, _ -> 0);
  }

  /** Restores in place, on the cluster's own storage. */
  public RestoreReport run(@Nullable Mark still, ToLongFunction<CatalogImage> seen)
      throws WouldLose {
    return run(still, seen, UnaryOperator.identity());
  }

  /**
   * Restores in place.
   *
   * @param still the last mark, if the restore is to happen only as long as no other follows it
   * @param seen gives the highest commit that a state's nodes have seen. If storage is an old copy,
   *     only they know which numbers have been used.
   * @param settleIn has the last word on the state, once all checks have passed
   */
  public RestoreReport run(
      @Nullable Mark still, ToLongFunction<CatalogImage> seen, UnaryOperator<CatalogImage> settleIn)
      throws WouldLose {
    RestorePlan plan = plan();
    try (var _ = new Hold(objects, plan.commit())) {
      Mark planned = plan.history().last();
      // Reading every file prolongs the outage, and could not stop one that accepts any loss.
      RestoreReport report = plan.report(objects, planned, plan.faultsIn(objects, !acceptsLoss));
      requireAskedFor(plan, report);
      StoredImages backups = StoredImages.backups(objects);
      // The log is read after the mark, so it may show a later backup to be pinned too.
      boolean pinned =
          plan.goesBack()
              && plan.history().keeps(plan.commit())
              && (plan.commit() < planned.commit()
                  || plan.history().latest().backups().contains(plan.commit()));
      if (!plan.goesBack() && !backups.has(plan.commit())) {
        Opening.store(backups, plan.state());
      }
      // A leader deletes a backup before it lets go of its files, which takes another mark.
      Predicate<Mark> allowed =
          last ->
              last.sharesHistoryWith(planned)
                  && (still == null || last.equals(still))
                  && (pinned ? backups.has(plan.commit()) : last.equals(planned));
      List<Long> kept = plan.history().backups().stream().map(Stored::number).toList();
      UUID cluster = plan.state().cluster();
      if (cluster != null) {
        Identity.mendIn(objects, cluster);
      }
      Identity.establishIn(objects, cluster);
      long highest = seen.applyAsLong(plan.history().latest());
      RestorePlan done = plan;
      Mark ended =
          new Opening(objects, planned, beginning(done, false, settleIn), highest, kept)
              .make(planned, allowed.and(planned::equals));
      if (ended == null && allowed.test(new Witness(objects, Clock.SYSTEM).read())) {
        // A leader is at work here, so this is no old copy, and going back gives up its commits.
        // Jobs may have run while the files were read.
        done = plan.knowing(History.read(objects));
        ended =
            new Opening(objects, planned, beginning(done, true, settleIn), highest, kept)
                .make(planned, allowed);
      }
      if (ended == null) {
        throw overtaken(planned);
      }
      return report.after(ended, done);
    }
  }

  private static CatalogImage beginning(
      RestorePlan plan, boolean goesOn, UnaryOperator<CatalogImage> settleIn) {
    CatalogImage latest = plan.history().latest();
    CatalogImage state = settleIn.apply(KnownStores.carriedBack(latest, plan.withJobsCancelled()));
    return Lineage.succeeding(latest, goesOn, state, Clock.SYSTEM.wallMillis());
  }

  /** Makes a new cluster in other storage, and changes nothing that counts here. */
  public RestoreReport copyTo(ObjectStore target) throws WouldLose {
    Copy copy = new Copy(target, String.valueOf(Identity.readableIn(objects)));
    copy.requireRoom();
    RestorePlan plan = plan();
    Mark last = plan.history().last();
    try (var _ = new Hold(objects, plan.commit())) {
      RestoreReport report = plan.report(objects, last, plan.faultsIn(objects, true));
      requireAskedFor(plan, report);
      copy.make(objects, plan.withJobsCancelled(), last, report.faults());
      return report;
    }
  }

  private RestorePlan plan() {
    RestorePlan plan =
        replays
            ? RestorePlan.replaying(objects)
            : RestorePlan.goingBack(objects, wanted, StoredImages.backups(objects).list());
    return mayBeACopy ? plan.onACopy() : plan;
  }

  private void requireAskedFor(RestorePlan plan, RestoreReport report) throws WouldLose {
    // A leader may have let go of the backup before it saw the hold. Storage has then lost nothing.
    if (plan.goesBack()
        && !report.faults().isEmpty()
        && !StoredImages.backups(objects).has(plan.commit())) {
      throw overtaken(plan.history().last());
    }
    boolean loses = !report.faults().isEmpty() || (!plan.goesBack() && report.losesCommits());
    // Whoever goes back to the newest backup has not asked for the one before it.
    if ((loses || (plan.goesBack() && !plan.skipped().isEmpty())) && !acceptsLoss) {
      throw new WouldLose(report);
    }
  }

  private VarveException overtaken(Mark planned) {
    boolean same = new Witness(objects, Clock.SYSTEM).read().sharesHistoryWith(planned);
    return new VarveException(
        ErrorCode.CONFLICT,
        (same
                ? "A cluster is running on this object storage, and no longer keeps that state."
                : "Another restore ran at the same time.")
            + " This one changed nothing.");
  }
}
