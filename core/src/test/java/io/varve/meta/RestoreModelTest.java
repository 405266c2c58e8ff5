package io.varve.meta;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Random lives of a cluster's storage. {@code -Dvarve.seeds=N} runs more of them. */
class RestoreModelTest {
  private static final int STEPS = 60;

  @Test
  void storageAlwaysHoldsWhatWasAcknowledgedAndEveryBackupThatItLists(@TempDir Path dir) {
    Set<String> seen = new TreeSet<>();
    for (long seed = 0; seed < Long.getLong("varve.seeds", 20); seed++) {
      StorageLife life = new StorageLife(seed, dir);
      try {
        for (int step = 0; step < STEPS; step++) {
          life.step();
          life.check();
        }
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("Seed " + seed + ", after " + life.story(), e);
      }
      seen.addAll(life.story());
    }
    assertThat(seen)
        .contains(
            "undo",
            "unacknowledged push",
            "restored",
            "went back",
            "copied",
            "killed",
            "overtaken",
            "refused a loss",
            "damaged");
  }
}
