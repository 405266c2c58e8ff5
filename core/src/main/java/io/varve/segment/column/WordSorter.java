package io.varve.segment.column;

import io.varve.segment.bytes.Bits;

/**
 * A stable radix sort of unsigned words that carry row numbers, highest digit first.
 *
 * <p>Each range takes its digit from its own spread, and is left alone if it is in order. So the
 * usual inputs, sorted runs or rows sorted by key but not within one, take a pass or two.
 */
public final class WordSorter {
  private static final int MAX_DIGIT_BITS = 11;
  private static final int MAX_INSERTION_ROWS = 24;

  private final long[] words;
  private final int[] rows;
  private long[] spareWords = {};
  private int[] spareRows = {};

  private WordSorter(long[] words, int[] rows) {
    this.words = words;
    this.rows = rows;
  }

  public static void sort(long[] words, int[] rows) {
    // Signed comparisons are the quick ones.
    for (int i = 0; i < words.length; i++) {
      words[i] ^= Long.MIN_VALUE;
    }
    new WordSorter(words, rows).sort(0, words.length);
  }

  private void sort(int from, int to) {
    if (to - from <= MAX_INSERTION_ROWS) {
      insert(from, to);
    } else if (!isSorted(from, to)) {
      int start = from;
      for (int end : distribute(from, to)) {
        if (end - start > 1) {
          sort(start, end);
        }
        start = end;
      }
    }
  }

  private boolean isSorted(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      if (words[i - 1] > words[i]) {
        return false;
      }
    }
    return true;
  }

  private void insert(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long word = words[i];
      int row = rows[i];
      int at = i;
      for (; at > from && words[at - 1] > word; at--) {
        words[at] = words[at - 1];
        rows[at] = rows[at - 1];
      }
      words[at] = word;
      rows[at] = row;
    }
  }

  /** Orders a range by its top digit, and returns where each digit's rows end. */
  private int[] distribute(int from, int to) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      min = Math.min(min, words[i]);
      max = Math.max(max, words[i]);
    }
    int count = to - from;
    int shift = Math.max(0, Bits.needed(max - min) - Math.min(MAX_DIGIT_BITS, Bits.needed(count)));
    int[] next = new int[(int) ((max - min) >>> shift) + 1];
    for (int i = from; i < to; i++) {
      next[(int) ((words[i] - min) >>> shift)]++;
    }
    for (int digit = 0, start = from; digit < next.length; digit++) {
      int size = next[digit];
      next[digit] = start;
      start += size;
    }
    if (spareWords.length < count) {
      spareWords = new long[count];
      spareRows = new int[count];
    }
    System.arraycopy(words, from, spareWords, 0, count);
    System.arraycopy(rows, from, spareRows, 0, count);
    for (int i = 0; i < count; i++) {
      int at = next[(int) ((spareWords[i] - min) >>> shift)]++;
      words[at] = spareWords[i];
      rows[at] = spareRows[i];
    }
    return next;
  }
}
