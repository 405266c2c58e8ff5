package io.varve.segment.rollup;

import io.varve.segment.column.Chunk;
import io.varve.segment.column.Vector;
import io.varve.segment.column.WordSorter;
import java.util.Arrays;

/** Numbers the distinct keys of rows, as {@link KeyPacking} packs them, in the order they come. */
final class GroupIndex {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** Mostly empty, since a collision costs a wrongly guessed branch. */
  private static final int ENTRIES_PER_GROUP = 4;

  private final boolean ordered;
  private final long[][] keys;

  /** Open addressing. An entry is a group plus one, and 0 is free. */
  private int[] table = {};

  private int size;

  /** If {@code ordered}, rows come in order of their keys, and need no hashing. */
  GroupIndex(int words, boolean ordered) {
    this.ordered = ordered;
    keys = new long[words][0];
  }

  int size() {
    return size;
  }

  /** With what {@link #drain} needs. */
  int bytesPerGroup() {
    return keys.length * Long.BYTES + (ordered ? 0 : (ENTRIES_PER_GROUP + 6) * Integer.BYTES);
  }

  /** Makes room for so many groups in all, which is a power of two. */
  void grow(int capacity) {
    Arrays.setAll(keys, word -> Arrays.copyOf(keys[word], capacity));
    if (!ordered) {
      table = new int[ENTRIES_PER_GROUP * capacity];
      for (int group = 0; group < size; group++) {
        table[find(keys, group)] = group + 1;
      }
    }
  }

  /** Finds each row's group. There must be room for a new group a row. */
  void assign(long[][] words, int count, RowGroups found) {
    int[] groups = found.ofRow;
    if (ordered) {
      findRuns(words, count, found);
    } else if (keys.length == 1) {
      assignByOneWord(words[0], count, groups);
    } else {
      for (int row = 0; row < count; row++) {
        int at = find(words, row);
        if (table[at] == 0) {
          table[at] = add(words, row) + 1;
        }
        groups[row] = table[at] - 1;
      }
    }
  }

  private void findRuns(long[][] words, int count, RowGroups found) {
    int runs = 0;
    int[] runEnds = new int[words.length];
    for (int start = 0, end; start < count; start = end) {
      end = count;
      for (int word = 0; word < words.length; word++) {
        // A word's run may outlast many of another's, and is searched only once.
        runEnds[word] =
            runEnds[word] > start ? runEnds[word] : Chunk.endOfRun(words[word], start, count);
        end = Math.min(end, runEnds[word]);
      }
      if (start > 0 || size == 0 || !holds(size - 1, words, 0)) {
        add(words, start);
      }
      found.ends[runs++] = end;
    }
    found.setRuns(runs, size - runs);
  }

  private void assignByOneWord(long[] words, int count, int[] groups) {
    long[] own = keys[0];
    int[] entries = table;
    int groupCount = size;
    for (int row = 0; row < count; row++) {
      long word = words[row];
      int at = home(mix(0, word));
      int entry = entries[at];
      while (entry != 0 && own[entry - 1] != word) {
        at = (at + 1) & (entries.length - 1);
        entry = entries[at];
      }
      if (entry == 0) {
        own[groupCount++] = word;
        entry = groupCount;
        entries[at] = entry;
      }
      groups[row] = entry - 1;
    }
    size = groupCount;
  }

  /** The entry that holds a row's key, or the free one that should. */
  private int find(long[][] words, int row) {
    long hash = 0;
    for (long[] word : words) {
      hash = mix(hash, word[row]);
    }
    int at = home(hash);
    while (table[at] != 0 && !holds(table[at] - 1, words, row)) {
      at = (at + 1) & (table.length - 1);
    }
    return at;
  }

  private static long mix(long hash, long word) {
    long mixed = (hash ^ word) * GOLDEN_RATIO;
    return (mixed ^ (mixed >>> Integer.SIZE)) * GOLDEN_RATIO;
  }

  private int home(long hash) {
    return (int) (hash >>> (Long.numberOfLeadingZeros(table.length) + 1));
  }

  private boolean holds(int group, long[][] words, int row) {
    for (int word = 0; word < words.length; word++) {
      if (keys[word][group] != words[word][row]) {
        return false;
      }
    }
    return true;
  }

  private int add(long[][] words, int row) {
    for (int word = 0; word < words.length; word++) {
      keys[word][size] = words[word][row];
    }
    return size++;
  }

  /** The groups in order of their keys. */
  int[] order() {
    int[] order = new int[size];
    Arrays.setAll(order, group -> group);
    for (int word = 0; !ordered && word < keys.length; word++) {
      WordSorter.sort(Vector.take(keys[word], order), order);
    }
    return order;
  }

  /** Hands over the keys of all groups in an order, and forgets them. */
  long[][] drain(int[] order) {
    long[][] taken = new long[keys.length][];
    Arrays.setAll(taken, word -> Vector.take(keys[word], order));
    Arrays.fill(table, 0);
    size = 0;
    return taken;
  }
}
