package io.varve.audit;

import java.time.Instant;

/**
 * Every row of a run, as a function of the seed, its lane and its number in that lane. A lane is a
 * Kafka partition, then a pushing producer, and last the producer of history.
 *
 * @param hot the share of the rows that go to advertiser 1, beside its usual share of the rest
 */
record Events(
    long seed, int partitions, int producers, int partitionRate, int historyBatch, double hot) {
  static final long MINUTE = 60_000;
  static final long HOUR = 60 * MINUTE;
  static final int ADVERTISERS = 10_000;
  static final int CAMPAIGNS = 10;
  static final int COUNTRIES = 20;
  static final int HISTORY_HOURS = 96;
  static final int HISTORY_BATCHES = 10;
  static final int PUSH_BATCH = 250;
  static final int PUSH_RATE = 4 * PUSH_BATCH;
  static final String CSV_HEADER = "ts,lane,n,advertiser,campaign,country,spend,gen\n";

  /** The event clock's start. A run crosses an hour, and history a change of New York's clocks. */
  static final long START = Instant.parse("2026-03-10T12:58:00Z").toEpochMilli();

  static final long FIRST_HOUR = floor(START, HOUR) - HISTORY_HOURS * HOUR;

  static long floor(long time, long step) {
    return Math.floorDiv(time, step) * step;
  }

  /** Maps a uniform fraction to 1 .. {@code count}, about as Zipf's law does. */
  static int skewed(double fraction, int count) {
    return Math.min(count, (int) StrictMath.exp(fraction * StrictMath.log(count + 1)));
  }

  int lanes() {
    return partitions + producers + 1;
  }

  int historyLane() {
    return lanes() - 1;
  }

  /** The rows that become visible together. */
  int batch(int lane) {
    return lane < partitions ? 1 : lane == historyLane() ? historyBatch : PUSH_BATCH;
  }

  long time(int lane, int n) {
    double late = fraction(lane, n, 0);
    if (lane == historyLane()) {
      return FIRST_HOUR + (long) (late * (START - FIRST_HOUR));
    }
    long due = START + n * 1000L / (lane < partitions ? partitionRate : PUSH_RATE);
    double by = fraction(lane, n, 1);
    if (late < 0.98) {
      return due - (long) (by * 5000);
    }
    if (late < 0.999) {
      return due - (long) (-StrictMath.log(1 - by) * HOUR) % (6 * HOUR);
    }
    int hour = (int) (fraction(n % 8, (int) (due / MINUTE), 6) * HISTORY_HOURS);
    return FIRST_HOUR + hour * HOUR + (long) (by * HOUR);
  }

  int advertiser(int lane, int n) {
    return hot > 0 && fraction(lane, n, 7) < hot ? 1 : skewed(fraction(lane, n, 2), ADVERTISERS);
  }

  int campaign(int lane, int n) {
    return (int) (fraction(lane, n, 3) * CAMPAIGNS);
  }

  int country(int lane, int n) {
    return (int) (fraction(lane, n, 4) * COUNTRIES);
  }

  /** Positive and spread wide, so that a sum of spends is also a checksum of the rows. */
  long spend(int lane, int n) {
    return 1 + (long) (fraction(lane, n, 5) * 1_000_000);
  }

  String json(int lane, int n) {
    return "{\"ts\":"
        + time(lane, n)
        + ",\"lane\":"
        + lane
        + ",\"n\":"
        + n
        + ",\"advertiser\":"
        + advertiser(lane, n)
        + ",\"campaign\":"
        + campaign(lane, n)
        + ",\"country\":\"c"
        + country(lane, n)
        + "\",\"spend\":"
        + spend(lane, n)
        + ",\"gen\":0}";
  }

  String csv(int lane, int n, int gen) {
    return time(lane, n)
        + ","
        + lane
        + ","
        + n
        + ","
        + advertiser(lane, n)
        + ","
        + campaign(lane, n)
        + ",c"
        + country(lane, n)
        + ","
        + spend(lane, n)
        + ","
        + gen
        + "\n";
  }

  private double fraction(int lane, int n, int field) {
    long x = (seed * 0x9E3779B97F4A7C15L + ((long) lane << 40 | (long) field << 32 | n));
    for (int round = 0; round < 3; round++) {
      x = (x ^ x >>> 31) * 0xD6E8FEB86659FD93L;
    }
    return (x >>> 11) * 0x1p-53;
  }
}
