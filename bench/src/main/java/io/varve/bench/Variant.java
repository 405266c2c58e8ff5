package io.varve.bench;

import io.varve.bench.load.ReplaceSchedule;
import io.varve.bench.load.Turn;
import io.varve.bench.rig.LocalCluster.Shape;
import io.varve.bench.workload.Layout;
import io.varve.bench.workload.Mixes;
import io.varve.bench.workload.Workload;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;

/** A run's kind, and the defaults that follow from it. */
enum Variant {
  STANDARD,
  FULL,
  DEEP,
  BARE,
  SHARDED,
  SPREAD,
  BURST,
  OVERLOAD,
  NEIGHBOURS,
  S3,
  PUSH,
  FAULTS,
  RESTARTS,
  SCATTERED,
  DENSE,
  SOAK,
  WIDE,
  FLEET,
  CATCH_UP,
  COLD,
  MONTH,
  RETRIES,
  THIN;

  /** What a stored click takes with its projections, in an hour of 2 million. */
  private static final int BYTES_PER_ROW = 26;

  /** The same in an hour of 20,000. */
  private static final int BYTES_PER_THIN_ROW = 52;

  /** The same in an hour of 60 million or more. */
  private static final int BYTES_PER_DENSE_ROW = 18;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  int queriesPerSecond() {
    return switch (this) {
      case WIDE -> 2_000;
      case RESTARTS -> 6_000;
      case THIN -> 500;
      default -> 1_500;
    };
  }

  int historyHours() {
    return switch (this) {
      case WIDE -> 6;
      case THIN -> 4_400;
      default -> 720;
    };
  }

  /** An hour of clicks is divided among stores from 4.4 million rows. */
  int historyRows() {
    return switch (this) {
      case WIDE -> 5_000_000;
      case COLD -> 2_000_000;
      case THIN -> 20_000;
      case MONTH -> 1_080_000_000;
      default -> 250_000;
    };
  }

  int eventsPerSecond() {
    return switch (this) {
      case DEEP -> 37_500;
      case SPREAD -> 68_000;
      case SOAK -> 50_000;
      case THIN -> 1_000;
      default -> 300_000;
    };
  }

  int filledMinutes() {
    return switch (this) {
      case FULL, BARE, RETRIES -> 62;
      case DEEP -> 7 * 60;
      case MONTH -> 20;
      default -> 0;
    };
  }

  int warmupSeconds() {
    return this == BARE || this == THIN ? 180 : 60;
  }

  int timedSeconds() {
    return switch (this) {
      case OVERLOAD, NEIGHBOURS, RESTARTS -> 30;
      case BARE -> 60;
      case THIN -> 120;
      case SOAK -> 4_500;
      default -> 300;
    };
  }

  int replaceSeconds() {
    return switch (this) {
      case BURST -> 15;
      case SOAK -> 600;
      default -> 30;
    };
  }

  int surgeSeconds() {
    return switch (this) {
      case BURST, COLD, RESTARTS -> 10;
      case S3, MONTH -> 60;
      case CATCH_UP -> 120;
      default -> 30;
    };
  }

  Shape shape() {
    return switch (this) {
      case FLEET -> new Shape(5, 240, 45, 6, 4, Map.of());
      case WIDE -> new Shape(3, 48, 16, 4, 1, Map.of());
      case SHARDED -> new Shape(3, 48, 16, 1, 1, Map.of());
      case THIN -> new Shape(3, 2, 2, 1, 1, Map.of());
      case MONTH -> new Shape(3, 48, 4, 1, 1, Map.of());
      case FAULTS, RESTARTS -> new Shape(3, 48, 2, 2, 1, Map.of());
      default -> new Shape(3, 48, filledMinutes() > 0 ? 1 : 2, 1, 1, Map.of());
    };
  }

  boolean usesS3() {
    return this == S3 || this == RESTARTS || outgrowsStores();
  }

  boolean outgrowsStores() {
    return this == COLD || this == MONTH || this == THIN;
  }

  /**
   * For cold, the stores' disks together hold a fifth of history, and their memory a thirtieth. For
   * month, the disks hold {@code diskHours}. For thin, disks and memory each hold a thirtieth.
   */
  Map<String, String> settings(Layout layout, double diskHours, int stores) {
    if (this == MONTH) {
      long disks = (long) (diskHours * layout.rowsPerHour() * BYTES_PER_DENSE_ROW);
      return Map.of(
          "store.cacheBytes", Long.toString(disks / Math.max(1, stores)),
          "store.pageBytes", "6000000000",
          "store.layoutBytes", "2000000000");
    } else if (this == THIN) {
      long cache = (long) layout.historyRows() * BYTES_PER_THIN_ROW / 30 / Math.max(1, stores);
      return Map.of(
          "store.cacheBytes", Long.toString(cache),
          "store.pageBytes", Long.toString(cache / 3 * 2),
          "store.layoutBytes", Long.toString(cache / 3));
    } else if (this != COLD) {
      return Map.of();
    }
    long share = (long) layout.historyRows() * BYTES_PER_ROW / Math.max(1, stores);
    // Pages get two thirds of the memory, as they do by default.
    return Map.of(
        "store.cacheBytes", Long.toString(share / 5),
        "store.pageBytes", Long.toString(share / 45),
        "store.layoutBytes", Long.toString(share / 90));
  }

  int smallTables() {
    return this == FLEET ? 95 : 0;
  }

  int tables() {
    return switch (this) {
      case SHARDED -> 4;
      case FLEET -> 5;
      case NEIGHBOURS -> 2;
      default -> 1;
    };
  }

  boolean pushes() {
    return this == PUSH || this == SPREAD;
  }

  /** Each pushes four batches a second. */
  int producers() {
    return this == SPREAD ? 50 : 96;
  }

  Workload adapt(Workload workload) {
    return switch (this) {
      case SCATTERED -> workload.with(workload.lateness().scattered());
      case SPREAD -> workload.with(workload.lateness().spread());
      case BURST -> Mixes.recent(workload);
      case WIDE -> Mixes.wide(workload);
      case COLD -> Mixes.cold(workload);
      case THIN -> Mixes.thin(workload);
      default -> workload;
    };
  }

  ReplaceSchedule replaces(Duration every, Duration warmup) {
    return switch (this) {
      case SPREAD -> ReplaceSchedule.every(every, ReplaceSchedule.Reach.WIDE);
      case THIN -> ReplaceSchedule.every(every, ReplaceSchedule.Reach.ANY_HOUR);
      case BURST, MONTH ->
          ReplaceSchedule.every(every, ReplaceSchedule.Reach.CURRENT)
              .only(Turn.Kind.COMPACT_CURRENT, Turn.Kind.BACKFILL);
      // However short the timed part, it has a rewrite of the live hour.
      case FULL, DEEP, BARE, RETRIES ->
          ReplaceSchedule.every(every, ReplaceSchedule.Reach.RECENT).firstKindAfter(warmup);
      default -> ReplaceSchedule.every(every, ReplaceSchedule.Reach.RECENT);
    };
  }
}
