package io.varve.store;

import io.varve.base.Loop;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Hands snapshots to the loop in turns, so that a backlog of them waits here and not in the loop's
 * own queue. There it would hold up writers' chunks, and a store that was behind would have to
 * fetch as files the rows that it was about to be sent.
 */
final class Inbox {
  private static final Duration TURN = Duration.ofMillis(10);

  private final Loop loop;
  private final Consumer<Timeline> handler;
  private final Queue<Timeline> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicInteger count = new AtomicInteger();

  Inbox(Loop loop, Consumer<Timeline> handler) {
    this.loop = loop;
    this.handler = handler;
  }

  void add(Timeline timeline) {
    waiting.add(timeline);
    if (count.getAndIncrement() == 0) {
      loop.execute(this::takeTurn);
    }
  }

  private void takeTurn() {
    long end = loop.nanos() + TURN.toNanos();
    do {
      handler.accept(waiting.remove());
      if (count.decrementAndGet() == 0) {
        return;
      }
    } while (loop.nanos() < end);
    loop.execute(this::takeTurn);
  }
}
