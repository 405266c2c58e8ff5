package io.varve.store.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.RangeReader;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SampleRows;
import io.varve.segment.Segment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.bytes.PageChecksums;
import io.varve.segment.bytes.PagePool;
import io.varve.segment.bytes.Presence;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SegmentCacheTest {
  /** Enough for a segment to be kept as a file. */
  private static final int ROWS = 10_000;

  private static final long SMALL_ROOM = 100_000;
  private static final long ROOMY = Long.MAX_VALUE;

  private final VirtualLoop loop = new VirtualLoop();
  private final List<String> downloads = new ArrayList<>();
  private final MemoryObjectStore objects =
      new MemoryObjectStore() {
        @Override
        public void download(String key, long offset, long length, Path target) {
          downloads.add(key);
          super.download(key, offset, length, target);
        }

        // A copy may also begin with its tail.
        @Override
        public byte[] get(String key, long offset, int length) {
          if (offset > 0
              && length < 4 * Presence.PAGE_BYTES
              && offset + length == get(key).length) {
            downloads.add(key);
          }
          return super.get(key, offset, length);
        }
      };
  private final Path folder;

  SegmentCacheTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void aCommitsFileDoesNotWaitForAllThatAQueryLacks() {
    SegmentCache cache = start(ROOMY);
    List<CompletableFuture<?>> lacking = new ArrayList<>();
    List<CachedSegment> files =
        IntStream.range(0, 2 * FetchQueue.AT_ONCE)
            .mapToObj(i -> cache.hold(upload("data/1-" + i)))
            .toList();
    lacking.add(cache.fetch(WholeFile.of(files), "", files.size(), () -> {}));

    load(cache, cache.hold(upload("data/2-1")));

    assertThat(downloads.indexOf("data/2-1")).isEqualTo(FetchQueue.AT_ONCE);
    assertThat(lacking).allMatch(load -> load.state() == Future.State.SUCCESS);
  }

  @Test
  void aCopyThatIsDamagedWhileLoadedIsFoundAndFetchedAgain() throws IOException {
    SegmentCache cache = start(ROOMY);
    CachedSegment entry = cache.hold(upload("data/1-1"));
    List<String> rows = SampleRows.bag(load(cache, entry).toBatch());

    flipAByte(cachedFiles().getFirst());
    cache.scrub(ROOMY);
    loop.run(1);

    assertThat(downloads).containsExactly("data/1-1", "data/1-1");
    assertThat(SampleRows.bag(load(cache, entry).toBatch())).isEqualTo(rows);
  }

  @Test
  void aRestartKeepsWholeCopiesAndFetchesDamagedOnes() throws IOException {
    List<StoredSegment> files = List.of(upload("data/1-1"), upload("data/1-2"), upload("data/1-3"));
    loadAll(start(ROOMY), files);
    flipAByte(cachedFiles().get(1));
    Files.write(cachedFiles().get(2), new byte[0]);
    downloads.clear();

    readAll(start(ROOMY), files);

    assertThat(downloads).containsExactly("data/1-2", "data/1-3");
  }

  @Test
  void aRestartReadsOnlyThePagesThatAreNeeded() throws IOException {
    List<StoredSegment> files = List.of(upload("data/1-1"));
    loadAll(start(ROOMY), files);

    for (int restart = 0; restart < 2; restart++) {
      flipAByte(cachedFiles().getFirst());
      downloads.clear();
      SegmentCache cache = start(ROOMY);
      loadAll(cache, files);
      assertThat(downloads).as("before the damaged page is read").isEmpty();
      readAll(cache, files);
      assertThat(downloads).hasSize(1);
    }
  }

  /** Those of 0.3.0 end with their label. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyWithoutGoodChecksumsIsVerifiedWhole(boolean segmentDamagedToo) throws IOException {
    List<StoredSegment> files = List.of(upload("data/1-1"));
    loadAll(start(ROOMY), files);
    Path path = cachedFiles().getFirst();
    byte[] whole = Files.readAllBytes(path);
    int first = whole.length - PageChecksums.storedBytes(files.getFirst().file().length());

    for (int at = first; at < whole.length; at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, at))) {
        damaged[whole.length / 2] ^= (byte) (segmentDamagedToo ? 1 : 0);
        Files.write(path, damaged);
        downloads.clear();

        loadAll(start(ROOMY), files);

        assertThat(downloads).hasSize(segmentDamagedToo ? 1 : 0);
        assertThat(Files.readAllBytes(path)).isEqualTo(whole);
      }
    }
  }

  @Test
  void aCopyFromAnotherHistoryThatUsedItsNameDoesNotPass() {
    StoredSegment before = upload("data/1-1");
    loadAll(start(ROOMY), List.of(before));
    FileRef file = before.file();
    var other = new StoredSegment(new FileRef(file.key(), 0, file.length(), 7), before.summary());
    SegmentCache cache = start(ROOMY);

    assertThatThrownBy(() -> load(cache, cache.hold(other)))
        .hasMessageContaining("other rows than were committed");
  }

  @Test
  void aWholeCopyOfAnotherSegmentDoesNotPassForThisOne() throws IOException {
    StoredSegment first = upload("data/1-1");
    // Nothing but its name tells the twin from the first.
    var twin =
        new StoredSegment(new FileRef("data/1-2", 0, first.file().length()), first.summary());
    objects.put("data/1-2", objects.get("data/1-1"));
    loadAll(start(ROOMY), List.of(first, twin));
    Files.copy(cachedFiles().get(0), cachedFiles().get(1), StandardCopyOption.REPLACE_EXISTING);
    downloads.clear();

    loadAll(start(ROOMY), List.of(first, twin));

    assertThat(downloads).containsExactly("data/1-2");
  }

  @Test
  void anObjectWithOtherRowsThanWereCommittedIsDamaged() {
    var mistaken = new StoredSegment(upload("data/1-1").file(), upload("data/1-2").summary());
    SegmentCache cache = start(ROOMY);

    assertThatThrownBy(() -> load(cache, cache.hold(mistaken)))
        .hasMessageContaining("other rows than were committed");
  }

  @Test
  void copiesThatARestartDoesNotAskForAreRemoved() throws IOException {
    StoredSegment kept = upload("data/1-1");
    loadAll(start(ROOMY), List.of(kept, upload("data/1-2")));

    DiskCopies restarted = new DiskCopies(objects, folder, new PagePool(Long.MAX_VALUE), ROOMY);
    restarted.open(kept);
    restarted.removeLeftovers();

    assertThat(cachedFiles()).singleElement().asString().contains("1-1");
  }

  @Test
  void whatAnEarlierRunLeftCountsAgainstTheCapacity() throws IOException {
    List<StoredSegment> old = List.of(upload("data/1-1"), upload("data/1-2"), upload("data/1-3"));
    long capacity = old.getFirst().file().length() * 7 / 2;
    loadAll(start(capacity), old);
    downloads.clear();

    loadAll(start(capacity), List.of(old.getFirst(), upload("data/2-1"), upload("data/2-2")));

    assertThat(cachedFiles()).hasSize(3);
    assertThat(downloads).containsExactly("data/2-1", "data/2-2");
  }

  @Test
  void aDamagedObjectIsNamedAndNeverCached() throws IOException {
    StoredSegment file = upload("data/1-1");
    byte[] whole = objects.get(file.file().key());
    byte[] damaged = whole.clone();
    damaged[damaged.length / 2] ^= 1;
    objects.put(file.file().key(), damaged);
    SegmentCache cache = start(ROOMY);

    assertThatThrownBy(() -> load(cache, cache.hold(file)))
        .cause()
        .isInstanceOfSatisfying(
            VarveException.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.DAMAGED))
        .hasMessageContaining("data/1-1");
    assertThat(cachedFiles()).isEmpty();

    objects.put(file.file().key(), whole);
    assertThat(load(cache, cache.hold(file)).rows()).isEqualTo(ROWS);
  }

  @Test
  void aDamagedObjectIsTriedEverLessOftenUntilItIsPutBack() {
    StoredSegment file = upload("data/1-1");
    byte[] whole = objects.get("data/1-1");
    objects.put("data/1-1", new byte[whole.length]);
    SegmentCache cache = start(ROOMY);
    var _ = cache.load(cache.hold(file));

    retryEachSecond(cache, 3_600);
    assertThat(downloads).hasSizeBetween(10, 25);
    assertThat(cache.problem()).contains("data/1-1");

    objects.put("data/1-1", whole);
    retryEachSecond(cache, 310);
    assertThat(cache.problem()).isEmpty();
  }

  @Test
  void aMissingFileIsNoProblemUntilItIsCommitted() {
    StoredSegment file = upload("data/1-1");
    objects.delete("data/1-1");
    SegmentCache cache = start(ROOMY);
    var _ = cache.load(cache.holdAhead(file));
    loop.run(1_000);
    assertThat(cache.problem()).isEmpty();

    cache.hold(file);
    assertThat(cache.problem()).contains("data/1-1");
  }

  private void retryEachSecond(SegmentCache cache, int seconds) {
    for (int second = 0; second < seconds; second++) {
      cache.retryUnreadable();
      loop.run(1_000);
    }
  }

  @Test
  void pastItsCapacityTheOldestMakesWayYetStaysReadable() throws IOException {
    List<StoredSegment> files = List.of(upload("data/1-1"), upload("data/1-2"), upload("data/1-3"));
    long capacity = files.getFirst().file().length() * 5 / 2;
    SegmentCache cache = start(capacity);
    Segment inUse = load(cache, cache.hold(files.getFirst()));

    loadAll(cache, files);

    assertThat(cache.loadedBytes()).isLessThanOrEqualTo(capacity);
    assertThat(cachedFiles()).hasSize(2).noneMatch(path -> path.toString().contains("1-1@"));
    assertThat(inUse.toBatch().rows()).isEqualTo(ROWS);
    loadAll(cache, files.subList(0, 1));
    assertThat(downloads).containsExactly("data/1-1", "data/1-2", "data/1-3", "data/1-1");
  }

  @Test
  void preloadingStopsAtTheCapacity() {
    StoredSegment first = upload("data/1-1");
    SegmentCache cache = start(first.file().length() * 3 / 2);
    loadAll(cache, List.of(first));

    cache.preload(cache.hold(upload("data/1-2")));
    loop.run(1);

    assertThat(downloads).containsExactly("data/1-1");
  }

  @Test
  void aReleasedSegmentOutlastsRecentSnapshotsAndThenGoes() throws IOException {
    SegmentCache cache = start(ROOMY);
    CachedSegment entry = cache.hold(upload("data/1-1"));
    load(cache, entry);
    long imageKeptSince = loop.nanos() - 1;
    cache.release(entry);

    loop.run(3_000);
    cache.evictReleased(loop.nanos(), Set.of());
    assertThat(cachedFiles()).hasSize(1);

    loop.run(60_000);
    cache.evictReleased(imageKeptSince, Set.of());
    assertThat(cachedFiles()).as("while an image from before is kept").hasSize(1);

    cache.evictReleased(loop.nanos(), Set.of(entry));
    assertThat(cachedFiles()).as("while a scan reads it").hasSize(1);

    loop.run(60_000);
    cache.evictReleased(loop.nanos(), Set.of());
    assertThat(cachedFiles()).isEmpty();
    assertThat(load(cache, entry).rows()).as("for a query on an old image").isEqualTo(ROWS);
  }

  @Test
  void anErasureTakesAReleasedSegmentAtOnceUnlessAScanReadsIt() throws IOException {
    SegmentCache cache = start(ROOMY);
    CachedSegment entry = cache.hold(upload("data/1-1"));
    load(cache, entry);
    cache.release(entry);

    assertThat(cache.evictReleasedAtOnce(loop.nanos(), Set.of(entry))).isFalse();
    assertThat(cachedFiles()).hasSize(1);
    assertThat(cache.evictReleasedAtOnce(loop.nanos(), Set.of())).isTrue();
    assertThat(cachedFiles()).isEmpty();
  }

  @Test
  void smallSegmentsBeyondTheirMemoryGoToTheDisk() throws IOException {
    SegmentCache cache = start(ROOMY);
    List<CachedSegment> held =
        IntStream.range(0, 40).mapToObj(i -> cache.hold(upload("data/1-" + i, 300))).toList();
    assertThat(held).allMatch(entry -> entry.file.length() < LocalCopies.SMALL_BYTES);
    held.forEach(entry -> assertThat(load(cache, entry).toBatch().rows()).isEqualTo(300));
    long onDisk = cachedFiles().stream().mapToLong(path -> path.toFile().length()).sum();
    assertThat(cache.loadedBytes() - onDisk).isBetween(SMALL_ROOM / 2, SMALL_ROOM);

    held.forEach(cache::release);
    loop.run(60_000);
    cache.evictReleased(loop.nanos(), Set.of());
    load(cache, cache.hold(upload("data/2-1", 300)));
    assertThat(cachedFiles()).as("once there is room again").isEmpty();
  }

  private SegmentCache start(long capacity) {
    RangeReader ranges =
        new RangeReader() {
          @Override
          public CompletableFuture<byte[]> fetch(String key, long offset, int length) {
            return objects.fetch(key, offset, length, loop);
          }

          @Override
          public byte[] get(String key, long offset, int length) {
            return objects.get(key, offset, length);
          }
        };
    return new SegmentCache(
        new DiskCopies(objects, ranges, folder, new PagePool(Long.MAX_VALUE), SMALL_ROOM),
        loop,
        loop,
        capacity);
  }

  private StoredSegment upload(String key) {
    return upload(key, ROWS);
  }

  private StoredSegment upload(String key, int count) {
    RowBatch rows = SampleRows.random(new Random(key.hashCode()), count, 0);
    EncodedSegment encoded = SegmentWriter.write(SampleRows.schema(List.of("key")), rows);
    objects.put(key, encoded.bytes());
    return new StoredSegment(new FileRef(key, 0, encoded.bytes().length), encoded.summary());
  }

  private Segment load(SegmentCache cache, CachedSegment entry) {
    CompletableFuture<Segment> segment = cache.load(entry);
    loop.run(1);
    return segment.join();
  }

  private void loadAll(SegmentCache cache, List<StoredSegment> files) {
    files.forEach(file -> assertThat(load(cache, cache.hold(file)).rows()).isEqualTo(ROWS));
  }

  private void readAll(SegmentCache cache, List<StoredSegment> files) {
    for (StoredSegment file : files) {
      Segment original = Segment.open(MemorySegment.ofArray(objects.get(file.file().key())));
      assertThat(SampleRows.bag(load(cache, cache.hold(file)).toBatch()))
          .isEqualTo(SampleRows.bag(original.toBatch()));
    }
  }

  private List<Path> cachedFiles() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }

  /** In place, as a stray write would. */
  private static void flipAByte(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int middle = bytes.length / 2;
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {(byte) ~bytes[middle]}), middle);
    }
  }
}
