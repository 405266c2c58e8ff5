package io.varve.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DeathNoteTest {
  private static final List<String> SUSPECTS = List.of("job:1", "job:2");

  @Test
  void onlyAFullHeapLeavesSuspectsAndOnlyToTheNextRun(@TempDir Path parent)
      throws IOException, InterruptedException {
    Path folder = Files.createDirectory(parent.resolve("Ann's 100%p; $HOME"));

    die(folder, 0);
    assertThat(new DeathNote(folder).take()).isEmpty();
    die(folder, 1 << 30);
    assertThat(new DeathNote(folder).take()).isEqualTo(SUSPECTS);
    assertThat(folder).isEmptyDirectory();
  }

  private static void die(Path folder, int allocating) throws IOException, InterruptedException {
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-XX:+ExitOnOutOfMemoryError",
                DeathNote.jvmOption(folder),
                "-cp",
                System.getProperty("java.class.path"),
                Victim.class.getName(),
                folder.toString(),
                "" + allocating)
            .start();
    assertThat(node.waitFor()).isNotZero();
  }

  static final class Victim {
    private Victim() {}

    public static void main(String[] args) {
      new DeathNote(Path.of(args[0])).write(SUSPECTS);
      Runtime.getRuntime().halt(1 + new byte[Integer.parseInt(args[1])].length);
    }
  }
}
