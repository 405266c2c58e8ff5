package io.varve.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class AppendWindowsTest {
  private static final long BATCH = 3 << 20;

  private final VirtualLoop clock = new VirtualLoop();
  private final AppendWindows windows = new AppendWindows(clock);

  @Test
  void afterAWritersRefusalATablesExcessIsRefusedAtOnceForAWhile() {
    IntStream.range(0, 4).forEach(_ -> assertThat(send("flooded")).isNotDone());

    assertThat(
            windows.pass(
                "flooded",
                BATCH,
                () ->
                    CompletableFuture.failedFuture(
                        new VarveException(ErrorCode.OVERLOADED, "busy"))))
        .isCompletedExceptionally();

    assertThat(VarveException.of(send("flooded").exceptionNow()).code())
        .isEqualTo(ErrorCode.OVERLOADED);
    assertThatThrownBy(() -> windows.check("flooded", BATCH)).hasMessageContaining("more rows");
    windows.check("other", BATCH);
    assertThat(List.of(send("other"), send("other"))).noneMatch(CompletableFuture::isDone);
    clock.run(2_000);
    assertThat(send("flooded")).isNotDone();
  }

  @Test
  void theBoundDoesNotGrowWhileTheFloodLasts() {
    var _ =
        windows.pass(
            "flooded",
            BATCH,
            () -> CompletableFuture.failedFuture(new VarveException(ErrorCode.OVERLOADED, "busy")));

    int admitted = 0;
    for (int batch = 0; batch < 500; batch++) {
      admitted += send("flooded").isDone() ? 0 : 1;
      clock.run(10);
    }

    assertThat(admitted).isLessThan(5);
  }

  private CompletableFuture<Boolean> send(String table) {
    return windows.pass(table, BATCH, CompletableFuture::new);
  }
}
