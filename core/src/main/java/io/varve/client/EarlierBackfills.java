package io.varve.client;

import static java.util.stream.Collectors.toSet;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;

/**
 * What this user's earlier backfills of the same files left in an interval.
 *
 * @param recordOf names a record in the folder after the cluster, the table, the interval and one
 *     more subject
 */
record EarlierBackfills(Path folder, Function<Object, Path> recordOf, long tableId, Given files) {
  /** Of up to this many files, all orders are tried within a second. */
  private static final int MAX_REORDERED = 8;

  /**
   * The files of a backfill.
   *
   * @param bytes a digest of theirs, whatever their order
   * @param values the {@link RowsSum} of their rows
   */
  record Given(List<Path> paths, long size, String bytes, long rows, long values) {
    /**
     * Files are the same if any of these is. Bytes outlast a change of the table, values outlast
     * being saved again, and paths outlast a new compression after a change of the table.
     */
    private List<String> names() {
      return List.of(
          bytes, rows + " " + values, rows + " " + size + " " + paths.stream().sorted().toList());
    }
  }

  OptionalLong rowsLeft() {
    for (String name : files.names()) {
      try (SentLog done = SentLog.open(recordOf.apply(name))) {
        if (Long.toString(tableId).equals(done.title())) {
          return OptionalLong.of(done.batches() == 0 ? files.rows : Long.parseLong(done.line(0)));
        }
      }
    }
    return wereNotedByOrder() ? OptionalLong.of(files.rows) : OptionalLong.empty();
  }

  /**
   * Releases up to 0.4.0 named a record after the paths in the order given. If those are too many
   * to try, a record with just their rows and size is taken for theirs.
   */
  private boolean wereNotedByOrder() {
    String title = titleByOrder();
    Set<Path> alike =
        Disk.list(folder).stream()
            .filter(record -> record.toString().endsWith(".done"))
            .filter(record -> SentLog.titleOf(record).filter(title::equals).isPresent())
            .collect(toSet());
    return !alike.isEmpty()
        && (files.paths.size() > MAX_REORDERED
            || anyOrderNames(alike, new ArrayList<>(files.paths), 0));
  }

  private String titleByOrder() {
    return tableId + " " + files.rows + " " + files.size;
  }

  private boolean anyOrderNames(Set<Path> records, List<Path> paths, int fixed) {
    if (fixed == paths.size()) {
      return records.contains(recordOf.apply(paths));
    }
    for (int next = fixed; next < paths.size(); next++) {
      Collections.swap(paths, fixed, next);
      if (anyOrderNames(records, paths, fixed + 1)) {
        return true;
      }
      Collections.swap(paths, fixed, next);
    }
    return false;
  }

  void note(long storedRows) {
    for (String name : files.names()) {
      try (SentLog done = SentLog.open(recordOf.apply(name))) {
        done.restart(Long.toString(tableId));
        var _ = done.admit(0, Long.toString(storedRows));
        done.sync();
      }
    }
    // The command of release 0.4.0 may be run after this one.
    try (SentLog done = SentLog.open(recordOf.apply(files.paths))) {
      done.restart(titleByOrder());
      done.sync();
    }
  }
}
