package io.varve.bench.check;

import org.jspecify.annotations.Nullable;

/**
 * How one query went, apart from its rows. Times are nanoseconds since the first live event.
 *
 * @param due when the query was scheduled, which is where its latency counts from
 * @param error why there is no answer, or null if there is one
 * @param commit the snapshot that the answer names, or -1
 * @param rowsSent how many events had been sent when the answer arrived
 * @param fetched whether the answer says that it waited for object storage
 * @param ageMillis what the answer says of its age, or {@link #UNKNOWN_AGE}
 */
public record Receipt(
    long due,
    long sent,
    long done,
    @Nullable String error,
    long commit,
    boolean stale,
    boolean partial,
    int rowsSent,
    boolean fetched,
    boolean lagging,
    long ageMillis) {

  /** How the error starts when the client gave up waiting. */
  public static final String NO_ANSWER = "no answer";

  public static final long UNKNOWN_AGE = -1;

  public Receipt(
      long due,
      long sent,
      long done,
      @Nullable String error,
      long commit,
      boolean stale,
      boolean partial,
      int rowsSent) {
    this(due, sent, done, error, commit, stale, partial, rowsSent, false, false, UNKNOWN_AGE);
  }

  /** Reads the header {@code X-Varve-Age}, which earlier releases do not send. */
  public static long ageOf(@Nullable String header) {
    return header == null || header.equals("unknown") ? UNKNOWN_AGE : Long.parseLong(header);
  }

  public boolean marked() {
    return stale || partial || lagging;
  }

  public boolean failed() {
    return error != null;
  }

  /** Whether it failed because the target said that it was too busy. */
  public boolean refused() {
    return error != null && error.startsWith("429 ");
  }

  /** Whether the client or the target gave up waiting. */
  public boolean timedOut() {
    return error != null && (error.startsWith("504 ") || error.startsWith(NO_ANSWER));
  }
}
