package io.varve.store.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import io.varve.store.scheduler.CoreShares.Work;
import org.junit.jupiter.api.Test;

/** Four cores in virtual time, sampled every 10 ms. */
final class CoreSharesTest implements Clock {
  private static final long STEP_NANOS = 10_000_000;

  private final CoreShares shares = new CoreShares(this, new RunQueue(this, Runnable::run, 4, 0));
  private long now;

  @Test
  void ingestionMayTakeWhatScansLeave() {
    assertThat(run(10_000, 1, 0.1, 3)).isFalse();
  }

  @Test
  void aFloodOfQueriesLeavesIngestionItsShare() {
    assertThat(run(10_000, 1_000, 3.1, 0.9)).isFalse();
  }

  @Test
  void pastItsShareItYieldsUntilScansNoLongerQueue() {
    assertThat(run(1_000, 1_000, 2, 2)).isTrue();
    assertThat(run(1_000, 1, 1, 2)).isFalse();
  }

  @Test
  void aMomentsQueueSlowsNoWriter() {
    assertThat(run(5_000, 1, 0.1, 1)).isFalse();
    assertThat(run(300, 1_000, 0.1, 1)).isFalse();
  }

  @Test
  void itAlsoYieldsToQueriesThatARouterRefuses() {
    boolean yields = false;
    for (int notice = 0; notice < 4; notice++) {
      shares.noteBraking();
      yields = run(250, 1, 1, 2);
    }

    assertThat(yields).isTrue();
    assertThat(run(2_000, 1, 1, 2)).isFalse();
  }

  @Test
  void itYieldsToManyScansEvenWithinItsShare() {
    assertThat(yieldsToManyScans(1_000)).isTrue();
    assertThat(yieldsToManyScans(1)).isFalse();
    assertThat(shares.hasManyScans()).isTrue();

    assertThat(run(3_000, 1_000, 3.5, 0.5)).isFalse();
  }

  private boolean yieldsToManyScans(int demand) {
    boolean yields = false;
    for (int scan = 0; scan < 200; scan++) {
      shares.noteScan();
      yields = run(10, demand, 3.5, 0.5);
    }
    return yields;
  }

  private boolean run(int millis, int demand, double scanCores, double ingestionCores) {
    boolean yields = false;
    for (int step = 0; step < millis / 10; step++) {
      now += STEP_NANOS;
      shares.count(Work.SCANS, (long) (scanCores * STEP_NANOS));
      shares.count(Work.INGESTION, (long) (ingestionCores * STEP_NANOS));
      yields = shares.ingestionMustYield(demand);
    }
    return yields;
  }

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public long wallMillis() {
    return 0;
  }
}
