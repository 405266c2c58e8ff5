package io.varve.bench.check;

import io.varve.bench.check.Ledger.Unchecked;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks a run's answers, in rounds while it lasts and once more at its end. What is wrong goes to
 * the ledger's {@link Findings}. One thread at a time may use it.
 */
public final class Checker {
  /** By then, all that bears on an answer has been observed, apart from a running backfill. */
  private static final long SETTLED_AFTER = Duration.ofSeconds(2).toNanos();

  /** A query that is still out is seldom older than this. */
  private static final long USUAL_FLIGHT = Duration.ofSeconds(1).toNanos();

  /** An answer takes about as long to check as this many events. */
  private static final int EVENTS_PER_ANSWER = 200;

  /** The events' worth of work that a round is started for. It takes a core about a minute. */
  private static final long ROUND = 150_000_000;

  private final Ledger ledger;
  private final Floors floors;
  private final ProbeCheck probes;
  private final AnswerCheck dashboards;
  private int sentAtLastRound;

  public Checker(Ledger ledger) {
    this(ledger, Runtime.getRuntime().maxMemory() / 6);
  }

  Checker(Ledger ledger, long mostCarriedBytes) {
    this.ledger = ledger;
    this.floors = new Floors(ledger);
    this.probes = new ProbeCheck(ledger, floors);
    this.dashboards = new AnswerCheck(ledger, mostCarriedBytes);
    this.sentAtLastRound = ledger.events().layout().historyRows();
  }

  /**
   * Whether it is time for a round. Each makes all of history again, so a run that is small beside
   * its history is left to the end, if its answers fit in memory. Its checks then take no CPU from
   * the target.
   */
  public boolean isRoundDue() {
    int events = ledger.sent() - sentAtLastRound;
    return ledger.isFull()
        || (events >= ledger.events().layout().historyRows()
            && events + EVENTS_PER_ANSWER * ledger.uncheckedAnswers() >= ROUND);
  }

  /** Checks the answers whose bounds can no longer change, and forgets their rows. */
  public void checkSettled(long now) {
    sentAtLastRound = ledger.sent();
    long before = Math.min(now - SETTLED_AFTER, ledger.earliestOpenBackfill());
    Predicate<Receipt> settled = receipt -> receipt.done() < before && floors.isFinal(receipt);
    probes.run(ledger.takeProbed(settled));
    List<Unchecked> answers = ledger.takeUnchecked(settled);
    check(answers, floors.usualFrom(Math.min(before - USUAL_FLIGHT, ledger.earliestUnchecked())));
  }

  /** Checks every probe answer and every dashboard answer that is left. */
  public void checkAnswers() {
    probes.run(ledger.takeProbed(_ -> true));
    ledger.filler().check(ledger.findings());
    while (ledger.hasUnchecked()) {
      List<Unchecked> answers = ledger.takeUnchecked(_ -> true);
      check(
          answers,
          ledger.hasUnchecked() ? floors.usualFrom(ledger.earliestUnchecked()) : Round.LAST);
    }
  }

  /** Checks the answer to {@code Sql.totals}, asked once everything was committed. */
  public void checkTotals(Receipt receipt, byte[] body) {
    if (receipt.failed()) {
      ledger.findings().wrong(receipt, Flaw.LOST, () -> "final totals: " + receipt.error());
    } else {
      new TotalsCheck(ledger, dashboards.bulk(ledger.backfills())).run(receipt, body);
    }
  }

  /**
   * The delay from event to visible, as seen by the checked probes that were due at these times.
   */
  public Visibility visibility(LongPredicate times) {
    return addVisibility(times, new Visibility());
  }

  /** Adds those delays to a tally of several tables, and returns it. */
  public Visibility addVisibility(LongPredicate times, Visibility tally) {
    ledger.sightings().stream().filter(seen -> times.test(seen.due())).forEach(tally::add);
    return tally;
  }

  /** The memory of the sums that one round leaves to the next. */
  long carriedBytes() {
    return dashboards.carriedBytes();
  }

  private void check(List<Unchecked> answers, int nextLimit) {
    dashboards.run(
        answers.parallelStream().map(this::read).filter(Objects::nonNull).toList(), nextLimit);
    ledger.release(answers);
  }

  private @Nullable Pending read(Unchecked answer) {
    Cells cells = ledger.cellsOf(answer);
    Receipt receipt = answer.receipt;
    return cells == null
        ? null
        : new Pending(
            answer.query,
            receipt,
            cells,
            floors.firm(receipt),
            floors.fresh(receipt),
            receipt.rowsSent(),
            SeriesCodes.filter(answer.query));
  }
}
