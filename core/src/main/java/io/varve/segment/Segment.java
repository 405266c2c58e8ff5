package io.varve.segment;

import io.varve.schema.ColumnType;
import io.varve.segment.bytes.Cursor;
import io.varve.segment.bytes.PageChecksums;
import io.varve.segment.bytes.PageSource;
import io.varve.segment.bytes.SegmentBytes;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import io.varve.segment.format.RawBlock;
import io.varve.segment.format.RollupBlock;
import io.varve.segment.rollup.Rollup;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * An open segment: immutable rows of one bucket, sorted by {@code clusterBy} and then time, with
 * their rollups. A stored rollup's files have the same form. It is read in place, from memory or
 * through a {@link PagePool}.
 *
 * <pre>
 * segment  = "VRVS" version:i32 body contents trailer
 * contents = {@link RawBlock raw rows} count:i32 {@link RollupBlock rollup} * count
 * trailer  = pageChecksum:i32 * pages version:i32 contentsOffset:i32 contentsChecksum:i32 checksum:i32
 * ints     = count:i32 i32 * count
 * </pre>
 *
 * <p>Numbers are little-endian. The body is whatever the contents point at, by offsets from the
 * segment's first byte, where 0 means none: pages, lanes, key directories, {@link StoredDictionary
 * dictionaries}, and bitmaps with a set bit for each null.
 *
 * <p>Checksums are CRC-32C. The bytes before the contents have one for each 16 KiB. The last two
 * are of all the bytes before them, the first from the start of the contents and the second from
 * the start of the segment. So a commit's {@link #checksumOf checksum} vouches for the tail, and
 * the tail for any range.
 *
 * <p>In version 1 the trailer has only its last three fields.
 */
public final class Segment implements RowSet {
  static final int MAGIC = 'V' | 'R' << 8 | 'V' << 16 | 'S' << 24;
  static final int VERSION = 2;

  /** Its offset, its place in the index, and its code in one row. */
  private static final int LEAST_BYTES_PER_STRING = 8;

  private static final int HEAD_BYTES = 2 * Integer.BYTES;

  private final RawBlock raw;
  private final List<Rollup> projections;

  // Copies, so that skipping a segment touches one object.
  private final int rows;
  private final long minTime;
  private final long maxTime;

  private Segment(Cursor contents) {
    raw = new RawBlock(contents);
    Rollup[] rollups = new Rollup[contents.nextCount()];
    for (int i = 0; i < rollups.length; i++) {
      rollups[i] = new RollupBlock(contents, raw);
    }
    projections = List.of(rollups);
    rows = raw.rows();
    minTime = raw.min(0);
    maxTime = raw.max(0);
  }

  /**
   * Reads and checks the table of contents alone, or throws {@code DAMAGED}. The memory must stay
   * valid while the segment is in use.
   */
  public static Segment open(MemorySegment file) {
    return open(new SegmentBytes(file));
  }

  public static Segment open(SegmentBytes file) {
    if (file.byteSize() < HEAD_BYTES + Trailer.CONTENTS_OFFSET || file.getInt(0) != MAGIC) {
      throw SegmentBytes.damaged("it does not start as a segment does");
    }
    return open(file, file.getInt(Integer.BYTES));
  }

  /** The same without a look at the first page, for a segment of version 2 or later. */
  public static Segment openByTail(SegmentBytes file) {
    return open(file, file.getInt(file.byteSize() - Trailer.VERSION));
  }

  private static Segment open(SegmentBytes file, int version) {
    if (version < 1 || version > VERSION) {
      throw SegmentBytes.damaged(
          "its format is " + version + ", and this release reads 1 to " + VERSION);
    }
    long trailer = file.byteSize() - Trailer.CONTENTS_OFFSET;
    int contents = file.getInt(trailer);
    if (contents < HEAD_BYTES
        || contents > trailer
        || !file.matchesChecksum(contents, trailer + Integer.BYTES)) {
      throw SegmentBytes.damaged("it is cut short, or its table of contents fails its checksum");
    }
    try {
      return new Segment(new Cursor(file, contents));
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw SegmentBytes.damaged("its table of contents makes no sense: " + e.getMessage());
    }
  }

  /**
   * Checks a segment's last pages, which hold at least its contents, and gives the checksums of all
   * its pages. Throws {@code DAMAGED}.
   */
  public static PageChecksums checksumsIn(PageSource.Range tail) {
    return Trailer.checksumsIn(tail);
  }

  /** Computes all the checksums of a segment of the latest version, in place. */
  public static void seal(byte[] segment) {
    Trailer.seal(segment);
  }

  /** Checks every byte against the checksum, or throws {@code DAMAGED}. */
  public void verify() {
    if (!raw.file.whole()) {
      throw SegmentBytes.damaged("its data fails its checksum");
    }
  }

  /** See {@link SegmentBytes#mend}. */
  public boolean mend() {
    return raw.file.mend();
  }

  /**
   * Tells a whole segment from any other. The last checksum alone would not: a CRC of bytes that
   * end in their own is a constant, so it says nothing of what a valid table of contents holds.
   */
  public static int checksumOf(SegmentBytes file) {
    long end = file.byteSize();
    return file.getInt(end - Trailer.CONTENTS_CHECKSUM) ^ file.getInt(end - Trailer.CHECKSUM);
  }

  public int checksum() {
    return checksumOf(raw.file);
  }

  /**
   * For one pass over many rows, which should not push the pages of queries out of the pool. The
   * reader must keep nothing of the segment that it is given, and must not call this again.
   */
  public void readOnce(Consumer<Segment> reader) {
    SegmentBytes own = raw.file.apart();
    reader.accept(own == null ? this : open(own, VERSION));
  }

  /** See {@link SegmentBytes#takePagesRead}. */
  public BitSet takePagesRead() {
    return raw.file.takePagesRead();
  }

  public int rows() {
    return rows;
  }

  @Override
  public long minTime() {
    return minTime;
  }

  @Override
  public long maxTime() {
    return maxTime;
  }

  public long sizeBytes() {
    return raw.file.byteSize();
  }

  @Override
  public Block raw() {
    return raw;
  }

  @Override
  public List<Rollup> projections() {
    return projections;
  }

  /** About the most heap that {@link #toBatch} takes for a file of some length. */
  public static long mostBytesAsBatch(List<ColumnType> types, long rows, long fileBytes) {
    long cells = rows * Collections.frequency(types, ColumnType.STRING);
    long strings = Math.min(cells, fileBytes / LEAST_BYTES_PER_STRING);
    return Vector.mostHeapBytes(rows, types.size(), strings) + fileBytes;
  }

  public RowBatch toBatch() {
    return RowBatch.concat(List.of(raw));
  }
}
