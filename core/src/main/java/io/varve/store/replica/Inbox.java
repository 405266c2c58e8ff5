package io.varve.store.replica;

import io.varve.base.Loop;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/**
 * Hands snapshots to the loop in turns, so that a backlog of them waits here and not in the loop's
 * own queue. There it would hold up writers' chunks, and a store that was behind would have to
 * fetch as files the rows that it was about to be sent.
 */
public final class Inbox {
  private static final Duration TURN = Duration.ofMillis(10);

  /**
   * Seconds of a busy cluster's snapshots. Routers are unlikely to ask for the first of so many.
   */
  private static final int FAR_BEHIND = 64;

  private final Loop loop;
  private final BiConsumer<Timeline, Timeline> handler;
  private final Deque<Timeline> waiting = new ConcurrentLinkedDeque<>();
  private final AtomicInteger count = new AtomicInteger();

  /** The handler gets each snapshot, and the latest if it is far behind that, or else itself. */
  public Inbox(Loop loop, BiConsumer<Timeline, Timeline> handler) {
    this.loop = loop;
    this.handler = handler;
  }

  public void add(Timeline timeline) {
    waiting.add(timeline);
    if (count.getAndIncrement() == 0) {
      loop.execute(this::takeTurn);
    }
  }

  private void takeTurn() {
    long end = loop.nanos() + TURN.toNanos();
    do {
      Timeline next = waiting.remove();
      handler.accept(next, count.get() > FAR_BEHIND ? waiting.getLast() : next);
      if (count.decrementAndGet() == 0) {
        return;
      }
    } while (loop.nanos() < end);
    loop.execute(this::takeTurn);
  }
}
