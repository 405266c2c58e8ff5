package io.varve.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.objects.MemoryObjectStore;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentWriter;
import io.varve.store.HeapCopies;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class WavesTest {
  private static final EncodedSegment FILE =
      SegmentWriter.write(
          SampleRows.schema(List.of("key")), SampleRows.random(new Random(1), 5_000, 0));

  /** Of which waves may pin eight. */
  private static final int ROOM_FOR_FILES = 24;

  private final VirtualLoop loaders = new VirtualLoop();
  private final List<String> fetched = new ArrayList<>();
  private final MemoryObjectStore objects =
      new MemoryObjectStore() {
        @Override
        public byte[] get(String key, long offset, int length) {
          fetched.add(key);
          return FILE.bytes();
        }
      };
  private final SegmentCache cache =
      new SegmentCache(
          new HeapCopies(objects), loaders, loaders, (long) ROOM_FOR_FILES * FILE.bytes().length);

  @Test
  void queriesThatLackTheSameFilesShareTheirLoads() {
    List<CachedSegment> files = files("a", 2);
    List<CompletableFuture<Wave>> waves = List.of(fetch(files), fetch(files), fetch(files));

    loaders.run(1);

    assertThat(waves).allMatch(wave -> wave.state() == Future.State.SUCCESS);
    assertThat(fetched).containsExactly("a0", "a1");
  }

  @Test
  void soDoThoseThatMustQueueForThem() {
    expectTwentyQueriesToShareManyFiles();
  }

  private void expectTwentyQueriesToShareManyFiles() {
    var roomy = new SegmentCache(new HeapCopies(objects), loaders, loaders, Long.MAX_VALUE);
    List<CachedSegment> files = files(roomy, "a", 4 * FetchQueue.AT_ONCE);
    List<CompletableFuture<Void>> queries =
        IntStream.range(0, 20).mapToObj(_ -> fetchAll(roomy, files)).toList();

    loaders.run(1);

    assertThat(queries).allMatch(query -> query.state() == Future.State.SUCCESS);
    assertThat(fetched).hasSameSizeAs(files).doesNotHaveDuplicates();
  }

  @Test
  void andTheyShareTheirPlacesInLine() {
    expectTwentyQueriesToShareManyFiles();

    assertThat(loaders.steps())
        .as("a turn and a load for each")
        .isLessThanOrEqualTo(2L * fetched.size());
  }

  @Test
  void aQueryWaitsForOneWaveOfALongScanAndNotForAll() {
    CompletableFuture<Wave> first = fetch(files("a", 1_000));
    var _ = fetch(files("b", 1_000));
    CompletableFuture<Wave> brief = fetch(files("c", 1));
    loaders.run(1);
    assertThat(fetched).hasSize(8);

    first.join().close();
    var _ = fetch(files("d", 1_000));
    loaders.run(1);

    assertThat(brief).isCompleted();
    assertThat(fetched).filteredOn(key -> !key.startsWith("a")).hasSizeLessThanOrEqualTo(8);
  }

  @Test
  void theWavesOfManyScansTogetherPinNoMore() {
    for (int scan = 0; scan < 100; scan++) {
      var _ = fetch(files(scan + "-", 100));
    }
    loaders.run(1);

    assertThat(cache.loadedSegments()).as("the files that waves pin").isLessThanOrEqualTo(8);
  }

  @Test
  void aShortScanPassesTheRequestsOfLongOnes() {
    var roomy = new SegmentCache(new HeapCopies(objects), loaders, loaders, Long.MAX_VALUE);
    var _ = fetchAll(roomy, files(roomy, "a", 1_000));
    var _ = fetchAll(roomy, files(roomy, "b", 1_000));
    var _ = fetchAll(roomy, files(roomy, "c", 1));
    loaders.run(1);

    assertThat(fetched.indexOf("c0")).isBetween(0, FetchQueue.AT_ONCE + 1);
  }

  @Test
  void aWaveStaysWhileCommitsTurnTheCacheOver() {
    List<CachedSegment> wanted = files("a", 4);
    var _ = fetch(wanted);
    loaders.run(1);

    var _ = cache.loadAll(files("b", 3 * ROOM_FOR_FILES));
    loaders.run(1);

    assertThat(wanted).allMatch(file -> file.segment != null);
    assertThat(cache.loadedSegments()).isEqualTo(ROOM_FOR_FILES);
  }

  @Test
  void aCommitIsLoadedWhileQueriesWaitForEviction() {
    VirtualLoop stalledDisk = new VirtualLoop();
    var full =
        new SegmentCache(
            new HeapCopies(objects),
            loaders,
            new SegmentCache.Fetchers(stalledDisk, Long.MAX_VALUE),
            loaders,
            (long) ROOM_FOR_FILES * FILE.bytes().length);
    var _ = full.loadAll(files(full, "a", ROOM_FOR_FILES));
    loaders.run(1);
    CompletableFuture<Void> query = fetchAll(full, files(full, "b", 6));

    CompletableFuture<?> commit = full.loadAll(files(full, "c", 1));
    loaders.run(1);

    assertThat(commit).isCompleted();
    assertThat(query).isNotDone();
    stalledDisk.run(1);
    assertThat(query).isCompleted();
    assertThat(full.loadedSegments()).isLessThanOrEqualTo(ROOM_FOR_FILES);
  }

  @Test
  void nothingIsFetchedForAQueryThatHasEnded() {
    CompletableFuture<Wave> wave =
        cache.fetch(
            WholeFile.of(files("a", 4)),
            "",
            4,
            () -> {
              throw new VarveException(ErrorCode.TIMEOUT, "The query ran past its timeout");
            });
    loaders.run(1);

    assertThat(wave).isCompletedExceptionally();
    assertThat(fetched).isEmpty();
  }

  private CompletableFuture<Wave> fetch(List<CachedSegment> files) {
    return cache.fetch(WholeFile.of(files), "", files.size(), () -> {});
  }

  private static CompletableFuture<Void> fetchAll(SegmentCache cache, List<CachedSegment> files) {
    if (files.isEmpty()) {
      return CompletableFuture.allOf();
    }
    return cache
        .fetch(WholeFile.of(files), "", files.size(), () -> {})
        .thenCompose(wave -> {
          int read = wave.segments().size();
          wave.close();
          return fetchAll(cache, files.subList(read, files.size()));
        });
  }

  private List<CachedSegment> files(String prefix, int count) {
    return files(cache, prefix, count);
  }

  private static List<CachedSegment> files(SegmentCache cache, String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new FileRef(prefix + i, 0, FILE.bytes().length))
        .map(file -> cache.hold(new StoredSegment(file, FILE.summary())))
        .toList();
  }
}
