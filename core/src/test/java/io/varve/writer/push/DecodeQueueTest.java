package io.varve.writer.push;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DecodeQueueTest {
  private final Queue<Runnable> held = new ArrayDeque<>();
  private long nanos;
  private final DecodeQueue queue = new DecodeQueue(held::add, () -> nanos);

  @ParameterizedTest
  @CsvSource({
    "48, 100, 2000, false",
    "2, 1000000, 100, false",
    "2, 1000000, 300, true",
    "300, 100, 300, true"
  })
  void onlyALongWaitBehindRealWorkIsABacklog(int batches, int bytes, int millis, boolean behind) {
    for (int batch = 0; batch < batches; batch++) {
      var _ = queue.decode(bytes, () -> CompletableFuture.completedFuture(0));
    }
    nanos += Duration.ofMillis(millis).toNanos();
    assertThat(queue.isBehind()).isEqualTo(behind);

    held.forEach(Runnable::run);
    var _ = queue.decode(100, () -> CompletableFuture.completedFuture(0));
    nanos += Duration.ofSeconds(2).toNanos();
    assertThat(queue.isBehind()).as("once that work is done").isFalse();
  }
}
