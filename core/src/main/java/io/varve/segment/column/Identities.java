package io.varve.segment.column;

import io.varve.schema.ColumnType;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Compares rows by a unique table's identity.
 *
 * @param columns where a block has the key, the time and then the others. None holds a null.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Identities(Block block, int[] columns) {
  public static final int KEY = 0;
  public static final int TIME = 1;

  /** For a block of those columns alone. */
  public static Identities of(Block block) {
    return new Identities(block, IntStream.range(0, block.width()).toArray());
  }

  /** A hash of the columns from a position on, which no dictionary affects. */
  public long hashFrom(int position, int row, TextHash hashing) {
    long hash = 0;
    for (int i = position; i < columns.length; i++) {
      hash =
          HashCommon.murmurHash3(
              31 * hash + (isText(i) ? hashing.of(text(i, row)) : value(i, row)));
    }
    return hash;
  }

  /** Whether two rows agree in the columns from a position on. */
  public boolean sameFrom(int position, int row, Identities others, int other) {
    for (int i = columns.length - 1; i >= position; i--) {
      if (isText(i)
          ? !text(i, row).equals(others.text(i, other))
          : value(i, row) != others.value(i, other)) {
        return false;
      }
    }
    return true;
  }

  /** The rows whose identity an earlier row has. */
  public BitSet repeats() {
    return repeats(TextHash.PLAIN);
  }

  private BitSet repeats(TextHash hashing) {
    BitSet repeats = new BitSet();
    // Each holds half of a row's hash above its number plus one, or 0 if it is free.
    long[] table = new long[HashCommon.arraySize(block.rows(), Hash.DEFAULT_LOAD_FACTOR)];
    for (int row = 0; row < block.rows(); row++) {
      long hash = hashFrom(KEY, row, hashing);
      int at = (int) hash & (table.length - 1);
      for (int alike = 0; table[at] != 0; at = (at + 1) & (table.length - 1)) {
        if ((table[at] ^ hash) >>> Integer.SIZE == 0) {
          if (sameFrom(KEY, row, this, (int) table[at] - 1)) {
            break;
          }
          if (++alike > TextHash.LONG_CHAIN && hashing == TextHash.PLAIN) {
            return repeats(TextHash.KEYED);
          }
        }
      }
      if (table[at] == 0) {
        table[at] = (hash >>> Integer.SIZE << Integer.SIZE) | (row + 1);
      } else {
        repeats.set(row);
      }
    }
    return repeats;
  }

  public boolean isText(int position) {
    return block.type(columns[position]) == ColumnType.STRING;
  }

  public long value(int position, int row) {
    return block.get(columns[position], row);
  }

  public String text(int position, int row) {
    return block.dictionary(columns[position]).get((int) value(position, row));
  }
}
