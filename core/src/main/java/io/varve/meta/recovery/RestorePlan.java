package io.varve.meta.recovery;

import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.metadata.StoredImages.Stored;
import io.varve.meta.Verify;
import io.varve.meta.log.Mark;
import io.varve.meta.recovery.History.Start;
import io.varve.objects.ObjectStore;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.timeline.Condemned;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.NeededFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state that a restore is to begin with.
 *
 * @param goesBack whether the operator has asked to drop what came after a backup
 * @param skipped why each later start could not be used
 * @param mayLag whether the history may have gone on elsewhere, though its log is whole
 */
record RestorePlan(
    History history,
    boolean goesBack,
    Start start,
    CatalogImage state,
    List<String> skipped,
    boolean mayLag) {

  /** As much of the current history as storage has. */
  static RestorePlan replaying(ObjectStore objects) {
    History history = History.read(objects);
    RestorePlan plan =
        new RestorePlan(
            history, false, history.start(), history.latest(), history.skipped(), false);
    // A state short of the last may name files that are gone, and its backup is then the better.
    return history.isWhole()
            || !history.keeps(history.start().commit())
            || plan.faultsIn(objects, false).isEmpty()
        ? plan
        : new RestorePlan(
            history, false, history.start(), history.start().image(), history.skipped(), false);
  }

  /**
   * @param wanted the commit of a backup, or null for the newest that can be read
   */
  static RestorePlan goingBack(ObjectStore objects, @Nullable Long wanted, List<Stored> stored) {
    History history = History.read(objects);
    List<Stored> choices =
        wanted == null
            ? history.backups().reversed()
            : stored.stream().filter(each -> each.number() == wanted).toList();
    List<String> skipped = new ArrayList<>();
    Start backup = History.firstOf(objects, choices, skipped);
    // A leader that takes backups deletes older ones.
    if (wanted == null && !skipped.isEmpty()) {
      List<Stored> now = StoredImages.backups(objects).list();
      if (!now.equals(stored)) {
        return goingBack(objects, null, now);
      }
    }
    if (backup == null) {
      List<Long> kept = history.backups().reversed().stream().map(Stored::number).toList();
      throw History.noBackup(
          wanted == null ? "" : " of commit %d. It has those of %s".formatted(wanted, kept),
          skipped);
    }
    return new RestorePlan(history, true, backup, backup.image(), skipped, false);
  }

  /** The same plan, once more is known of the history that it ends. */
  RestorePlan knowing(History later) {
    return new RestorePlan(later, goesBack, start, state, skipped, mayLag);
  }

  RestorePlan onACopy() {
    return new RestorePlan(history, goesBack, start, state, skipped, true);
  }

  List<Long> jobsToCancel() {
    UnfinishedJobs jobs = new UnfinishedJobs(state.timeline());
    List<Long> known = jobs.toCancel(history.latest().timeline(), goesBack);
    return history.isWhole() && !mayLag
        ? known
        : Stream.concat(known.stream(), jobs.toCancelBlindly().stream()).distinct().toList();
  }

  CatalogImage withJobsCancelled() {
    return state.cancelling(jobsToCancel());
  }

  long commit() {
    return state.timeline().commit();
  }

  /**
   * The files of the state that the source lacks or has damaged, or that its leader may be
   * deleting.
   */
  List<Verify.Fault> faultsIn(ObjectStore source, boolean readContents) {
    Set<String> condemned =
        history.latest().condemned(Integer.MAX_VALUE).stream()
            .map(Condemned::key)
            .collect(Collectors.toSet());
    List<NeededFile> needed =
        NeededFile.in(state).stream().filter(each -> !each.derived()).toList();
    return new Verify(source, readContents).faultsOf(needed, condemned);
  }

  RestoreReport report(ObjectStore source, Mark last, List<Verify.Fault> faults) {
    List<ObjectInfo> unnamed =
        source.list(ObjectKeys.PREFIX).stream().filter(o -> state.unaccounted(o.key())).toList();
    return new RestoreReport(
        state,
        start,
        history.latest(),
        last,
        history.backups(),
        skipped,
        unnamed,
        faults,
        jobsToCancel());
  }
}
