package io.varve.timeline;

import org.jspecify.annotations.Nullable;

/**
 * Names the objects that commits may refer to. A name carries its uploader's session and a number,
 * so that the catalog can promise that no commit will ever name an orphan before it is deleted.
 */
public final class ObjectKeys {
  /** Every upload lies under this prefix, and nothing else does. */
  public static final String PREFIX = "data/";

  private ObjectKeys() {}

  /** An upload's session, and its number within that session. */
  public record Upload(long session, long number) {}

  /**
   * The name for an upload. A process draws the numbers for its session from one rising counter,
   * just before each upload, and commits or stages the object within ten minutes.
   */
  public static String of(long session, long number) {
    return PREFIX + session + "-" + number;
  }

  /** The session that made an upload, or 0 for a name that {@link #of} did not make. */
  public static long sessionOf(String key) {
    Upload upload = parse(key);
    return upload == null ? 0 : upload.session();
  }

  /** Null for a name that {@link #of} did not make. */
  public static @Nullable Upload parse(String key) {
    int dash = key.indexOf('-');
    if (!key.startsWith(PREFIX) || dash < 0) {
      return null;
    }
    try {
      Upload upload =
          new Upload(
              Long.parseLong(key, PREFIX.length(), dash, 10),
              Long.parseLong(key, dash + 1, key.length(), 10));
      // Another spelling of the same numbers is another object.
      return of(upload.session(), upload.number()).equals(key) ? upload : null;
    } catch (NumberFormatException _) {
      return null;
    }
  }
}
