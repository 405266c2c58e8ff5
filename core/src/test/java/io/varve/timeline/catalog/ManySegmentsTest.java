package io.varve.timeline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.timeline.Entry;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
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

  /** N260 */
  @Test
  void aJobOfSmallPartsCommitsNoMoreSegmentsThanAStoreHolds() {
    List<Outcome> outcomes = replace(1, PARTS);

    assertThat(outcomes.get(5).toString()).contains("INVALID", "over 100000 small segments");
    assertThat(outcomes.getLast()).isInstanceOf(Outcome.Refused.class);
    assertThat(segments()).isZero();
    long staged = outcomes.stream().filter(Outcome.Staged.class::isInstance).count();
    assertThat(staged * SEGMENTS_A_PART * STORE_BYTES_A_SEGMENT)
        .as("heap that a store needs")
        .isLessThan(LEAST_HEAP);
  }

  @Test
  @KnownBug(id = "N4333", failsWith = "heap that a store needs")
  void norDoSeveralJobsTogether() {
    replace(1, 4);
    replace(1, 8);
    replace(1, 12);

    assertThat(segments() * STORE_BYTES_A_SEGMENT)
        .as("heap that a store needs")
        .isLessThan(LEAST_HEAP);
  }

  @Test
  void theSegmentsThatAReplaceTakesAwayCountOnce() {
    replace(1, 1);
    List<Outcome> outcomes = replace(1, 7);

    assertThat(outcomes.subList(0, 6)).allMatch(Outcome.Staged.class::isInstance);
    assertThat(outcomes.get(6)).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void largeSegmentsAreNotCounted() {
    replace(Entry.MAX_FRESH_ROWS + 1, 6);

    assertThat(segments()).isEqualTo(6 * SEGMENTS_A_PART);
  }

  /** The outcomes of its parts, and then that of its commit. */
  private List<Outcome> replace(int rowsOfEach, int parts) {
    StoredSegment each = world.upload(World.H, Collections.nCopies(rowsOfEach, 1L));
    long lock = apply(world.lockOf(World.THE_HOUR, null)).expect(Outcome.Done.class).commit();
    List<Outcome> outcomes = new ArrayList<>();
    for (int number = 0; number < parts; number++) {
      outcomes.add(
          apply(new Command.StagePart(lock, number, Collections.nCopies(SEGMENTS_A_PART, each))));
    }
    outcomes.add(apply(new Command.CommitReplace(lock, parts)));
    return outcomes;
  }

  private long segments() {
    return world.catalog.timeline().requireTable(World.TABLE).buckets().stream()
        .mapToLong(bucket -> bucket.committed().size())
        .sum();
  }

  private Outcome apply(Command command) {
    return world.catalog.apply(world.wall, List.of(command)).outcomes().getFirst();
  }
}
