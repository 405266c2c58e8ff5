package io.varve.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Suspects.Suspect;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SuspectsTest {
  private static final Suspect QUERY = new Suspect("query", 7);

  private final Suspects suspects = new Suspects(Clock.SYSTEM, 30 << 20);
  private final List<byte[]> kept = new ArrayList<>();

  @Test
  void workIsSuspectByItsOwnStepsTogetherUntilItEnds() {
    try (Suspects.Work work = suspects.watch(() -> QUERY)) {
      assertThat(work.step(this::allocateAndSample)).isEmpty();
      assertThat(allocateAndSample()).isEmpty();
      assertThat(work.step(this::allocateAndSample)).containsExactly(QUERY);
      assertThat(suspects.sample()).containsExactly(QUERY);
    }
    assertThat(suspects.sample()).isEmpty();
  }

  @Test
  void anItemIsSuspectOnlyByWhatItTookItself() {
    try (Suspects.Cursor cursor = suspects.follow(List.of("a", "b")::get)) {
      for (int item = 0; item < 2; item++) {
        cursor.moveTo(item);
        assertThat(suspects.sample()).isEmpty();
        assertThat(allocateAndSample()).isEmpty();
      }
      assertThat(allocateAndSample()).containsExactly(new Suspect("b", 0));
    }
  }

  private List<Suspect> allocateAndSample() {
    kept.add(new byte[16 << 20]);
    return List.copyOf(suspects.sample());
  }
}
