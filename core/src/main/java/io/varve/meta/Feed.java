package io.varve.meta;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.MetaApi.Changes;
import io.varve.cluster.MetaApi.Poll;
import io.varve.cluster.MetaApi.PollMode;
import io.varve.meta.log.Log;
import io.varve.timeline.CatalogImage;
import io.varve.timeline.Delta;
import io.varve.timeline.Timeline;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The catalog as far as anyone may know it, and the polls that wait for it to change. Every replica
 * keeps the history, so that followers carry on with deltas after an election.
 */
final class Feed {
  /** A reply takes no more deltas once it has this many bytes. */
  private static final int FULL_REPLY_BYTES = 1 << 20;

  private record Held(Poll poll, long arrivedNanos, CompletableFuture<Changes> reply) {}

  /** A timeline, and the deltas that lead to it from a poll's commit if they are all still held. */
  private record Span(Timeline end, @Nullable List<DeltaHistory.Item> deltas) {}

  /** The whole timeline's feed, or the outline's. */
  private static final class Channel {
    final DeltaHistory history = new DeltaHistory(); // Guarded by the feed.
    final Set<Held> held = new LinkedHashSet<>(); // Only on the loop.
  }

  private final Log log;
  private final Loop loop;
  private final Channel whole = new Channel();
  private final Channel outlines = new Channel();
  private volatile @Nullable CatalogImage image;
  private Timeline outline = Timeline.EMPTY;
  private volatile boolean withdrawn;

  Feed(Log log, Loop loop) {
    this.log = log;
    this.loop = loop;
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
  }

  synchronized void publish(CatalogImage next, Delta delta) {
    image = next;
    add(whole, delta);
    Timeline nextOutline = next.timeline().outline();
    Delta outlineDelta = Delta.between(outline, nextOutline);
    outline = nextOutline;
    if (!outlineDelta.changesNothing()) {
      add(outlines, outlineDelta);
    }
  }

  private void add(Channel channel, Delta delta) {
    channel.history.add(delta);
    loop.execute(() -> List.copyOf(channel.held).forEach(this::answerIfChanged));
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
      held.reply().complete(changes(held.poll(), confirmed.getAsLong() - held.arrivedNanos()));
    } else if (held.poll().mode() == PollMode.UNCONFIRMED) {
      held.reply().complete(changes(held.poll(), Changes.UNCONFIRMED));
    } else {
      held.reply().completeExceptionally(Proposer.notLeading());
    }
  }

  private Changes changes(Poll poll, long confirmedNanos) {
    Span span = span(poll);
    if (span.deltas() == null || withdrawn) {
      return Changes.GAP;
    }
    List<byte[]> encoded = new ArrayList<>();
    long bytes = 0;
    for (DeltaHistory.Item item : span.deltas()) {
      if (bytes >= FULL_REPLY_BYTES) {
        return new Changes(false, poll.after(), 0, Changes.UNCONFIRMED, encoded);
      }
      encoded.add(item.encoded());
      bytes += encoded.getLast().length;
    }
    return new Changes(
        false, span.end().commit(), span.end().nextOrigin(), confirmedNanos, encoded);
  }

  private synchronized Span span(Poll poll) {
    return new Span(outline, channelOf(poll).history.after(poll.after()));
  }

  private Channel channelOf(Poll poll) {
    return poll.outline() ? outlines : whole;
  }
}
