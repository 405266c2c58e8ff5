package io.varve.bench.load;

import static java.util.Objects.requireNonNull;

import io.varve.bench.check.Receipt;
import java.net.URI;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;

/** One address that answers SQL, and the highest commit that its present process has named. */
final class Router {
  /** A broken connection starts a new life, since the process behind it may be another. */
  record Seen(int life, long commit) {
    static final Seen NOTHING = new Seen(0, -1);
  }

  private final URI address;
  private final AtomicReference<Seen> seen = new AtomicReference<>(Seen.NOTHING);

  /** Whether a load balancer would send it queries. */
  volatile boolean inService = true;

  /** The queries that it gave no response to, and that no other router was asked. */
  final Queue<Receipt> unanswered = new ConcurrentLinkedQueue<>();

  /** When each query that broke here was sent on to another. */
  final Queue<Long> resent = new ConcurrentLinkedQueue<>();

  Router(URI address) {
    this.address = address;
  }

  URI address() {
    return address;
  }

  Seen seen() {
    return requireNonNull(seen.get());
  }

  void broke() {
    seen.updateAndGet(last -> new Seen(last.life() + 1, -1));
  }

  /** Notes an answer's commit, and says whether it is behind one seen before it was asked for. */
  boolean wentBack(Seen before, long commit) {
    Seen now =
        seen.updateAndGet(last -> commit > last.commit() ? new Seen(last.life(), commit) : last);
    return now.life() == before.life() && commit < before.commit();
  }
}
