package io.varve.client;

import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;

/**
 * What this user's earlier backfills of the same files left in an interval. Files are the same if
 * they have the same bytes, under any paths and in any order. They also are if they have the same
 * paths, rows and size, as when they were compressed again.
 */
record EarlierBackfills(Path byBytes, String tableId, Path byPaths, String sizes) {
  /**
   * @param rows those of the files, which is all that releases up to 0.4.0 noted
   */
  OptionalLong rowsLeft(long rows) {
    for (Path record : List.of(byBytes, byPaths)) {
      try (SentLog done = SentLog.open(record)) {
        if (titleOf(record).equals(done.title())) {
          return OptionalLong.of(done.batches() == 0 ? rows : Long.parseLong(done.line(0)));
        }
      }
    }
    return OptionalLong.empty();
  }

  void note(long storedRows) {
    for (Path record : List.of(byBytes, byPaths)) {
      try (SentLog done = SentLog.open(record)) {
        done.restart(titleOf(record));
        var _ = done.admit(0, Long.toString(storedRows));
        done.sync();
      }
    }
  }

  private String titleOf(Path record) {
    return record.equals(byBytes) ? tableId : tableId + " " + sizes;
  }
}
