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
    checkAnswers(
        traffic.table(),
        traffic.runTime(0),
        traffic.load().ledger().findings(),
        traffic.receipts());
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

  /** {@code zero} is when the receipts' clock began, on the run's. */
  void checkAnswers(String table, long zero, Findings findings, List<Receipt> receipts) {
    for (Findings.Example wrong : findings.flawed()) {
      note(Promise.brokenBy(wrong.flaw()), table, zero, wrong.receipt(), wrong.why());
    }
    // The checker holds a stale answer only to its own snapshot.
    for (Receipt late : findings.late()) {
      if (late.stale() && !during(zero, late, Episode::cutsOff)) {
        note(Promise.VISIBLE_IN_TIME, table, zero, late, "a stale answer lacks rows 5 s old");
      }
    }
    for (Receipt receipt : receipts) {
      if (receipt.failed() && !during(zero, receipt, episode -> !episode.sparesQueries())) {
        note(Promise.QUERIES_SPARED, table, zero, receipt, String.valueOf(receipt.error()));
      }
    }
  }

  private boolean during(long zero, Receipt receipt, Predicate<Episode> kind) {
    long from = zero + receipt.due();
    long to = zero + receipt.done();
    return episodes.stream()
        .filter(kind)
        .anyMatch(episode -> from < episode.span().end() && episode.span().start() <= to);
  }

  private void note(Promise promise, String table, long zero, Receipt receipt, String why) {
    violations.add(
        promise,
        zero + receipt.sent(),
        "%s, commit %d%s%s: %s"
            .formatted(
                table,
                receipt.commit(),
                receipt.stale() ? ", stale" : "",
                receipt.partial() ? ", partial" : "",
                why));
  }
}
