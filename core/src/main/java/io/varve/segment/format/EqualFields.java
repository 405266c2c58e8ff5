package io.varve.segment.format;

import static io.varve.segment.column.Block.ZONE_ROWS;

import io.varve.segment.bytes.SegmentBytes;
import org.jspecify.annotations.Nullable;

/**
 * Finds the bit fields of a whole zone that hold one value. It takes the zone as plain words,
 * wherever their ends cut a field, in loops that the compiler turns into vector instructions.
 */
final class EqualFields {
  static final int MAX_WIDTH = 20;

  /** A word of the bitmap stands for as many words of fields as they are bits wide. */
  private static final int BITMAP_WORDS = ZONE_ROWS / Long.SIZE;

  private static final ThreadLocal<EqualFields> OF_THREAD =
      ThreadLocal.withInitial(EqualFields::new);

  private final @Nullable Pattern[] byWidth = new Pattern[MAX_WIDTH + 1];
  private final long[] words = new long[MAX_WIDTH * BITMAP_WORDS];
  private final long[] before = new long[words.length + 1];

  /** For each word of a zone of some width: how fields lie in it, and the value in each. */
  private static final class Pattern {
    private final int width;
    final long[] tops;

    /** The bits of the word before that belong to this word's first field. */
    final long[] spilled;

    /** The row of the first field that ends in the word. */
    final int[] firstRows;

    final long[] values;
    private long value;

    Pattern(int width) {
      this.width = width;
      tops = new long[width * BITMAP_WORDS];
      spilled = new long[tops.length];
      firstRows = new int[tops.length];
      values = new long[tops.length];
      for (int bit = width - 1; bit < width * ZONE_ROWS; bit += width) {
        tops[bit / Long.SIZE] |= 1L << bit;
      }
      for (int word = 0; word < tops.length; word++) {
        firstRows[word] = word * Long.SIZE / width;
        spilled[word] = ~(-1L >>> (word * Long.SIZE % width));
      }
    }

    void repeat(long wanted) {
      if (wanted == value) {
        return;
      }
      value = wanted;
      long run = 0;
      for (int bit = 0; bit < Long.SIZE; bit += width) {
        run |= wanted << bit;
      }
      for (int word = 0; word < width; word++) {
        int begun = Long.bitCount(spilled[word]);
        values[word] = wanted >>> begun | run << (width - begun);
      }
      for (int done = width; done < values.length; done *= 2) {
        System.arraycopy(values, 0, values, done, done);
      }
    }
  }

  private EqualFields() {}

  /** Sets a bit for each field from byte {@code start} on that equals the value, which fits one. */
  static void match(SegmentBytes file, long start, int width, long value, long[] bits) {
    EqualFields own = OF_THREAD.get();
    Pattern pattern = own.patternOf(width);
    pattern.repeat(value);
    file.copy(start, own.words, width * BITMAP_WORDS);
    own.markEqual(pattern);
    own.collect(pattern, bits);
  }

  private Pattern patternOf(int width) {
    Pattern pattern = byWidth[width];
    if (pattern == null) {
      pattern = new Pattern(width);
      byWidth[width] = pattern;
    }
    return pattern;
  }

  /**
   * Leaves each field's top bit set if it was equal. Any other bit that differs carries into it.
   */
  private void markEqual(Pattern pattern) {
    long[] own = words;
    long[] previous = before;
    long[] values = pattern.values;
    long[] tops = pattern.tops;
    long[] spilled = pattern.spilled;
    for (int i = 0; i < tops.length; i++) {
      own[i] ^= values[i];
    }
    System.arraycopy(own, 0, previous, 1, tops.length);
    for (int i = 0; i < tops.length; i++) {
      long lower = ~tops[i];
      long earlier = previous[i] & spilled[i];
      own[i] = ~(((own[i] & lower) + lower + ((earlier | -earlier) >>> 63)) | own[i]);
    }
  }

  private void collect(Pattern pattern, long[] bits) {
    for (int out = 0, i = 0; out < BITMAP_WORDS; out++) {
      long word = 0;
      for (int end = i + pattern.width; i < end; i++) {
        word |= Long.compress(words[i], pattern.tops[i]) << pattern.firstRows[i];
      }
      bits[out] = word;
    }
  }
}
