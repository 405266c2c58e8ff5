package io.varve.audit;

import io.varve.audit.History.Trouble;
import io.varve.bench.check.Findings;
import io.varve.bench.check.Flaw;
import io.varve.bench.check.Receipt;
import java.util.Arrays;
import java.util.List;

/**
 * Holds what the bench's checker found in a table's answers against the faults of their times.
 *
 * @param zero when the receipts' clock began, in epoch ms
 */
record BenchChecks(String table, long zero, History history, Verdict verdict) {
  void run(Findings findings, List<Receipt> receipts) {
    Arrays.stream(Flaw.values())
        .map(BenchChecks::brokenBy)
        .distinct()
        .forEach(promise -> verdict.count(promise, receipts.size()));
    for (Findings.Example wrong : findings.flawed()) {
      check(brokenBy(wrong.flaw()), false, wrong.receipt(), wrong.why());
    }
    // The bench's checker holds a stale answer only to its own snapshot.
    for (Receipt late : findings.late()) {
      if (late.stale() && !during(late, Trouble.CUT, Trouble.STORAGE, Trouble.ROUTER_CUT)) {
        check(Promise.VISIBLE_IN_5_S, false, late, "a stale answer lacks rows 5 s old");
      }
    }
    for (Receipt receipt : receipts) {
      if (!during(receipt, Trouble.CUT, Trouble.ROUTER_OUT)) {
        check(Promise.NO_FAILED_QUERY, !receipt.failed(), receipt, "failed");
      }
    }
  }

  private static Promise brokenBy(Flaw flaw) {
    return switch (flaw) {
      case LOST -> Promise.NEVER_LOST;
      case DOUBLED -> Promise.AT_MOST_ONCE;
      case MIXED -> Promise.OLD_OR_NEW;
      case MISSING -> Promise.VISIBLE_IN_5_S;
      case OUT_OF_ORDER, MALFORMED -> Promise.EXACT_PREFIX;
    };
  }

  private boolean during(Receipt receipt, Trouble... troubles) {
    return history.during(time(receipt.due()), time(receipt.done()), troubles).isPresent();
  }

  private void check(Promise promise, boolean held, Receipt receipt, String why) {
    verdict.check(
        promise, held, () -> "%d %s %s: %s".formatted(time(receipt.sent()), table, receipt, why));
  }

  private long time(long nanos) {
    return zero + nanos / 1_000_000;
  }
}
