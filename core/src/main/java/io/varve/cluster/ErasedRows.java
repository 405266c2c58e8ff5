package io.varve.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.schema.ColumnType;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.TableView;
import io.varve.timeline.Tombstones;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Keeps the rows that a table has {@link Tombstones} for from coming back. Any thread may use it.
 *
 * <p>A row's digest is 24 bits of a quick hash, and then 40 of SHA-256, which few rows need. The
 * catalog keeps digests, so the formula may not change.
 */
public record ErasedRows(List<Tombstones> all) {
  public static final ErasedRows NONE = new ErasedRows(List.of());

  private static final long SLOW_BITS = (1L << 40) - 1;

  private static final LoadingCache<Tombstones, long[]> SORTED =
      Caffeine.newBuilder()
          .weakKeys()
          .executor(Runnable::run)
          .build(tombstones -> Arrays.stream(tombstones.digests()).sorted().toArray());

  public static ErasedRows of(TableView table) {
    return new ErasedRows(table.tombstones());
  }

  /** The rows that an append may store. */
  public RowBatch dropFrom(RowBatch rows) {
    return sift(rows, false);
  }

  /** The same for a replace. Dropping a row that was only changed would lose the rest of it. */
  public RowBatch dropFromReplace(RowBatch rows) {
    return sift(rows, true);
  }

  private RowBatch sift(RowBatch rows, boolean replaces) {
    BitSet erased = new BitSet();
    for (Tombstones tombstones : all) {
      BitSet found = find(tombstones, rows);
      if (replaces && tombstones.changed() && !found.isEmpty()) {
        throw new VarveException(
            ErrorCode.BAD_INPUT,
            "A row has values that a final UPDATE has erased: make that change in the input too");
      }
      erased.or(found);
    }
    if (erased.isEmpty()) {
      return rows;
    }
    erased.flip(0, rows.rows());
    // Rows that are only taken would share their dictionaries, with the erased strings in them.
    return RowBatch.concat(List.of(rows.take(erased.stream().toArray())));
  }

  private static BitSet find(Tombstones tombstones, RowBatch rows) {
    BitSet found = new BitSet();
    if (rows.rows() == 0
        || rows.max(0) < tombstones.buckets().start()
        || rows.min(0) >= tombstones.buckets().end()) {
      return found;
    }
    long[] sorted = SORTED.get(tombstones);
    long[] quick = quickParts(rows, tombstones.columns());
    for (int row = 0; row < quick.length; row++) {
      int place = Arrays.binarySearch(sorted, quick[row]);
      int next = place < 0 ? -place - 1 : place;
      if (next < sorted.length
          && (sorted[next] & ~SLOW_BITS) == quick[row]
          && Arrays.binarySearch(sorted, quick[row] | slowPart(rows, tombstones.columns(), row))
              >= 0) {
        found.set(row);
      }
    }
    return found;
  }

  /** The digest of each row. */
  public static long[] digests(Block rows, List<Integer> columns) {
    long[] digests = quickParts(rows, columns);
    Arrays.setAll(digests, row -> digests[row] | slowPart(rows, columns, row));
    return digests;
  }

  private static long[] quickParts(Block rows, List<Integer> columns) {
    long[] hashes = new long[rows.rows()];
    for (int column : columns) {
      for (int row = 0; row < hashes.length; row++) {
        long value =
            rows.isNull(column, row)
                ? 0
                : isText(rows, column) ? text(rows, column, row).hashCode() : rows.get(column, row);
        hashes[row] = HashCommon.murmurHash3(31 * hashes[row] + value);
      }
    }
    Arrays.setAll(hashes, row -> hashes[row] & ~SLOW_BITS);
    return hashes;
  }

  private static long slowPart(Block rows, List<Integer> columns, int row) {
    MessageDigest digest = Digests.sha256();
    for (int column : columns) {
      if (rows.isNull(column, row)) {
        digest.update((byte) 0);
        continue;
      }
      byte[] text = isText(rows, column) ? text(rows, column, row).getBytes(UTF_8) : new byte[0];
      long number = isText(rows, column) ? text.length : rows.get(column, row);
      digest.update(ByteBuffer.allocate(1 + Long.BYTES).put((byte) 1).putLong(number).array());
      digest.update(text);
    }
    return ByteBuffer.wrap(digest.digest()).getLong() & SLOW_BITS;
  }

  private static boolean isText(Block rows, int column) {
    return rows.type(column) == ColumnType.STRING;
  }

  private static String text(Block rows, int column, int row) {
    return rows.dictionary(column).get((int) rows.get(column, row));
  }
}
