package io.varve.writer.push;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class UsualRateTest {
  private static final long SECOND = 1_000_000_000L;

  private final UsualRate rate = new UsualRate(0);
  private long now;

  @Test
  void aSteadyProducerIsNeverHeldBackAndAFloodGetsLittleMore() {
    offer(60, 10, true);
    assertThat(offer(60, 10, false)).isEqualTo(600);

    offer(5, 1_000, false);
    assertThat(offer(5, 1_000, false)).isBetween(75, 150);
  }

  @Test
  void aNewProducerGetsABatchASecond() {
    assertThat(offer(10, 100, false)).isBetween(10, 20);
  }

  /** Tells how many batches were taken. */
  private int offer(int seconds, int perSecond, boolean storesAtEase) {
    int taken = 0;
    for (int batch = 0; batch < seconds * perSecond; batch++) {
      now += SECOND / perSecond;
      if (rate.allowsBatch(now) || storesAtEase) {
        rate.take(1 << 20);
        taken++;
      }
    }
    return taken;
  }
}
