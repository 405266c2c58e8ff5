package io.varve.query.rows;

import io.varve.query.exec.kernel.Doubles;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import java.util.Arrays;

/** Hashes the first columns of rows. Equal values have equal hashes, in any batch and process. */
public final class KeyHashes {
  private KeyHashes() {}

  /** The hash of some keys, and then one more value. */
  public static long mix(long hash, long value) {
    long mixed = (hash ^ value) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L;
    return mixed ^ mixed >>> 32;
  }

  public static void mix(long[] hashes, long[] values, int count) {
    for (int row = 0; row < count; row++) {
      hashes[row] = mix(hashes[row], values[row]);
    }
  }

  /** What stands for a hash in one word of a Bloom filter. */
  public static long twoBitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6);
  }

  /** A null counts as 0. */
  public static long[] of(RowBatch rows, int keys) {
    long[] hashes = new long[rows.rows()];
    for (Vector key : Batches.columns(rows, 0, keys)) {
      long[] values = key.values();
      if (key.type() == ColumnType.DOUBLE) {
        values = Arrays.stream(values).map(Doubles::canonical).toArray();
      } else if (key.type() == ColumnType.STRING) {
        values = new long[hashes.length];
        for (int row = 0; row < values.length; row++) {
          values[row] =
              key.isNull(row) ? 0 : key.dictionary().get((int) key.values()[row]).hashCode();
        }
      }
      mix(hashes, values, hashes.length);
    }
    return hashes;
  }
}
