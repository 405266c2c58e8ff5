package io.varve.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Suspects.Suspect;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class SuspicionTest {
  private static final Suspect JOB = new Suspect("job", 0);
  private static final Suspect MERGE = new Suspect("b a", 0, true);
  private static final Suspect SEAL = new Suspect("seal", 0, true);

  private long kept = 100;
  private final HeapGrowth underOthers = new HeapGrowth(900, () -> kept);
  private final HeapGrowth underRoutine = new HeapGrowth(900, () -> kept);

  @Test
  void aYoungerMergeDoesNotTakeAJobsBlame() {
    lookAt(100, JOB);
    assertThat(lookAt(100, JOB, MERGE).toBlame()).containsExactly(JOB);
    Suspicion full = lookAt(800, JOB, MERGE);
    assertThat(full.toBlame()).containsExactly(JOB);
    assertThat(full.alarming()).containsExactly(JOB);
    assertThat(full.filling()).isEmpty();
  }

  @Test
  void othersAreWarnedOnlyOfWorkUnderWhichTheHeapGrewAndOnlyWhileItRuns() {
    assertThat(lookAt(100, MERGE).toBlame()).containsExactly(MERGE);
    assertThat(lookAt(300, MERGE).filling()).isEmpty();
    Suspicion full = lookAt(500, MERGE, SEAL);
    assertThat(Suspicion.namesOf(full.filling())).containsExactly("a", "b");
    assertThat(full.toBlame()).containsExactly(MERGE);
    assertThat(full.alarming()).isEmpty();
    assertThat(lookAt(500, SEAL).filling()).isEmpty();
  }

  private Suspicion lookAt(long bytes, Suspect... running) {
    kept = bytes;
    return Suspicion.of(Set.of(running), underOthers, underRoutine);
  }
}
