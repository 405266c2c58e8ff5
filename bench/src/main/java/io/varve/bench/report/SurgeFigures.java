package io.varve.bench.report;

import io.varve.bench.check.Answer;
import io.varve.bench.check.Filler;
import io.varve.bench.check.Receipt;
import io.varve.bench.load.Load;
import io.varve.bench.load.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Works out what a surge did. */
final class SurgeFigures {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  /**
   * A second is normal if nothing fails, and its p99 is under this, or under both 100 ms and three
   * times the usual.
   */
  private static final double NORMAL_P99_MILLIS = 25;

  private final List<Load> loads;
  private final Observations.Surge surge;
  private final Span span;
  private final List<Receipt> watched = new ArrayList<>();
  private final List<Receipt> others = new ArrayList<>();

  SurgeFigures(List<Load> loads, Observations.Surge surge) {
    this.loads = loads;
    this.surge = surge;
    this.span = surge.span();
    for (Load load : loads) {
      for (Answer answer : load.ledger().answers()) {
        boolean isWatched = load.equals(loads.getFirst()) && surge.watched().test(answer.query());
        (isWatched ? watched : others).add(answer.receipt());
      }
    }
  }

  /** {@code visibleMax} is what the probes saw of the numbered events. */
  Report.Surge of(LongPredicate usualTimes, double visibleMax) {
    double usualP99 =
        Latency.of(watched.stream().filter(receipt -> usualTimes.test(receipt.due()))).p99();
    Report.Traffic queries = traffic(watched);
    List<Receipt> pushes =
        loads.stream().flatMap(load -> load.ledger().filler().pushes().stream()).toList();
    long numbered =
        loads.stream()
            .mapToLong(load -> load.ledger().acknowledged().during(span.start(), span.end()))
            .sum();
    long events = Math.round((numbered + served(pushes) * Filler.BATCH_ROWS) / span.seconds());
    Span withCalm = new Span(span.start(), surge.calmEnd());
    return new Report.Surge(
        surge.name(),
        queries,
        usualP99,
        traffic(others),
        traffic(pushes),
        events,
        share(queries.served(), surge.queryCapacity()),
        share(events, surge.eventCapacity()),
        loads.stream()
            .mapToDouble(load -> load.ledger().filler().oldestMissingMillis(withCalm::contains))
            .reduce(visibleMax, Math::max),
        recoverySeconds(Math.clamp(3 * usualP99, NORMAL_P99_MILLIS, Verdict.CAPACITY_P99_MILLIS)),
        span.seconds(),
        worstSecondP99(withCalm));
  }

  private double worstSecondP99(Span in) {
    return due(watched, in)
        .collect(Collectors.groupingBy(receipt -> (receipt.due() - in.start()) / SECOND))
        .values()
        .stream()
        .mapToDouble(second -> Latency.of(second.stream()).p99())
        .max()
        .orElse(0);
  }

  private Report.Traffic traffic(List<Receipt> all) {
    List<Receipt> due = due(all, span).toList();
    return new Report.Traffic(
        Math.round(
            all.stream().filter(receipt -> span.contains(receipt.sent())).count() / span.seconds()),
        Math.round(served(all) / span.seconds()),
        Latency.of(due.stream().filter(receipt -> !receipt.failed())),
        Latency.ofNanos(
            due.stream()
                .filter(Receipt::refused)
                .mapToLong(receipt -> receipt.done() - receipt.due())),
        Latency.ofNanos(due.stream().mapToLong(receipt -> receipt.sent() - receipt.due())),
        due.stream().filter(Receipt::timedOut).count(),
        due.stream()
            .filter(receipt -> receipt.failed() && !receipt.refused() && !receipt.timedOut())
            .count(),
        due.stream().filter(Receipt::marked).count());
  }

  private long served(List<Receipt> all) {
    return all.stream()
        .filter(receipt -> !receipt.failed() && span.contains(receipt.done()))
        .count();
  }

  private int recoverySeconds(double normalP99) {
    int seconds = (int) ((surge.calmEnd() - span.end()) / SECOND);
    List<Receipt> calm = due(watched, new Span(span.end(), surge.calmEnd())).toList();
    for (int after = seconds; after > 0; after--) {
      Span second = new Span(span.end() + (after - 1) * SECOND, span.end() + after * SECOND);
      if (due(calm, second).anyMatch(Receipt::failed)
          || Latency.of(due(calm, second)).p99() > normalP99) {
        return after == seconds ? -1 : after;
      }
    }
    return 0;
  }

  private static Stream<Receipt> due(List<Receipt> all, Span in) {
    return all.stream().filter(receipt -> in.contains(receipt.due()));
  }

  private static double share(long served, int capacity) {
    return capacity == 0 ? 0 : (double) served / capacity;
  }
}
