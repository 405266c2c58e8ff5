package io.varve.store.scan;

import io.varve.base.Interval;
import io.varve.schema.Granularity;
import io.varve.store.image.BucketGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Some rows that a request counts, under a name that no other rows have for its question and core.
 * A request's sources share no row, so a cached result of any of them may stand in for those.
 *
 * @param read adds its pieces
 */
record NamedRows(long name, Consumer<@Nullable Recording> read) {
  /** Whose ids a name has. */
  enum Kind {
    FILES,
    SUMMARY,
    BLOCK
  }

  /** The name of all of something's rows. */
  static long name(Kind kind, long id) {
    return (id << 2 | kind.ordinal()) << 16;
  }

  /** What to add to a name for only some buckets of its bucket group. */
  static long within(Interval buckets, Granularity bucket) {
    long first =
        Math.floorMod(Math.floorDiv(buckets.start(), bucket.millis()), BucketGroup.BUCKETS);
    long count = (buckets.end() - buckets.start()) / bucket.millis();
    return (count * BucketGroup.BUCKETS + first) << 2;
  }

  /** What to add to a name for the ends of a window that cut its times. */
  static long cutBy(Interval window, long minTime, long maxTime) {
    return (minTime < window.start() ? 2 : 0) | (maxTime >= window.end() ? 1 : 0);
  }

  /** If not, its rows are the same for every window that has it. */
  boolean isCut() {
    return (name & 3) != 0;
  }

  static long[] sortedNames(List<NamedRows> sources) {
    long[] names = new long[sources.size()];
    Arrays.setAll(names, i -> sources.get(i).name);
    Arrays.sort(names);
    return names;
  }

  /** The sources that some sorted names leave out, or null if they name any other. */
  static @Nullable List<NamedRows> beyond(long[] names, List<NamedRows> sources) {
    List<NamedRows> rest = new ArrayList<>();
    for (NamedRows source : sources) {
      if (Arrays.binarySearch(names, source.name) < 0) {
        rest.add(source);
      }
    }
    return sources.size() - rest.size() == names.length ? rest : null;
  }
}
