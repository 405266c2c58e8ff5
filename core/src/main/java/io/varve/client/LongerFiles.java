package io.varve.client;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Leads from a short file to the marks of those that begin with its lines. A mark for each line
 * would cost a commit each, so the user's disk has the lines' digests. Only a table can say whether
 * it was given such a file.
 */
final class LongerFiles {
  private LongerFiles() {}

  static void note(FirstLines lines) {
    if (!lines.digests().isEmpty()) {
      Path folder = folderOf(lines);
      Path record = folder.resolve(Disk.digestOf(lines.digests().getLast()));
      Disk.change(folder, () -> Files.createDirectories(folder));
      Disk.change(record, () -> Files.write(record, lines.digests()));
    }
  }

  /** Whether the table has rows, and was given a file that begins with all these lines. */
  static boolean anyBeginsWith(FirstLines lines, FirstRows.Table table) {
    if (lines.digests().isEmpty() || !Files.exists(folderOf(lines))) {
      return false;
    }
    for (Path record : Disk.list(folderOf(lines))) {
      List<String> longer = Disk.at(record, () -> Files.readAllLines(record));
      if (longer.contains(lines.digests().getLast()) && table.isMarked(longer.getLast())) {
        return table.hasRowWith(Map.of());
      }
    }
    return false;
  }

  private static Path folderOf(FirstLines lines) {
    return Disk.stateFile("lines", lines.opening());
  }
}
