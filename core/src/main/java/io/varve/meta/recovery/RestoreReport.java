package io.varve.meta.recovery;

import io.varve.cluster.metadata.StoredImages.Stored;
import io.varve.meta.Verify;
import io.varve.meta.log.Mark;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Positions;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.CatalogImage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a restore loses.
 *
 * @param state the start, and what was replayed onto it
 * @param latest as far as the history that ends could be read
 * @param last the witness's last mark before the restore
 * @param backups those that can be gone back to, oldest first
 * @param skipped why each later start could not be used
 * @param unnamed the uploads that the state knows nothing of
 * @param faults the state's files that object storage lacks
 * @param cancelled the state's unfinished jobs that do not run again
 */
public record RestoreReport(
    CatalogImage state,
    History.Start start,
    CatalogImage latest,
    Mark last,
    List<Stored> backups,
    List<String> skipped,
    List<ObjectInfo> unnamed,
    List<Verify.Fault> faults,
    List<Long> cancelled) {

  RestoreReport after(Mark ended, RestorePlan done) {
    CatalogImage lost = done.history().latest();
    return new RestoreReport(
        state, start, lost, ended, backups, skipped, unnamed, faults, done.jobsToCancel());
  }

  boolean losesCommits() {
    return last.kind() == Mark.Kind.UNREADABLE || last.commit() > state.timeline().commit();
  }

  /** The report as an operator reads it. */
  public List<String> lines() {
    long commit = state.timeline().commit();
    List<String> lines = new ArrayList<>();
    skipped.forEach(why -> lines.add("Skipped a newer backup: " + why));
    lines.add(start.what());
    if (commit > start.commit()) {
      lines.add("Replayed: commits %d to %d".formatted(start.commit() + 1, commit));
    }
    if (last.commit() > commit) {
      lines.add(
          "Lost: commits %d to %d, with any append, replace or table change among them"
              .formatted(commit + 1, last.commit()));
    }
    if (last.kind() == Mark.Kind.UNREADABLE) {
      lines.add(
          "Lost: any commit after %d, since the last object in meta/witness/ is damaged"
              .formatted(last.commit()));
    }
    if (!losesCommits()) {
      lines.add("Lost: no commit that object storage has a record of");
    }
    lines.add(
        "Uploads that this state does not name, and that will be deleted: %d, with %d bytes"
            .formatted(unnamed.size(), unnamed.stream().mapToLong(ObjectInfo::size).sum()));
    lines.addAll(linesOf(state, latest, cancelled, faults));
    return lines;
  }

  /** What a cluster begins with, and what its streams, producers and jobs do next. */
  static List<String> linesOf(
      CatalogImage state, CatalogImage latest, List<Long> cancelled, List<Verify.Fault> faults) {
    List<String> lines = new ArrayList<>();
    state.timeline().tables().forEach(table -> describe(state, latest, table, cancelled, lines));
    faults.forEach(fault -> lines.add("Unreadable: " + fault));
    return lines;
  }

  private static void describe(
      CatalogImage state,
      CatalogImage latest,
      TableView table,
      List<Long> cancelled,
      List<String> lines) {
    long rows =
        table.buckets().stream()
            .flatMap(bucket -> bucket.committed().stream())
            .mapToLong(entry -> entry.stored().summary().rows())
            .sum();
    lines.add("Table %s: %d rows".formatted(table.name(), rows));
    Positions positions = state.positions(table.name());
    new TreeMap<>(positions.streams())
        .forEach((name, offsets) -> {
          StreamView stream = table.stream(name);
          if (stream == null || !stream.held()) {
            lines.add(
                "  stream %s reads again by itself from %s"
                    .formatted(name, new TreeMap<>(offsets)));
          }
        });
    for (StreamView stream : table.streams()) {
      if (stream.held()) {
        lines.add(
            "  stream %s waits. Repeat any lost change to its table, and then POST to /v1/tables/%s/streams/%1$s/reset"
                .formatted(stream.name(), table.name()));
      }
    }
    Map<String, Long> producers = new TreeMap<>(positions.producers());
    latest.timeline().tables().stream()
        .filter(later -> later.id() == table.id())
        .flatMap(later -> latest.positions(later.name()).producers().keySet().stream())
        .forEach(name -> producers.putIfAbsent(name, 0L));
    producers.forEach(
        (name, seq) -> lines.add("  producer %s must send again from seq %d".formatted(name, seq)));
    for (Job job : state.timeline().jobs()) {
      if (!job.finished() && job.spec().table().equals(table.name())) {
        lines.add(
            "  job %d (%s) %s".formatted(job.id(), job.spec().kind(), fateOf(job, cancelled)));
      }
    }
  }

  private static String fateOf(Job job, List<Long> cancelled) {
    if (cancelled.contains(job.id())) {
      return "is cancelled, since it or a job before it has run or failed since, or may have. Submit it again if you want it";
    }
    if (job.spec().kind() == JobSpec.Kind.EXPORT || job.spec().replace() != 0) {
      return "fails, and must be submitted again";
    }
    return "runs again by itself, so do not submit it again";
  }
}
