package io.varve.segment.bytes;

import java.util.Arrays;

/**
 * Places in memory that are about to be read. For one thread.
 *
 * <p>Java has no prefetch instruction, so {@link #run} makes real reads whose values go unused. A
 * processor looks only a few hundred instructions past a read that waits. Finding a place takes
 * about as many, so places are listed first, and then read in a loop that does nothing else.
 */
public final class Touches {
  private static final int LINE_BYTES = 64;

  /** The processor follows a longer range by itself. */
  private static final int MOST_LINES = 4;

  private static final int FIRST_CAPACITY = 64;

  /** Each is a {@link SegmentBytes} or a {@code long[]}. */
  private Object[] sources = {};

  private long[] places = {};
  private int size;

  /** The reads are summed here only so that the compiler keeps them. */
  long unused;

  /** Lists a file's bytes from {@code first} to {@code last}, or the start of many. */
  public void add(SegmentBytes file, long first, long last) {
    addLines(file, first, last, LINE_BYTES);
  }

  /** The same for the values between two indexes. */
  public void add(long[] values, int first, int last) {
    addLines(values, first, last, LINE_BYTES / Long.BYTES);
  }

  private void addLines(Object source, long first, long last, int line) {
    if (size + MOST_LINES > places.length) {
      int capacity = Math.max(FIRST_CAPACITY, 2 * size);
      sources = Arrays.copyOf(sources, capacity);
      places = Arrays.copyOf(places, capacity);
    }
    long at = first;
    for (int lines = 1; lines < MOST_LINES && at < last; lines++, at += line) {
      sources[size] = source;
      places[size++] = at;
    }
    sources[size] = source;
    places[size++] = Math.min(at, last);
  }

  /** Reads and forgets what was listed. It passes over pages that are not in memory. */
  public void run() {
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum +=
          sources[i] instanceof SegmentBytes file
              ? file.peek(places[i])
              : ((long[]) sources[i])[(int) places[i]];
    }
    unused += sum;
    size = 0;
  }
}
