package io.varve.meta.recovery;

import io.varve.objects.ObjectStore.ObjectInfo;
import io.varve.timeline.CatalogImage;
import io.varve.timeline.Positions;
import io.varve.timeline.TableView;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * What going back to a backup loses.
 *
 * @param lastCommit the last one that was acknowledged before the restore
 * @param skipped why each newer backup could not be used
 * @param unnamed the uploads that the backup knows nothing of
 * @param faults the backup's segments that object storage lacks
 */
public record RestoreReport(
    CatalogImage backup,
    Instant taken,
    long lastCommit,
    List<String> skipped,
    List<ObjectInfo> unnamed,
    List<Verify.Fault> faults) {

  /** The report as an operator reads it. */
  public List<String> lines() {
    long commit = backup.timeline().commit();
    List<String> lines = new ArrayList<>();
    skipped.forEach(why -> lines.add("Skipped a newer backup: " + why));
    lines.add("Backup: commit %d, stored at %s".formatted(commit, taken));
    lines.add(
        lastCommit <= commit
            ? "Lost: no commit that object storage has a record of"
            : "Lost: commits %d to %d, with any append, replace or table change among them"
                .formatted(commit + 1, lastCommit));
    lines.add(
        "Uploads that the backup does not name, and that will be deleted: %d, with %d bytes"
            .formatted(unnamed.size(), unnamed.stream().mapToLong(ObjectInfo::size).sum()));
    backup.timeline().tables().forEach(table -> describe(table, lines));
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
    Positions positions = backup.positions(table.name());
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
