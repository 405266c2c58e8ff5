package io.varve.input;

import java.util.Arrays;

/**
 * The values of a few short records in one array, laid out so that a {@link ShapeScanner} reads
 * them in place: a zero follows each, and a margin of zeros lies at both ends.
 */
public final class RecordValues {
  /** So many fit the processor's first cache, and a word has a bit for each. */
  public static final int MAX_COUNT = Long.SIZE;

  public static final int MAX_BYTES = 2 << 10;

  /** No step of a scan reads further ahead than this. */
  private static final int MARGIN = 4 * Long.BYTES;

  private byte[] bytes;

  /** One more than there are values. */
  private final int[] starts;

  private int count;

  public RecordValues() {
    this(new byte[2 * MARGIN], new int[MAX_COUNT + 1], 0);
    starts[0] = MARGIN;
  }

  private RecordValues(byte[] bytes, int[] starts, int count) {
    this.bytes = bytes;
    this.starts = starts;
    this.count = count;
  }

  /** Adds a value of at most {@link #MAX_BYTES}. */
  public void add(byte[] source, int from, int length) {
    int at = starts[count];
    if (at + length + 1 + MARGIN > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (at + length + 1 + MARGIN));
    }
    System.arraycopy(source, from, bytes, at, length);
    bytes[at + length] = 0;
    starts[++count] = at + length + 1;
  }

  /** Moves the values to an array of their own size, and keeps this one for the next. */
  public RecordValues drain() {
    int end = starts[count];
    Arrays.fill(bytes, end, end + MARGIN, (byte) 0);
    var drained = new RecordValues(Arrays.copyOf(bytes, end + MARGIN), starts.clone(), count);
    count = 0;
    return drained;
  }

  public int count() {
    return count;
  }

  /** A copy. */
  public byte[] get(int nth) {
    return Arrays.copyOfRange(bytes, start(nth), end(nth));
  }

  public int length(int nth) {
    return end(nth) - start(nth);
  }

  byte[] bytes() {
    return bytes;
  }

  int start(int nth) {
    return starts[nth];
  }

  int end(int nth) {
    return starts[nth + 1] - 1;
  }
}
