package io.varve.meta.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** A replica's folder: one log for the current incarnation, and the last one that was given up. */
record LogFolders(Path root) {
  private static final String PREFIX = "log-";
  private static final String SET_ASIDE = "set-aside";

  Path of(long incarnation) {
    return root.resolve(PREFIX + incarnation);
  }

  /** The incarnations that have a log here. */
  long[] incarnations() throws IOException {
    try (Stream<Path> folders = Files.list(Files.createDirectories(root))) {
      return folders
          .map(folder -> String.valueOf(folder.getFileName()))
          .filter(name -> name.matches(PREFIX + "[0-9]{1,18}"))
          .mapToLong(name -> Long.parseLong(name.substring(PREFIX.length())))
          .toArray();
    }
  }

  /**
   * On a full disk Ratis leaves its record of the term and vote empty, and then refuses the whole
   * folder. Forgetting a vote is safe here, since the witness lets only one replica claim a term.
   */
  void mendEmptyVote(long incarnation, long claimedTerm) throws IOException {
    if (!Files.isDirectory(of(incarnation))) {
      return;
    }
    try (Stream<Path> found =
        Files.find(
            of(incarnation), 3, (file, is) -> file.endsWith("raft-meta") && is.size() == 0)) {
      for (Path record : found.toList()) {
        Files.writeString(record, "term=" + claimedTerm + "\nvotedFor=\n", StandardOpenOption.SYNC);
      }
    }
  }

  /** Moves a log out of the way, in place of the one that was moved there before. */
  Path setAside(long incarnation) throws IOException {
    deleteSetAside();
    return Files.move(of(incarnation), root.resolve(SET_ASIDE));
  }

  void deleteSetAside() throws IOException {
    FileUtils.deleteFully(root.resolve(SET_ASIDE));
  }
}
