package io.varve.cluster.warm;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A starting node must not take its own slowness for a cluster without traffic. */
class AskingPeersTest {
  private int calls;

  @Test
  void peersAreAskedAgainIfEveryCallTimesOut() {
    assertThat(ask(ErrorCode.TIMEOUT, 4)).containsExactly("a", "b");
  }

  @Test
  void oneReplyIsEnough() {
    assertThat(ask(ErrorCode.TIMEOUT, 1)).containsExactly("b");
  }

  @Test
  void peersThatStaySilentAreGivenUp() {
    assertThat(ask(ErrorCode.TIMEOUT, 100)).isEmpty();
    assertThat(calls).isEqualTo(6);
  }

  @Test
  void peersThatAreDownOrWarmingUpAreAskedOnce() {
    assertThat(ask(ErrorCode.UNAVAILABLE, 100)).isEmpty();
    assertThat(calls).isEqualTo(2);
  }

  private List<String> ask(ErrorCode code, int failures) {
    return WarmUp.<String, String>askPeers(
            List.of("a", "b"),
            peer ->
                calls++ < failures
                    ? CompletableFuture.failedFuture(new VarveException(code, "No reply"))
                    : CompletableFuture.completedFuture(peer),
            3)
        .join();
  }
}
