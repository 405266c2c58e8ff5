package io.varve.router.scatter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SilencesTest {
  private final Silences silences = new Silences();

  @Test
  void aStoreThatStuttersRaisesFewAlarmsAndAPauseIsStillNoticed() {
    long alarms = IntStream.range(0, 100).filter(i -> quiet(100L * i, 40)).count();
    assertThat(alarms).isBetween(1L, 10L);
    assertThat(quiet(10_000, 125)).isTrue();
  }

  @Test
  void alarmsAreForgotten() {
    assertThat(quiet(0, 20)).isTrue();
    assertThat(quiet(100, 20)).isFalse();
    assertThat(quiet(30_000, 20)).isTrue();
  }

  private boolean quiet(long fromMillis, long millis) {
    return silences.begins(
        MILLISECONDS.toNanos(fromMillis), MILLISECONDS.toNanos(fromMillis + millis));
  }
}
