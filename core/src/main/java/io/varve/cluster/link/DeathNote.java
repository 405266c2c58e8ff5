package io.varve.cluster.link;

import io.varve.base.NoteFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Tells a node's next run what was suspect when its heap ran out. No Java code runs at that moment,
 * so the node keeps a note up to date, and the JVM only puts a mark beside it. A kill leaves none.
 */
public final class DeathNote {
  private static final String NOTE = "suspects";
  private static final String MARK = "out-of-memory";

  private final Path folder;
  private final NoteFile note;

  DeathNote(Path folder) {
    this.folder = folder;
    note = new NoteFile(folder.resolve(NOTE));
  }

  /** The JVM gives the command to a shell, after splitting it at ";" and replacing "%p". */
  public static String jvmOption(Path folder) {
    String quoted =
        folder
            .resolve(MARK)
            .toString()
            .replace("'", "'\\''")
            .replace("%", "%''")
            .replace(";", "'$(printf '\\073')'");
    return "-XX:OnOutOfMemoryError=: >'" + quoted + "'";
  }

  /** Whether the last run ran out of memory. */
  public static boolean isMarked(Path folder) {
    return Files.exists(folder.resolve(MARK));
  }

  /** The last run's suspects if it ran out of memory, and else none. It forgets them. */
  List<String> take() {
    List<String> names = folder.resolve(MARK).toFile().delete() ? note.read() : List.of();
    var _ = folder.resolve(NOTE).toFile().delete();
    return names;
  }

  void write(List<String> names) {
    note.write(names);
  }
}
