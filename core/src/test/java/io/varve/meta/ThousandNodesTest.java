package io.varve.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.node.Role;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The same events in clusters of 100 and 1,000 nodes must cost at most ten times as much. */
class ThousandNodesTest {
  private static final int FEW = 100;
  private static final int MANY = 1000;

  /** Larger ids take more bytes. */
  private static final double SLACK = 1.1;

  @Test
  void heartbeatsAndTheFeedCostNoMoreThanLinearly() {
    Crowd few = new Crowd(FEW);
    Crowd many = new Crowd(MANY);

    assertLinear("idle", few, many, _ -> {});
    assertLinear("an allocation", few, many, Crowd::allocate);
    assertLinear("a writer joins", few, many, crowd -> crowd.add(Role.WRITER));
    assertLinear("a store joins", few, many, crowd -> crowd.add(Role.STORE));
    assertLinear("a writer falls silent", few, many, Crowd::silenceAWriter);

    assertThat(many.timeline().nodes()).hasSize(MANY + 1);
    assertThat(many.timeline().pendingSegments()).isOne();
    assertThat(many.feeds()).allMatch(seen -> seen.nodes().size() == MANY + 1);
  }

  private static void assertLinear(String what, Crowd few, Crowd many, Consumer<Crowd> event) {
    Crowd.Cost small = few.costOf(event);
    Crowd.Cost large = many.costOf(event);
    System.out.printf("%s: %s with %d nodes, %s with %d%n", what, small, FEW, large, MANY);

    double factor = SLACK * MANY / FEW;
    assertThat(large.calls()).as(what).isBetween((long) MANY, (long) (factor * small.calls()));
    assertThat(large.bytes()).as(what).isLessThan((long) (factor * small.bytes()));
    assertThat(large.steps()).as(what).isLessThan((long) (factor * small.steps()));
    assertThat(large.entries()).as(what).isLessThanOrEqualTo(small.entries() + 1);
    assertThat(large.tasksMoved()).as(what).isLessThanOrEqualTo(1);
  }
}
