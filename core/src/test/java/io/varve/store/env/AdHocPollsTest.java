package io.varve.store.env;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.LiveApi;
import io.varve.cluster.LiveApi.LivePoll;
import io.varve.cluster.LiveApi.Need;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.schema.Slots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdHocPollsTest implements Rpc {
  private final List<CompletableFuture<?>> sent = new ArrayList<>();
  private final AdHocPolls polls = new AdHocPolls(this);

  @Test
  void aWriterThatDoesNotAnswerGetsTwoFirstPollsForEachTask() {
    assertThat(firstPoll(1)).isNotDone();
    assertThat(firstPoll(1)).isNotDone();
    assertThat(firstPoll(1)).isCompletedExceptionally();
    assertThat(firstPoll(2)).isNotDone();
    assertThat(sent).hasSize(3);

    sent.getFirst().cancel(false);

    assertThat(firstPoll(1)).isNotDone();
    assertThat(firstPoll(1)).isCompletedExceptionally();
  }

  private CompletableFuture<?> firstPoll(long task) {
    LivePoll poll = new LivePoll(task, LiveApi.FROM_START, 1, Slots.ALL, Need.MORE);
    return polls.call("writer:1", LiveApi.POLL, poll, Duration.ofSeconds(1));
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    sent.add(reply);
    return reply;
  }
}
