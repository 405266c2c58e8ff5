package io.varve.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.client.FileBatches.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReadAheadTest {
  private static final int BYTES = 10;

  private final AtomicInteger read = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 1_000})
  void batchesComeInOrderWithinTheRoomAndBeforeAFailure(int room) {
    List<Integer> taken = new ArrayList<>();
    try (var ahead = new ReadAhead((long) room * BYTES)) {
      ahead.start(batches -> {
        while (read.get() < 200) {
          batches.accept(next());
        }
        throw VarveException.badInput("a bad row");
      });
      assertThatThrownBy(() ->
              ahead.forEach(batch -> {
                assertThat(read.get()).isLessThanOrEqualTo(batch.rows() + room);
                taken.add(batch.rows());
              }))
          .hasMessage("a bad row");
    }
    assertThat(taken).isEqualTo(IntStream.rangeClosed(1, 200).boxed().toList());
  }

  @Test
  void itReadsBeforeAnythingIsTakenAndStopsWhenClosed() throws InterruptedException {
    var full = new CountDownLatch(4);
    try (var ahead = new ReadAhead(3 * BYTES)) {
      ahead.start(batches -> {
        while (true) {
          Batch batch = next();
          full.countDown();
          batches.accept(batch);
        }
      });
      full.await();
    }
    assertThat(read).hasValue(4);
  }

  private Batch next() {
    return new Batch(
        new byte[BYTES], "", read.incrementAndGet(), Interval.ALL, 0, FirstRows.of(List.of()));
  }
}
