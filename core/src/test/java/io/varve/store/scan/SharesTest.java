package io.varve.store.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SharesTest {
  @Test
  void lanesThatComeAndGoTakeEachPieceOnce() {
    Random random = new Random(1);
    for (int pieces = 0; pieces < 200; pieces++) {
      Shares shares = new Shares(pieces);
      List<Shares.Share> lanes = new ArrayList<>(List.of(shares.open()));
      List<Integer> taken = new ArrayList<>();
      while (shares.left() > 0) {
        if (random.nextInt(9) == 0) {
          lanes.add(shares.open());
        }
        taken.add(lanes.get(random.nextInt(lanes.size())).take());
      }
      assertThat(taken.stream().sorted()).isEqualTo(IntStream.range(0, pieces).boxed().toList());
      assertThat(lanes).allMatch(lane -> lane.take() == Shares.NONE);
    }
  }

  @Test
  void aSecondLaneTakesTheLaterHalf() {
    Shares shares = new Shares(100);
    Shares.Share first = shares.open();
    Shares.Share second = shares.open();
    assertThat(List.of(second.take(), first.take(), second.take(), first.take()))
        .containsExactly(50, 0, 51, 1);
  }
}
