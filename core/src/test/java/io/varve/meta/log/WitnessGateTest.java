package io.varve.meta.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WitnessGateTest {
  private final WitnessGate gate = new WitnessGate();
  private final List<Long> revealed = new ArrayList<>();

  private void hold(long term, long index) {
    gate.hold(new Position(term, index), () -> revealed.add(index));
  }

  @Test
  void revealsInOrderAsFarAsTheWitnessHasCome() {
    hold(1, 1);
    hold(1, 2);
    hold(1, 3);
    assertThat(revealed).isEmpty();

    gate.raiseTo(new Position(1, 2));
    assertThat(revealed).containsExactly(1L, 2L);
  }

  @Test
  void anEarlierTermsEntryWaitsUntilOurLogIsShownToBeTheWitnessedOne() {
    hold(1, 5);
    gate.raiseTo(new Position(2, 9)); // That leader may have overwritten index 5.
    assertThat(revealed).isEmpty();

    hold(2, 7);
    assertThat(revealed).containsExactly(5L, 7L);
  }

  @Test
  void positionsContradictWhenNoLogHoldsBoth() {
    Position applied = new Position(2, 10);

    assertThat(List.of(new Position(3, 10), new Position(3, 4), new Position(1, 11)))
        .allMatch(applied::contradicts);
    assertThat(
            List.of(
                applied,
                Position.NONE,
                new Position(1, 4),
                new Position(2, 4),
                new Position(3, 11)))
        .noneMatch(applied::contradicts);
  }
}
