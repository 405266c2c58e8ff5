package io.varve.bench.report;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.varve.bench.check.Answer;
import io.varve.bench.check.Checker;
import io.varve.bench.check.Ledger;
import io.varve.bench.check.Receipt;
import io.varve.bench.check.Visibility;
import io.varve.bench.load.Load;
import io.varve.bench.load.Span;
import io.varve.bench.load.Target.Rewritten;
import io.varve.bench.load.Turn;
import io.varve.bench.report.Observations.Stretch;
import io.varve.bench.workload.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out a {@link Report} from a finished and checked load. */
public final class Reporter {
  private static final long AROUND_COMMIT = Duration.ofMillis(500).toNanos();
  private static final long COMMIT_SAMPLE_GAP = Duration.ofMillis(50).toNanos();
  private static final int ERROR_PREFIX = 160;

  private final List<Load> loads;
  private final List<Ledger> ledgers;
  private final Layout layout;
  private final List<Checker> checkers;
  private final Observations seen;
  private final List<Answer> answers;
  private final List<Receipt> receipts;
  private final List<Turn> turns;
  private final Span timed;
  private final Backlog backlog;

  /** The loads share a clock, and each has its checker. */
  public Reporter(List<Load> loads, List<Checker> checkers, Observations seen) {
    this.loads = loads;
    this.ledgers = loads.stream().map(Load::ledger).toList();
    this.layout = ledgers.getFirst().events().layout();
    this.checkers = checkers;
    this.seen = seen;
    this.answers = ofAll(Ledger::answers).toList();
    this.receipts = answers.stream().map(Answer::receipt).toList();
    this.turns =
        loads.stream()
            .flatMap(load -> load.turns().stream())
            .sorted(Comparator.comparingLong(turn -> turn.span().start()))
            .toList();
    this.timed = seen.stretches.getFirst().span();
    this.backlog =
        seen.outage == null
            ? Backlog.NONE
            : Backlog.of(ledgers, seen.outage.stopped(), timed.end());
  }

  /**
   * Makes the report.
   *
   * @param tasks how many tasks must have a segment upgraded by a replace of the current hour
   */
  public Report report(Map<String, Object> settings, int tasks) {
    List<Report.Phase> phases = seen.stretches.stream().map(this::phase).toList();
    List<Report.Replace> replaces = turns.stream().map(this::replace).toList();
    Latency commitDelay = commitDelay();
    int wrong = (int) ofAll(ledger -> ledger.findings().wrong()).count();
    int eventsPerSecond =
        ledgers.stream().mapToInt(ledger -> ledger.events().layout().eventsPerSecond()).sum();
    Verdict verdict = new Verdict(eventsPerSecond, tasks, !seen.faults.isEmpty());
    Stretch second = seen.secondMix;
    List<String> faults =
        new ArrayList<>(verdict.faultsOfRun(wrong, phases.getFirst(), commitDelay, replaces));
    if (!backlog.didClear()) {
      faults.add("the backlog did not clear");
    }
    double events = phases.getFirst().eventsPerSecond() * timed.seconds();

    return new Report(
        settings,
        faults,
        (int) allReceipts().filter(receipt -> !receipt.failed()).count(),
        wrong,
        ofAll(ledger -> ledger.findings().examples()).toList(),
        phases.getFirst(),
        byQuery(timed, _ -> true),
        layout.denseRows() == 0
            ? Map.of()
            : byQuery(timed, answer -> layout.denseHour().contains(answer.query().from())),
        fetching(),
        aroundReplaces(),
        errors(),
        commitDelay,
        Latency.ofNanos(
            Stream.concat(
                    loads.stream().flatMap(load -> load.pushWaits().stream()),
                    seen.smallPushes.stream())
                .filter(w -> timed.contains(w.start()))
                .mapToLong(Span::nanos)),
        replaces,
        seen.sizes.getLast().storage(),
        trend(),
        seen.faults.stream().map(this::fault).toList(),
        routerLosses(),
        seen.history,
        seen.disk,
        seen.stretches.getFirst().counts().balance(events),
        seen.stretches.getFirst().counts().rewriting(events),
        Windows.steadiness(receipts, timed, liveRewrites()),
        seen.surges.stream().map(this::surge).toList(),
        seen.outage == null ? null : catchUp(seen.outage),
        second == null ? null : phase(second),
        second == null ? Map.of() : byQuery(second.span(), _ -> true),
        phases.subList(1, phases.size()),
        wrong > 0 || !backlog.didClear() ? 0 : verdict.capacity(phases));
  }

  /** The queries that a router had when it failed its health checks, and never answered. */
  static Set<Receipt> lostWithRouters(List<Load> loads) {
    Set<Receipt> lost = Collections.newSetFromMap(new IdentityHashMap<>());
    loads.forEach(load -> load.lostRouters().forEach(router -> lost.addAll(router.lost())));
    return lost;
  }

  private Report.@Nullable RouterLosses routerLosses() {
    List<Report.RouterLoss> each =
        loads.stream()
            .flatMap(load -> load.lostRouters().stream())
            .map(it ->
                new Report.RouterLoss(
                    it.router().toString(),
                    it.out().start() / 1e9,
                    it.out().end() == Long.MAX_VALUE ? -1 : it.out().seconds(),
                    it.lost().size(),
                    it.resent()))
            .toList();
    if (each.isEmpty()) {
      return null;
    }
    Set<Receipt> lost = lostWithRouters(loads);
    List<Receipt> others =
        receipts(timed).filter(receipt -> !receipt.failed() || !lost.contains(receipt)).toList();
    return new Report.RouterLosses(
        each, Latency.of(others.stream()), others.stream().filter(Receipt::failed).count());
  }

  private Report.Phase phase(Stretch stretch) {
    return phase(stretch, backlog);
  }

  /** A part of the timed stretch, with nothing excused. */
  private Report.Phase part(Span span) {
    int rate = seen.stretches.getFirst().rate();
    return phase(new Stretch(rate, span, Map.of(), NodeCounts.NONE), Backlog.NONE);
  }

  /** Its marks and delays leave out those that the backlog excuses. */
  private Report.Phase phase(Stretch stretch, Backlog excuse) {
    Span span = stretch.span();
    Predicate<Receipt> ruled =
        receipt -> span.contains(receipt.due()) && excuse.rules(receipt.due(), receipt.done());
    List<Receipt> all = allReceipts().filter(ruled).toList();
    Visibility visibility = visibility(time -> span.contains(time) && excuse.rules(time, time));
    long events =
        ledgers.stream()
            .mapToLong(ledger -> ledger.acknowledged().during(span.start(), span.end()))
            .sum();

    long served =
        receipts.stream()
            .filter(receipt -> !receipt.failed() && span.contains(receipt.done()))
            .count();
    return new Report.Phase(
        stretch.rate(),
        span.seconds(),
        Math.round(served / span.seconds()),
        Latency.of(receipts(span)),
        Latency.ofNanos(receipts(span).mapToLong(receipt -> receipt.sent() - receipt.due())),
        receipts(span).filter(Receipt::failed).count(),
        receipts(span).filter(Receipt::refused).count(),
        all.parallelStream().filter(Receipt::stale).count(),
        all.parallelStream().filter(Receipt::partial).count(),
        all.parallelStream().filter(Receipt::lagging).count(),
        ofAll(ledger -> ledger.findings().late()).filter(ruled).count(),
        Math.round(events / span.seconds()),
        visibility.percentileMillis(50),
        visibility.percentileMillis(99),
        visibility.maxMillis(),
        stretch.usage(),
        stretch.counts().cache(),
        Activity.of(stretch.counts(), span.seconds()));
  }

  private Visibility visibility(LongPredicate times) {
    Visibility visibility = new Visibility();
    checkers.forEach(checker -> checker.addVisibility(times, visibility));
    return visibility;
  }

  private Report.Surge surge(Observations.Surge surge) {
    double visibleMax =
        visibility(new Span(surge.span().start(), surge.calmEnd())::contains).maxMillis();
    return new SurgeFigures(loads, surge).of(this::isUsual, visibleMax);
  }

  private Report.CatchUp catchUp(Observations.Outage outage) {
    Ledger ledger = ledgers.getFirst();
    long restart = outage.stopped().end();
    long cleared = Math.max(restart, backlog.cleared());
    long reading = Math.min(cleared, ledger.read().passed(ledger.read().at(restart)));
    long ruledAgain = Math.max(restart, Math.min(timed.end(), backlog.excused().end()));
    return new Report.CatchUp(
        ledger.acknowledged().at(restart) - (long) ledger.committed().at(restart),
        (outage.ready() - restart) / 1e9,
        reading < timed.end() ? (reading - restart) / 1e9 : -1,
        cleared < timed.end() ? (cleared - restart) / 1e9 : -1,
        Math.round(
            1e9 * ledger.committed().during(reading, cleared) / Math.max(1, cleared - reading)),
        part(outage.stopped()),
        part(new Span(restart, ruledAgain)),
        part(new Span(ruledAgain, Math.max(ruledAgain, timed.end()))));
  }

  private boolean isUsual(long time) {
    return timed.contains(time)
        && seen.surges.stream().noneMatch(surge -> surge.span().contains(time));
  }

  private List<Span> liveRewrites() {
    return turns.stream()
        .filter(turn ->
            turn.result() != null && turn.hours().contains(layout.clock(turn.span().start())))
        .map(Turn::span)
        .toList();
  }

  /** The commonest query first. */
  private Map<String, Latency> byQuery(Span span, Predicate<Answer> wanted) {
    Map<String, Latency> latencies = new LinkedHashMap<>();
    answers.parallelStream()
        .filter(answer -> span.contains(answer.receipt().due()) && wanted.test(answer))
        .collect(
            groupingBy(answer -> answer.query().shape().name(), TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .sorted(Comparator.comparingDouble(its -> -its.getFirst().query().shape().share()))
        .forEach(its ->
            latencies.put(
                its.getFirst().query().shape().name(),
                Latency.of(its.stream().map(Answer::receipt))));
    return latencies;
  }

  private Fetching fetching() {
    NodeCounts counts = seen.stretches.getFirst().counts();
    List<Fetching.Part> parts = new ArrayList<>();
    parts.add(Fetching.Part.of("warm-up", new Span(0, timed.start()), answers));
    parts.add(Fetching.Part.of("timed", timed, answers));
    for (Observations.Surge surge : seen.surges) {
      Span withCalm = new Span(surge.span().start(), surge.calmEnd());
      parts.add(Fetching.Part.of(surge.name(), withCalm, answers));
    }
    return new Fetching(
        byQueryAndAll(Fetching::wasCached),
        byQueryAndAll(Receipt::fetched),
        Math.round(counts.total("varve_store_fetches_total") / timed.seconds()),
        Math.round(counts.total("varve_store_fetched_bytes_total") / timed.seconds() / 1e6),
        counts.total("varve_store_working_set_bytes") / 1_000_000,
        parts);
  }

  private Map<String, Latency> byQueryAndAll(Predicate<Receipt> wanted) {
    Map<String, Latency> latencies = byQuery(timed, answer -> wanted.test(answer.receipt()));
    latencies.put("all", Latency.of(receipts(timed).filter(wanted)));
    return latencies;
  }

  private Latency aroundReplaces() {
    long[] commits = turns.stream().flatMapToLong(this::firstShown).toArray();
    return Latency.of(
        receipts(timed)
            .filter(r ->
                LongStream.of(commits).anyMatch(at -> Math.abs(r.due() - at) < AROUND_COMMIT)));
  }

  /** When a replace's commit was first seen, in an answer or in its job. */
  private LongStream firstShown(Turn turn) {
    Rewritten result = turn.result();
    if (result == null || result.error() != null) {
      return LongStream.empty();
    }
    long shown =
        receipts(turn.span())
            .filter(receipt -> result.commit() >= 0 && receipt.commit() >= result.commit())
            .mapToLong(Receipt::done)
            .reduce(turn.span().end(), Math::min);
    return LongStream.of(shown);
  }

  /** From an event's acknowledgement until a poll showed it, and all before it, as committed. */
  private Latency commitDelay() {
    return Latency.ofNanos(ledgers.stream().flatMapToLong(this::commitDelays));
  }

  private LongStream commitDelays(Ledger ledger) {
    long end = loads.getFirst().clock().now();
    return LongStream.iterate(timed.start(), timed::contains, time -> time + COMMIT_SAMPLE_GAP)
        .filter(time -> backlog.rules(time, time))
        .map(time -> {
          long limit =
              time < backlog.stopped().start() ? Math.min(end, backlog.stopped().start()) : end;
          long committed = ledger.committed().passed(ledger.acknowledged().at(time) - 1);
          return Math.clamp(committed, time, limit) - time;
        });
  }

  /** Over the whole run, with numbers left out so that like errors are counted together. */
  private Map<String, Long> errors() {
    Map<String, Long> errors = new TreeMap<>();
    Stream.concat(allReceipts(), ofAll(ledger -> ledger.filler().pushes()))
        .filter(Receipt::failed)
        .collect(groupingBy(receipt -> String.valueOf(receipt.error()), counting()))
        .forEach((error, count) -> {
          String like = error.replaceAll("\\d{4,}", "N");
          errors.merge(like.substring(0, Math.min(like.length(), ERROR_PREFIX)), count, Long::sum);
        });
    return errors;
  }

  private List<Report.Moment> trend() {
    List<Report.Moment> trend = new ArrayList<>();
    long previous = timed.start();
    for (Observations.Sizes sizes : seen.sizes) {
      trend.add(
          new Report.Moment(
              Duration.ofNanos(sizes.time()).toSeconds(),
              Latency.of(receipts(new Span(previous, sizes.time()))).p99(),
              sizes.memoryMiB(),
              sizes.storage().segments(),
              sizes.storage().objectMiB()));
      previous = sizes.time();
    }
    return trend;
  }

  private Report.Fault fault(Observations.Injected fault) {
    long at = fault.span().start();
    // An event that was due a little later cannot have been read before the fault.
    long read = ledgers.getFirst().read().passed(layout.dueBy(at + COMMIT_SAMPLE_GAP));
    return new Report.Fault(
        fault.action(),
        fault.node(),
        at / 1e9,
        part(fault.span()),
        fault.commitGapNanos() / 1_000_000,
        read == Long.MAX_VALUE ? -1 : (read - at) / 1_000_000);
  }

  private Report.Replace replace(Turn turn) {
    Rewritten result = turn.result();
    long rows = result == null ? -1 : result.rows();
    return new Report.Replace(
        turn.kind().name().toLowerCase(Locale.ROOT).replace('_', '-'),
        turn.hours().toString(),
        turn.span().start() / 1e9,
        turn.span().seconds(),
        result == null,
        !backlog.rules(turn.span().start(), turn.span().end()),
        result == null ? null : result.error(),
        result == null ? -1 : result.upgraded(),
        result == null ? -1 : result.upgradedTasks(),
        result == null ? -1 : result.carried(),
        rows,
        rows < 0 || turn.workerCpuSeconds() <= 0 ? -1 : (long) (rows / turn.workerCpuSeconds()));
  }

  private Stream<Receipt> receipts(Span span) {
    return receipts.parallelStream().filter(receipt -> span.contains(receipt.due()));
  }

  private Stream<Receipt> allReceipts() {
    return Stream.concat(receipts.parallelStream(), ofAll(Ledger::probeReceipts).toList().stream());
  }

  private <T> Stream<T> ofAll(Function<Ledger, List<T>> part) {
    return ledgers.stream().flatMap(ledger -> part.apply(ledger).stream());
  }
}
