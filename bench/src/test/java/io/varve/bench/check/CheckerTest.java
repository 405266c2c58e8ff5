package io.varve.bench.check;

import static io.varve.bench.workload.Layout.HOUR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.bench.check.ModelStore.Row;
import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;
import io.varve.bench.workload.Query;
import io.varve.bench.workload.QueryMix;
import io.varve.bench.workload.Workloads;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A right store passes, and each kind of fault planted in it is found. */
class CheckerTest {
  private static final long SECOND = 1_000_000_000L;
  private static final long STEP = SECOND / 2;
  private static final long END = 20 * SECOND;
  private static final long LOCK = 8 * SECOND;
  private static final long SWITCH = 11 * SECOND;
  private static final int GENERATION = 4;

  /** New York's clocks went forward earlier on this day. */
  private static final long NOW = Instant.parse("2027-03-14T15:00:00Z").toEpochMilli();

  private static final Interval BACKFILLED = new Interval(NOW - 2 * HOUR, NOW + HOUR);
  private static final Layout LAYOUT = new Layout(NOW, 40, 200, 0, 600, 3, 40);
  private static final int[] CUT =
      IntStream.range(0, 3).map(lane -> LAYOUT.dueBy(LOCK - lane * STEP)).toArray();

  /** What a faulty store serves at a time, in place of the right rows. */
  private interface Fault {
    Stream<Row> apply(Run run, long time, List<Row> right);
  }

  private static final Fault NONE = (_, _, right) -> right.stream();

  enum Asked {
    DASHBOARDS,
    PROBES,
    TOTALS
  }

  @ParameterizedTest
  @EnumSource(Workloads.class)
  void aRightStorePasses(Workloads workload) {
    Findings findings = new Run(workload).check(NONE, Asked.values());
    assertThat(findings.examples()).isEmpty();
    assertThat(findings.late()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(Workloads.class)
  void dashboardsShowADoubledOrLostHour(Workloads workload) {
    Run run = new Run(workload);
    Predicate<Row> hour = row -> row.time() >= NOW - HOUR && row.time() < NOW;
    assertThat(run.check(doubling(hour), Asked.DASHBOARDS).examples())
        .isNotEmpty()
        .allMatch(example -> example.contains("at most") || example.contains("at least"));
    assertThat(run.check(losing(hour), Asked.DASHBOARDS).examples())
        .isNotEmpty()
        .allMatch(example -> example.contains("at least"));
  }

  @Test
  void probesFindASmallSegmentDoubledForOneMomentThoughBoundsDoNot() {
    int first = LAYOUT.dueBy(3 * SECOND);
    Predicate<Row> segment =
        row -> row.lane() == 1 && row.index() >= first && row.index() < first + 30;
    Fault fault = at(5 * SECOND, doubling(segment));
    assertThat(clicks().check(fault, Asked.DASHBOARDS).examples()).isEmpty();
    assertThat(clicks().check(fault, Asked.PROBES).wrong()).isNotEmpty();
  }

  @Test
  void probesFindALossThatADuplicateHides() {
    Run run = clicks();
    List<Integer> strand =
        run.store.rows().stream()
            .filter(
                row -> row.time() >= NOW && run.events.key(row.index()) == run.events.probeKey(0))
            .filter(row -> row.lane() == 0)
            .map(Row::index)
            .toList();
    Fault fault =
        (_, _, right) ->
            right.stream().map(row -> row.index() == strand.get(1) ? run.row(strand.get(0)) : row);
    assertThat(run.check(fault, Asked.PROBES).examples()).anyMatch(e -> e.contains("not a prefix"));
  }

  @Test
  void probesFindAGapInAPartitionOfRowsTooFreshToBeDue() {
    int first = LAYOUT.dueBy(3 * SECOND);
    Fault gap = at(5 * SECOND, losing(row -> row.index() >= first && row.index() < first + 200));
    assertThat(clicks().check(gap, Asked.PROBES).examples())
        .isNotEmpty()
        .allMatch(example -> example.contains("not a prefix"));
  }

  @Test
  void probesFindOneHourLeftAtItsOldVersion() {
    Fault mixed =
        (run, _, right) ->
            right.stream().map(row -> row.time() < NOW - HOUR ? run.row(row.index()) : row);
    assertThat(clicks().check(at(SWITCH, mixed), Asked.PROBES).examples())
        .isNotEmpty()
        .allMatch(example -> example.contains("mixed version"));
  }

  @ParameterizedTest
  @EnumSource(Asked.class)
  void carriedAppendsMustKeepTheirSpendAndGeneration(Asked asked) {
    Fault rewritesAll =
        (run, time, right) ->
            right.stream()
                .map(row ->
                    time >= SWITCH && BACKFILLED.contains(row.time())
                        ? run.store.backfilled(row, GENERATION)
                        : row);
    assertThat(new Run(Workloads.REQUESTS).check(rewritesAll, asked).wrong()).isNotEmpty();
  }

  @ParameterizedTest
  @EnumSource(Asked.class)
  void aBackfillMustTakeEffect(Asked asked) {
    Fault ignored = (run, _, right) -> right.stream().map(row -> run.row(row.index()));
    assertThat(new Run(Workloads.REQUESTS).check(ignored, asked).wrong()).isNotEmpty();
  }

  @Test
  void totalsFindOneRowLostOrDoubled() {
    assertThat(clicks().check(losing(row -> row.index() == 77), Asked.TOTALS).wrong()).hasSize(1);
    assertThat(clicks().check(doubling(row -> row.index() == 77), Asked.TOTALS).wrong()).hasSize(1);
    assertThat(clicks().check(losing(row -> row.time() >= NOW), Asked.TOTALS).examples())
        .singleElement()
        .asString()
        .contains("is missing");
  }

  @Test
  void rowsThatAreNotYetCommittedMakeAnAnswerLateButNotWrong() {
    Fault slow =
        (_, time, right) -> right.stream().filter(r -> r.index() < dueBy(time - 6 * SECOND));
    Findings findings = clicks().check(at(7 * SECOND, slow), Asked.DASHBOARDS, Asked.PROBES);
    assertThat(findings.examples()).isEmpty();
    assertThat(findings.late()).isNotEmpty();
  }

  @Test
  void measuresTheDelayUntilEventsAreVisible() {
    Run run = clicks();
    run.check(NONE, Asked.PROBES);
    // The three lanes lag by 0.2, 0.5 and 0.8 s.
    Visibility visibility = new Checker(run.ledger).visibility(_ -> true);
    assertThat(visibility.percentileMillis(99)).isBetween(700.0, 810.0);
    assertThat(visibility.maxMillis()).isBetween(700.0, 810.0);
  }

  @Test
  void findsAnswersThatAreMalformed() {
    assertThat(tampered(body -> body.substring(0, body.length() - 1)))
        .anyMatch(contains("unreadable"));
    assertThat(tampered(body -> body.replaceFirst("^\\[(\\{.*?})", "[$1,$1")))
        .anyMatch(contains("twice"));
    assertThat(tampered(body -> body.replaceFirst("^\\[(\\{.*?}),(\\{.*?})", "[$2,$1")))
        .anyMatch(contains("order"));
    assertThat(tampered(body -> body.replace(":00Z", ":07Z"))).anyMatch(contains("boundary"));
  }

  @Test
  void findsTheTopGroupLeftOut() {
    assertThat(tampered(body -> body.replaceFirst("^\\[\\{\"advertiser_id\":1,.*?},", "[")))
        .anyMatch(contains("is missing"));
  }

  private static Predicate<String> contains(String part) {
    return example -> example.contains(part);
  }

  private static List<String> tampered(UnaryOperator<String> change) {
    Run run = clicks();
    run.tamper = change;
    return run.check(NONE, Asked.DASHBOARDS).examples();
  }

  private static Run clicks() {
    return new Run(Workloads.CLICKS);
  }

  private static Fault doubling(Predicate<Row> some) {
    return (_, _, right) -> Stream.concat(right.stream(), right.stream().filter(some));
  }

  private static Fault losing(Predicate<Row> some) {
    return (_, _, right) -> right.stream().filter(some.negate());
  }

  private static Fault at(long moment, Fault fault) {
    return (run, time, right) -> (time == moment ? fault : NONE).apply(run, time, right);
  }

  private static int dueBy(long time) {
    return LAYOUT.dueBy(Math.max(0, time));
  }

  /** Twenty seconds of a stream with one backfill, asked about every half second. */
  private static final class Run {
    final Events events;
    final ModelStore store;
    UnaryOperator<String> tamper = body -> body;
    Ledger ledger;

    Run(Workloads workload) {
      events = new Events(workload.create(), LAYOUT, 1);
      store = new ModelStore(events, dueBy(END));
    }

    Row row(int index) {
      return store.rows().get(index);
    }

    Findings check(Fault fault, Asked... kinds) {
      ledger = new Ledger(events);
      ledger.add(new Backfill(BACKFILLED, GENERATION, SWITCH / STEP, LOCK, SWITCH, CUT, CUT));
      SplittableRandom random = new SplittableRandom(2);
      for (long time = STEP; time <= END; time += STEP) {
        acknowledgeUpTo(time);
        List<Row> visible = fault.apply(this, time, visibleAt(time)).toList();
        if (List.of(kinds).contains(Asked.DASHBOARDS)) {
          askDashboards(time, visible, random);
        }
        for (int n = 0; n < Dimension.PROBE_KEYS && List.of(kinds).contains(Asked.PROBES); n++) {
          Interval hours = events.span(time);
          int key = events.probeKey(n);
          ledger.addProbes(key, hours, receipt(time), store.probes(key, hours, visible));
        }
      }
      Checker checker = new Checker(ledger);
      checker.checkAnswers();
      if (List.of(kinds).contains(Asked.TOTALS)) {
        long later = 2 * END;
        checker.checkTotals(
            receipt(later), store.totals(fault.apply(this, later, visibleAt(later)).toList()));
      }
      return ledger.findings();
    }

    private void acknowledgeUpTo(long time) {
      ledger.sending(dueBy(time));
      for (int index = dueBy(time - STEP); index < dueBy(time); index++) {
        ledger.acknowledge(row(index).lane(), index + 1, LAYOUT.dueAt(index));
      }
      ledger.sampleAcknowledged(() -> time);
      ledger.committed().advance(time, dueBy(time - 2 * SECOND));
    }

    private void askDashboards(long time, List<Row> visible, SplittableRandom random) {
      QueryMix mix = new QueryMix(events.workload(), LAYOUT);
      for (int i = 0; i < 15; i++) {
        Query query = mix.draw(random, LAYOUT.clock(time));
        String body = tamper.apply(new String(store.answer(query, visible), UTF_8));
        ledger.add(query, receipt(time), body.getBytes(UTF_8));
      }
    }

    private List<Row> visibleAt(long time) {
      return store.rows().stream()
          .filter(row -> row.index() < dueBy(time - (2 + 3 * row.lane()) * SECOND / 10))
          .map(row ->
              time >= SWITCH && BACKFILLED.contains(row.time()) && row.index() < CUT[row.lane()]
                  ? store.backfilled(row, GENERATION)
                  : row)
          .toList();
    }

    private static Receipt receipt(long time) {
      return new Receipt(time, time, time, null, time / STEP, false, false, dueBy(time));
    }
  }
}
