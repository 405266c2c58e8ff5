package io.varve.worker.rewrite;

import io.varve.schema.Slots;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Cuts a piece into smaller ones that share no row: between buckets if it can, else between slots,
 * and else between entries.
 *
 * <p>A cut between slots costs the output nothing, but an entry with rows on both sides is read
 * twice. A cut between entries reads nothing twice, but leaves a key's rows in more segments.
 *
 * @param keyColumn the column whose slots divide rows, or -1 to cut by none
 * @param wanted the weight that pieces should have, where that comes cheaply
 * @param most the weight that only a piece of one entry may exceed
 */
public record InputSplitter(int keyColumn, ToLongFunction<Entry> weight, long wanted, long most) {
  /** Cuts that are only wanted may multiply the reading by this much. */
  private static final double MAX_READS = 3;

  /** Entries that both sides need are set apart once they would fill this share of each piece. */
  private static final int SHARED_SHARE = 4;

  /** The slots in which an entry may have rows. */
  public static long slotsOf(Entry entry, int keyColumn) {
    SegmentSummary summary = entry.stored().summary();
    return keyColumn >= 0 && summary.keyColumn() == keyColumn ? summary.slots() : Slots.ALL;
  }

  public List<InputSplit> cut(InputSplit whole) {
    List<InputSplit> pieces = new ArrayList<>();
    for (List<List<Entry>> buckets : BinPacking.of(whole.buckets(), this::weigh, wanted)) {
      if (buckets.size() > 1) {
        pieces.add(new InputSplit(buckets, whole.slots()));
      } else {
        cut(buckets.getFirst(), whole.slots(), 1, pieces);
      }
    }
    return pieces;
  }

  /** Cuts one bucket's entries, whose reading earlier cuts have multiplied by {@code reads}. */
  private void cut(List<Entry> entries, long slots, double reads, List<InputSplit> pieces) {
    long size = weigh(entries);
    if (size <= wanted || keyColumn < 0 || Long.bitCount(slots) == 1) {
      cutBetweenEntries(entries, slots, pieces);
      return;
    }
    long low = lowerHalf(entries, slots);
    long high = slots & ~low;
    Map<Boolean, List<Entry>> onBothSides =
        entries.stream()
            .collect(Collectors.partitioningBy(each -> reaches(each, low) && reaches(each, high)));
    List<Entry> shared = onBothSides.getOrDefault(true, List.of());
    double readsAfter = reads * (size + weigh(shared)) / size;
    if (size > most ? weigh(shared) <= most / SHARED_SHARE : readsAfter <= MAX_READS) {
      for (long half : new long[] {low, high}) {
        cut(
            entries.stream().filter(each -> reaches(each, half)).toList(),
            half,
            readsAfter,
            pieces);
      }
    } else if (size > most) {
      cutBetweenEntries(shared, slots, pieces);
      cut(onBothSides.getOrDefault(false, List.of()), slots, reads, pieces);
    } else {
      cutBetweenEntries(entries, slots, pieces);
    }
  }

  /** In order of time, so that a query on a short window can skip most of the outputs. */
  private void cutBetweenEntries(List<Entry> entries, long slots, List<InputSplit> pieces) {
    Comparator<Entry> oldest = Comparator.comparingLong(each -> each.stored().summary().minTime());
    for (List<Entry> batch :
        BinPacking.of(entries.stream().sorted(oldest).toList(), weight, most)) {
      pieces.add(new InputSplit(List.of(batch), slots));
    }
  }

  /** The first of several slots, up to about half the weight, and neither none nor all. */
  private long lowerHalf(List<Entry> entries, long slots) {
    double[] weights = new double[Slots.COUNT];
    double total = 0;
    for (Entry entry : entries) {
      long own = slotsOf(entry, keyColumn);
      double each = (double) weight.applyAsLong(entry) / Long.bitCount(own);
      for (long left = own & slots; left != 0; left &= left - 1) {
        weights[Long.numberOfTrailingZeros(left)] += each;
        total += each;
      }
    }
    long low = 0;
    double taken = 0;
    for (long left = slots; Long.bitCount(left) > 1; left &= left - 1) {
      int slot = Long.numberOfTrailingZeros(left);
      if (low != 0 && 2 * taken + weights[slot] > total) {
        break;
      }
      low |= Slots.only(slot);
      taken += weights[slot];
    }
    return low;
  }

  private boolean reaches(Entry entry, long slots) {
    return (slotsOf(entry, keyColumn) & slots) != 0;
  }

  private long weigh(List<Entry> entries) {
    return entries.stream().mapToLong(weight).sum();
  }
}
