package io.varve.meta.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Voters that take longer to sync a vote than any election timeout, as on a busy disk. */
final class SlowVotesTest extends OnThreeReplicas {
  private static final int SYNC_MILLIS = 600;

  @Override
  @SuppressWarnings("unchecked") // A handler is filed under its own method.
  void start(String name) {
    super.start(name);
    var prompt =
        (Function<RequestVoteRequestProto, CompletableFuture<?>>)
            Objects.requireNonNull(member(name).handlers.get(RaftApi.VOTE.name()));
    Function<RequestVoteRequestProto, CompletableFuture<?>> slow =
        request ->
            prompt
                .apply(request)
                .thenApplyAsync(
                    reply -> reply,
                    CompletableFuture.delayedExecutor(
                        request.getPreVote() ? 0 : SYNC_MILLIS, MILLISECONDS));
    member(name).handlers.put(RaftApi.VOTE.name(), slow);
  }

  @Test
  @Timeout(60)
  void theyStillElectALeader() throws InterruptedException {
    commitUntil(() -> revealed() >= 20);

    assertThat(revealed()).isGreaterThanOrEqualTo(20);
  }
}
