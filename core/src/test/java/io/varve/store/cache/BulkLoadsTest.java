package io.varve.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import io.varve.segment.Segment;
import io.varve.store.HeapCopies;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class BulkLoadsTest {
  private final List<String> fetched = new ArrayList<>();
  private final Deque<Runnable> loaders = new ArrayDeque<>();
  private long takenBytes;
  private final LocalCopies failing =
      new LocalCopies() {
        @Override
        public Segment open(StoredSegment segment) {
          fetched.add(segment.file().key());
          throw new IllegalStateException("a load that fails must end its turn too");
        }

        @Override
        public List<Segment> openSmall(List<StoredSegment> segments) {
          return segments.stream().map(this::open).toList();
        }

        @Override
        public void remove(FileRef file) {}

        @Override
        public long claimedBytes() {
          return takenBytes;
        }
      };
  private final SegmentCache cache =
      new SegmentCache(failing, loaders::add, Clock.SYSTEM, Long.MAX_VALUE);
  private final BulkLoads loads = new BulkLoads(cache, 1, Runnable::run);

  @Test
  void largeFilesTakeTurnsAndSmallOnesPassThem() {
    CachedSegment second = large("second");
    loads.preload(large("first"));
    loads.preload(second);
    CompletableFuture<?> askedAgain = loads.load(second);
    loads.preload(cache.hold(HeapCopies.named("small", 100)));

    assertThat(loaders).hasSize(2);
    runLoaders();

    assertThat(fetched).containsExactly("first", "small", "second");
    assertThat(askedAgain).isCompleted();
  }

  @Test
  void aFileThatIsLetGoWhileItWaitsIsNotFetched() {
    CachedSegment abandoned = large("abandoned");
    loads.preload(large("first"));
    loads.preload(abandoned);
    cache.release(abandoned);

    runLoaders();

    assertThat(fetched).containsExactly("first");
  }

  @Test
  void aFullCacheLoadsOnlyWhatACommitWouldWaitFor() {
    takenBytes = 10 * BulkLoads.LARGE_BYTES;
    SegmentCache full = new SegmentCache(failing, loaders::add, Clock.SYSTEM, takenBytes);
    BulkLoads inTurn = new BulkLoads(full, 1, Runnable::run);

    inTurn.preload(full.hold(HeapCopies.named("spare", BulkLoads.LARGE_BYTES)));
    inTurn.preloadAnyway(full.hold(HeapCopies.named("staged", BulkLoads.LARGE_BYTES)));
    runLoaders();

    assertThat(fetched).containsExactly("staged");
  }

  private CachedSegment large(String key) {
    return cache.hold(HeapCopies.named(key, BulkLoads.LARGE_BYTES));
  }

  private void runLoaders() {
    while (!loaders.isEmpty()) {
      loaders.remove().run();
    }
  }
}
