package io.varve.cluster;

import io.varve.query.exec.read.RollupNeed;
import io.varve.schema.Slots;
import org.jspecify.annotations.Nullable;

/**
 * How the requests of one query share a segment with rows of several slots. As a rule each takes
 * its own slots' rows.
 *
 * <p>A rollup without the table's key cannot tell those apart. So if such a rollup would answer,
 * one request takes the whole segment.
 */
public final class FileShares {
  private FileShares() {}

  /** Whether a query's requests take whole segments. */
  public static boolean areWhole(@Nullable RollupNeed need, int keyColumn) {
    return keyColumn > 0
        && need != null
        && !need.sought().contains(keyColumn)
        && !need.others().contains(keyColumn);
  }

  /**
   * The slots for which such requests read an origin. Stores hold only their own rows of a {@code
   * fresh} one, so all its slots take part.
   *
   * @param preferred slots whose stores have other work in the query anyway
   */
  public static long readersOf(long origin, long slots, boolean fresh, long preferred) {
    return fresh
        ? slots
        : Slots.oneOf((slots & preferred) == 0 ? slots : slots & preferred, origin);
  }
}
