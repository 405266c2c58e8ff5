package io.varve.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.query.exec.ScanStats;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.Slots;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the requests of a query on many stores read between them. */
final class WideScansTest {
  private static final String BY_FLAG = "SELECT flag, COUNT(*), SUM(amount) FROM t GROUP BY 1";
  private static final int FILES = 24;
  private static final List<Long> LEGS =
      IntStream.range(0, 4).mapToObj(leg -> Slots.groupOf(16 * leg, 4)).toList();

  private final StoreRig store = new StoreRig(new Random(3), 0, 1 << 28);

  WideScansTest() {
    store.alter(
        List.of("key"), new Projection(Granularity.HOUR, List.of("flag"), List.of("amount")));
    IntStream.range(0, FILES)
        .forEach(hour -> store.append(hour * Granularity.HOUR.millis(), 2_000));
  }

  @Test
  void eachFileIsReadOnceAndByItsProjectionWithoutTheKey() {
    ScanStats all =
        LEGS.stream().map(leg -> store.readBy(BY_FLAG, leg)).reduce(ScanStats::plus).orElseThrow();

    assertThat(all.segments()).isEqualTo(FILES);
    assertThat(all.rawRows()).isZero();
  }

  @Test
  void aSummaryOfWholeFilesFollowsTheUsualSlotsAndMisleadsNoOthers() {
    for (long usual : List.of(LEGS.get(0) | LEGS.get(1), LEGS.get(1) | LEGS.get(2))) {
      long files = store.readBy(BY_FLAG, usual).segments();
      for (int second = 0; second < 8; second++) {
        IntStream.range(0, 100).forEach(_ -> store.readBy(BY_FLAG, usual));
        for (long slots : List.of(usual, ~usual, LEGS.get(1), ~LEGS.get(3), Slots.ALL)) {
          assertThat(store.ask(BY_FLAG, slots, true)).isEqualTo(store.truth(BY_FLAG, slots));
        }
        store.pass(Duration.ofSeconds(1));
      }

      assertThat(store.readBy(BY_FLAG, usual).segments()).isEqualTo(1).isLessThan(files);
      assertThat(store.layouts()).hasSize(1);
    }
  }
}
