package io.varve.segment.format;

import io.varve.segment.bytes.ByteSink;
import io.varve.segment.bytes.Cursor;
import io.varve.segment.bytes.SegmentBytes;
import io.varve.segment.bytes.Touches;
import io.varve.segment.bytes.WantedPages;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowRange;
import org.jspecify.annotations.Nullable;

/** What raw rows and rollups have in common in a file: a key directory and bitmaps of nulls. */
public abstract sealed class StoredBlock implements Block permits RawBlock, RollupBlock {
  public final SegmentBytes file;
  private final int rows;
  private final @Nullable KeyDirectory keys;

  StoredBlock(Cursor contents) {
    file = contents.file();
    rows = contents.nextInt();
    keys = KeyDirectory.read(contents);
  }

  /** Writes what the constructor reads. Time is searched, so only another key gets a directory. */
  public static void writeHead(
      int rows, int firstSortColumn, KeyList keys, ByteSink body, ByteSink contents) {
    contents.addInt(rows);
    if (firstSortColumn != 0 && keys.wantsDirectory()) {
      KeyDirectory.write(rows, keys, body, contents);
    } else {
      KeyDirectory.writeNone(contents);
    }
  }

  abstract boolean has(int column);

  /** The offset of the bitmap of a column that the block has, or 0 if it has no nulls. */
  abstract int nullsOffset(int column);

  @Override
  public final int rows() {
    return rows;
  }

  @Override
  public final long keyRange(long key) {
    return keys == null
        ? RowRange.search(this, sortColumn(0), RowRange.of(0, rows), key)
        : keys.find(file, key);
  }

  @Override
  public final void touchKey(long key, Touches touches) {
    if (keys != null) {
      keys.touch(file, key, touches);
    }
  }

  @Override
  public final boolean wantKey(long key, WantedPages pages) {
    return !file.isPaged()
        || (keys == null ? wantRows(sortColumn(0), 0, rows, pages) : keys.want(key, pages));
  }

  @Override
  public final void wantAllKeys(WantedPages pages) {
    if (file.isPaged() && keys != null) {
      keys.wantAll(pages);
    }
  }

  @Override
  public final boolean wantRows(int column, int from, int to, WantedPages pages) {
    if (!file.isPaged() || !has(column)) {
      return true;
    }
    long nulls = (long) nullsOffset(column) * Byte.SIZE;
    boolean local = nulls == 0 || pages.addBits(nulls + from, nulls + to);
    return wantValues(column, from / ZONE_ROWS, (to - 1) / ZONE_ROWS, pages) && local;
  }

  /** Both zones are included. A reader loads a zone as if it were full. */
  abstract boolean wantValues(int column, int firstZone, int lastZone, WantedPages pages);

  @Override
  public final boolean hasNulls(int column) {
    return !has(column) || nullsOffset(column) != 0;
  }

  @Override
  public final boolean isNull(int column, int row) {
    return !has(column) || isSet(nullsOffset(column), row);
  }

  final boolean isSet(int bitmap, int row) {
    return bitmap != 0 && file.getBits((long) bitmap * Byte.SIZE + row, 1) != 0;
  }

  /** A null is stored as its frame's base, so that it costs no width, but must read as 0. */
  final void zeroNulls(int bitmap, int from, int count, long[] out) {
    for (int i = 0; bitmap != 0 && i < count; i++) {
      out[i] = isSet(bitmap, from + i) ? 0 : out[i];
    }
  }

  final void zeroNulls(int bitmap, int[] selected, int count, long[] out) {
    for (int i = 0; bitmap != 0 && i < count; i++) {
      out[i] = isSet(bitmap, selected[i]) ? 0 : out[i];
    }
  }
}
