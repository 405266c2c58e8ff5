package io.varve.meta.recovery;

import io.varve.cluster.metadata.StoredImages.Stored;
import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.timeline.Positions;
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.CatalogImage;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * What a restore loses.
 *
 * @param state the backup, and what could be replayed onto it
 * @param lastCommit the last one that was acknowledged before the restore
 * @param skipped why each newer backup could not be used
 * @param unnamed the uploads that the backup knows nothing of
 * @param faults the backup's segments that object storage lacks
 */
public record RestoreReport(
    CatalogImage state,
    Stored backup,
    long lastCommit,
    List<String> skipped,
    List<ObjectInfo> unnamed,
    List<Verify.Fault> faults) {

  /** The report as an operator reads it. */
  public List<String> lines() {
    long commit = state.timeline().commit();
    List<String> lines = new ArrayList<>();
    skipped.forEach(why -> lines.add("Skipped a newer backup: " + why));
    lines.add("Backup: commit %d, stored at %s".formatted(backup.number(), backup.taken()));
    if (commit > backup.number()) {
      lines.add("Replayed: commits %d to %d".formatted(backup.number() + 1, commit));
    }
    lines.add(
        lastCommit <= commit
            ? "Lost: no commit that object storage has a record of"
            : "Lost: commits %d to %d, with any append, replace or table change among them"
                .formatted(commit + 1, lastCommit));
    lines.add(
        "Uploads that this state does not name, and that will be deleted: %d, with %d bytes"
            .formatted(unnamed.size(), unnamed.stream().mapToLong(ObjectInfo::size).sum()));
    state.timeline().tables().forEach(table -> describe(table, lines));
    faults.forEach(fault -> lines.add("Unreadable: " + fault));
    return lines;
  }

  private void describe(TableView table, List<String> lines) {
    long rows =
        table.buckets().stream()
            .flatMap(bucket -> bucket.committed().stream())
            .mapToLong(entry -> entry.stored().summary().rows())
            .sum();
    lines.add("Table %s: %d rows".formatted(table.name(), rows));
    Positions positions = state.positions(table.name());
    new TreeMap<>(positions.streams())
        .forEach((name, offsets) ->
            lines.add(
                "  stream %s reads again by itself from %s"
                    .formatted(name, new TreeMap<>(offsets))));
    new TreeMap<>(positions.producers())
        .forEach((name, seq) ->
            lines.add("  producer %s must send again from seq %d".formatted(name, seq)));
  }
}
