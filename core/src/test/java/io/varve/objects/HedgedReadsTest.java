package io.varve.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.ErrorCode;
import io.varve.base.Futures;
import io.varve.base.VarveException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class HedgedReadsTest {
  private final BlockingQueue<CompletableFuture<byte[]>> requests = new LinkedBlockingQueue<>();
  private final RangeReader hedged =
      new HedgedReads((_, _, _) -> {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        requests.add(reply);
        return reply;
      });

  @Test
  void aSecondRequestOvertakesOneThatHangs() throws InterruptedException {
    CompletableFuture<byte[]> read = hedged.fetch("a", 0, 3);

    var _ = requests.take();
    requests.take().complete(new byte[3]);

    assertThat(read.join()).hasSize(3);
  }

  @Test
  void readsThatHungInAnOutageAreSentAgainOnceItEnds() {
    AtomicBoolean out = new AtomicBoolean(true);
    AtomicInteger sent = new AtomicInteger();
    RangeReader reader =
        new HedgedReads((_, _, length) -> {
          boolean hangs = out.get();
          sent.incrementAndGet();
          return hangs
              ? new CompletableFuture<>()
              : CompletableFuture.completedFuture(new byte[length]);
        });
    List<CompletableFuture<byte[]>> reads =
        Stream.generate(() -> reader.fetch("a", 0, 3)).limit(100).toList();
    while (sent.get() < 2 * reads.size()) {
      Thread.onSpinWait();
    }
    out.set(false);

    assertThat(Futures.allOf(reads)).succeedsWithin(Duration.ofSeconds(20));
  }

  @Test
  void anOutageIsProbedByOneReadAtATime() throws InterruptedException {
    long start = System.nanoTime();
    for (int i = 0; i < 100; i++) {
      var _ = hedged.fetch("a", 0, 3);
    }
    List<CompletableFuture<byte[]>> hung = new ArrayList<>();
    while (hung.size() < 202) {
      hung.add(Objects.requireNonNull(requests.poll(20, TimeUnit.SECONDS)));
    }

    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofSeconds(2));
    hung.forEach(request -> request.complete(new byte[3]));
  }

  @Test
  void theSecondsFailureDoesNotCount() throws InterruptedException {
    CompletableFuture<byte[]> read = hedged.fetch("a", 0, 3);

    CompletableFuture<byte[]> first = requests.take();
    requests.take().completeExceptionally(Keys.missing("a"));
    first.complete(new byte[3]);

    assertThat(read.join()).hasSize(3);
  }

  @Test
  void aFailureKeepsItsCode() {
    RangeReader empty =
        (key, at, length) -> new MemoryObjectStore().fetch(key, at, length, Runnable::run);

    assertThatThrownBy(() -> new HedgedReads(empty).get("a", 0, 3))
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NOT_FOUND));
  }
}
