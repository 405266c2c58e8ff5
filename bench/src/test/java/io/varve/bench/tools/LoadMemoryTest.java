package io.varve.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The heap that {@code load} needs does not grow with its files or its requests. */
final class LoadMemoryTest extends OnToolsCluster {
  @Test
  void aFileThatIsLoadedLeavesNoRowsInTheHeap() throws Exception {
    createTable("many", "millis");
    Path folder = Files.createDirectories(dir.resolve("many"));
    String name = "x".repeat(40_000);
    for (int file = 0; file < 30; file++) {
      var text = new StringBuilder("ts,id,name\n");
      for (int id = 64 * file; id < 64 * (file + 1); id++) {
        text.append(HOUR + id).append(',').append(id).append(',').append(name + id).append('\n');
      }
      Files.writeString(folder.resolve(file + ".csv"), text);
    }

    varve(Map.of("VARVE_JAVA_OPTS_CLIENT", "-Xmx80m"), "load", "many", "many").succeeded();
    assertThat(row(TOTALS + "many")).isEqualTo(totalsOf(30 * 64));
  }
}
