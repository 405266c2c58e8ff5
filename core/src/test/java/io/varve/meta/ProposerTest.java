package io.varve.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.metadata.MetaApi;
import io.varve.meta.log.Log;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProposerTest {
  private final FakeLeader leader = new FakeLeader();

  private List<CompletableFuture<Outcome>> submitEachMilli(int commands, int millis) {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int i = 0; i < commands * millis; i++) {
      outcomes.add(leader.proposer.submit(new Command.RenewLeases()));
      leader.loop.run(i % commands == commands - 1 ? 1 : 0);
    }
    return outcomes;
  }

  @Test
  void manyCommandsShareAnEntryAndEachGetsItsOwnOutcome() {
    List<CompletableFuture<Outcome>> outcomes = submitEachMilli(5, 1000);
    leader.loop.run(5);

    assertThat(leader.entries).isBetween(200, 202);
    assertThat(outcomes.stream().map(CompletableFuture::resultNow))
        .containsExactlyElementsOf(
            LongStream.rangeClosed(1, 5000).mapToObj(Outcome.Done::new).toList());
  }

  @Test
  void aLoneCommandDoesNotWait() {
    CompletableFuture<Outcome> outcome = leader.proposer.submit(new Command.RenewLeases());
    leader.loop.run(0);

    assertThat(outcome).isCompleted();
  }

  @Test
  void nothingIsAcknowledgedOrFedBeforeItIsRevealedAndNothingPilesUp() {
    leader.stuck = true;
    List<CompletableFuture<Outcome>> outcomes = submitEachMilli(1, 1000);
    leader.loop.run(MetaApi.RETRY_FOR.toMillis() + 200);

    assertThat(leader.entries).isEqualTo(Proposer.MAX_ENTRIES_IN_FLIGHT);
    assertThat(leader.feed.commit()).isZero();
    assertThat(outcomes.getFirst()).isNotDone();
    assertThat(outcomes.getLast()).isCompletedExceptionally();
  }

  @Test
  void whatAnEarlierReignLeftOpenFails() {
    leader.stuck = true;
    List<CompletableFuture<?>> open = new ArrayList<>(submitEachMilli(1, 100));
    open.add(leader.proposer.barrier());
    leader.loop.run(0);

    leader.reign = new Log.Reign(0, 3);
    leader.loop.run(100);

    assertThat(open).allMatch(CompletableFuture::isCompletedExceptionally);
  }
}
