package io.varve.bench.check;

import static io.varve.bench.workload.Layout.HOUR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.bench.check.ModelStore.Row;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;
import io.varve.bench.workload.Mixes;
import io.varve.bench.workload.Query;
import io.varve.bench.workload.QueryMix;
import io.varve.bench.workload.Workload;
import io.varve.bench.workload.Workloads;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Answers that are checked while the run goes on. Each has an age of 0, so one value is right for
 * each cell, and exactly the answers that a fault changes must be found.
 */
class RoundsTest {
  private static final long SECOND = 1_000_000_000L;
  private static final long NOW = Instant.parse("2027-03-14T15:00:00Z").toEpochMilli();
  private static final Layout LAYOUT = new Layout(NOW, 26, 30, 0, 30, 2, 1);
  private static final int SECONDS = 100;
  private static final int ROUND_EVERY = 10;
  private static final int BACKFILL_STARTS = 43;
  private static final int BACKFILL_SHOWS = 47;
  private static final int BACKFILL_KNOWN = 63;
  private static final Interval PAST_HOURS = new Interval(NOW - 2 * HOUR, NOW);
  private static final long AMPLE = 1L << 30;

  @ParameterizedTest
  @EnumSource(Workloads.class)
  void exactlyTheChangedAnswersAreFound(Workloads workload) {
    new Run(workload.create(), PAST_HOURS, AMPLE).findsEveryChange();
  }

  @Test
  void soTheyAreInQueriesOnManyKeys() {
    new Run(Mixes.wide(Workloads.CLICKS.create()), PAST_HOURS, AMPLE).findsEveryChange();
  }

  @Test
  void soTheyAreInWindowsThatStartAmongTheCarriedRows() {
    new Run(Mixes.recent(Workloads.CLICKS.create()), PAST_HOURS, AMPLE).findsEveryChange();
  }

  @Test
  void soTheyAreAfterABackfillOfTheCarriedRows() {
    new Run(Workloads.REQUESTS.create(), new Interval(NOW, NOW + HOUR), AMPLE).findsEveryChange();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5_000})
  void soTheyAreWithLittleRoomForSums(long bytes) {
    Run run = new Run(Workloads.CLICKS.create(), PAST_HOURS, bytes);
    run.findsEveryChange();
    assertThat(run.mostCarried).isLessThanOrEqualTo(2 * bytes);
  }

  /**
   * Each round then takes only some of the answers, so the others are left for several rounds at
   * the end.
   */
  @Test
  void soTheyAreWhenAnswersWaitOnDisk() {
    Run run = new Run(Workloads.CLICKS.create(), PAST_HOURS, AMPLE, 10_000);
    run.findsEveryChange();
    assertThat(run.leftForTheEnd).isGreaterThan(SECONDS);
    run.ledger.dropUnchecked();
  }

  @Test
  void aWrongAnswerIsFoundBeforeTheRunEnds() {
    Run run = new Run(Workloads.CLICKS.create(), PAST_HOURS, AMPLE);
    run.play(30, rows -> rows.subList(0, LAYOUT.historyRows()));
    assertThat(run.ledger.findings().wrong())
        .containsAnyElementsOf(run.ledger.receipts())
        .containsAnyElementsOf(run.ledger.probeReceipts());
  }

  @Test
  void theTotalsFindOneCarriedRowLost() {
    Run run = new Run(Workloads.CLICKS.create(), PAST_HOURS, AMPLE);
    run.play(SECONDS, rows -> rows);
    List<Row> rows = new ArrayList<>(run.visibleAt(SECONDS));
    run.checker.checkTotals(run.receipt(SECONDS, 0), run.store.totals(rows));
    assertThat(run.ledger.findings().examples()).isEmpty();

    rows.remove(LAYOUT.dueBy(20 * SECOND) + 1);
    run.checker.checkTotals(run.receipt(SECONDS, 0), run.store.totals(rows));
    assertThat(run.ledger.findings().flawed())
        .extracting(Findings.Example::flaw)
        .containsExactly(Flaw.LOST);
  }

  @Test
  void aStaleAnswerIsHeldToRowsBelowTheCarriedOnes() {
    Run run = new Run(Workloads.CLICKS.create(), PAST_HOURS, AMPLE);
    run.play(40, rows -> rows);
    Query query = run.queryOnAllKeys(41);
    for (int second : List.of(18, 10)) {
      long at = 41 * SECOND;
      run.ledger.add(
          query,
          new Receipt(at, at, at, null, 20, true, false, LAYOUT.dueBy(40 * SECOND)),
          run.store.answer(query, run.visibleAt(second)));
      run.checker.checkSettled(50 * SECOND);
      assertThat(run.ledger.findings().wrong()).hasSize(second == 18 ? 0 : 1);
    }
    assertThat(run.ledger.findings().late()).hasSize(2);
  }

  @Test
  void memoryLevelsOff() {
    Workload clicks = Workloads.CLICKS.create();
    Workload one = clicks.asking(List.of(clicks.queries().get(1)));
    Layout layout = new Layout(NOW, 2, 100, 0, 2_000, 2, 1);
    Ledger ledger = new Ledger(new Events(one, layout, 1));
    Checker checker = new Checker(ledger, AMPLE);
    SplittableRandom random = new SplittableRandom(1);
    List<Long> carried = new ArrayList<>();
    for (int second = 1; second <= 600; second++) {
      long at = second * SECOND;
      ledger.sending(layout.dueBy(at));
      ledger.committed().advance(at, ledger.sent());
      for (int key = 0; key < 20; key++) {
        ledger.add(
            QueryMix.ofKey(one, layout, key).draw(random, layout.clock(at)),
            new Receipt(at, at, at, null, second, false, false, ledger.sent()),
            "[]".getBytes(UTF_8));
      }
      if (second % 30 == 0) {
        checker.checkSettled(at);
        assertThat(ledger.uncheckedAnswers()).isLessThanOrEqualTo(3 * 20);
        carried.add(checker.carriedBytes());
      }
    }
    assertThat(carried.getFirst()).isPositive();
    assertThat(carried).containsOnly(carried.getFirst());
  }

  /** A stream with one backfill, whose outcome is known only a while after answers show it. */
  private static final class Run {
    final Events events;
    final ModelStore store;
    final Ledger ledger;
    final Checker checker;
    final Interval backfilled;
    final int[] cut = {LAYOUT.dueBy(BACKFILL_STARTS * SECOND), LAYOUT.dueBy(41 * SECOND)};
    final List<Receipt> changed = new ArrayList<>();
    long mostCarried;
    long leftForTheEnd;

    Run(Workload workload, Interval backfilled, long carriedBytes) {
      this(workload, backfilled, carriedBytes, AMPLE);
    }

    Run(Workload workload, Interval backfilled, long carriedBytes, long answerBytes) {
      this.backfilled = backfilled;
      events = new Events(workload, LAYOUT, 1);
      store = new ModelStore(events, LAYOUT.dueBy(SECONDS * SECOND));
      ledger = new Ledger(events, answerBytes);
      checker = new Checker(ledger, carriedBytes);
    }

    /** In turn, a second's answers are right, lack some rows, or have some twice. */
    void findsEveryChange() {
      SplittableRandom random = new SplittableRandom(3);
      play(
          SECONDS,
          rows -> {
            int copies = random.nextInt(3);
            int struck = random.nextInt(20);
            return rows.stream()
                .flatMap(row ->
                    Stream.generate(() -> row)
                        .limit(
                            row.index() % 20 == struck && !events.isProbe(row.index())
                                ? copies
                                : 1))
                .toList();
          });
      assertThat(ledger.findings().wrong()).as("before the end").isNotEmpty();
      leftForTheEnd = ledger.uncheckedAnswers();
      checker.checkAnswers();
      assertThat(ledger.findings().wrong())
          .as("%s", ledger.findings().examples())
          .containsExactlyInAnyOrderElementsOf(changed);
    }

    void play(int seconds, UnaryOperator<List<Row>> fault) {
      QueryMix mix = new QueryMix(events.workload(), LAYOUT);
      SplittableRandom random = new SplittableRandom(2);
      for (int second = 1; second <= seconds; second++) {
        advanceTo(second);
        List<Row> right = visibleAt(second);
        List<Row> served = fault.apply(right);
        for (int nth = 0; nth < 8; nth++) {
          // Some have waited to be sent, so rows after their window's end are there by then.
          Receipt receipt = receipt(second, nth % 2 == 0 ? nth : random.nextLong(4 * SECOND));
          Query query = mix.draw(random, LAYOUT.clock(receipt.due()));
          byte[] body = store.answer(query, served);
          ledger.add(query, receipt, body);
          if (differ(body, store.answer(query, right))) {
            changed.add(receipt);
          }
        }
        int key = events.probeKey(second % 8);
        Interval hours = events.span(second * SECOND);
        ledger.addProbes(key, hours, receipt(second, 0), store.probes(key, hours, served));
        if (second % ROUND_EVERY == 0) {
          checker.checkSettled(second * SECOND);
          mostCarried = Math.max(mostCarried, checker.carriedBytes());
        }
      }
    }

    /** Groups without an order may come in any. */
    private static boolean differ(byte[] one, byte[] other) {
      return !sortedRows(one).equals(sortedRows(other));
    }

    private static List<String> sortedRows(byte[] body) {
      return Arrays.stream(new String(body, UTF_8).split("[\\[\\]{}]+,?", 0)).sorted().toList();
    }

    private void advanceTo(int second) {
      long at = second * SECOND;
      ledger.sending(LAYOUT.dueBy(at));
      ledger.acknowledged().advance(at, ledger.sent());
      ledger.committed().advance(at, ledger.sent());
      if (second == BACKFILL_STARTS) {
        ledger.backfillMayShowFrom(1, at);
      } else if (second == BACKFILL_KNOWN) {
        ledger.add(
            new Backfill(backfilled, 1, BACKFILL_SHOWS, BACKFILL_STARTS * SECOND, at, cut, cut));
      }
    }

    Query queryOnAllKeys(int second) {
      Workload workload = events.workload();
      var shapes = workload.queries().stream().filter(shape -> shape.drawn().isEmpty()).toList();
      return new QueryMix(workload.asking(shapes), LAYOUT)
          .draw(new SplittableRandom(1), LAYOUT.clock(second * SECOND));
    }

    List<Row> visibleAt(int second) {
      return store.rows().subList(0, LAYOUT.dueBy(second * SECOND)).stream()
          .map(row ->
              second >= BACKFILL_SHOWS
                      && backfilled.contains(row.time())
                      && row.index() < cut[row.lane()]
                  ? store.backfilled(row, 1)
                  : row)
          .toList();
    }

    Receipt receipt(int second, long waited) {
      long at = second * SECOND;
      return new Receipt(
          at - waited, at, at, null, second, false, false, LAYOUT.dueBy(at), false, false, 0);
    }
  }
}
