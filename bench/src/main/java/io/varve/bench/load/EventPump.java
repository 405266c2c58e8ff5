package io.varve.bench.load;

import io.varve.bench.check.Ledger;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;
import java.time.Duration;
import java.util.stream.IntStream;

/** Hands each live event to a feed when it is due. Each thread serves some of the lanes. */
final class EventPump implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(4);
  private static final int EVENTS_PER_THREAD = 200_000;

  private final Ledger ledger;
  private final RunClock clock;
  private final Feed feed;
  private final Crew crew = new Crew();

  /** For each thread, the first index that it has not looked at. */
  private final int[] next;

  EventPump(Ledger ledger, RunClock clock, Feed feed) {
    this.ledger = ledger;
    this.clock = clock;
    this.feed = feed;
    Layout layout = ledger.events().layout();
    this.next = IntStream.range(0, threads(layout)).map(_ -> layout.historyRows()).toArray();
    for (int i = 0; i < next.length; i++) {
      int thread = i;
      crew.repeat("events-" + i, TICK, () -> sendBelow(thread, layout.dueBy(clock.now())));
    }
  }

  static int threads(Layout layout) {
    return Math.min(layout.lanes(), Math.ceilDiv(layout.eventsPerSecond(), EVENTS_PER_THREAD));
  }

  void check() {
    crew.check();
  }

  /** Stops with every event below the ledger's {@code sent} acknowledged, and no other sent. */
  void finish() {
    crew.finish();
    int sent = ledger.sent();
    IntStream.range(0, next.length).forEach(thread -> sendBelow(thread, sent));
    feed.flush();
    IntStream.range(0, ledger.events().layout().lanes())
        .forEach(lane -> ledger.acknowledge(lane, sent, clock.now()));
  }

  @Override
  public void close() {
    crew.close();
  }

  private void sendBelow(int thread, int limit) {
    Events events = ledger.events();
    ledger.sending(limit);
    for (int index = next[thread]; index < limit; index++) {
      int lane = events.lane(index);
      if (lane % next.length == thread) {
        feed.send(lane, index);
      }
    }
    next[thread] = limit;
  }
}
