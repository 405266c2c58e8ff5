package io.varve.query.exec.kernel;

import java.util.function.LongConsumer;

/**
 * Counts what a scan allocates within a batch. With thousands of calls, or a large sketch for each
 * row, one batch can fill the heap, so the check after it would come too late.
 */
public final class Meter {
  private static final long BYTES_BETWEEN_CHECKS = 256 << 10;
  private static final long CACHE_BYTES_FOR_ONE_ROW = 4 << 20;

  private final long maxCachedBytes;
  private final LongConsumer check;
  private long cachedBytes;
  private long uncheckedBytes;

  /** {@code check} charges for all that the scan holds and so many bytes more, or throws. */
  public Meter(long maxCachedBytes, LongConsumer check) {
    this.maxCachedBytes = maxCachedBytes;
    this.check = check;
  }

  static Meter forOneRow() {
    return new Meter(CACHE_BYTES_FOR_ONE_ROW, _ -> {});
  }

  /** Call before the scan's groups grow by so much. */
  public void expect(long bytes) {
    count(bytes, bytes);
  }

  /** Call after they grew by an amount that could not be known ahead. */
  public void grew(long bytes) {
    count(bytes, 0);
  }

  /**
   * Asks for room, until the scan ends, for something that only saves time. Whoever is refused must
   * do without.
   */
  public boolean mayCache(long bytes) {
    if (bytes > maxCachedBytes - cachedBytes) {
      return false;
    }
    expect(bytes);
    cachedBytes += bytes;
    return true;
  }

  /** The room of one cache, which keeps the most that it has been given. */
  public final class Room {
    private long given;

    private Room() {}

    public boolean fits(long bytes) {
      if (bytes > given && mayCache(bytes - given)) {
        given = bytes;
      }
      return bytes <= given;
    }
  }

  public Room room() {
    return new Room();
  }

  public long cachedBytes() {
    return cachedBytes;
  }

  private void count(long bytes, long ahead) {
    uncheckedBytes += bytes;
    if (uncheckedBytes >= BYTES_BETWEEN_CHECKS) {
      check.accept(ahead);
      uncheckedBytes = 0;
    }
  }
}
