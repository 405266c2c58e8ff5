package io.varve.input;

import io.varve.base.Digests;
import io.varve.input.NearNames.Miss;
import io.varve.values.BadValue;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Counts a stream's records that have a near key in place of a column's, until one has both. All
 * the readers of a task share it.
 */
public final class NearKeyTally {
  /** Fewer may all lack an optional field by chance. */
  static final int RECORDS_FOR_A_SUSPICION = 10;

  private record Names(String written, String meant) {
    Names(Miss miss) {
      this(miss.written(), miss.meant().shown());
    }

    long digest() {
      return Digests.of(written + "\n" + meant);
    }
  }

  private final Map<Names, Set<Long>> alone = new LinkedHashMap<>();
  private final Set<Names> harmful = new HashSet<>();
  private final Set<Long> cleared = new LinkedHashSet<>();

  /**
   * A record may be read several times, and counts once. Some record must matter for a suspicion.
   */
  synchronized void add(Miss miss, long record, boolean matters) {
    Names names = new Names(miss);
    if (alone.size() < NearNames.MAX_REMEMBERED) {
      alone.computeIfAbsent(names, _ -> new HashSet<>());
    }
    Set<Long> records = alone.get(names);
    if (records != null && matters) {
      harmful.add(names);
    }
    if (records != null && records.size() < RECORDS_FOR_A_SUSPICION) {
      records.add(record);
    }
  }

  synchronized void clear(Miss miss) {
    cleared.add(new Names(miss).digest());
  }

  /** Digests of the near keys that are known to be other fields. They are stored. */
  public synchronized List<Long> otherFields() {
    return List.copyOf(cleared);
  }

  public synchronized void recall(List<Long> otherFields) {
    cleared.addAll(otherFields);
  }

  /** A sentence about each key that seems misspelled. No row depends on that. */
  public synchronized List<String> suspicions() {
    return alone.entrySet().stream()
        .filter(each -> each.getValue().size() == RECORDS_FOR_A_SUSPICION)
        .map(Map.Entry::getKey)
        .filter(names -> harmful.contains(names) && !cleared.contains(names.digest()))
        .map(names ->
            "records have %s in place of %s, and none has both, so its column would be null. Correct the column's 'path', or add an unstored column for that key"
                .formatted(BadValue.quote(names.written), BadValue.quote(names.meant)))
        .toList();
  }
}
