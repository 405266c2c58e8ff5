package io.varve.store.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.FileCheck;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.RangeReader;
import io.varve.schema.Granularity;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SampleRows;
import io.varve.segment.Segment;
import io.varve.segment.SegmentVersionsTest;
import io.varve.segment.SegmentWriter;
import io.varve.segment.bytes.PagePool;
import io.varve.segment.bytes.PageSets;
import io.varve.segment.bytes.Presence;
import io.varve.segment.bytes.WantedPages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PartialCopiesTest {
  private static final EncodedSegment FILE =
      SegmentWriter.write(
          SampleRows.schema(List.of("key")), SampleRows.random(new Random(1), 10_000, 0));
  private static final int LENGTH = FILE.bytes().length;

  private final VirtualLoop loop = new VirtualLoop();
  private final MemoryObjectStore objects = new MemoryObjectStore();
  private SegmentCache cache;
  private int uploads;

  PartialCopiesTest(@TempDir Path folder) {
    var copies = new DiskCopies(objects, folder, new PagePool(Long.MAX_VALUE), 0);
    cache = new SegmentCache(copies, Runnable::run, loop, 16L * LENGTH);
  }

  @Test
  void aSegmentOfVersion1IsFetchedWhole() throws IOException {
    EncodedSegment old = SegmentVersionsTest.version1();
    CachedSegment entry = hold(old);

    open(entry);

    assertThat(SampleRows.bag(Objects.requireNonNull(entry.segment).toBatch()))
        .isEqualTo(SampleRows.bag(SampleRows.open(old).toBatch()));
  }

  @Test
  void theTailOfAnotherValidSegmentDoesNotPass() {
    CachedSegment entry = hold(FILE);
    byte[] other = FILE.bytes().clone();
    other[LENGTH / 2] ^= 1;
    Segment.seal(other);
    put(entry.file.key(), other);

    assertThatThrownBy(() -> open(entry)).hasMessageContaining("other rows than were committed");
  }

  @Test
  void oneSpoiledReplyIsNoDamage(@TempDir Path folder) {
    List<UnaryOperator<byte[]>> faults =
        List.of(
            bytes -> new byte[bytes.length],
            _ -> {
              throw new VarveException(ErrorCode.DAMAGED, "It ends too soon");
            },
            _ -> {
              throw new VarveException(ErrorCode.NOT_FOUND, "It does not exist");
            });
    for (UnaryOperator<byte[]> fault : faults) {
      Set<Long> spoiled = new HashSet<>();
      RangeReader spoiling =
          (key, at, length) ->
              objects
                  .fetch(key, at, length, Runnable::run)
                  .thenApply(spoiled.add(at) ? fault : UnaryOperator.identity());
      var copies = new DiskCopies(objects, spoiling, folder, new PagePool(LENGTH), 0);
      cache = new SegmentCache(copies, Runnable::run, loop, 16L * LENGTH);

      Segment part = read(hold(FILE), 3, 4);

      assertThat(spoiled).as("the tail and a page").hasSize(2);
      assertThat(cache.unreadableFiles()).isEmpty();
      assertThat(SampleRows.bag(part.toBatch()))
          .isEqualTo(SampleRows.bag(SampleRows.open(FILE).toBatch()));
    }
  }

  @Test
  void aPartIsReadableAndCanBeMadeWhole() {
    CachedSegment entry = hold(FILE);
    Segment part = open(entry);
    assertThat(entry.segment).isNull();
    assertThat(SampleRows.bag(part.toBatch()))
        .isEqualTo(SampleRows.bag(SampleRows.open(FILE).toBatch()));

    assertThat(cache.load(entry).join()).isSameAs(part).isSameAs(entry.segment);

    assertThat(cache.loadedBytes()).isEqualTo(LENGTH);
    part.verify();
  }

  @Test
  void theThirdScanToMissInARegionBringsAllOfIt() {
    CachedSegment entry = hold(FILE);

    read(entry, 0, 1);
    read(entry, 2, 3);
    assertThat(entry.heldPages().get(6)).isFalse();
    read(entry, 4, 5);

    assertThat(entry.segment).isNotNull();
  }

  @Test
  void pagesThatAreReadSinglyOutlastLongRunsThatAreReadAsOften() {
    CachedSegment single = hold(FILE);
    CachedSegment run = hold(FILE);
    for (int use = 0; use < 2; use++) {
      read(single, 3, 4);
      read(run, 0, PageSets.count(LENGTH));
    }

    for (CachedSegment other : holdMany(24)) {
      read(other, 0, PageSets.count(LENGTH));
      read(other, 0, PageSets.count(LENGTH));
    }

    assertThat(single.heldPages().get(3)).isTrue();
    assertThat(run.opened()).isNull();
  }

  @Test
  void aFloodOfLongScansThatMeetEachOthersPagesLeavesThoseOfQueries() {
    CachedSegment busy = hold(FILE);
    for (int use = 0; use < 3; use++) {
      read(busy, 3, 4);
    }

    for (CachedSegment other : holdMany(200)) {
      for (int use = 0; use < 30; use++) {
        read(allForALongScan(other));
      }
    }

    assertThat(busy.heldPages().get(3)).isTrue();
  }

  @Test
  void provenPagesThatNobodyReadsLeaveInTheEnd() {
    CachedSegment once = hold(FILE);
    for (int use = 0; use < 3; use++) {
      read(once, 3, 4);
    }

    holdMany(20 * CachedPages.MOST_TURNS).forEach(other -> read(allForALongScan(other)));

    assertThat(once.opened()).isNull();
  }

  @Test
  void aQueryGetsAllItsFilesInOneWaveWhileALongScanFillsItsRoom() {
    List<Pages> few =
        holdMany(2).stream().map(each -> new Pages(each, 3, 4, Wave.Purpose.QUERY)).toList();
    try (Wave _ = fetch(List.of(allForALongScan(hold(FILE))));
        Wave _ = fetch(List.of(allForALongScan(hold(FILE))));
        Wave query = fetch(few)) {
      assertThat(query.segments()).hasSameSizeAs(few).doesNotContainNull();
    }
  }

  @Test
  void aLongScanBringsNoMoreThanItReads() {
    CachedSegment entry = hold(FILE);

    for (int page = 0; page < 6; page += 2) {
      read(new Pages(entry, page, page + 1, Wave.Purpose.LONG_SCAN));
    }

    assertThat(entry.heldPages().get(6)).isFalse();
  }

  @Test
  void aFavouriteTakesThePlaceOfWhatNobodyHasRead() {
    CachedSegment busy = hold(FILE);
    read(busy, 3, 4);
    read(busy, 3, 4);
    cache.loadAll(holdMany(16)).join();
    CachedSegment usual = hold(FILE);
    CachedSegment favourite = hold(FILE);

    cache.preload(usual);
    cache.preloadFavourite(favourite);

    assertThat(usual.opened()).isNull();
    assertThat(favourite.segment).isNotNull();
    assertThat(busy.heldPages().get(3)).isTrue();
  }

  @Test
  void aQueryDoesNotWaitForAllOfAFavourite(@TempDir Path folder) {
    EncodedSegment large =
        SegmentWriter.write(
            SampleRows.schema(List.of("key")), SampleRows.random(new Random(1), 100_000, 0));
    RangeReader stalling =
        (key, at, length) ->
            length >= Loads.LONGEST_RUN * Presence.PAGE_BYTES
                ? new CompletableFuture<>()
                : objects.fetch(key, at, length, Runnable::run);
    var copies = new DiskCopies(objects, stalling, folder, new PagePool(Long.MAX_VALUE), 0);
    cache = new SegmentCache(copies, Runnable::run, loop, Long.MAX_VALUE);
    CachedSegment favourite = hold(large);

    cache.preloadFavourite(favourite);
    read(favourite, Loads.LONGEST_RUN, Loads.LONGEST_RUN + 1);

    assertThat(favourite.segment).as("its first run has yet to come").isNull();
    assertThat(favourite.heldPages().get(Loads.LONGEST_RUN)).isTrue();
  }

  @Test
  void theWorkingSetIsWhatWasReadAgainEvenIfItDoesNotFit() {
    List<CachedSegment> busy = holdMany(24);
    for (int use = 0; use < 2; use++) {
      busy.forEach(entry -> read(entry, 0, PageSets.count(LENGTH)));
    }
    holdMany(10).forEach(once -> read(once, 0, PageSets.count(LENGTH)));

    assertThat(workingSetAfter(Duration.ofMinutes(1))).isEqualTo(24L * LENGTH);
    assertThat(workingSetAfter(WorkingSet.PERIOD)).isEqualTo(24L * LENGTH);
    assertThat(workingSetAfter(Duration.ofMinutes(1))).isEqualTo(24L * LENGTH);
    assertThat(workingSetAfter(WorkingSet.PERIOD)).isZero();
  }

  private long workingSetAfter(Duration time) {
    loop.run(time.toMillis());
    cache.measureWorkingSet();
    return cache.workingSetBytes();
  }

  @Test
  void theUsualCapacityFitsIntoWhatIsFree(@TempDir Path other) {
    var copies = new DiskCopies(objects, other, new PagePool(Long.MAX_VALUE), 0);

    assertThat(copies.usualCapacity()).isBetween(1L, other.toFile().getUsableSpace());
  }

  @Test
  void aLargeCommitIsLoadedOnlyIntoSpareRoom() {
    List<CachedSegment> first = holdMany(14);
    cache.loadUnlessMany(first).join();
    List<CachedSegment> second = holdMany(14);

    cache.loadUnlessMany(second).join();

    assertThat(first).allMatch(entry -> entry.segment != null);
    assertThat(second).allMatch(entry -> entry.opened() == null);
  }

  @Test
  void aCacheThatCannotHaveAllPreloadsOnlyTheNewest() {
    long hour = Granularity.HOUR.millis();
    long now = Granularity.HOUR.floor(loop.wallMillis());
    List<CachedSegment> byAge =
        IntStream.range(0, 20)
            .mapToObj(age -> SampleRows.random(new Random(1), 10_000, now - age * hour))
            .map(rows -> hold(SegmentWriter.write(SampleRows.schema(List.of("key")), rows)))
            .toList();

    byAge.reversed().forEach(cache::preload);

    assertThat(byAge.subList(0, 4)).allMatch(entry -> entry.segment != null);
    assertThat(byAge.subList(8, 20)).allMatch(entry -> entry.opened() == null);
  }

  @Test
  void theNextVersionOfAnOldHourIsLoadedIfQueriesKeepReadingThatHour(@TempDir Path folder) {
    long now = Granularity.HOUR.floor(loop.wallMillis());
    List<EncodedSegment> hours =
        IntStream.of(50, 51, 52)
            .mapToObj(age -> now - age * Granularity.HOUR.millis())
            .map(hour -> SampleRows.random(new Random(1), 100_000, hour))
            .map(rows -> SegmentWriter.write(SampleRows.schema(List.of("key")), rows))
            .toList();
    int length = hours.getFirst().bytes().length;
    var copies = new DiskCopies(objects, folder, new PagePool(Long.MAX_VALUE), 0);
    cache = new SegmentCache(copies, Runnable::run, loop, 20L * length);
    CachedSegment busy = hold(hours.get(0));
    CachedSegment quiet = hold(hours.get(1));
    IntStream.range(0, 20).forEach(_ -> hold(hours.get(2)));
    read(busy, 0, PageSets.count(length) / 4);
    read(busy, 0, PageSets.count(length) / 4);
    read(quiet, 0, PageSets.count(length) / 4);
    workingSetAfter(Duration.ofMinutes(1));
    List<CachedSegment> next = List.of(hold(hours.get(0)), hold(hours.get(1)));

    cache.loadUnlessMany(next).join();

    assertThat(next).allMatch(BulkLoads::isLarge);
    assertThat(next.get(0).segment).isNotNull();
    assertThat(next.get(1).opened()).isNull();
  }

  private Segment open(CachedSegment entry) {
    return read(entry, 0, 0);
  }

  private Segment read(CachedSegment entry, int firstPage, int endPage) {
    return read(new Pages(entry, firstPage, endPage, Wave.Purpose.QUERY));
  }

  private Segment read(Pages pages) {
    try (Wave wave = fetch(List.of(pages))) {
      return Objects.requireNonNull(wave.segments().getFirst());
    }
  }

  private Wave fetch(List<Pages> needs) {
    return cache.fetch(needs, "", needs.size(), () -> {}).orTimeout(20, TimeUnit.SECONDS).join();
  }

  private static Pages allForALongScan(CachedSegment entry) {
    return new Pages(entry, 0, PageSets.count(LENGTH), Wave.Purpose.LONG_SCAN);
  }

  private record Pages(CachedSegment file, int first, int end, Wave.Purpose purpose)
      implements Wave.Need {
    @Override
    public void addPages(Segment segment, WantedPages pages) {
      for (long page = first; page < end; page++) {
        pages.add(page * Presence.PAGE_BYTES, page * Presence.PAGE_BYTES);
      }
    }
  }

  private List<CachedSegment> holdMany(int count) {
    return Stream.generate(() -> hold(FILE)).limit(count).toList();
  }

  /** Each lies behind another in its object. */
  private void put(String key, byte[] segment) {
    objects.put(key, ByteBuffer.allocate(100 + segment.length).put(100, segment).array());
  }

  private CachedSegment hold(EncodedSegment segment) {
    String key = "data/1-" + ++uploads;
    put(key, segment.bytes());
    return cache.hold(FileCheck.placed(key, 100, segment));
  }
}
