package io.varve.objects;

import io.varve.base.Clock;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.AbortedException;

/**
 * Slows one client's requests down while its server sheds load. A request is repeated for as long
 * as the server takes some of them, and it is an outage only if the server takes none. Safe for
 * many threads. See journal/throttled-storage.md.
 */
final class S3Backoff {
  private static final Logger LOG = LoggerFactory.getLogger(S3Backoff.class);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(20);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);
  private static final Duration WARN_EVERY = Duration.ofMinutes(1);

  /**
   * For how long a request is repeated.
   *
   * @param throttled while the server asks for fewer requests, and takes none
   * @param unavailable while it takes none, and gives no such reason
   * @param longest however many others it takes
   */
  record Patience(Duration throttled, Duration unavailable, Duration longest) {
    /** Pushes wait for it, so it counts as down as soon as a silent server would. */
    static final Patience OWN_STORAGE =
        new Patience(Duration.ofSeconds(30), Duration.ofSeconds(4), Duration.ofMinutes(10));

    /** Giving up costs a job all that it has read. */
    static final Patience LAKE =
        new Patience(Duration.ofMinutes(2), OWN_STORAGE.unavailable, OWN_STORAGE.longest);
  }

  /** A request that the server has turned away for now. The SDK repeats only its own exceptions. */
  static final class Shed extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int TOO_MANY_REQUESTS = 429;
    private static final int SERVICE_UNAVAILABLE = 503;
    private static final Pattern CODE =
        Pattern.compile("<Error\\b.*?<Code>(\\w+)<", Pattern.DOTALL);
    private static final Pattern THROTTLING =
        Pattern.compile("SlowDown.*|.*Throttl.*|(Request|Qps)LimitExceeded|TooManyRequests.*");

    private final boolean throttled;

    private Shed(String message, boolean throttled) {
      super(message);
      this.throttled = throttled;
    }

    /** Null if the reply says anything else. */
    static @Nullable Shed in(int status, String body) {
      Matcher found = CODE.matcher(body);
      String code = found.find() ? found.group(1) : "no reason";
      boolean throttled = status == TOO_MANY_REQUESTS || THROTTLING.matcher(code).matches();
      return throttled || status == SERVICE_UNAVAILABLE
          ? new Shed(
              "The server keeps refusing, with status %d and %s".formatted(status, code), throttled)
          : null;
    }
  }

  private final String bucket;
  private final Patience patience;
  private final AtomicLong warnAfterNanos = new AtomicLong(Clock.SYSTEM.nanos());
  private volatile long servedNanos = Clock.SYSTEM.nanos();

  S3Backoff(String bucket, Patience patience) {
    this.bucket = bucket;
    this.patience = patience;
  }

  <T> T send(Supplier<T> request) {
    long began = Clock.SYSTEM.nanos();
    // A proxy's bare 503 among the server's own replies does not end the throttling.
    boolean throttled = false;
    for (long pause = FIRST_PAUSE.toNanos();
        ;
        pause = Math.min(2 * pause, LONGEST_PAUSE.toNanos())) {
      try {
        T reply = request.get();
        noteServed();
        return reply;
      } catch (Shed shed) {
        throttled |= shed.throttled;
        long now = Clock.SYSTEM.nanos();
        Duration inVain = throttled ? patience.throttled() : patience.unavailable();
        if (now - began > patience.longest().toNanos()
            || Math.min(now - began, now - servedNanos) > inVain.toNanos()) {
          throw shed;
        }
        if (pause == LONGEST_PAUSE.toNanos()) {
          warn(shed, now);
        }
        sleep(ThreadLocalRandom.current().nextLong(pause));
      }
    }
  }

  /** Notes that the server has taken a request. */
  void noteServed() {
    servedNanos = Clock.SYSTEM.nanos();
  }

  private void warn(Shed shed, long now) {
    long due = warnAfterNanos.get();
    if (now - due >= 0 && warnAfterNanos.compareAndSet(due, now + WARN_EVERY.toNanos())) {
      LOG.warn("Requests to s3://{} are slowed down. {}", bucket, shed.getMessage());
    }
  }

  private static void sleep(long nanos) {
    try {
      Thread.sleep(Duration.ofNanos(nanos));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw AbortedException.create("Interrupted while the server was refusing requests", e);
    }
  }
}
