package io.varve.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.base.VirtualLoop;
import io.varve.cluster.metadata.MetaApi.Changes;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FeedStateTest {
  private final VirtualLoop loop = new VirtualLoop();
  private final FeedState feed = new FeedState(loop, _ -> {});
  private final Catalog catalog = new Catalog();
  private final List<byte[]> deltas = new ArrayList<>();

  /** Makes a commit, and returns the answer to a poll from the very beginning. */
  private Changes commit(long confirmedNanos) {
    int n = deltas.size();
    Command open = new Command.OpenSession(n, "store-" + n, Node.STORE, "h:1", "h:2");
    deltas.add(Mappers.BINARY.writeValueAsBytes(catalog.apply(0, List.of(open)).delta()));
    Timeline now = catalog.timeline();
    return new Changes(
        false,
        now.commit(),
        now.nextOrigin(),
        confirmedNanos,
        List.copyOf(deltas),
        LongStream.rangeClosed(1, now.commit()).toArray());
  }

  @Test
  void lateAndRepeatedRepliesNeverStepBack() {
    List<Long> seen = new ArrayList<>();
    feed.offer(catalog.timeline());
    feed.subscribe(timeline -> seen.add(timeline.commit()));
    loop.run(0);
    Changes first = commit(0);
    Changes second = commit(0);

    List.of(second, first, second, commit(0)).forEach(changes -> feed.apply(changes, 0));
    feed.offer(Timeline.EMPTY);

    assertThat(seen).containsExactly(0L, 1L, 2L, 3L);
    assertThat(feed.current()).isEqualTo(catalog.timeline());
  }

  @Test
  void listenersHearOnlyOfEpochsAlsoWhenABacklogComesInParts() {
    List<Long> seen = new ArrayList<>();
    feed.offer(catalog.timeline());
    feed.subscribe(timeline -> seen.add(timeline.commit()));
    loop.run(0);
    long nextOrigin = Stream.generate(() -> commit(0)).limit(5).toList().getLast().nextOrigin();
    long[] epochs = {2, 5};

    feed.apply(new Changes(false, 0, 0, Changes.UNCONFIRMED, deltas.subList(0, 3), epochs), 0);
    assertThat(feed.commit()).isEqualTo(3);
    feed.apply(new Changes(false, 5, nextOrigin, 0, deltas.subList(3, 5), epochs), 0);

    assertThat(seen).containsExactly(0L, 2L, 5L);
  }

  @Test
  void freshnessCountsFromTheAskingNotFromTheReply() {
    feed.offer(catalog.timeline());
    long asked = loop.nanos();
    loop.run(60_000); // The process is paused with the reply in its socket.

    feed.apply(commit(200), asked);
    feed.apply(commit(Changes.UNCONFIRMED), loop.nanos());

    assertThat(feed.confirmedAtNanos()).isEqualTo(asked + 200);
  }

  @Test
  void aWaiterGetsItsCommitOrATimeout() {
    feed.offer(catalog.timeline());
    CompletableFuture<Timeline> near = feed.await(1, Duration.ofSeconds(1));
    CompletableFuture<Timeline> far = feed.await(2, Duration.ofSeconds(1));
    loop.run(0);

    feed.apply(commit(0), 0);
    loop.run(1000);

    assertThat(near.resultNow().commit()).isEqualTo(1);
    assertThat(far.exceptionNow()).hasMessageContaining("this node is at 1");
  }

  @Test
  void aNodeThatHasHeardOfNoLeaderCountsFromItsStart() {
    assertThat(feed.unconfirmedSeconds()).isZero();
    loop.run(13_000);
    assertThat(feed.unconfirmedSeconds()).isEqualTo(13);

    feed.offer(catalog.timeline());
    feed.apply(commit(0), loop.nanos());
    loop.run(2_000);
    assertThat(feed.unconfirmedSeconds()).isEqualTo(2);
  }
}
