package io.varve.writer.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.writer.kafka.ReadMemory.Account;
import io.varve.writer.kafka.ReadMemory.Stage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ReadMemoryTest {
  private static final Duration SOON = Duration.ofSeconds(30);

  /** Replies have 200 of it. */
  private final ReadMemory memory = new ReadMemory(800);

  private final CompletableFuture<Void> wanted = new CompletableFuture<>();
  private final Account first = memory.open(() -> wanted.complete(null));
  private final Account second = memory.open(() -> {});

  private CompletableFuture<Void> secondWaitsFor(long bytes) {
    var taken =
        CompletableFuture.runAsync(
            () -> second.take(Stage.REPLY, bytes), Thread::startVirtualThread);
    while (!first.isContended()) {
      Thread.onSpinWait();
    }
    return taken;
  }

  @Test
  void aTaskWaitsForRoomAndAsksForItAndThenGoesAloneIfItNeedsMoreThanThereIs() {
    first.take(Stage.REPLY, 150);
    var taken = secondWaitsFor(1_000);

    assertThat(first.tryTake(Stage.REPLY, 1)).as("it may pass one that waits").isFalse();
    assertThat(wanted).succeedsWithin(SOON);
    assertThat(taken).isNotDone();
    first.keep(Stage.REPLY, 0);
    assertThat(taken).succeedsWithin(SOON);
    assertThat(memory.used()).isEqualTo(1_000);
  }

  @Test
  void noTaskWaitsForAStageThatItHasReached() {
    first.take(Stage.REPLY, 200);
    second.take(Stage.CHUNK, 500);

    first.take(Stage.REPLY, 200);
    second.take(Stage.REPLY, 200);

    assertThat(memory.used()).isEqualTo(1_100);
  }

  @Test
  @KnownBug(id = "C20", failsWith = "memory for the replies of five brokers")
  void furtherBrokersRepliesStayWithinTheBudget() {
    for (int broker = 0; broker < 5; broker++) {
      first.take(Stage.REPLY, 200);
    }

    assertThat(memory.used()).as("memory for the replies of five brokers").isLessThanOrEqualTo(800);
  }

  @Test
  void aTaskThatEndsStopsWaitingAndHoldsNothing() {
    first.take(Stage.REPLY, 200);
    var taken = secondWaitsFor(1);

    second.close();
    first.close();

    assertThat(taken).failsWithin(SOON);
    assertThat(memory.used()).isZero();
  }
}
