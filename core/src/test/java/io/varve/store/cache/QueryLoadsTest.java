package io.varve.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.Test;

final class QueryLoadsTest {
  private static final int FILES = 4 * SegmentCache.MAX_QUERY_LOADS;

  private final VirtualLoop loaders = new VirtualLoop();
  private final MemoryObjectStore objects = new MemoryObjectStore();
  private final SegmentCache cache =
      new SegmentCache(new HeapCopies(objects), loaders, loaders, Long.MAX_VALUE);

  @Test
  void queriesThatLackTheSameFilesShareTheirPlacesInLine() {
    EncodedSegment encoded =
        SegmentWriter.write(
            SampleRows.schema(List.of("key")), SampleRows.random(new Random(1), 10, 0));
    List<CompletableFuture<?>> loads = new ArrayList<>();
    for (int query = 0; query < 20; query++) {
      for (int file = 0; file < FILES; file++) {
        FileRef ref = new FileRef("data/1-" + file, 0, encoded.bytes().length);
        objects.put(ref.key(), encoded.bytes());
        loads.add(cache.loadForQuery(cache.hold(new StoredSegment(ref, encoded.summary()))));
      }
    }

    loaders.run(1);

    assertThat(loads).allMatch(load -> load.state() == Future.State.SUCCESS);
    assertThat(loaders.steps()).as("a turn and a load for each").isLessThanOrEqualTo(2 * FILES);
  }
}
