package io.varve.input;

import io.varve.base.VarveException;
import io.varve.input.DataFiles.Exported;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Knows the exports of tokens that may not write, by their files' names. Such a token can export to
 * any empty folder, so its files must never add rows to a backfill.
 */
public final class ReadersFiles {
  /** Begins the id of such an export. */
  public static final String BY_A_READER = "r";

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
    Exported part = Exported.of(published(path));
    return part != null && part.export().startsWith(BY_A_READER);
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
