package io.varve.meta;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Random lives of a standby. {@code -Dvarve.seeds=N} runs more of them. */
class StandbyModelTest {
  @Test
  void itIsAWholeCommitAtEveryInstant(@TempDir Path dir) {
    assertThat(live(dir, Long.getLong("varve.seeds", 10), 15))
        .contains("killed", "paused", "overtaken", "erased", "went back");
  }

  @Test
  void noPausedFollowerHarmsItOnceItIsPromoted(@TempDir Path dir) {
    assertThat(live(dir, 4 * Long.getLong("varve.seeds", 10), 1))
        .contains("fenced", "promoted again");
  }

  /** Returns the kinds of step that happened. */
  private static Set<String> live(Path dir, long seeds, int steps) {
    Set<String> seen = new TreeSet<>();
    for (long seed = 0; seed < seeds; seed++) {
      StandbyLife life = new StandbyLife(seed, dir);
      try {
        for (int step = 0; step < steps; step++) {
          life.step();
        }
        life.end();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("Seed " + seed + ", after " + life.story(), e);
      }
      seen.addAll(life.story());
    }
    return seen;
  }
}
