package io.varve.segment.rollup;

import io.varve.schema.ColumnType;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.Chunk;
import io.varve.segment.column.Dictionary;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Makes null of the values that earlier ones have already ruled out of a group's {@link Samples
 * sample}, so that a group of millions never takes more than some tens of thousands of rows.
 */
final class SampleSieve {
  private static final int SMALL_GROUP_BYTES = 160;
  private static final int LARGE_GROUP_BYTES = 40 * Samples.SIZE;

  private final class Group {
    private int rows;
    private byte[] ranks = {};
    private LongOpenHashSet least = NONE;
    private long highest = Long.MAX_VALUE;

    boolean mayKeep(long value) {
      if (rows < 2 * Samples.SIZE) {
        rows++;
        return true;
      }
      if (ranks.length == 0) {
        charge(LARGE_GROUP_BYTES);
        ranks = new byte[Samples.SIZE];
        least = new LongOpenHashSet();
      }
      long[] hash = Samples.hashOf(type, strings, value);
      boolean fills = Samples.rankOf(hash) > ranks[Samples.registerOf(hash)];
      if (fills) {
        ranks[Samples.registerOf(hash)] = (byte) Samples.rankOf(hash);
      }
      boolean low = Samples.thetaOf(hash) <= highest;
      if (low && least.add(Samples.thetaOf(hash)) && least.size() > 2 * Samples.SIZE) {
        long[] sorted = least.toLongArray();
        Arrays.sort(sorted);
        highest = sorted[Samples.SIZE];
        least = new LongOpenHashSet(sorted, 0, Samples.SIZE + 1);
      }
      return fills || low;
    }
  }

  private static final LongOpenHashSet NONE = new LongOpenHashSet();

  private final ColumnType type;
  private final Dictionary strings;
  private final HeapBudget budget;
  private final Map<LongArrayList, Group> groups = new HashMap<>();
  private long bytes;

  SampleSieve(ColumnType type, Dictionary strings, HeapBudget budget) {
    this.type = type;
    this.strings = strings;
    this.budget = budget;
  }

  /** {@code keys} has the words that tell each row's group. */
  void sift(Chunk values, long[][] keys) {
    if (!values.nullable) {
      Arrays.fill(values.nulls, false);
      values.nullable = true;
    }
    LongArrayList key = LongArrayList.wrap(new long[keys.length]);
    Group group = null;
    for (int row = 0; row < values.size; row++) {
      boolean changed = false;
      for (int word = 0; word < keys.length; word++) {
        changed |= key.set(word, keys[word][row]) != keys[word][row];
      }
      if (group == null || changed) {
        group =
            groups.computeIfAbsent(
                key.clone(),
                _ -> {
                  charge(SMALL_GROUP_BYTES);
                  return new Group();
                });
      }
      if (!values.nulls[row] && !group.mayKeep(values.values[row])) {
        values.nulls[row] = true;
        values.values[row] = 0;
      }
    }
  }

  private void charge(int more) {
    bytes += more;
    budget.resize(bytes);
  }

  /** Call it once no group so far will get more rows. */
  void clear() {
    groups.clear();
    bytes = 0;
    budget.resize(0);
  }
}
