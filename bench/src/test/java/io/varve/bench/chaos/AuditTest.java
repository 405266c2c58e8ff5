package io.varve.bench.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.chaos.Episode.Action;
import io.varve.bench.chaos.Episode.Fault;
import io.varve.bench.chaos.Episode.Kind;
import io.varve.bench.check.Findings;
import io.varve.bench.check.Flaw;
import io.varve.bench.check.Receipt;
import io.varve.bench.load.Span;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A fault excuses only what the promises say that it may. */
class AuditTest {
  private final Violations violations = new Violations();
  private final Findings findings = new Findings();
  private final Audit audit =
      new Audit(
          List.of(
              episode(Kind.KILL, "store-1", 100),
              episode(Kind.KILL, "router-1", 200),
              episode(Kind.QUORUM_LOSS, "meta-1", 300)),
          violations);

  @Test
  void aFailedQueryIsExcusedByARouterButNotByAStoreOrByNothing() {
    audit.checkAnswers(
        "t", 0, findings, List.of(failed(10), failed(110), failed(210), failed(260)));

    assertThat(violations.of(Promise.QUERIES_SPARED))
        .extracting(Violations.Violation::time)
        .containsExactly(10L, 110L, 260L);
  }

  @Test
  void noFaultExcusesAWrongAnswer() {
    for (Flaw flaw : Flaw.values()) {
      findings.wrong(new Receipt(310, 310, 311, null, 7, true, true, 0), flaw, flaw::name);
    }

    audit.checkAnswers("t", 0, findings, List.of());

    assertThat(violations.of(Promise.NEVER_LOST)).hasSize(1);
    assertThat(violations.of(Promise.COUNTED_ONCE)).hasSize(1);
    assertThat(violations.of(Promise.ONE_VERSION)).hasSize(1);
    assertThat(violations.of(Promise.VISIBLE_IN_TIME)).hasSize(1);
    assertThat(violations.of(Promise.IN_ORDER)).hasSize(2);
  }

  private static Episode episode(Kind kind, String node, long start) {
    List<Fault> faults = List.of(new Fault(Action.KILL, node));
    return new Episode(kind, faults, new Span(start, start + 50), start + 25);
  }

  private static Receipt failed(long time) {
    return new Receipt(time, time, time + 1, "503", -1, false, false, 0);
  }
}
