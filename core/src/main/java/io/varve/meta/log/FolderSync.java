package io.varve.meta.log;

import io.varve.base.Durable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Ratis syncs its log's files, but not their names, which a power cut could therefore take. It
 * makes and renames them unannounced, so this compares the names before an entry counts.
 */
final class FolderSync {
  private final Path root;
  private final Path folder;
  private Set<String> synced = Set.of();

  /**
   * @param root the replica's folder, which holds the other at some depth
   */
  FolderSync(Path root, Path folder) {
    this.root = root;
    this.folder = folder;
  }

  /** Makes sure that each file which the folder has now would still be there. */
  synchronized void syncIfChanged() throws IOException {
    String[] listed = folder.toFile().list();
    if (listed == null) {
      throw new IOException("Cannot list " + folder);
    }
    Set<String> names = Set.copyOf(List.of(listed));
    if (!names.equals(synced)) {
      Durable.sync(folder);
      for (Path made = folder; synced.isEmpty() && !made.equals(root); ) {
        made = Objects.requireNonNull(made.getParent());
        Durable.sync(made);
      }
      synced = names;
    }
  }
}
