package io.varve.meta;

import io.varve.base.Budget;
import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.MetaApi.Changes;
import io.varve.cluster.metadata.MetaApi.Poll;
import io.varve.cluster.metadata.MetaApi.PollMode;
import io.varve.meta.log.Log;
import io.varve.timeline.Delta;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.CatalogImage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The catalog as far as anyone may know it, and the polls that wait for it to change. Every replica
 * keeps the history, so that followers carry on with deltas after an election.
 *
 * <p>Followers of the whole timeline hear of commits in <i>epochs</i>, the same for them all. What
 * a store or a router does for each snapshot then does not grow with the rate of commits.
 */
final class Feed {
  /** A reply takes no more deltas once it has this many bytes. */
  private static final int FULL_REPLY_BYTES = 1 << 20;

  /** A delta is one message. Past this size the whole timeline is sent, which goes in pieces. */
  static final int MAX_DELTA_BYTES = 64 << 20;

  static final long HISTORY_BYTES = Budget.FEED_HISTORY.ofThisProcess();

  /** The least time between epochs. A commit after a longer silence ends one at once. */
  static final Duration EPOCH = Duration.ofMillis(50);

  /** A large cluster has fewer, but still one for each advance of the cuts. */
  private static final Duration EPOCH_FOR_A_STORE = Duration.ofMillis(8);

  /** A follower that is further behind is told of only so many, and skips the rest. */
  private static final int MAX_EPOCHS_A_REPLY = 16;

  private record Held(Poll poll, long arrivedNanos, CompletableFuture<Changes> reply) {}

  /**
   * A timeline, and the deltas that lead to it from a poll's commit if they are all still held.
   *
   * @param wholeAtNanos it has every commit that was acknowledged before this time
   */
  private record Span(
      Timeline end, @Nullable List<DeltaHistory.Item> deltas, long[] epochs, long wholeAtNanos) {}

  /** The whole timeline's feed, or the outline's. */
  private static final class Channel {
    final DeltaHistory history = new DeltaHistory(HISTORY_BYTES); // Guarded by the feed.
    final Set<Held> held = new LinkedHashSet<>(); // Only on the loop.
  }

  private final Log log;
  private final Loop loop;
  private final Channel whole = new Channel();
  private final Channel outlines = new Channel();
  private volatile @Nullable CatalogImage image;
  private Timeline outline = Timeline.EMPTY;

  /** The outlines of the latest epochs. */
  private final Deque<Timeline> epochs = new ArrayDeque<>(List.of(outline));

  private long epochAtNanos;

  /** When the first commit after the latest epoch came, if there is one. */
  private long openSinceNanos;

  private volatile boolean withdrawn;

  Feed(Log log, Loop loop) {
    this.log = log;
    this.loop = loop;
    epochAtNanos = loop.nanos() - EPOCH.toNanos();
  }

  /** The acknowledged catalog, or {@code NO_QUORUM} if this replica has none yet. */
  CatalogImage image() {
    CatalogImage current = image;
    if (current == null || withdrawn) {
      throw new VarveException(
          ErrorCode.NO_QUORUM, "the replica " + (withdrawn ? "has stopped" : "is still loading"));
    }
    return current;
  }

  /** The same for a leader's own chores, which may still be under way as it is stopped. */
  CatalogImage imageOfLeader() {
    return Objects.requireNonNull(image);
  }

  /** The acknowledged commit, or -1. */
  long commit() {
    CatalogImage current = image;
    return current == null || withdrawn ? -1 : current.timeline().commit();
  }

  /** Tells nobody any more of a catalog that may be wrong. */
  void withdraw() {
    withdrawn = true;
  }

  synchronized void reset(CatalogImage loaded) {
    image = loaded;
    outline = loaded.timeline().outline();
    whole.history.reset(outline.commit());
    outlines.history.reset(outline.commit());
    epochs.clear();
    epochs.add(outline);
  }

  synchronized void publish(CatalogImage next, Delta delta) {
    image = next;
    if (!epochIsOpen()) {
      openSinceNanos = loop.nanos();
      loop.schedule(
          epochFor(next.timeline()).minusNanos(openSinceNanos - epochAtNanos), this::endEpoch);
    }
    whole.history.add(delta);
    Timeline nextOutline = next.timeline().outline();
    Delta outlineDelta = Delta.between(outline, nextOutline);
    outline = nextOutline;
    if (!outlineDelta.changesNothing()) {
      outlines.history.add(outlineDelta);
      loop.execute(() -> wake(outlines));
    }
  }

  /** Each epoch wakes every store, and each store then wakes every router. */
  private static Duration epochFor(Timeline timeline) {
    long wanted = timeline.placement().size() * EPOCH_FOR_A_STORE.toNanos();
    return Duration.ofNanos(Math.clamp(wanted, EPOCH.toNanos(), CutKeeper.PERIOD.toNanos()));
  }

  private boolean epochIsOpen() {
    return outline.commit() > epochs.getLast().commit();
  }

  private void endEpoch() {
    synchronized (this) {
      if (epochIsOpen()) {
        epochAtNanos = loop.nanos();
        epochs.add(outline);
      }
      if (epochs.size() > MAX_EPOCHS_A_REPLY) {
        epochs.removeFirst();
      }
    }
    wake(whole);
    trim(whole.history);
    trim(outlines.history);
  }

  /** Also where nobody polls: until it is encoded, a delta keeps segments that have long gone. */
  private void trim(DeltaHistory history) {
    List<DeltaHistory.Item> fresh;
    synchronized (this) {
      fresh = history.uncounted();
    }
    fresh.forEach(DeltaHistory.Item::encoded);
    synchronized (this) {
      history.count(fresh);
    }
  }

  private void wake(Channel channel) {
    List.copyOf(channel.held).forEach(this::answerIfChanged);
  }

  /** Whether a follower of the whole timeline at that commit can go on with deltas. */
  boolean continuesFrom(long commit) {
    return span(new Poll(commit, false, PollMode.NOW)).deltas() != null;
  }

  CompletableFuture<Changes> poll(Poll poll) {
    Held held = new Held(poll, loop.nanos(), new CompletableFuture<>());
    loop.execute(() -> {
      channelOf(poll).held.add(held);
      if (poll.mode() != PollMode.HELD || log.reign() == null) {
        answer(held);
      } else if (!answerIfChanged(held)) {
        loop.schedule(poll.hold(), () -> answer(held));
      }
    });
    return held.reply();
  }

  private boolean answerIfChanged(Held held) {
    List<DeltaHistory.Item> deltas = span(held.poll()).deltas();
    boolean changed = deltas == null || !deltas.isEmpty();
    if (changed) {
      answer(held);
    }
    return changed;
  }

  private void answer(Held held) {
    if (!channelOf(held.poll()).held.remove(held)) {
      return;
    }
    // Read first, so that the span holds all that was acknowledged before this moment.
    OptionalLong confirmed = log.confirmedAtNanos();
    if (confirmed.isPresent()) {
      held.reply().complete(changes(held, confirmed));
    } else if (held.poll().mode() == PollMode.UNCONFIRMED) {
      held.reply().complete(changes(held, OptionalLong.empty()));
    } else {
      held.reply().completeExceptionally(Proposer.notLeading());
    }
  }

  private Changes changes(Held held, OptionalLong confirmed) {
    Poll poll = held.poll();
    Span span = span(poll);
    if (span.deltas() == null || withdrawn) {
      return Changes.GAP;
    }
    List<byte[]> encoded = new ArrayList<>();
    long bytes = 0;
    for (DeltaHistory.Item item : span.deltas()) {
      if (bytes >= FULL_REPLY_BYTES) {
        return new Changes(false, poll.after(), 0, Changes.UNCONFIRMED, encoded, span.epochs());
      }
      if (item.encoded().length > MAX_DELTA_BYTES) {
        forgetThrough(poll, item);
        return Changes.GAP;
      }
      encoded.add(item.encoded());
      bytes += encoded.getLast().length;
    }
    long confirmedNanos =
        confirmed.isEmpty()
            ? Changes.UNCONFIRMED
            : Math.min(confirmed.getAsLong(), span.wholeAtNanos()) - held.arrivedNanos();
    return new Changes(
        false,
        span.end().commit(),
        span.end().nextOrigin(),
        confirmedNanos,
        encoded,
        span.epochs());
  }

  private synchronized void forgetThrough(Poll poll, DeltaHistory.Item last) {
    channelOf(poll).history.forgetThrough(last);
  }

  private synchronized Span span(Poll poll) {
    boolean paced = !poll.outline() && poll.mode() == PollMode.HELD && epochIsOpen();
    Timeline end = paced ? epochs.getLast() : outline;
    return new Span(
        end,
        channelOf(poll).history.between(poll.after(), end.commit()),
        epochs.stream()
            .mapToLong(Timeline::commit)
            .filter(commit -> commit > poll.after())
            .toArray(),
        paced ? openSinceNanos : loop.nanos());
  }

  private Channel channelOf(Poll poll) {
    return poll.outline() ? outlines : whole;
  }
}
