package io.varve.objects;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * What lies under one URI of the {@link Lake}. Its methods block, and any thread may call them. A
 * failure that may pass is {@code UNAVAILABLE}.
 */
public interface LakeFolder {
  /**
   * One version of a file.
   *
   * @param name its path below the URI, which is empty if the URI names the file itself
   */
  record Version(String name, long size, String tag) {}

  /**
   * A file that is stored, and that no reader sees yet.
   *
   * @param receipt what publishing it takes, which only its writer gets
   */
  record Draft(String name, String id, String receipt) {}

  /** A folder of this machine that a user has named to a command, with no link in its path. */
  static LakeFolder local(Path real) {
    return new DirectoryLakeFolder(real.toString(), real, real.toString(), real);
  }

  String uri();

  default String uriOf(String name) {
    return name.isEmpty() ? uri() : uri() + "/" + name;
  }

  /** A file's whole path as its folders are named, without the escapes that a URI adds. */
  default String pathOf(String name) {
    return uriOf(name);
  }

  /** Its URI once the links inside its location are followed. */
  default String target() {
    return uri();
  }

  /** Up to so many files, at any depth, in the order of their names. */
  List<Version> list(int most);

  /** Whether any file's path below this folder begins so. */
  default boolean hasPathStartingWith(String start) {
    return list(Integer.MAX_VALUE).stream().anyMatch(file -> file.name().startsWith(start));
  }

  /** Some bytes of a file, or {@code CONFLICT} if it is no longer that version. */
  byte[] read(Version file, long offset, int length);

  Draft draft(String name, byte[] contents);

  /** Those of any writer. */
  List<Draft> drafts();

  /** Gives a draft its name, in one step. It fails if the draft was discarded. */
  void publish(Draft draft);

  /** The draft may be gone already. */
  void discard(Draft draft);

  void delete(String name);

  /** Asks before each try, since the name may be another file's by the time of a later one. */
  default void deleteIf(String name, BooleanSupplier stillWanted) {
    if (stillWanted.getAsBoolean()) {
      delete(name);
    }
  }

  default VarveException changed(Version file) {
    return new VarveException(
        ErrorCode.CONFLICT,
        uriOf(file.name()) + ": it was changed or deleted after the job was submitted");
  }
}
