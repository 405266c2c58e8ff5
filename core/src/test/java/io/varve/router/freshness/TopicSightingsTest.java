package io.varve.router.freshness;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

final class TopicSightingsTest {
  private static final long ANY_TASK = Long.MAX_VALUE;

  @Test
  void theWatermarkIsThatOfThePartitionThatIsFurthestBehind() {
    TopicSightings seen =
        TopicSightings.NONE
            .with(new Sighting(10, 1, 2, Map.of(0, 5L)))
            .with(new Sighting(20, 2, 2, Map.of(1, 7L)))
            .with(new Sighting(30, 1, 2, Map.of(0, 9L)));

    assertThat(seen.watermark(new long[] {9, 7}, ANY_TASK)).isEqualTo(20);
    assertThat(seen.watermark(new long[] {8, 7}, ANY_TASK)).isEqualTo(10);
    assertThat(seen.watermark(new long[] {9, 6}, ANY_TASK)).isEqualTo(Watermark.NEVER);
  }

  @Test
  void aNewPartitionIsEmptyUntilASightingCountsIt() {
    TopicSightings seen =
        TopicSightings.NONE
            .with(new Sighting(10, 1, 1, Map.of(0, 5L)))
            .with(new Sighting(20, 1, 2, Map.of(0, 5L)));

    assertThat(seen.watermark(new long[] {5}, ANY_TASK)).isEqualTo(10);
    assertThat(seen.watermark(new long[] {5, 0}, ANY_TASK)).isEqualTo(10);
  }

  /** The log was cut back from 100 to 40, and the stream was reset, which made task 2. */
  @Test
  void theShortEndOfANewLogVouchesForNoCommitBeforeItsTask() {
    TopicSightings seen =
        TopicSightings.NONE
            .with(new Sighting(10, 1, 1, Map.of(0, 100L)))
            .with(new Sighting(20, 2, 1, Map.of(0, 45L)));

    assertThat(seen.watermark(new long[] {100}, 2)).isEqualTo(10);
    assertThat(seen.watermark(new long[] {45}, 3)).isEqualTo(20);
  }

  @Test
  void aDayOfThemIsFewAndStillDatesEveryOffset() {
    int day = 86_400;
    TopicSightings seen = TopicSightings.NONE;
    for (int second = 1; second <= day; second++) {
      long now = SECONDS.toNanos(second);
      seen = seen.with(new Sighting(now, second / 100, 1, Map.of(0, (long) second))).thinned(now);
    }

    assertThat(seen.all()).hasSizeLessThan(60);
    for (int behind = 0; behind < day; behind += 1 + behind / 10) {
      long age = SECONDS.toNanos(day) - seen.watermark(new long[] {day - behind}, ANY_TASK);
      assertThat(age).isBetween(SECONDS.toNanos(behind), SECONDS.toNanos(2L * behind));
    }
  }
}
