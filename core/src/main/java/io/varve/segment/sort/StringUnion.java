package io.varve.segment.sort;

import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.HeapDictionary;
import io.varve.segment.column.Utf8List;
import io.varve.segment.column.WordSorter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** The strings that some rows use, from any number of dictionaries, kept as bytes. */
final class StringUnion {
  /** Sorting needs a word and an id for each string, and as much to spare. */
  private static final int SORT_BYTES_PER_STRING = 32;

  static final int AT_ONCE = 64;

  private final Utf8List strings = new Utf8List();
  private final Utf8List probe = new Utf8List();
  private final HeapBudget budget;

  /** Open addressing, at most half full. An entry is a hash above an id plus one, and 0 is free. */
  private long[] table = new long[8];

  /** Entries are summed here only so that the compiler keeps the early reads. */
  long unused;

  /** Takes over a scope of a budget. */
  StringUnion(HeapBudget budget) {
    this.budget = budget;
  }

  /** The id of a dictionary's string. Ids count up from 0 as strings come. */
  int add(Dictionary dictionary, int code) {
    probe.clear();
    copy(dictionary, code);
    return idOf(0, probe.hash(0));
  }

  /** Replaces up to {@link #AT_ONCE} codes by their strings' ids. Their cache misses overlap. */
  void replaceCodes(Dictionary dictionary, int[] codes, int count) {
    probe.clear();
    for (int i = 0; i < count; i++) {
      copy(dictionary, codes[i]);
      codes[i] = probe.hash(i);
    }
    for (int i = 0; i < count; i++) {
      unused += table[home(codes[i])];
    }
    for (int i = 0; i < count && strings.size() > 0; i++) {
      unused += strings.touch(Math.max(0, (int) table[home(codes[i])] - 1));
    }
    for (int i = 0; i < count; i++) {
      codes[i] = idOf(i, codes[i]);
    }
  }

  private void copy(Dictionary dictionary, int code) {
    if (dictionary instanceof HeapDictionary) {
      probe.add(dictionary.get(code)); // It would otherwise keep a second copy of every string.
    } else {
      dictionary.copyTo(code, probe);
    }
  }

  private int idOf(int probed, int hash) {
    int at = home(hash);
    for (; table[at] != 0; at = next(at)) {
      int id = (int) table[at] - 1;
      if ((int) (table[at] >>> Integer.SIZE) == hash && strings.same(id, probe, probed)) {
        return id;
      }
    }
    if (!strings.hasRoomFor(probe.totalBytes())) {
      charge(3 * strings.heapBytes() + probe.totalBytes());
    }
    strings.add(probe, probed);
    table[at] = (long) hash << Integer.SIZE | strings.size();
    if (2 * strings.size() > table.length) {
      grow();
    }
    return strings.size() - 1;
  }

  private void charge(long stringBytes) {
    budget.resize(stringBytes + (long) table.length * (3 * Long.BYTES + SORT_BYTES_PER_STRING / 2));
  }

  private void grow() {
    charge(strings.heapBytes());
    long[] old = table;
    table = new long[2 * old.length];
    for (long entry : old) {
      if (entry != 0) {
        int at = home((int) (entry >>> Integer.SIZE));
        while (table[at] != 0) {
          at = next(at);
        }
        table[at] = entry;
      }
    }
  }

  private int home(int hash) {
    return hash >>> (Integer.numberOfLeadingZeros(table.length) + 1);
  }

  private int next(int at) {
    return (at + 1) & (table.length - 1);
  }

  /** The strings, by id. */
  Utf8List strings() {
    return strings;
  }

  /** Ends the adding, and returns the ids in {@link String#compareTo} order of their strings. */
  int[] sort() {
    table = new long[0];
    int[] ids = new int[strings.size()];
    Arrays.setAll(ids, id -> id);
    budget.resize(strings.heapBytes() + (long) ids.length * SORT_BYTES_PER_STRING);
    // A radix sort, a word of each string at a time. Ranges that tie wait here, with their depth.
    IntArrayList ties = IntArrayList.of(0, ids.length, 0);
    while (!ties.isEmpty()) {
      int depth = ties.popInt();
      int to = ties.popInt();
      sort(ids, ties.popInt(), to, depth, ties);
    }
    budget.resize(strings.heapBytes() + 2L * ids.length * Integer.BYTES);
    return ids;
  }

  private void sort(int[] ids, int from, int to, int depth, IntArrayList ties) {
    int[] range = Arrays.copyOfRange(ids, from, to);
    long[] words = new long[range.length];
    Arrays.setAll(words, i -> strings.sortWord(range[i], depth));
    WordSorter.sort(words, range);
    System.arraycopy(range, 0, ids, from, range.length);
    for (int start = 0, end = 1; start < words.length; end++) {
      if (end == words.length || words[end] != words[start]) {
        if (end - start > 1) {
          ties.add(from + start);
          ties.add(from + end);
          ties.add(depth + Utf8List.SORT_WORD_BYTES);
        }
        start = end;
      }
    }
  }
}
