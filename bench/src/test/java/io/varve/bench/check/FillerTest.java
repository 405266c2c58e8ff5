package io.varve.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Three batches are sent at 1 s: one is acknowledged, one refused, and one never answered. */
class FillerTest {
  private static final long SECOND = 1_000_000_000L;

  @Test
  void anUnansweredBatchMayOrMayNotBeThere() {
    assertThat(flaws(20, 1)).isEmpty();
    assertThat(flaws(20, 2)).isEmpty();
  }

  @Test
  void aRefusedOrUnsentBatchMustNotBeThere() {
    assertThat(flaws(20, 3)).containsExactly(Flaw.DOUBLED);
    assertThat(flaws(0, 1)).containsExactly(Flaw.DOUBLED);
  }

  @Test
  void anAcknowledgedBatchMustBeThereInFiveSeconds() {
    assertThat(flaws(6, 0)).isEmpty();
    assertThat(flaws(8, 0)).containsExactly(Flaw.MISSING);
  }

  @Test
  void inTheEndEveryBatchThatWasNotRefusedIsThereWhateverWasLastCounted() {
    Filler filler = pushed();
    filler.counted(receipt(12, 12, null), 1);

    assertThat(filler.rows()).isEqualTo(2 * Filler.BATCH_ROWS);
  }

  private static Filler pushed() {
    Filler filler = new Filler();
    filler.pushed(receipt(1, 2, null));
    filler.pushed(receipt(1, 2, "429 busy"));
    filler.pushed(receipt(1, 11, Receipt.NO_ANSWER));
    return filler;
  }

  private static List<Flaw> flaws(int atSecond, int batches) {
    Filler filler = pushed();
    filler.counted(receipt(atSecond, atSecond, null), batches);
    Findings findings = new Findings();
    filler.check(findings);
    return findings.flawed().stream().map(Findings.Example::flaw).toList();
  }

  private static Receipt receipt(int sent, int done, String error) {
    return new Receipt(sent * SECOND, sent * SECOND, done * SECOND, error, 1, false, false, 0);
  }
}
