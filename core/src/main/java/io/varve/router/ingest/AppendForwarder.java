package io.varve.router.ingest;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.TimelineFeed;
import io.varve.cluster.WriterApi;
import io.varve.cluster.WriterApi.Append;
import io.varve.cluster.WriterApi.Appended;
import io.varve.rpc.Empty;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Hands each batch to a writer, and to another when that is sure not to count it twice. */
final class AppendForwarder {
  private static final int MAX_ATTEMPTS = 3;
  private static final Duration PING_TIMEOUT = Duration.ofMillis(500);
  private static final Duration APPEND_TIMEOUT = Duration.ofMinutes(2);

  private record Call(long session, CompletableFuture<Appended> answer) {}

  private final Rpc rpc;
  private final TimelineFeed feed;
  private final AtomicInteger turn = new AtomicInteger();

  /** Calls under way. One to a frozen writer is given up when that writer's session ends. */
  private final Set<Call> calls = ConcurrentHashMap.newKeySet();

  AppendForwarder(Rpc rpc, TimelineFeed feed) {
    this.rpc = rpc;
    this.feed = feed;
    feed.subscribe(this::giveUpLostWriters);
  }

  private void giveUpLostWriters(Timeline timeline) {
    calls.forEach(call -> {
      if (timeline.node(call.session()) == null) {
        call.answer().completeExceptionally(unavailable("The writer was lost before it answered"));
      }
    });
  }

  CompletableFuture<Appended> forward(Append append) {
    Timeline timeline = feed.current();
    List<Node> writers = new ArrayList<>(timeline == null ? List.of() : timeline.nodes());
    writers.removeIf(node -> !node.role().equals(Node.WRITER));
    if (writers.isEmpty()) {
      throw unavailable("No writer is registered: start one, or check the metadata quorum");
    }
    Collections.rotate(writers, turn.getAndIncrement());
    writers.sort(Comparator.comparing(Node::draining));
    return attempt(append, writers.subList(0, Math.min(MAX_ATTEMPTS, writers.size())));
  }

  /**
   * A batch without a producer can't be sent again once it may have arrived, so its writer must
   * first show that it is there.
   */
  private CompletableFuture<Appended> attempt(Append append, List<Node> writers) {
    Node writer = writers.getFirst();
    List<Node> others = writers.subList(1, writers.size());
    if (others.isEmpty()) {
      return send(append, writer);
    }
    CompletableFuture<Boolean> present =
        append.producer() != null
            ? CompletableFuture.completedFuture(true)
            : rpc.call(writer.rpc(), WriterApi.PING, Empty.INSTANCE, PING_TIMEOUT)
                .handle((_, failure) -> failure == null);
    return present.thenCompose(there ->
        !there
            ? attempt(append, others)
            : send(append, writer)
                .exceptionallyCompose(failure ->
                    mayRepeat(append, VarveException.of(failure).code())
                        ? attempt(append, others)
                        : CompletableFuture.failedFuture(failure)));
  }

  private static boolean mayRepeat(Append append, ErrorCode failure) {
    return failure == ErrorCode.OVERLOADED
        || (failure == ErrorCode.UNAVAILABLE && append.producer() != null);
  }

  private CompletableFuture<Appended> send(Append append, Node writer) {
    Call call =
        new Call(
            writer.session(),
            rpc.call(writer.rpc(), WriterApi.APPEND, append, APPEND_TIMEOUT).copy());
    calls.add(call);
    return call.answer().whenComplete((_, _) -> calls.remove(call));
  }

  private static VarveException unavailable(String message) {
    return new VarveException(ErrorCode.UNAVAILABLE, message);
  }
}
