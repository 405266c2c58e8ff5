package io.varve.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SteadyClockTest {
  private long awakeMillis = 123;
  private long sleptMillis = 70_004;
  private long setAheadMillis = 1_800_000_000_000L;

  private final Clock clock =
      new SteadyClock(
          new Clock() {
            @Override
            public long nanos() {
              return Duration.ofMillis(awakeMillis).toNanos();
            }

            @Override
            public long wallMillis() {
              return awakeMillis + sleptMillis + setAheadMillis;
            }
          },
          () -> (awakeMillis + sleptMillis) / 10 * 10);

  @Test
  void eachSuspensionCountsOnce() {
    long start = millis();
    for (int n = 1; n <= 5; n++) {
      awakeMillis += 1_003;
      sleptMillis += 8_004;
      assertThat(millis() - start).isBetween(n * 9_007L, n * 9_007L + 20);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void aCalendarThatIsSetDoesNotCount(long step) {
    long start = millis();
    setAheadMillis += step;
    awakeMillis += 7;

    assertThat(millis() - start).isEqualTo(7);
  }

  private long millis() {
    return Duration.ofNanos(clock.nanos()).toMillis();
  }
}
