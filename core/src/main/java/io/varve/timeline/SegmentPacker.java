package io.varve.timeline;

import io.varve.segment.SegmentSummary;
import io.varve.timeline.index.PackedList;
import io.varve.timeline.index.Packer;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Packs segments. Snapshots store these numbers, so new ones go at the end, and must be allowed to
 * be missing.
 */
enum SegmentPacker implements Packer<StoredSegment> {
  INSTANCE;

  static final int KEY_COLUMN = 0;
  static final int FIRST_SLOT = 1;
  static final int SLOTS_FROM_FIRST = 2;
  private static final int ROWS = 8;

  /** The rows of all of them, without unpacking them. */
  static long rowsIn(List<StoredSegment> segments) {
    return segments instanceof PackedList<StoredSegment> packed
        ? IntStream.range(0, packed.size()).mapToLong(row -> packed.number(row, ROWS)).sum()
        : segments.stream().mapToLong(each -> each.summary().rows()).sum();
  }

  @Override
  public boolean settled(StoredSegment segment) {
    return true;
  }

  @Override
  public long @Nullable [] numbersOf(StoredSegment segment) {
    ObjectKeys.Upload upload = ObjectKeys.parse(segment.file().key());
    return upload == null ? null : numbersOf(segment, upload.session(), upload.number());
  }

  private static long[] numbersOf(StoredSegment segment, long session, long number) {
    FileRef file = segment.file();
    SegmentSummary summary = segment.summary();
    int firstSlot = Long.numberOfTrailingZeros(summary.slots());
    return new long[] {
      summary.keyColumn(),
      firstSlot,
      summary.slots() >>> firstSlot,
      session,
      number,
      file.offset(),
      file.length(),
      file.checksum(),
      summary.rows(),
      summary.minTime(),
      summary.maxTime(),
      summary.layout(),
      summary.cells(),
      summary.tailBytes()
    };
  }

  @Override
  public byte[] extraOf(StoredSegment segment) {
    return segment.summary().packedTotals();
  }

  @Override
  public StoredSegment valueOf(long[] n, byte[] totals) {
    long slots = n[SLOTS_FROM_FIRST] << n[FIRST_SLOT];
    return new StoredSegment(
        new FileRef(ObjectKeys.of(n[3], n[4]), n[5], n[6], (int) n[7]),
        new SegmentSummary(
            n[ROWS],
            n[9],
            n[10],
            (int) n[KEY_COLUMN],
            slots,
            (int) n[11],
            totals,
            (int) n[12],
            (int) n[13]));
  }

  @Override
  public long fingerprintOf(StoredSegment segment) {
    return mix(
        0, numbersOf(segment, segment.file().key().hashCode(), Arrays.hashCode(extraOf(segment))));
  }

  static long mix(long seed, long[] numbers) {
    long hash = seed;
    for (long number : numbers) {
      hash = HashCommon.murmurHash3(hash + 1) + number;
    }
    return HashCommon.murmurHash3(hash);
  }
}
