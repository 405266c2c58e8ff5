package io.varve.meta;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Random lives of a cluster's storage. {@code -Dvarve.seeds=N} runs more of them. */
class RestoreModelTest {
  private static final int STEPS = 60;

  @Test
  void storageAlwaysHoldsWhatWasAcknowledgedAndEveryBackupThatItLists(@TempDir Path dir) {
    assertThat(live(dir, Long.getLong("varve.seeds", 20), STEPS, StorageLife::step))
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

  @Test
  void soItDoesThroughErasuresHiccupsAndTheRarerFormsOfRestore(@TempDir Path dir) {
    Consumer<StorageLife> both =
        life -> {
          life.step();
          life.check();
          life.rareStep();
        };

    assertThat(live(dir, Long.getLong("varve.seeds", 4), STEPS / 4, both))
        .contains("forced", "hiccup", "accepted a loss", "sealed", "lost metadata", "erased");
  }

  @Test
  void anErasureWaitsForItsSnapshotThroughARestore(@TempDir Path dir) {
    assertThat(live(dir, Long.getLong("varve.seeds", 4), 1, StorageLife::eraseBesideASnapshot))
        .contains("restored", "copied", "erased");
  }

  /** B29 */
  @Test
  void aForcedRestoreSucceedsWheneverTheLeaderTakesABackup(@TempDir Path dir) {
    for (int call = 0; call < 12; call++) {
      new StorageLife(call, dir).goBackBesideABackup(call);
    }
  }

  /** N3100 */
  @Test
  void aBackupThatEndsBeforeItIsHeldIsNotReportedAsDamaged(@TempDir Path dir) {
    new StorageLife(1, dir).goBackToABackupThatEnds(false);
    new StorageLife(1, dir).goBackToABackupThatEnds(true);
  }

  /** Returns the kinds of step that happened. */
  private static Set<String> live(Path dir, long seeds, int steps, Consumer<StorageLife> next) {
    Set<String> seen = new TreeSet<>();
    for (long seed = 0; seed < seeds; seed++) {
      StorageLife life = new StorageLife(seed, dir);
      try {
        for (int step = 0; step < steps; step++) {
          next.accept(life);
          life.check();
        }
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("Seed " + seed + ", after " + life.story(), e);
      }
      seen.addAll(life.story());
    }
    return seen;
  }
}
