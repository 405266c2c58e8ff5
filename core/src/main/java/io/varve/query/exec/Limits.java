package io.varve.query.exec;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * What one scan may spend. It checks after every few thousand rows, and fails at the first excess.
 *
 * @param deadlineNanos a reading of {@code clock}, or {@link #NO_DEADLINE}
 * @param maxBytes the memory for groups, distinct values, sketches and collected rows
 * @param maxGroups for work that is useless beyond some size. A query is bounded by memory alone
 * @param maxRows the most rows in a result that is not streamed
 * @param fastPaths false turns off projections and all pruning, to check that they change no answer
 * @param memory where those bytes are charged, together with those of the query's other scans
 */
public record Limits(
    long deadlineNanos,
    long maxBytes,
    int maxGroups,
    int maxRows,
    BooleanSupplier cancelled,
    boolean fastPaths,
    Clock clock,
    QueryMemory memory) {
  public static final long NO_DEADLINE = Long.MAX_VALUE;
  public static final long DEFAULT_MAX_BYTES = 256L << 20;
  public static final int DEFAULT_MAX_ROWS = 1_000_000;

  /** How a message about a limit goes on after its cause. */
  public static final String ADVICE = ": narrow its filter";

  private static final String RESULT = "The result";

  public static final Limits NONE =
      new Limits(
          NO_DEADLINE, Long.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE, () -> false, true);

  /** Limits on the system's clock, outside any pool. */
  public Limits(
      long deadlineNanos,
      long maxBytes,
      int maxGroups,
      int maxRows,
      BooleanSupplier cancelled,
      boolean fastPaths) {
    this(
        deadlineNanos,
        maxBytes,
        maxGroups,
        maxRows,
        cancelled,
        fastPaths,
        Clock.SYSTEM,
        QueryMemory.UNCOUNTED);
  }

  /** The default limits, with a deadline that starts now. */
  public static Limits within(Duration timeout) {
    return new Limits(
        Clock.SYSTEM.nanos() + timeout.toNanos(),
        DEFAULT_MAX_BYTES,
        Integer.MAX_VALUE,
        DEFAULT_MAX_ROWS,
        () -> false,
        true);
  }

  public Limits withMaxBytes(long bytes) {
    return new Limits(
        deadlineNanos, bytes, maxGroups, maxRows, cancelled, fastPaths, clock, memory);
  }

  public Limits chargedTo(QueryMemory other) {
    return new Limits(
        deadlineNanos, maxBytes, maxGroups, maxRows, cancelled, fastPaths, clock, other);
  }

  public Limits cancelledBy(BooleanSupplier signal) {
    return new Limits(
        deadlineNanos, maxBytes, maxGroups, maxRows, signal, fastPaths, clock, memory);
  }

  public Limits withoutFastPaths() {
    return new Limits(deadlineNanos, maxBytes, maxGroups, maxRows, cancelled, false, clock, memory);
  }

  /** Fails if the query is cancelled or out of time. */
  public void checkWanted() {
    if (cancelled.getAsBoolean()) {
      throw new VarveException(ErrorCode.CANCELLED, "The query was cancelled");
    }
    if (deadlineNanos != NO_DEADLINE && clock.nanos() - deadlineNanos > 0) {
      throw new VarveException(ErrorCode.TIMEOUT, "The query ran past its timeout");
    }
  }

  public void check(long bytes, int groups, long rows) {
    checkWanted();
    if (groups > maxGroups) {
      throw tooLarge(
          "The query has more than " + maxGroups + " groups" + ADVICE + ", or group by less");
    }
    if (rows > maxRows) {
      throw tooLarge(RESULT + " has more than " + maxRows + " rows" + ADVICE + ", or add a LIMIT");
    }
    if (bytes > maxBytes) {
      throw tooMuchMemory(maxBytes);
    }
  }

  /** A failure of a step on the way to a query's result. A store takes its step for the result. */
  public static VarveException ofStep(VarveException failure) {
    String message = failure.getMessage();
    return failure.code() == ErrorCode.TOO_LARGE && message.startsWith(RESULT + " has more than ")
        ? tooLarge(
            "A join, a union, a subquery or a window's input"
                + message.substring(RESULT.length(), message.indexOf(ADVICE))
                + ADVICE
                + ", or group the rows before that step. A COUNT(DISTINCT) beside other aggregates may fit in a query of its own")
        : failure;
  }

  static VarveException tooMuchMemory(long limit) {
    return tooLarge(
        "The query needs more than "
            + limit
            + " bytes of memory"
            + ADVICE
            + ", group by less, count distinct values approximately, or use shorter lists and lookups");
  }

  private static VarveException tooLarge(String message) {
    return new VarveException(ErrorCode.TOO_LARGE, message);
  }
}
