package io.varve.cluster.warm;

import io.varve.base.Clock;
import io.varve.cluster.api.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The last requests that this node has answered, for others to warm up on. Takes no lock. */
public final class RecentTraffic<T> {
  public static final int KEPT = 4_096;

  /** Asks for all that is still of use. */
  public static final Traffic.Ask ALL = new Traffic.Ask(Duration.ofMinutes(1).toNanos(), KEPT);

  /** A larger request is left out, which bounds the memory that they take. */
  private static final int MAX_BYTES = 8_192;

  /** So is a longer one: its time goes to its rows, and a copy would only be in the way. */
  private static final long MAX_NANOS = Duration.ofSeconds(1).toNanos();

  private record Entry<T>(T request, long tookNanos, long endedAtNanos) {}

  private final Clock clock;
  private final AtomicReferenceArray<@Nullable Entry<T>> ring = new AtomicReferenceArray<>(KEPT);
  private final AtomicLong count = new AtomicLong();

  public RecentTraffic(Clock clock) {
    this.clock = clock;
  }

  /** Notes a request of about so many bytes, which has just been answered. */
  public void add(T request, long bytes, long arrivedAtNanos) {
    long now = clock.nanos();
    int place = (int) (count.getAndIncrement() % KEPT);
    boolean kept = bytes <= MAX_BYTES && now - arrivedAtNanos <= MAX_NANOS;
    ring.lazySet(place, kept ? new Entry<>(request, now - arrivedAtNanos, now) : null);
  }

  /** How many there have ever been. */
  public long count() {
    return count.get();
  }

  public Traffic<T> get(Traffic.Ask ask) {
    long end = count.get();
    long now = clock.nanos();
    long within = Math.min(ask.withinNanos(), ALL.withinNanos());
    long span = within;
    List<Traffic.Served<T>> served = new ArrayList<>();
    for (long n = end - 1; n >= Math.max(0, end - Math.min(ask.most(), KEPT)); n--) {
      Entry<T> entry = ring.get((int) (n % KEPT));
      if (entry != null) {
        span = Math.clamp(now - entry.endedAtNanos, 0, within);
        if (span == within) {
          break;
        }
        served.add(new Traffic.Served<>(entry.request, entry.tookNanos));
      }
    }
    return new Traffic<>(span, served);
  }

  /** For an erasure, since a request may quote the erased rows. */
  public void forget() {
    for (int place = 0; place < KEPT; place++) {
      ring.set(place, null);
    }
  }
}
