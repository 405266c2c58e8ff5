package io.varve.timeline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No node's heap is known to the catalog, so it must do for the least. */
final class ManySegmentsTest {
  private static final int PARTS = 12;
  private static final int SEGMENTS_A_PART = 20_000;
  private static final long LEAST_HEAP = 512 << 20;

  /** As measured for the journal's entry. */
  private static final long STORE_BYTES_A_SEGMENT = 2_400;

  private final World world = new World();

  @Test
  @KnownBug(id = "N260", failsWith = "heap that a store needs")
  void aJobOfSmallPartsCommitsNoMoreSegmentsThanAStoreHolds() {
    List<StoredSegment> part =
        Collections.nCopies(SEGMENTS_A_PART, world.upload(World.H, List.of(1L)));
    long lock =
        apply(world.lockOf(World.THE_HOUR, null))
            .outcomes()
            .getFirst()
            .expect(Outcome.Done.class)
            .commit();
    for (int number = 0; number < PARTS; number++) {
      apply(new Command.StagePart(lock, number, part));
    }

    long segments =
        apply(new Command.CommitReplace(lock, PARTS))
            .timeline()
            .requireTable(World.TABLE)
            .buckets()
            .stream()
            .mapToLong(bucket -> bucket.committed().size())
            .sum();

    assertThat(segments * STORE_BYTES_A_SEGMENT)
        .as("heap that a store needs")
        .isLessThan(LEAST_HEAP);
  }

  private Catalog.Applied apply(Command command) {
    return world.catalog.apply(world.wall, List.of(command));
  }
}
