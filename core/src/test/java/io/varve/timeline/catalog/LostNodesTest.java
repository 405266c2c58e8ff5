package io.varve.timeline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.timeline.Node;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostNodesTest {
  private final World world = new World();

  private List<String> lost() {
    return world.catalog.image().lost().stream().map(Node::name).toList();
  }

  @Test
  void aNodeIsMissedUntilItReturnsOrIsForgottenUnlessItDrained() {
    long leaving = world.join("leaving", Node.STORE);
    world.done(new Command.DrainSession(leaving));
    world.done(new Command.CloseSession(leaving));
    world.done(new Command.CloseSession(world.join("back", Node.STORE)));
    world.done(new Command.CloseSession(world.join("gone", Node.STORE)));
    world.restart();
    assertThat(lost()).containsExactly("back", "gone");
    world.join("back", Node.STORE);
    world.refuses(new Command.ForgetNode(world.request(), "back"), Outcome.Reason.NOT_FOUND);
    assertThat(lost()).containsExactly("gone");
    world.done(new Command.ForgetNode(world.request(), "gone"));
    assertThat(lost()).isEmpty();
  }

  @Test
  void stoppedNodesAreKeptUntilForgottenButPushOutNoDeadOne() {
    world.done(new Command.CloseSession(world.join("dead", Node.STORE)));
    for (int i = 0; i <= 1000; i++) {
      long session = world.join("pod-" + i, Node.ROUTER);
      world.done(new Command.DrainSession(session));
      world.done(new Command.CloseSession(session));
    }
    world.done(new Command.ForgetNode(world.request(), "pod-1000"));
    world.restart();
    assertThat(lost()).containsExactly("dead");
    assertThat(world.catalog.image().gone()).hasSize(999);
  }

  @Test
  void theOldestAreForgottenPastTheBound() {
    for (int i = 0; i <= 1000; i++) {
      world.done(new Command.CloseSession(world.join("pod-" + i, Node.ROUTER)));
    }
    assertThat(lost()).hasSize(1000).contains("pod-1000").doesNotContain("pod-0");
  }
}
