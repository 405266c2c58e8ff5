package io.varve.input;

import io.varve.segment.RowBatchBuilder;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;

/**
 * Remembers the codes of one column's short ASCII strings by their bytes, so that a string which
 * recurs costs one cache line and no object. It outlives the batches, whose codes it learns anew.
 */
final class ShortStrings {
  static final int MAX_BYTES = 3 * Long.BYTES;

  /** Three words of text, and then batch:24 length:8 code:32. */
  private static final int STRIDE = 4;

  private static final int FIRST_SLOTS = 16;
  private static final int BATCH_BITS = 24;

  private final RowBatchBuilder builder;
  private final int column;
  private final int maxSlots;
  private long[] slots = new long[FIRST_SLOTS * STRIDE];
  private String[] strings = new String[FIRST_SLOTS];
  private int misses;
  private int batch = 1;

  /** {@code maxSlots} is a power of two. */
  ShortStrings(RowBatchBuilder builder, int column, int maxSlots) {
    this.builder = builder;
    this.column = column;
    this.maxSlots = maxSlots;
  }

  /** Puts the string in the builder's row, or says that it is not ASCII. */
  boolean put(byte[] bytes, int offset, int length) {
    long first = Words.at(bytes, offset, length);
    long second = Words.at(bytes, offset + Long.BYTES, length - Long.BYTES);
    long third = Words.at(bytes, offset + 2 * Long.BYTES, length - 2 * Long.BYTES);
    if (((first | second | third) & Words.HIGH_BITS) != 0) {
      return false;
    }
    long hash = HashCommon.mix(first + HashCommon.mix(second + HashCommon.mix(third)));
    int slot = (int) (hash >>> Integer.SIZE) & (strings.length - 1);
    int at = slot * STRIDE;
    long[] table = slots;
    long facts = table[at + 3];
    boolean same =
        table[at] == first
            && table[at + 1] == second
            && table[at + 2] == third
            && (byte) (facts >>> Integer.SIZE) == length
            && facts != 0;
    if (same && facts >>> (Long.SIZE - BATCH_BITS) == batch) {
      builder.putLong(column, facts & 0xffff_ffffL);
      return true;
    }
    if (!same) {
      table[at] = first;
      table[at + 1] = second;
      table[at + 2] = third;
      strings[slot] = new String(bytes, offset, length, StandardCharsets.ISO_8859_1);
      misses++;
    }
    int code = builder.codeOf(column, strings[slot]);
    builder.putLong(column, code);
    table[at + 3] = ((long) batch << Byte.SIZE | length) << Integer.SIZE | code;
    if (misses > strings.length / 2 && strings.length < maxSlots) {
      resize(Math.min(4 * strings.length, maxSlots));
    }
    return true;
  }

  /** The builder has forgotten its codes. */
  void nextBatch() {
    if (++batch == 1 << BATCH_BITS) {
      resize(strings.length);
      batch = 1;
    }
  }

  private void resize(int count) {
    slots = new long[count * STRIDE];
    strings = new String[count];
    misses = 0;
  }
}
