package io.varve.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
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
