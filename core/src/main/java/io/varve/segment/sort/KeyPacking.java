package io.varve.segment.sort;

import io.varve.schema.ColumnType;
import io.varve.segment.bytes.Bits;
import io.varve.segment.column.Chunk;
import io.varve.segment.column.RowSorter;
import io.varve.segment.column.Vector;
import java.util.ArrayList;
import java.util.List;

/**
 * Packs each row's values of some columns into as few words as their bounds allow. The words
 * compare, unsigned and the last first, as the rows sort: nulls first, and then ascending.
 */
public final class KeyPacking {
  /** A column, with bounds as {@link Block#min} gives them. */
  public record Key(ColumnType type, long min, long max, boolean nullable) {
    public boolean isConstant() {
      return !nullable && min >= max;
    }
  }

  private record Field(int word, int shift, int bits) {}

  private record Packed(boolean doubles, long base, Field value, Field present) {}

  private final List<Packed> columns = new ArrayList<>();

  /** Fields are placed from the last column's up, so word 0 is the least significant. */
  private int word;

  private int usedBits;

  /** Leaves the lowest {@code spareBits} of the least significant word to the caller. */
  public KeyPacking(List<Key> keys, int spareBits) {
    usedBits = spareBits;
    for (Key key : keys.reversed()) {
      // The bits of negative doubles descend, so their bounds say nothing of their order.
      boolean signed = key.type() == ColumnType.DOUBLE && key.min() < 0 && key.min() < key.max();
      Field value = place(signed ? Long.SIZE : new Vector.Bounds(key.min(), key.max()).bits());
      Field present = place(key.nullable() ? 1 : 0);
      columns.addFirst(new Packed(signed, signed ? Long.MIN_VALUE : key.min(), value, present));
    }
  }

  private Field place(int bits) {
    if (usedBits + bits > Long.SIZE) {
      word++;
      usedBits = 0;
    }
    usedBits += bits;
    return new Field(word, usedBits - bits, bits);
  }

  /** How many words a row takes. The last is the most significant. */
  public int words() {
    return word + 1;
  }

  /** The bits that a row takes, counting every word but the last as full. */
  public int bits() {
    return word * Long.SIZE + usedBits;
  }

  /** Adds a column's values to words whose fields for it are still zero. */
  public void pack(int key, Chunk chunk, long[][] words) {
    Packed column = columns.get(key);
    long[] values = chunk.values;
    long[] out = words[column.value().word()];
    long base = column.base();
    int shift = column.value().shift();
    int size = chunk.size;
    if (column.present().bits() == 0 && !column.doubles()) {
      for (int i = 0; i < size; i++) {
        out[i] |= (values[i] - base) << shift;
      }
      return;
    }
    long[] flags = words[column.present().word()];
    long present = (long) column.present().bits() << column.present().shift();
    for (int i = 0; i < size; i++) {
      if (!chunk.isNull(i)) {
        long value = column.doubles() ? RowSorter.ordinalOfDouble(values[i]) : values[i];
        out[i] |= (value - base) << shift;
        flags[i] |= present;
      }
    }
  }

  /** Undoes {@link #pack} for all the words given, into rows from {@code at} on. */
  public void unpack(int key, long[][] words, long[] values, boolean[] nulls, int at) {
    Packed column = columns.get(key);
    long[] in = words[column.value().word()];
    long base = column.base();
    long mask = Bits.mask(column.value().bits());
    int shift = column.value().shift();
    for (int i = 0; i < in.length; i++) {
      values[at + i] = base + (in[i] >>> shift & mask);
    }
    for (int i = 0; column.doubles() && i < in.length; i++) {
      values[at + i] = RowSorter.ordinalOfDouble(values[at + i]);
    }
    long[] flags = words[column.present().word()];
    for (int i = 0; column.present().bits() > 0 && i < in.length; i++) {
      if ((flags[i] >>> column.present().shift() & 1) == 0) {
        nulls[at + i] = true;
        values[at + i] = 0;
      }
    }
  }
}
