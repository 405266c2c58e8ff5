package io.varve.bench;

import io.varve.bench.load.ReplaceSchedule;
import io.varve.bench.load.Turn;
import io.varve.bench.workload.Mixes;
import io.varve.bench.workload.Workload;
import java.time.Duration;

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
  SCATTERED,
  DENSE,
  SOAK;

  int eventsPerSecond() {
    return switch (this) {
      case DEEP -> 37_500;
      case SPREAD -> 68_000;
      case SOAK -> 50_000;
      default -> 300_000;
    };
  }

  int filledMinutes() {
    return switch (this) {
      case FULL, BARE -> 62;
      case DEEP -> 7 * 60;
      default -> 0;
    };
  }

  int warmupSeconds() {
    return this == BARE ? 180 : 60;
  }

  int timedSeconds() {
    return switch (this) {
      case OVERLOAD, NEIGHBOURS -> 30;
      case BARE -> 60;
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
      case BURST -> 10;
      case S3 -> 60;
      default -> 30;
    };
  }

  int stores() {
    return this == SHARDED ? 16 : filledMinutes() > 0 ? 1 : 2;
  }

  int tables() {
    return switch (this) {
      case SHARDED -> 4;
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
      default -> workload;
    };
  }

  ReplaceSchedule replaces(Duration every, Duration warmup) {
    return switch (this) {
      case SPREAD -> ReplaceSchedule.every(every, ReplaceSchedule.Reach.WIDE);
      case BURST ->
          ReplaceSchedule.every(every, ReplaceSchedule.Reach.CURRENT)
              .only(Turn.Kind.COMPACT_CURRENT, Turn.Kind.BACKFILL);
      // However short the timed part, it has a rewrite of the live hour.
      case FULL, DEEP, BARE ->
          ReplaceSchedule.every(every, ReplaceSchedule.Reach.RECENT).firstKindAfter(warmup);
      default -> ReplaceSchedule.every(every, ReplaceSchedule.Reach.RECENT);
    };
  }
}
