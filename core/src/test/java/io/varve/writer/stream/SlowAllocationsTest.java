package io.varve.writer.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.writer.stream.FakeMetadata.Fate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stream with late events, while each request to object storage takes half a second. */
final class SlowAllocationsTest {
  private static final int STEP_MILLIS = 100;

  /** A command waits for the leader's write that is under way, and then for its own. */
  private static final Fate SLOW = new Fate(1_000, true, 2, true);

  @ParameterizedTest
  @CsvSource({"1, 24", "2, 96", "3, 96", "4, 720"})
  void aRowWaitsForTwoAllocationsAndItsCutAtMost(long seed, int hours) {
    SplittableRandom random = new SplittableRandom(seed);
    WriterRig rig = new WriterRig(1).withStream();
    List<Integer> produced = new ArrayList<>();
    long longestMillis = 0;
    for (int step = 0; step < 250; step++) {
      Fate fate = step < 50 ? Fate.PROMPT : SLOW;
      rig.meta.network = _ -> fate;
      rig.produce(0, hours, 10);
      rig.produce(0, random.nextInt(hours), 1);
      rig.produce(0, random.nextInt(hours), 1);
      produced.add(rig.produced().size());
      rig.loop.run(STEP_MILLIS);

      long shown = rig.table().cuts().getFirst().offsets().getFirst();
      long waiting = produced.stream().filter(count -> count > shown).count();
      longestMillis = Math.max(longestMillis, waiting * STEP_MILLIS);
    }
    assertThat(longestMillis).isLessThan(3_500);
  }
}
