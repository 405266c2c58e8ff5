package io.varve.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.PackedCodec;
import io.varve.timeline.index.PackedList;
import io.varve.timeline.index.Patch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class PackedEntriesTest {
  private static final Comparator<Entry> BY_KEY =
      Comparator.comparingLong(Entry::lastCommit).thenComparingLong(Entry::origin);

  private final Random random = new Random(1);
  private long nextOrigin = 1;

  private Entry entry(long commit, boolean large) {
    byte[] totals = new byte[random.nextInt(9)];
    random.nextBytes(totals);
    long slots = random.nextInt(500) == 0 ? random.nextLong() : 1L << random.nextInt(64);
    var summary =
        new SegmentSummary(
            large ? random.nextLong(40_000, 2_000_000) : 5,
            -random.nextInt(3_600_000),
            random.nextInt(3_600_000),
            random.nextInt(50) == 0 ? -1 : 2,
            slots,
            -7,
            totals,
            random.nextInt(),
            random.nextInt(1, 1 << 16));
    String key = ObjectKeys.of(random.nextInt(1, 4), ObjectKeys.FIRST_NUMBER + nextOrigin);
    var file = new FileRef(key, random.nextInt(9), random.nextInt(1 << 24), random.nextInt());
    return new Entry(
        nextOrigin++,
        3,
        Entry.Source.MERGE,
        4,
        new StoredSegment(file, summary),
        commit - 1,
        commit);
  }

  private Bucket settled(int entries) {
    return new Bucket(
        0, 0, 0, LongStream.range(0, entries).mapToObj(_ -> entry(2, true)).toList(), List.of());
  }

  @Test
  void everyComponentIsPacked() {
    assertThat(
            Stream.of(Entry.class, StoredSegment.class, FileRef.class, SegmentSummary.class)
                .map(type -> type.getRecordComponents().length))
        .as("Add a new component to EntryPacker or SegmentPacker too")
        .containsExactly(7, 2, 4, 9);
  }

  @Test
  void aReaderGetsASettledEntryInUnder40Bytes() {
    assertThat(Packing.FOR_READERS.writeValueAsBytes(settled(1280))).hasSizeLessThan(1280 * 40);
  }

  @Test
  void appendsLeaveWhatIsPackedAlone() {
    Bucket bucket = settled(300);
    List<List<Entry>> packed = bucket.committedIndex().parts();
    for (int commit = 3; commit < 100; commit++) {
      bucket = bucket.with(entry(commit, false));
    }

    assertThat(bucket.committedIndex().parts().get(1))
        .isSameAs(packed.get(1))
        .isInstanceOf(PackedList.class);
  }

  @Test
  void changesReachAFollowerAndASnapshotHoweverEachIsPacked() {
    Bucket bucket = settled(700);
    List<Entry> model = new ArrayList<>(bucket.committed());
    Index<Entry.Key, Entry> follower = Index.of(Entry.ORDER, model);
    for (long commit = 3; commit < 300; commit++) {
      Bucket before = bucket;
      int removed = random.nextInt(Math.min(model.size(), 200) + 1);
      int from = random.nextInt(model.size() - removed + 1);
      for (int i = 0; i < removed; i++) {
        bucket =
            bucket.without(
                model.remove(commit % 3 == 0 ? random.nextInt(model.size()) : from).key());
      }
      int added = random.nextInt(220);
      long place = random.nextBoolean() ? commit : random.nextLong(2, commit);
      double large = random.nextDouble(-0.5, 1.5);
      for (int i = 0; i < added; i++) {
        model.add(entry(place, random.nextDouble() < large));
        bucket = bucket.with(model.getLast());
      }
      model.sort(BY_KEY);
      Index<Entry.Key, Entry> index =
          random.nextBoolean() ? bucket.committedIndex().pack() : bucket.committedIndex();
      var patch = Patch.between(before.committedIndex(), index);
      follower = patch.applyTo(follower).pack();
      Bucket read =
          Mappers.BINARY.readValue(Mappers.BINARY.writeValueAsBytes(bucket), Bucket.class);

      assertThat(patch.removed()).hasSize(removed);
      assertThat(patch.put()).hasSize(added);
      assertThat(List.of(index, follower, read.committed())).allMatch(model::equals);
      assertThat(digestOf(bucket.withEntries(follower, List.of())))
          .isEqualTo(digestOf(bucket))
          .isEqualTo(digestOf(read))
          .isNotEqualTo(digestOf(before));
      assertThat(bucket.sumOverOrigins(origin -> origin))
          .isEqualTo(model.stream().mapToLong(Entry::origin).sum());
      assertThat(bucket.inSlots(2, 0xF0).committed())
          .isEqualTo(
              model.stream()
                  .filter(each -> (each.stored().summary().slotsBy(2) & 0xF0) != 0)
                  .toList());
    }
  }

  private static byte[] digestOf(Bucket bucket) {
    return Mappers.BINARY
        .writer()
        .withAttribute(PackedCodec.Omit.VALUES, true)
        .writeValueAsBytes(bucket);
  }
}
