package io.varve.timeline;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names the objects that commits may refer to. A name carries its uploader's session and a number,
 * so that the catalog can promise that no commit will ever name an orphan before it is deleted.
 */
public final class ObjectKeys {
  /** Every upload lies under this prefix, and nothing else does. */
  public static final String PREFIX = "data/";

  /**
   * A session's first number. Names from here on start with a hash, since S3 limits the rate of
   * requests for each range of names. Releases up to 0.3.0 counted from 1, and had none.
   */
  public static final long FIRST_NUMBER = 1_000_000_000_000L;

  /** Every upload's name starts with exactly one of these. */
  public static final List<String> SLICES =
      Stream.concat(
              IntStream.range(0, 256).mapToObj(hash -> HexFormat.of().toHexDigits((byte) hash)),
              IntStream.range(0, 10).mapToObj(session -> session + "-"))
          .map(PREFIX::concat)
          .toList();

  private ObjectKeys() {}

  /** An upload's session, and its number within that session. */
  public record Upload(long session, long number) {}

  /**
   * The name for an upload. A process draws the numbers for its session from one rising counter,
   * just before each upload, and commits or stages the object within ten minutes.
   */
  public static String of(long session, long number) {
    String name = session + "-" + number;
    if (number < FIRST_NUMBER) {
      return PREFIX + name;
    }
    byte hash = (byte) HashCommon.murmurHash3(name.hashCode());
    return PREFIX + HexFormat.of().toHexDigits(hash) + "_" + name;
  }

  /** The session that made an upload, or 0 for a name that {@link #of} did not make. */
  public static long sessionOf(String key) {
    Upload upload = parse(key);
    return upload == null ? 0 : upload.session();
  }

  /** Null for a name that {@link #of} did not make. */
  public static @Nullable Upload parse(String key) {
    int start = Math.max(PREFIX.length(), key.indexOf('_') + 1);
    int dash = key.indexOf('-', start);
    if (!key.startsWith(PREFIX) || dash < 0) {
      return null;
    }
    try {
      Upload upload =
          new Upload(
              Long.parseLong(key, start, dash, 10),
              Long.parseLong(key, dash + 1, key.length(), 10));
      // Another spelling of the same numbers is another object.
      return of(upload.session(), upload.number()).equals(key) ? upload : null;
    } catch (NumberFormatException _) {
      return null;
    }
  }
}
