package io.varve.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StoreMemoryTest {
  private static final long MACHINE = 32L << 30;

  @ParameterizedTest
  @ValueSource(ints = {10, 30, 40})
  void theBoundsFitTheMachineTogether(int heapPercent) {
    long heap = MACHINE / 100 * heapPercent;
    var memory = new StoreMemory(MACHINE, heap, heap);

    assertThat(2 * heap + memory.pages()).isLessThanOrEqualTo(MACHINE / 10 * 9);
    assertThat(
            memory.tails()
                + memory.results()
                + memory.deriving()
                + heap / 100 * StoreMemory.SCANS_HEAP_PERCENT)
        .isLessThan(heap);
  }
}
