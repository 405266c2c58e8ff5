package io.varve.bench.workload;

import io.varve.base.Interval;
import java.time.Duration;

/**
 * How many events there are, and when.
 *
 * @param currentHour the start of the hour that the event clock starts in; history ends there
 * @param denseRows extra rows in the last hour of history
 * @param lanes Kafka partitions or push producers: the units within which events keep their order
 * @param probesPerLane probe rows a second in each lane
 * @param filledMinutes for how long events have been arriving when the clock starts. Those are the
 *     last rows of history
 * @param repeats whether only the first hour of history has numbered events. The nth hour after it
 *     then has the same rows, with ids that are n higher
 * @param clockStart how far into its hour the event clock starts
 */
public record Layout(
    long currentHour,
    int historyHours,
    int rowsPerHour,
    int denseRows,
    int eventsPerSecond,
    int lanes,
    int probesPerLane,
    int filledMinutes,
    Bursts bursts,
    boolean repeats,
    Duration clockStart) {
  public static final long HOUR = Grain.HOUR.millis();

  /** Events stop here, if a last replace keeps a run going. An index is an int. */
  private static final int MAX_EVENTS = Integer.MAX_VALUE - (1 << 24);

  private static final Duration CLOCK_START = Duration.ofMinutes(20);

  /** The checker packs a time's distance from the earliest into 34 bits. */
  private static final int MAX_HISTORY_HOURS = 4_500;

  public Layout {
    require(
        historyHours >= 1 && historyHours <= MAX_HISTORY_HOURS,
        "history must be 1 to " + MAX_HISTORY_HOURS + " hours");
    require(rowsPerHour >= 2 * Dimension.PROBE_KEYS, "an hour of history needs 16 rows or more");
    require(denseRows >= 0, "the dense hour cannot have a negative number of rows");
    require(lanes >= 1, "there must be at least one partition or producer");
    require(eventsPerSecond >= 10 * lanes, "send 10 events a second or more for each partition");
    require(filledMinutes >= 0, "a negative number of minutes cannot be filled");
    require(
        (repeats ? 1L : historyHours) * rowsPerHour
                + denseRows
                + 60.0 * filledMinutes * eventsPerSecond
            < Integer.MAX_VALUE,
        "history must be under 2^31 rows");
  }

  /** With a clock that starts at the same minute in every run. */
  public Layout(
      long currentHour,
      int historyHours,
      int rowsPerHour,
      int denseRows,
      int eventsPerSecond,
      int lanes,
      int probesPerLane,
      int filledMinutes,
      Bursts bursts,
      boolean repeats) {
    this(
        currentHour,
        historyHours,
        rowsPerHour,
        denseRows,
        eventsPerSecond,
        lanes,
        probesPerLane,
        filledMinutes,
        bursts,
        repeats,
        CLOCK_START);
  }

  /** With no minutes filled, and no bursts. */
  public Layout(
      long currentHour,
      int historyHours,
      int rowsPerHour,
      int denseRows,
      int eventsPerSecond,
      int lanes,
      int probesPerLane) {
    this(
        currentHour,
        historyHours,
        rowsPerHour,
        denseRows,
        eventsPerSecond,
        lanes,
        probesPerLane,
        0,
        Bursts.NONE,
        false);
  }

  /** The index of the first live event. */
  public int historyRows() {
    return thinRows() + denseRows + 60 * filledMinutes * eventsPerSecond;
  }

  /** The first rows of history, of which every hour has as many. */
  public int thinRows() {
    return (repeats ? 1 : historyHours) * rowsPerHour;
  }

  /** The rows of history that have no index, since they repeat the first hour. */
  public long repeatedRows() {
    return (long) historyHours * rowsPerHour - thinRows();
  }

  public long historyStart() {
    return currentHour - historyHours * HOUR;
  }

  public Interval denseHour() {
    return new Interval(currentHour - HOUR, currentHour);
  }

  /** What the event clock shows this long after the first live event. */
  public long clock(long nanos) {
    return currentHour + clockStart.toMillis() + nanos / 1_000_000;
  }

  /** How many events, history included, are due this long after the first live event. */
  public int dueBy(long nanos) {
    return (int)
        Math.min(
            MAX_EVENTS,
            historyRows() + bursts.toSteady(nanos) / 1_000 * eventsPerSecond / 1_000_000);
  }

  /** When an event is due, in nanoseconds after the first live one. Filled rows come before. */
  public long dueAt(int index) {
    return bursts.fromSteady((index - historyRows()) * 1_000_000_000L / eventsPerSecond);
  }

  /** Whether every event of a run this long has an index. */
  public boolean fits(Duration run) {
    return historyRows() + bursts.toSteady(run.toNanos()) / 1e9 * eventsPerSecond < MAX_EVENTS;
  }

  public int peakEventsPerSecond() {
    return eventsPerSecond * bursts.factor();
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  /** One of so many tables that share these events and lanes equally. */
  public Layout dividedBy(int tables) {
    return new Layout(
        currentHour,
        historyHours,
        rowsPerHour / tables,
        denseRows / tables,
        eventsPerSecond / tables,
        lanes / tables,
        probesPerLane,
        filledMinutes,
        bursts,
        repeats,
        clockStart);
  }
}
