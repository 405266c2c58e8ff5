package io.varve.bench.check;

import java.util.function.LongPredicate;

/** Checks the record of a finished run. What is wrong goes to the ledger's {@link Findings}. */
public final class Checker {
  private final Ledger ledger;
  private final Floors floors;
  private final ProbeCheck probes;

  public Checker(Ledger ledger) {
    this.ledger = ledger;
    this.floors = new Floors(ledger);
    this.probes = new ProbeCheck(ledger, floors);
  }

  /** Checks every probe answer and every dashboard answer. */
  public void checkAnswers() {
    probes.run();
    ledger.filler().check(ledger.findings());
    new AnswerCheck(ledger, floors).run();
  }

  /** Checks the answer to {@code Sql.totals}, asked once everything was committed. */
  public void checkTotals(Receipt receipt, byte[] body) {
    if (receipt.failed()) {
      ledger.findings().wrong(receipt, Flaw.LOST, () -> "final totals: " + receipt.error());
    } else {
      new TotalsCheck(ledger).run(receipt, body);
    }
  }

  /** The delay from event to visible, as seen by the probe queries due at the accepted times. */
  public Visibility visibility(LongPredicate times) {
    return addVisibility(times, new Visibility());
  }

  /** Adds those delays to a tally of several tables, and returns it. */
  public Visibility addVisibility(LongPredicate times, Visibility tally) {
    return probes.visibility(times, tally);
  }
}
