package io.varve.segment.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.segment.bytes.Bits;
import io.varve.segment.bytes.ByteSink;
import io.varve.segment.bytes.SegmentBytes;
import io.varve.segment.bytes.WantedPages;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.TextHash;
import io.varve.segment.column.Utf8List;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A dictionary in a segment file, in {@link String#compareTo} order.
 *
 * <pre>
 * dictionary = start:i32 * (size + 1)  index  utf8 * size
 * index      = (code + 1) * (2 * size + 1), each in the bits that size takes
 * </pre>
 *
 * <p>Starts are offsets in the file. The index is probed linearly from {@link Bits#home} of the
 * string's hash code, and 0 is free.
 */
public final class StoredDictionary implements Dictionary {
  /** Larger dictionaries decode a string each time that it is asked for. */
  private static final int MAX_CACHED = 1 << 14;

  /** Caches of long strings would fill the heap until a full collection dropped them. */
  private static final int MAX_CACHED_BYTES = 1 << 20;

  /** The pages that one lookup fetches cost about as much as so many strings in one request. */
  private static final int STRINGS_WORTH_A_LOOKUP = 4_096;

  /** Nine strings in ten lie within so many entries of their home. */
  private static final int LIKELY_CHAIN = 2;

  private static final int MAX_SHARED = 512;
  private static final int MAX_SHARED_BYTES = 16 << 10;
  private static final int MIN_ROWS_PER_SHARED = 16;

  private final SegmentBytes file;
  private final int offset;
  private final int size;

  /** Interned, so that all segments share one copy of a string. Races only repeat work. */
  private @Nullable SoftReference<@Nullable String[]> cache;

  /** 0 until it is known. */
  private int longest;

  long unused;

  public StoredDictionary(SegmentBytes file, int offset, int size) {
    this.file = file;
    this.offset = offset;
    this.size = size;
  }

  /** Appends a dictionary of some strings in an order, and returns its offset. */
  public static int write(Utf8List strings, int[] order, ByteSink body) {
    int size = order.length;
    int offset = body.reserve((size + 1L) * Integer.BYTES);
    var entries = new FreeEntries(capacity(size));
    long index = body.reserveBits((long) capacity(size) * Bits.needed(size));
    for (int code = 0; code < size; code++) {
      int entry = entries.takeFrom(Bits.home(strings.stringHashCode(order[code]), capacity(size)));
      body.setBits(index + (long) entry * Bits.needed(size), code + 1L);
      body.setInt(offset + code * Integer.BYTES, body.size());
      strings.write(order[code], body);
    }
    body.setInt(offset + size * Integer.BYTES, body.size());
    return offset;
  }

  /**
   * Whether it is small, and so much smaller than its rows that other segments may have its like.
   */
  public boolean worthSharing(int rows) {
    return size <= Math.min(MAX_SHARED, rows / MIN_ROWS_PER_SHARED)
        && start(size) - start(0) <= MAX_SHARED_BYTES;
  }

  /** Adds all its pages, and tells whether they are local. Only its starts tell where it ends. */
  boolean want(WantedPages pages) {
    return pages.add(offset, offset + (size + 1L) * Integer.BYTES)
        && pages.add(offset, start(size));
  }

  /** The same for looking some strings up. A small dictionary takes fewer requests whole. */
  boolean want(List<String> texts, WantedPages pages) {
    if (size <= MAX_CACHED || texts.size() > size / STRINGS_WORTH_A_LOOKUP) {
      return want(pages);
    }
    boolean local = true;
    for (String text : texts) {
      local &= want(text, pages);
    }
    return local;
  }

  /** Follows {@link #codeOf}. It wants a chain's first strings together, and then all the rest. */
  private boolean want(String text, WantedPages pages) {
    boolean local = true;
    int entry = Bits.home(text.hashCode(), capacity(size));
    for (int passed = 0; passed < TextHash.LONG_CHAIN; passed++) {
      if ((passed == LIKELY_CHAIN && !local) || !pages.addBits(bitOf(entry), bitOf(entry + 1))) {
        return false;
      }
      int code = codeAt(entry);
      if (code < 0) {
        return local;
      }
      long starts = offset + (long) code * Integer.BYTES;
      local &=
          pages.add(starts, starts + 2 * Integer.BYTES) && pages.add(start(code), start(code + 1));
      if (local && holds(code, text)) {
        return true;
      }
      entry = (entry + 1) % capacity(size);
    }
    return want(pages);
  }

  public Dictionary shared() {
    String[] values = new String[size];
    Arrays.setAll(values, code -> decode(code).intern());
    return SharedDictionary.of(values);
  }

  private static int capacity(int size) {
    return 2 * size + 1;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public String get(int code) {
    if (size > MAX_CACHED) {
      return decode(code);
    }
    SoftReference<@Nullable String[]> reference = cache;
    @Nullable String[] known = reference == null ? null : reference.get();
    if (known == null) {
      if (start(size) - start(0) > MAX_CACHED_BYTES) {
        return decode(code);
      }
      known = new String[size];
      cache = new SoftReference<>(known);
    }
    String value = known[code];
    if (value == null) {
      value = decode(code).intern();
      known[code] = value;
    }
    return value;
  }

  @Override
  public int lengthOf(int code) {
    return start(code + 1) - start(code);
  }

  @Override
  public int longest() {
    int known = longest;
    if (known == 0) {
      known = IntStream.range(0, size).map(this::lengthOf).max().orElse(0);
      longest = known; // A race only repeats the work.
    }
    return known;
  }

  @Override
  public void copyTo(int code, Utf8List out) {
    out.add(file, start(code), lengthOf(code));
  }

  @Override
  public void copyTo(int from, int to, Utf8List out) {
    out.addAll(file, offset + (long) from * Integer.BYTES, to - from);
  }

  @Override
  public boolean isSorted() {
    return true;
  }

  @Override
  public void prefetch(int[] codes, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += file.peek(offset + (long) codes[i] * Integer.BYTES);
    }
    for (int i = from; i < to; i++) {
      long startAndEnd = file.peek(offset + (long) codes[i] * Integer.BYTES);
      sum +=
          file.peek(startAndEnd & Bits.mask(Integer.SIZE))
              + file.peek(startAndEnd >>> Integer.SIZE);
    }
    // Hardly ever true, so threads share no writes, but the compiler must keep the reads.
    if (sum == Long.MIN_VALUE) {
      unused = sum;
    }
  }

  @Override
  public int codeOf(String value) {
    int capacity = capacity(size);
    int entry = Bits.home(value.hashCode(), capacity);
    for (int passed = 0; passed < TextHash.LONG_CHAIN; passed++) {
      int code = codeAt(entry);
      if (code < 0 || holds(code, value)) {
        return code;
      }
      entry = (entry + 1) % capacity;
    }
    return searchFor(value);
  }

  /** The index's hash is part of the format, but the order serves too. */
  private int searchFor(String value) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = decode(middle).compareTo(value);
      if (order == 0) {
        return middle;
      }
      if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return -1;
  }

  @Override
  public long touch(String value, int step) {
    int code = codeAt(Bits.home(value.hashCode(), capacity(size)));
    return step == 0 || code < 0 ? code : step == 1 ? start(code) : file.getLong(start(code));
  }

  private int codeAt(int entry) {
    return (int) file.getBits(bitOf(entry), Bits.needed(size)) - 1;
  }

  private long bitOf(int entry) {
    return (offset + (size + 1L) * Integer.BYTES) * Byte.SIZE + (long) entry * Bits.needed(size);
  }

  /** Compares ASCII in place, and decodes anything else. */
  private boolean holds(int code, String value) {
    int start = start(code);
    int length = start(code + 1) - start;
    if (length != value.length()) {
      // Only a string with characters beyond ASCII has more bytes than characters.
      return length > value.length() && !isAscii(value) && decode(code).equals(value);
    }
    for (int done = 0; done < length; done += Long.BYTES) {
      long word = file.getLong((long) start + done);
      for (int i = done; i < Math.min(length, done + Long.BYTES); i++, word >>>= Byte.SIZE) {
        if ((byte) word != value.charAt(i)) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean isAscii(String value) {
    return value.chars().allMatch(unit -> unit < 0x80);
  }

  private String decode(int code) {
    byte[] utf8 = new byte[lengthOf(code)];
    file.copy(start(code), utf8, 0, utf8.length);
    return new String(utf8, UTF_8);
  }

  private int start(int code) {
    return file.getInt(offset + (long) code * Integer.BYTES);
  }

  /** Finds what linear probing would, but walks no long chain twice from the same home. */
  private static final class FreeEntries {
    private final boolean[] taken;
    private final Int2IntMap endsOfLongChains = new Int2IntOpenHashMap(0);

    FreeEntries(int capacity) {
      taken = new boolean[capacity];
    }

    int takeFrom(int home) {
      int entry = home;
      int passed = 0;
      while (taken[entry]) {
        entry = (entry + 1) % taken.length;
        if (++passed == TextHash.LONG_CHAIN) {
          entry = endsOfLongChains.getOrDefault(home, entry);
        }
      }
      if (passed >= TextHash.LONG_CHAIN) {
        endsOfLongChains.put(home, entry);
      }
      taken[entry] = true;
      return entry;
    }
  }
}
