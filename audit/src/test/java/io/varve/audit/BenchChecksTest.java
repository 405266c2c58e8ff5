package io.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.audit.History.Span;
import io.varve.audit.History.Trouble;
import io.varve.audit.Script.Kind;
import io.varve.bench.check.Findings;
import io.varve.bench.check.Flaw;
import io.varve.bench.check.Receipt;
import java.util.ArrayDeque;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A fault excuses only what the promises say that it may. */
class BenchChecksTest {
  private static final long MILLI = 1_000_000;

  private final Verdict verdict = new Verdict();
  private final Findings findings = new Findings();
  private final BenchChecks checks =
      new BenchChecks(
          "t",
          0,
          new History(
              new ArrayDeque<>(
                  List.of(
                      span(Kind.KILL.trouble, 100),
                      span(Kind.KILL.trouble, 200),
                      span(Trouble.ROUTER_OUT, 200),
                      span(Kind.QUORUM_LOSS.trouble, 300),
                      span(Kind.STORAGE_OUTAGE.trouble, 400),
                      span(Kind.ROUTER_CUT.trouble, 500)))),
          verdict);

  @Test
  void aFailedQueryIsExcusedByARouterButNotByAStoreOrByNothing() {
    checks.run(
        findings,
        List.of(10, 110, 210, 260, 310, 410, 510).stream().map(BenchChecksTest::failed).toList());

    assertThat(verdict.evidence(Promise.NO_FAILED_QUERY))
        .extracting(line -> line.substring(0, line.indexOf(' ')))
        .containsExactly("10", "110", "260", "410", "510");
  }

  @Test
  void noFaultExcusesAWrongAnswer() {
    for (Flaw flaw : Flaw.values()) {
      long time = 310 * MILLI;
      findings.wrong(new Receipt(time, time, time, null, 7, true, true, 0), flaw, flaw::name);
    }

    checks.run(findings, List.of());

    assertThat(verdict.evidence(Promise.NEVER_LOST)).hasSize(1);
    assertThat(verdict.evidence(Promise.AT_MOST_ONCE)).hasSize(1);
    assertThat(verdict.evidence(Promise.OLD_OR_NEW)).hasSize(1);
    assertThat(verdict.evidence(Promise.VISIBLE_IN_5_S)).hasSize(1);
    assertThat(verdict.evidence(Promise.EXACT_PREFIX)).hasSize(2);
  }

  private static Span span(Trouble trouble, long start) {
    return new Span(trouble, "node", start, start + 50);
  }

  private static Receipt failed(int millis) {
    long time = millis * MILLI;
    return new Receipt(time, time, time + MILLI, "503", -1, false, false, 0);
  }
}
