package io.varve.base;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.function.LongSupplier;

/**
 * A monotonic clock that also counts the time for which its machine is suspended, so that to all
 * other code a suspension is a pause. The JVM's clock stands still meanwhile, and the calendar goes
 * on. Once those two have drifted apart, the slower uptime tells a suspension from a clock that was
 * set.
 */
public final class SteadyClock implements Clock {
  private static final File UPTIME = new File("/proc/uptime");
  private static final long DRIFT_NANOS = MILLISECONDS.toNanos(50);

  /** Linux gives the uptime in hundredths of a second. */
  private static final long ROUNDING_NANOS = MILLISECONDS.toNanos(10);

  private final Clock awake;
  private final LongSupplier uptimeMillis;

  /** At least as much as the uptime was ahead of the JVM's clock at the start. */
  private final long firstLead;

  private volatile long calendarLead;
  private volatile long slept;

  /**
   * @param awake stands still during a suspension, except for its calendar
   * @param uptimeMillis does not
   */
  public SteadyClock(Clock awake, LongSupplier uptimeMillis) {
    this.awake = awake;
    this.uptimeMillis = uptimeMillis;
    long now = awake.nanos();
    calendarLead = calendarLeadOver(now);
    firstLead = MILLISECONDS.toNanos(uptimeMillis.getAsLong()) + ROUNDING_NANOS - now;
  }

  /** Without Linux's uptime, a calendar that is set ahead counts as a pause too. */
  static Clock ofThisMachine() {
    Clock jvm =
        new Clock() {
          @Override
          public long nanos() {
            return System.nanoTime();
          }

          @Override
          public long wallMillis() {
            return System.currentTimeMillis();
          }
        };
    return new SteadyClock(
        jvm, UPTIME.canRead() ? SteadyClock::linuxUptimeMillis : jvm::wallMillis);
  }

  private static long linuxUptimeMillis() {
    // A channel would fail on a thread that has been interrupted.
    try (InputStream file = new FileInputStream(UPTIME)) {
      String text = new String(file.readNBytes(64), StandardCharsets.US_ASCII);
      return Math.round(1_000 * Double.parseDouble(text.substring(0, text.indexOf(' '))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long nanos() {
    long now = awake.nanos();
    long lead = calendarLeadOver(now);
    if (Math.abs(lead - calendarLead) > DRIFT_NANOS) {
      countSleep(lead);
    }
    return now + slept;
  }

  @Override
  public long wallMillis() {
    return awake.wallMillis();
  }

  private long calendarLeadOver(long nanos) {
    return awake.wallMillis() * 1_000_000 - nanos;
  }

  private synchronized void countSleep(long lead) {
    long uptime;
    try {
      uptime = MILLISECONDS.toNanos(uptimeMillis.getAsLong());
    } catch (UncheckedIOException _) {
      return; // The process is out of file descriptors, and the next reading tries again.
    }
    long atLeast = uptime - awake.nanos() - firstLead;
    if (atLeast > slept) {
      slept = atLeast + 2 * ROUNDING_NANOS;
    }
    calendarLead = lead;
  }
}
