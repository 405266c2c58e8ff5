package io.varve.base;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

final class DirectMemoryTest {
  @Test
  void itIsExhaustedOnceSegmentsHaveTakenNearlyAll() throws IOException {
    Process filling =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:MaxDirectMemorySize=32m",
                "-cp",
                System.getProperty("java.class.path"),
                Fill.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(filling.getInputStream().readAllBytes(), UTF_8)).contains("false true");
  }

  /** The program that the test starts. */
  static final class Fill {
    private Fill() {}

    public static void main(String[] args) {
      boolean before = DirectMemory.exhausted();
      MemorySegment taken = Arena.ofAuto().allocate(30 << 20);
      try {
        System.out.println(before + " " + DirectMemory.exhausted());
      } finally {
        Reference.reachabilityFence(taken);
      }
    }
  }
}
