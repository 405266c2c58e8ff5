package io.varve.meta.recovery;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.metadata.StoredImages.Stored;
import io.varve.cluster.node.Identity;
import io.varve.meta.Beginnings;
import io.varve.meta.log.Mark;
import io.varve.objects.ObjectStore;
import io.varve.timeline.FileRef;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.NeededFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Everything that a query, an undo, a snapshot, a replay or a restore may read.
 *
 * @param timeline the newest that was checked
 * @param problems what is wrong with the objects of metadata itself
 */
public record Inspection(
    Timeline timeline, List<NeededFile> files, List<Stored> backups, Set<String> problems) {

  /** Reads the history and each of its backups. */
  public static Inspection of(ObjectStore objects, Timeline timeline) {
    List<NeededFile> files = new ArrayList<>();
    Set<FileRef> seen = new HashSet<>();
    Consumer<NeededFile> add =
        each -> {
          if (seen.add(each.file())) {
            files.add(each);
          }
        };
    NeededFile.in(timeline).forEach(add);
    List<Stored> backups = new ArrayList<>();
    Set<String> problems = new LinkedHashSet<>();
    List<Timeline> known = new ArrayList<>(List.of(timeline));
    note(
        problems,
        () -> {
          History history = History.read(objects);
          problems.addAll(history.skipped());
          if (!history.isWhole()) {
            problems.add(gapIn(history));
          } else if (history.last().commit() < timeline.commit()) {
            problems.add(
                "meta/witness/ ends at commit %d, but the cluster has acknowledged %d"
                    .formatted(history.last().commit(), timeline.commit()));
          }
          known.add(history.latest().timeline());
          NeededFile.in(history.latest()).forEach(add);
          NeededFile.byLocksIn(history.latest()).forEach(add);
          backups.addAll(history.backups());
          UUID cluster = history.latest().cluster();
          if (cluster != null && !cluster.equals(Identity.readableIn(objects))) {
            problems.add("meta/cluster-id should hold " + cluster);
          }
          new Beginnings(objects).check(history.last());
        });
    for (Stored backup : backups) {
      Set<String> own = new LinkedHashSet<>();
      note(
          own,
          () ->
              NeededFile.in(History.readBackup(objects, backup).image())
                  .forEach(
                      file -> add.accept(file.within("the backup of commit " + backup.number()))));
      if (!own.isEmpty() && StoredImages.backups(objects).has(backup.number())) {
        problems.addAll(own);
      }
    }
    return new Inspection(
        Collections.max(known, Comparator.comparingLong(Timeline::commit)),
        files,
        backups,
        problems);
  }

  private static String gapIn(History history) {
    return history.last().kind() == Mark.Kind.UNREADABLE
        ? "The last object in meta/witness/ is damaged"
        : "The log in object storage leads to commit %d, and not on to %d. A new backup ends that"
            .formatted(history.latest().timeline().commit(), history.last().commit());
  }

  private static void note(Set<String> problems, Runnable check) {
    try {
      check.run();
    } catch (VarveException e) {
      if (e.code() == ErrorCode.UNAVAILABLE) {
        throw e; // An outage says nothing about the object.
      }
      problems.add(e.getMessage());
    }
  }
}
