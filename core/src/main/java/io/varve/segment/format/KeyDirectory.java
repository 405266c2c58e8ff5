package io.varve.segment.format;

import io.varve.segment.bytes.Bits;
import io.varve.segment.bytes.ByteSink;
import io.varve.segment.bytes.Cursor;
import io.varve.segment.bytes.SegmentBytes;
import io.varve.segment.bytes.Touches;
import io.varve.segment.bytes.WantedPages;
import io.varve.segment.column.RowRange;
import io.varve.segment.column.Vector;
import org.jspecify.annotations.Nullable;

/**
 * A hash table in the file, from a key to its rows, so that finding them costs one cache miss.
 *
 * <pre>
 * contents = capacity:i32 [offset:i32 least:i64 keyWidth:i32 fromWidth:i32 sizeWidth:i32]
 * entry    = (key - least):keyWidth from:fromWidth size:sizeWidth, padded to a byte
 * </pre>
 *
 * <p>Probing is linear from {@link Bits#home}, and a size of 0 marks a free entry. A capacity of 0
 * means that there is no table, and the key column is searched instead.
 */
record KeyDirectory(
    int capacity, int offset, long least, int keyWidth, int fromWidth, int sizeWidth) {
  /** Fewer rows lie in a cache line or two anyway. */
  private static final int MIN_ROWS = 64;

  /** More keys get a table only if they have a few rows each, lest it outgrow the data. */
  private static final int FEW_KEYS = 1 << 16;

  private static final int MIN_ROWS_PER_KEY = 4;

  /** A search hardly ever passes more entries. */
  private static final int LONGEST_SEARCH = 128;

  static @Nullable KeyDirectory read(Cursor contents) {
    int capacity = contents.nextInt();
    return capacity == 0
        ? null
        : new KeyDirectory(
            capacity,
            contents.nextInt(),
            contents.nextLong(),
            contents.nextInt(),
            contents.nextInt(),
            contents.nextInt());
  }

  static void writeNone(ByteSink contents) {
    contents.addInt(0);
  }

  static boolean pays(int rows, int keys) {
    return rows >= MIN_ROWS && keys <= Math.max(FEW_KEYS, rows / MIN_ROWS_PER_KEY);
  }

  static void write(int rows, KeyList keys, ByteSink body, ByteSink contents) {
    Vector.Bounds bounds = keys.bounds();
    KeyDirectory table =
        new KeyDirectory(
            keys.runs() + keys.runs() / 2 + 1,
            body.size(),
            bounds.min(),
            Bits.fieldWidth(bounds.bits()),
            Bits.needed(rows),
            Bits.needed(keys.longestRun()));
    table.fill(keys, body);
    contents.addInt(table.capacity);
    contents.addInt(table.offset);
    contents.addLong(table.least);
    contents.addInt(table.keyWidth);
    contents.addInt(table.fromWidth);
    contents.addInt(table.sizeWidth);
  }

  private void fill(KeyList keys, ByteSink body) {
    body.reserve((long) capacity * entryBytes());
    boolean[] taken = new boolean[capacity];
    for (int run = 0; run < keys.size(); run++) {
      long value = keys.key(run);
      int entry = Bits.home(value, capacity);
      while (taken[entry]) {
        entry = next(entry);
      }
      taken[entry] = true;
      long bit = bitOf(entry);
      body.setBits(bit, value - least);
      body.setBits(bit + keyWidth, keys.start(run));
      body.setBits(bit + keyWidth + fromWidth, keys.rowsOf(run));
    }
  }

  long find(SegmentBytes file, long key) {
    for (int entry = Bits.home(key, capacity); ; entry = next(entry)) {
      long bit = bitOf(entry);
      int size = (int) file.getBits(bit + keyWidth + fromWidth, sizeWidth);
      if (size == 0) {
        return RowRange.EMPTY;
      }
      if (file.getBits(bit, keyWidth) == key - least) {
        int from = (int) file.getBits(bit + keyWidth, fromWidth);
        return RowRange.of(from, from + size);
      }
    }
  }

  void touch(SegmentBytes file, long key, Touches touches) {
    long home = bitOf(Bits.home(key, capacity)) / Byte.SIZE;
    touches.add(file, home, home + 2L * entryBytes());
  }

  boolean want(long key, WantedPages pages) {
    int home = Bits.home(key, capacity);
    int end = home + Math.min(capacity, LONGEST_SEARCH);
    boolean wrapped = end <= capacity || pages.addBits(bitOf(0), bitOf(end - capacity));
    return pages.addBits(bitOf(home), bitOf(Math.min(end, capacity))) && wrapped;
  }

  void wantAll(WantedPages pages) {
    pages.addBits(bitOf(0), bitOf(capacity));
  }

  private int next(int entry) {
    return entry + 1 == capacity ? 0 : entry + 1;
  }

  private int entryBytes() {
    return (keyWidth + fromWidth + sizeWidth + Byte.SIZE - 1) >>> 3;
  }

  private long bitOf(int entry) {
    return (offset + (long) entry * entryBytes()) * Byte.SIZE;
  }
}
