package io.varve.input;

import io.varve.base.VarveException;
import io.varve.input.DataFiles.Exported;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Knows the exports of tokens that may not write, by their files' names. Such a token can export to
 * any empty folder, so its files must neither add rows to a backfill nor stop it.
 */
public final class ReadersFiles {
  /** Begins the id of such an export. */
  public static final String BY_A_READER = "r";

  /** Begins that of a tenant's, except up to release 0.4.0. */
  public static final String BY_A_TENANT = BY_A_READER + "t";

  /** A directory lists the drafts in its subfolders as files. */
  private static final Pattern DRAFT =
      Pattern.compile("(?<![^/])\\.([^/]+)\\.[-0-9a-f]+\\.draft\\z");

  private final Set<String> markers = new HashSet<>();

  /** Markers are a reader's where only readers have exported. */
  ReadersFiles(Collection<String> paths) {
    Set<String> ofReaders = new HashSet<>();
    Set<String> ofWriters = new HashSet<>();
    for (String path : paths) {
      Exported part = Exported.of(published(path));
      if (part != null) {
        (isPart(path) ? ofReaders : ofWriters).add(part.folder());
      }
    }
    ofReaders.removeAll(ofWriters);
    for (String folder : ofReaders) {
      markers.add(folder + DataFiles.MANIFEST);
      markers.add(folder + DataFiles.SUCCESS);
    }
  }

  boolean includes(String path) {
    return isPart(path) || markers.contains(published(path));
  }

  private static String published(String path) {
    return DRAFT.matcher(path).replaceFirst("$1");
  }

  static boolean isPart(String path) {
    return isBy(BY_A_READER, path);
  }

  /** A tenant sees only some rows, but a read token's export may be meant to go back. */
  static @Nullable String firstOfAReadToken(Collection<String> paths) {
    return paths.stream()
        .filter(path -> isPart(path) && !isBy(BY_A_TENANT, path))
        .findFirst()
        .orElse(null);
  }

  private static boolean isBy(String start, String path) {
    Exported part = Exported.of(published(path));
    return part != null && part.export().startsWith(start);
  }

  /** For a file that is named by itself, or that is all there is. */
  public static void requireOther(String path) {
    if (isPart(path)) {
      throw VarveException.badInput(
          path
              + " was exported with a token that may not write, so its rows may be invented. Export them with a write token or, if you trust them, copy the files under other names");
    }
  }
}
