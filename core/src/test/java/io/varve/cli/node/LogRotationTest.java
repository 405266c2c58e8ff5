package io.varve.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRotationTest {
  @Test
  void anOpenLogKeepsItsLatestLinesInTwoFiles(@TempDir Path dir) throws IOException {
    Path log = dir.resolve("node.log");
    try (var out = new PrintStream(new FileOutputStream(log.toFile(), true))) {
      for (char letter = 'a'; letter <= 'j'; letter++) {
        out.print(letter);
        new LogRotation(log, 3).rotateIfFull();
      }
    }
    assertThat(dir.resolve("node.log.1")).hasContent("efgh");
    assertThat(log).hasContent("ij");
  }
}
