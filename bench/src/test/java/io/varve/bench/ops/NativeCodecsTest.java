package io.varve.bench.ops;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
final class NativeCodecsTest {
  @Test
  void aNodeThatIsUpNeedsNoDiskForItsCodecs(@TempDir Path dir) {
    var shape = new LocalCluster.Shape(1, 1, 1, 1, 1);
    try (LocalCluster cluster = LocalCluster.up(dir.resolve("cluster"), shape)) {
      for (String role : List.of("writer", "worker")) {
        assertThat(Path.of("/proc/" + cluster.nodes(role).getFirst().pid() + "/maps"))
            .content()
            .contains("libzstd-jni", "libsnappyjava");
      }
    }
  }
}
