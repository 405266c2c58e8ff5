package io.varve.query.exec.kernel;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Strings that outlive their batch, such as group keys. They get ids of their own, so that the
 * scan's pool can forget the many strings that only pass through.
 */
public final class KeptStrings<P extends StringIds> {
  private final StringPool passing;
  private final P kept;
  private final Meter.Room room;

  /** By passing id: the kept id plus one, or 0. */
  private int[] known = {};

  private int epoch;

  public KeptStrings(StringPool passing, P kept, Meter.Room room) {
    this.room = room;
    this.kept = kept;
    this.passing = passing;
  }

  public P pool() {
    return kept;
  }

  /** Writes the kept id of each passing id, and 0 for the rows that {@code skip} flags. */
  public void keep(long[] ids, boolean @Nullable [] skip, int rows, long[] out, int at) {
    keep(ids, skip, 0, rows, out, at);
  }

  /** The same for the rows that start at {@code from}. */
  public void keep(long[] ids, boolean @Nullable [] skip, int from, int rows, long[] out, int at) {
    // Both only rise, so their sum changes when either does.
    if (epoch != passing.epoch() + kept.epoch()) {
      epoch = passing.epoch() + kept.epoch();
      Arrays.fill(known, 0);
    }
    if (known.length < passing.size() && room.fits(2L * Integer.BYTES * passing.size())) {
      known = Arrays.copyOf(known, 2 * passing.size());
    }
    for (int row = 0; row < rows; row++) {
      out[at + row] = skip != null && skip[from + row] ? 0 : keep((int) ids[from + row]);
    }
  }

  private int keep(int id) {
    if (id >= known.length) {
      return passing.idIn(kept, id);
    }
    if (known[id] == 0) {
      known[id] = passing.idIn(kept, id) + 1;
    }
    return known[id] - 1;
  }
}
