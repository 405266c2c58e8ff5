package io.varve.cluster.link;

import io.netty.buffer.ByteBuf;
import io.varve.base.Loop;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.MetaApi.Changes;
import io.varve.rpc.Codec;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes the feed on between followers, for those that cannot hear the leader.
 *
 * <p>Stores answer only at commits that they hold, so a router and its stores must stay together
 * when one of them is cut off, or missed a dead leader's last commit. What comes this way confirms
 * nothing, and so answers are still marked stale. Used only on the feed's loop.
 */
final class FeedRelay {
  /** Asks a follower for the changes after a commit, and is held while it has none. */
  static final Method<Long, Changes> POLL =
      new Method<>(
          "meta.relay",
          Codec.of((after, out) -> out.writeLong(after), ByteBuf::readLong),
          MetaApi.POLL.reply());

  /** Longer than a follower takes to give up on the leader. One further behind fetches it all. */
  private static final Duration KEPT = Duration.ofSeconds(10);

  private static final int PEERS_AT_ONCE = 8;

  private record Step(long from, Changes changes, long atNanos) {}

  private final Loop loop;
  private final Rpc rpc;
  private final FeedState state;
  private final Function<String, CompletableFuture<Timeline>> wholeTimelineOf;
  private final Deque<Step> steps = new ArrayDeque<>();
  private boolean following;
  private int nextPeer;

  FeedRelay(
      Loop loop,
      Rpc rpc,
      FeedState state,
      Function<String, CompletableFuture<Timeline>> wholeTimelineOf) {
    this.loop = loop;
    this.rpc = rpc;
    this.state = state;
    this.wholeTimelineOf = wholeTimelineOf;
  }

  /** Applies changes from any source, and keeps them for peers. */
  void apply(Changes changes, long askedNanos) {
    long from = state.commit();
    state.apply(changes, askedNanos);
    if (state.commit() == from) {
      return;
    }
    if (!steps.isEmpty() && steps.getLast().changes.commit() != from) {
      steps.clear();
    }
    long now = loop.nanos();
    steps.add(new Step(from, changes, now));
    while (now - steps.getFirst().atNanos > KEPT.toNanos()) {
      steps.removeFirst();
    }
  }

  /** Answers {@link #POLL}, on any thread. It fails if no news comes. */
  CompletableFuture<Changes> serve(long after) {
    return state.await(after + 1, MetaApi.POLL_HOLD).thenApplyAsync(_ -> since(after), loop);
  }

  private Changes since(long after) {
    if (steps.isEmpty()
        || steps.getFirst().from > after
        || steps.getLast().changes.commit() != state.commit()) {
      return Changes.GAP;
    }
    List<byte[]> deltas =
        steps.stream()
            .filter(step -> step.changes.commit() > after)
            .flatMap(step -> step.changes.deltas().stream())
            .toList();
    Changes last = steps.getLast().changes;
    long[] epochs =
        steps.stream()
            .flatMapToLong(step -> LongStream.of(step.changes.epochs()))
            .filter(epoch -> epoch > after)
            .distinct()
            .sorted()
            .toArray();
    return new Changes(
        false, last.commit(), last.nextOrigin(), Changes.UNCONFIRMED, deltas, epochs);
  }

  /** Follows peers from now until the leader is heard again. */
  void follow() {
    if (!following) {
      following = true;
      poll(null);
    }
  }

  /** Stays with the peer that last had news, and else takes the first of several that has some. */
  private void poll(@Nullable String source) {
    Timeline known = state.current();
    if (known == null || !state.leaderless()) {
      following = false;
      return;
    }
    CompletableFuture<Runnable> first = new CompletableFuture<>();
    for (String peer : source == null ? somePeers(known) : List.of(source)) {
      var _ =
          rpc.call(peer, POLL, known.commit(), MetaApi.POLL_HOLD.multipliedBy(2))
              .thenAccept(changes -> first.complete(() -> take(peer, changes)));
    }
    loop.schedule(MetaApi.POLL_HOLD, () -> first.complete(() -> poll(null)));
    var _ = first.thenAcceptAsync(Runnable::run, loop);
  }

  private void take(String peer, Changes changes) {
    if (changes.gap()) {
      loop.await(
          wholeTimelineOf.apply(peer),
          timeline -> {
            state.offer(timeline);
            poll(peer);
          },
          _ -> loop.schedule(MetaApi.POLL_HOLD, () -> poll(null)));
    } else {
      apply(changes, 0);
      poll(peer);
    }
  }

  private List<String> somePeers(Timeline known) {
    List<Node> all =
        known.nodes().stream().filter(node -> !node.role().equals(Node.WRITER)).toList();
    List<String> some = new ArrayList<>();
    while (some.size() < Math.min(PEERS_AT_ONCE, all.size())) {
      some.add(all.get(Math.floorMod(nextPeer++, all.size())).rpc());
    }
    return some;
  }
}
