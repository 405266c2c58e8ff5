package io.varve.store.image;

import io.varve.base.Loop;
import io.varve.cluster.StoreApi.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The table images of the last few seconds' commits. The loop publishes, and any thread reads. */
public final class Images {
  /** Longer than a router stays on a snapshot that has a successor, while no store is slow. */
  private static final Duration KEEP_SUPERSEDED = Duration.ofSeconds(2);

  /** A router that waits for other, slow stores goes on asking this one for an old commit. */
  private static final Duration KEEP_IN_USE = Duration.ofSeconds(7);

  private record Superseded(long commit, long atNanos) {}

  private record Waiter(Predicate<Status> wanted, CompletableFuture<Status> answer) {}

  private final Loop loop;
  private final Map<Long, Map<Long, TableImage>> byCommit = new ConcurrentHashMap<>();
  private final Deque<Superseded> superseded = new ArrayDeque<>();
  private List<Waiter> waiters = new ArrayList<>();
  private volatile long oldestAsked = Long.MAX_VALUE;
  private long oldestAskedBefore = Long.MAX_VALUE;
  private long askedSinceNanos;
  private volatile Status status = Status.UNKNOWN;
  private volatile long tailBytes;
  private volatile long expected = -1;

  public Images(Loop loop) {
    this.loop = loop;
    askedSinceNanos = loop.nanos();
  }

  public Status status() {
    return status;
  }

  /** Notes that the feed has brought a commit, which will be published in its turn. */
  public void expect(long commit) {
    expected = commit;
  }

  public boolean expects(long commit) {
    return commit <= expected;
  }

  public long tailBytes() {
    return tailBytes;
  }

  /** Keeps a commit's images, and all later ones, for a while longer. */
  public void noteInUse(long commit) {
    // A lost update only lets an image go early.
    if (commit < oldestAsked) {
      oldestAsked = commit;
    }
  }

  public @Nullable TableImage find(long commit, long table) {
    noteInUse(commit);
    return byCommit.getOrDefault(commit, Map.of()).get(table);
  }

  /** The first status that is wanted, or whatever it is after the wait. */
  public CompletableFuture<Status> await(Predicate<Status> wanted, Duration wait) {
    CompletableFuture<Status> answer = new CompletableFuture<>();
    Runnable give = () -> answer.complete(status);
    if (wanted.test(status)) {
      give.run();
    } else {
      loop.execute(() -> offer(new Waiter(wanted, answer)));
      loop.schedule(wait, give);
    }
    return answer;
  }

  public void publish(Status next, Map<Long, TableImage> tables, long bytesInTails) {
    long now = loop.nanos();
    byCommit.put(next.commit(), tables);
    if (next.commit() != status.commit()) {
      superseded.add(new Superseded(status.commit(), now));
    }
    status = next;
    tailBytes = bytesInTails;
    dropSuperseded(now);
    List<Waiter> waiting = waiters;
    waiters = new ArrayList<>();
    waiting.forEach(this::offer);
  }

  private void dropSuperseded(long now) {
    if (now - askedSinceNanos > KEEP_SUPERSEDED.toNanos() / 2) {
      askedSinceNanos = now;
      oldestAskedBefore = oldestAsked;
      oldestAsked = Long.MAX_VALUE;
    }
    long inUseFrom = Math.min(oldestAsked, oldestAskedBefore);
    while (!superseded.isEmpty()) {
      Superseded oldest = superseded.getFirst();
      Duration keep = oldest.commit >= inUseFrom ? KEEP_IN_USE : KEEP_SUPERSEDED;
      if (now - oldest.atNanos <= keep.toNanos()) {
        return;
      }
      byCommit.remove(superseded.removeFirst().commit);
    }
  }

  private void offer(Waiter waiter) {
    if (waiter.wanted.test(status)) {
      waiter.answer.complete(status);
    } else if (!waiter.answer.isDone()) {
      waiters.add(waiter);
    }
  }
}
