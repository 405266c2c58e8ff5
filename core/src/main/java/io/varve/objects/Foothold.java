package io.varve.objects;

import io.varve.base.Durable;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One process's own folder inside a storage directory, where its uploads begin. Whatever else comes
 * to lie at the directory's path lacks it: a bare mount point, an older copy under the mount, or a
 * folder that another process has made there. An upload is renamed out of it, so none can end up in
 * such a place.
 */
final class Foothold {
  static final String UPLOADS = ".uploads";

  /** A file that only the right directory holds with these contents. */
  private record Proof(Path file, byte[] contents) {
    boolean holds() {
      try {
        return Arrays.equals(Files.readAllBytes(file), contents);
      } catch (IOException _) {
        return false;
      }
    }
  }

  private final Path root;
  private volatile @Nullable Path folder;
  private volatile @Nullable Proof proof;

  Foothold(Path root) {
    this.root = root;
  }

  /** Takes the directory, and makes it if need be. */
  synchronized void create() throws IOException {
    Files.createDirectories(root);
    folder = make();
  }

  /** Takes the directory that holds a file. */
  synchronized void adopt(Path file) throws IOException {
    proof = new Proof(file, Files.readAllBytes(file));
    try {
      folder();
    } catch (IOException _) {
      // A full or read-only disk can still be read, and each upload tries again.
    }
  }

  /** Whether what is missing from the directory at our path is missing from the storage. */
  boolean isOwn() {
    Path own = folder;
    Proof shown = proof;
    if (own == null && shown == null) {
      return Files.isDirectory(root);
    }
    return (own != null && Files.isDirectory(own)) || (shown != null && shown.holds());
  }

  void requireOwn() throws IOException {
    if (!isOwn()) {
      throw notOwn();
    }
  }

  /** Where to begin an upload. */
  Path folder() throws IOException {
    Path own = folder;
    return own != null && Files.isDirectory(own) ? own : regain();
  }

  private synchronized Path regain() throws IOException {
    Path own = folder;
    if (own != null && Files.isDirectory(own)) {
      return own;
    }
    Proof shown = proof;
    if (shown != null && shown.holds()) {
      Path made = make();
      if (shown.holds()) {
        folder = made;
        return made;
      }
    }
    throw notOwn();
  }

  private Path make() throws IOException {
    Path made = root.resolve(UPLOADS).resolve(UUID.randomUUID().toString());
    makeWithinRoot(made);
    made.toFile().deleteOnExit();
    Durable.sync(root.resolve(UPLOADS));
    Durable.sync(root);
    return made;
  }

  /** Makes a folder and its parents, but never the directory itself, which may be away. */
  void makeWithinRoot(Path wanted) throws IOException {
    Path next = root;
    for (Path name : root.relativize(wanted)) {
      next = next.resolve(name);
      try {
        if (!Files.isDirectory(next)) {
          Files.createDirectory(next);
        }
      } catch (FileAlreadyExistsException _) {
        // Another upload has made it.
      }
    }
  }

  private IOException notOwn() {
    return new IOException(
        root
            + " is not the folder that this node joined. Check that the share is mounted, and if the storage was replaced, restart the node");
  }
}
