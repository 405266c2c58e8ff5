package io.varve.timeline;

import io.varve.schema.Slots;
import io.varve.timeline.index.PackedList;
import io.varve.timeline.index.Packer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Packs committed entries: their own numbers, and then those of {@link SegmentPacker}. */
final class EntryPacker implements Packer<Entry> {
  static final EntryPacker INSTANCE = new EntryPacker();

  private static final int OWN = 6;
  private static final List<Entry.Source> SOURCES = List.of(Entry.Source.values());

  /** An entry's origin, without unpacking it. */
  static long originIn(List<Entry> part, int row) {
    return part instanceof PackedList<Entry> packed
        ? packed.number(row, 0)
        : part.get(row).origin();
  }

  /** The slots of a key column in which an entry may have rows, without unpacking it. */
  static long slotsIn(List<Entry> part, int row, int keyColumn) {
    if (!(part instanceof PackedList<Entry> packed)) {
      return part.get(row).stored().summary().slotsBy(keyColumn);
    }
    return keyColumn >= 0 && packed.number(row, OWN + SegmentPacker.KEY_COLUMN) == keyColumn
        ? packed.number(row, OWN + SegmentPacker.SLOTS_FROM_FIRST)
            << packed.number(row, OWN + SegmentPacker.FIRST_SLOT)
        : Slots.ALL;
  }

  /** Small segments are merged again soon. */
  @Override
  public boolean settled(Entry entry) {
    StoredSegment data = entry.data();
    return data != null && !entry.fresh() && data.summary().rows() > Entry.MAX_FRESH_ROWS;
  }

  @Override
  public long @Nullable [] numbersOf(Entry entry) {
    StoredSegment data = entry.data();
    long[] segment = data == null ? null : SegmentPacker.INSTANCE.numbersOf(data);
    if (segment == null) {
      return null;
    }
    long[] numbers = Arrays.copyOf(ownOf(entry), OWN + segment.length);
    System.arraycopy(segment, 0, numbers, OWN, segment.length);
    return numbers;
  }

  private static long[] ownOf(Entry entry) {
    return new long[] {
      entry.origin(),
      entry.firstVersion(),
      SOURCES.indexOf(entry.source()),
      entry.owner(),
      entry.firstCommit(),
      entry.lastCommit()
    };
  }

  @Override
  public byte[] extraOf(Entry entry) {
    return SegmentPacker.INSTANCE.extraOf(entry.stored());
  }

  @Override
  public Entry valueOf(long[] n, byte[] totals) {
    StoredSegment data =
        SegmentPacker.INSTANCE.valueOf(Arrays.copyOfRange(n, OWN, n.length), totals);
    return new Entry(n[0], n[1], SOURCES.get((int) n[2]), n[3], data, n[4], n[5]);
  }

  @Override
  public long fingerprintOf(Entry entry) {
    StoredSegment data = entry.data();
    return SegmentPacker.mix(
        data == null ? 0 : SegmentPacker.INSTANCE.fingerprintOf(data), ownOf(entry));
  }
}
