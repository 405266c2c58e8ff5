package io.varve.input;

import io.varve.input.NearNames.Miss;
import io.varve.values.BadValue;
import java.util.HashSet;
import java.util.LinkedHashMap;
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
  }

  private final Map<Names, Set<Long>> alone = new LinkedHashMap<>();
  private final Set<Names> cleared = new HashSet<>();

  /** A record may be read several times, and counts once. */
  synchronized void add(Miss miss, long record) {
    Names names = new Names(miss);
    if (!cleared.contains(names) && alone.size() < NearNames.MAX_REMEMBERED) {
      alone.computeIfAbsent(names, _ -> new HashSet<>());
    }
    Set<Long> records = alone.get(names);
    if (records != null && records.size() < RECORDS_FOR_A_SUSPICION) {
      records.add(record);
    }
  }

  synchronized void clear(Miss miss) {
    Names names = new Names(miss);
    alone.remove(names);
    cleared.add(names);
  }

  /** A sentence about each key that seems misspelled. No row depends on that. */
  public synchronized List<String> suspicions() {
    return alone.entrySet().stream()
        .filter(each -> each.getValue().size() == RECORDS_FOR_A_SUSPICION)
        .map(Map.Entry::getKey)
        .map(names ->
            "records have %s in place of %s, and none has both, so its column would be null. Correct the column's 'path', or add an unstored column for that key"
                .formatted(BadValue.quote(names.written), BadValue.quote(names.meant)))
        .toList();
  }
}
