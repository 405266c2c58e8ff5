package io.varve.worker.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

final class ScratchFolderTest {
  private long free = 1L << 30;
  private final ScratchFolder scratch = new ScratchFolder(Path.of("scratch"), () -> free, 1 << 20);

  @Test
  void aFullDiskIsAProblemUntilItHasRoom() {
    free = 0;
    assertThat(scratch.problem()).contains("0 MiB free", "scratch");
    free = 1L << 30;
    assertThat(scratch.problem()).isEmpty();
  }

  @Test
  void soIsOneThatIsTooSmallForTheWork() {
    assertThat(scratch.reserve(2L << 30, true)).isCompletedExceptionally();
    assertThat(scratch.problem()).contains("1024 MiB free");
    free = 3L << 30;
    assertThat(scratch.problem()).isEmpty();
  }
}
