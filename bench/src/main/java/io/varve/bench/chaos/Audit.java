package io.varve.bench.chaos;

import io.varve.bench.check.Findings;
import io.varve.bench.check.Receipt;
import io.varve.bench.load.Target.Rewritten;
import io.varve.bench.load.Turn;
import java.util.List;
import java.util.function.Predicate;

/** Holds the record of a finished load against the faults that were in force at each time. */
record Audit(List<Episode> episodes, Violations violations) {
  void check(Traffic traffic) {
    Findings findings = traffic.load().ledger().findings();
    for (Findings.Example wrong : findings.flawed()) {
      note(Promise.brokenBy(wrong.flaw()), traffic, wrong.receipt(), wrong.why());
    }
    // The checker holds a stale answer only to its own snapshot.
    for (Receipt late : findings.late()) {
      if (late.stale() && !during(traffic, late, Episode::cutsOff)) {
        note(Promise.VISIBLE_IN_TIME, traffic, late, "a stale answer lacks rows 5 s old");
      }
    }
    for (Receipt receipt : traffic.receipts()) {
      if (receipt.failed() && !during(traffic, receipt, episode -> !episode.sparesQueries())) {
        note(Promise.QUERIES_SPARED, traffic, receipt, String.valueOf(receipt.error()));
      }
    }
    for (Turn turn : traffic.load().turns()) {
      Rewritten result = turn.result();
      if (result != null && result.error() != null) {
        violations.add(
            Promise.REPLACES_SUCCEED,
            traffic.runTime(turn.span().end()),
            traffic.table() + ": " + turn.kind() + ": " + result.error());
      }
    }
  }

  private boolean during(Traffic traffic, Receipt receipt, Predicate<Episode> kind) {
    long from = traffic.runTime(receipt.due());
    long to = traffic.runTime(receipt.done());
    return episodes.stream()
        .filter(kind)
        .anyMatch(episode -> from < episode.span().end() && episode.span().start() <= to);
  }

  private void note(Promise promise, Traffic traffic, Receipt receipt, String why) {
    violations.add(
        promise,
        traffic.runTime(receipt.sent()),
        "%s, commit %d%s%s: %s"
            .formatted(
                traffic.table(),
                receipt.commit(),
                receipt.stale() ? ", stale" : "",
                receipt.partial() ? ", partial" : "",
                why));
  }
}
