package io.varve.bench.check;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;
import io.varve.bench.workload.Workloads;
import org.junit.jupiter.api.Test;

/** Commit N is made in second N, and holds the events below 1,000 N. */
class FloorsTest {
  private final Ledger ledger =
      new Ledger(new Events(Workloads.CLICKS.create(), new Layout(0, 1, 200, 0, 600, 3, 40), 1));

  FloorsTest() {
    for (int second = 1; second <= 30; second++) {
      ledger.committed().advance(SECONDS.toNanos(second), 1_000 * second);
    }
  }

  @Test
  void aStaleAnswerMustHoldWhatWasCommittedTwoSecondsBeforeItsRouterLostTouch() {
    answer(10, 10, false);
    Receipt stale = answer(25, 10, true);

    assertThat(new Floors(ledger).firm(stale)).isEqualTo(8_000);
  }

  @Test
  void aSnapshotThatCameLateFromAPeerNeedNotHoldLaterCommits() {
    answer(10, 10, false);
    answer(19, 19, false);
    Receipt stale = answer(20, 11, true);

    assertThat(new Floors(ledger).firm(stale)).isBetween(8_000, 11_000);
  }

  @Test
  void anAnswerMustHoldWhatKafkaHadAcknowledgedBeforeItsAge() {
    ledger.acknowledged().advance(SECONDS.toNanos(19), 19_500);
    ledger.acknowledged().advance(SECONDS.toNanos(20), 20_500);
    long at = SECONDS.toNanos(20);
    Receipt young = new Receipt(at, at, at, null, 20, false, false, 0, false, false, 900);

    assertThat(new Floors(ledger).firm(young)).isEqualTo(19_500);
    assertThat(new Floors(ledger).firm(answer(20, 20, false))).isEqualTo(15_000);
  }

  private Receipt answer(int second, long commit, boolean stale) {
    long at = SECONDS.toNanos(second);
    Receipt receipt = new Receipt(at, at, at, null, commit, stale, false, 0);
    ledger.addProbes(0, new Interval(0, 1), receipt, new byte[] {'[', ']'});
    return receipt;
  }
}
