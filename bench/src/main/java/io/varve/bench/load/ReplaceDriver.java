package io.varve.bench.load;

import static io.varve.bench.workload.Layout.HOUR;

import io.varve.base.Interval;
import io.varve.bench.check.Backfill;
import io.varve.bench.check.Ledger;
import io.varve.bench.load.Target.Rewritten;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Grain;
import io.varve.bench.workload.Layout;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Starts a replace at each turn, and tells the ledger exactly which events a backfill rewrote. */
final class ReplaceDriver {
  private static final int MAX_BACKFILL_HOURS = 3;
  private static final int MIN_WIDE_HOURS = 24;
  private static final int MAX_WIDE_HOURS = 96;

  /** How long a system that names no commits may take to serve a finished backfill. */
  private static final Duration HANDOFF = Duration.ofSeconds(60);

  private final Ledger ledger;
  private final Layout layout;
  private final RunClock clock;
  private final Load.Plan plan;
  private final Feed feed;
  private final SplittableRandom random;
  private final Queue<Interval> running = new ConcurrentLinkedQueue<>();
  private final Queue<Turn> turns = new ConcurrentLinkedQueue<>();

  ReplaceDriver(Ledger ledger, RunClock clock, Load.Plan plan, Feed feed, SplittableRandom random) {
    this.ledger = ledger;
    this.layout = ledger.events().layout();
    this.clock = clock;
    this.plan = plan;
    this.feed = feed;
    this.random = random;
  }

  /** Takes turns until the crew stops. */
  void run(Crew crew) {
    ReplaceSchedule schedule = plan.replaces();
    for (int turn = 0;
        crew.rest(
            schedule.first().plus(schedule.every().multipliedBy(turn)).minusNanos(clock.now()));
        turn++) {
      Turn.Kind kind = schedule.kinds().get(turn % schedule.kinds().size());

      Interval hours = hours(kind);
      int generation = turn + 1;
      if (running.stream().anyMatch(hours::overlaps)) {
        turns.add(new Turn(kind, hours, new Span(clock.now(), clock.now()), null, 0));
      } else {
        running.add(hours);
        crew.start("replace-" + turn, () -> replace(kind, hours, generation));
      }
    }
  }

  List<Turn> turns() {
    return List.copyOf(turns);
  }

  private Interval hours(Turn.Kind kind) {
    long current = Grain.HOUR.floor(layout.clock(clock.now()));
    ReplaceSchedule.Reach reach = plan.replaces().reach();
    if (kind == Turn.Kind.COMPACT_CURRENT || reach == ReplaceSchedule.Reach.CURRENT) {
      return new Interval(current, current + HOUR);
    } else if (reach == ReplaceSchedule.Reach.WIDE) {
      int count =
          Math.min(layout.historyHours(), random.nextInt(MIN_WIDE_HOURS, MAX_WIDE_HOURS + 1));
      long start = layout.historyStart() + random.nextInt(layout.historyHours() - count + 1) * HOUR;
      return new Interval(start, start + count * HOUR);
    } else if (layout.denseRows() > 0) {
      return layout.denseHour();
    } else if (kind == Turn.Kind.COMPACT_OLD || reach == ReplaceSchedule.Reach.ANY_HOUR) {
      long start = layout.historyStart() + random.nextInt(layout.historyHours()) * HOUR;
      return new Interval(start, start + HOUR);
    }
    int count = 1 + random.nextInt(MAX_BACKFILL_HOURS);
    long end = current - random.nextInt(Events.RECENT_HOURS - count) * HOUR;
    return new Interval(
        end - count * HOUR, reach == ReplaceSchedule.Reach.UP_TO_CURRENT ? current + HOUR : end);
  }

  private void replace(Turn.Kind kind, Interval hours, int generation) {
    boolean backfill = kind == Turn.Kind.BACKFILL;
    double cpu = plan.workerCpuSeconds().getAsDouble();
    long start = clock.now();
    Rewritten result = backfill ? backfill(hours, generation, start) : plan.target().compact(hours);
    Span span = new Span(start, clock.now());
    if (backfill && result.error() == null) {
      ledger.add(describe(hours, generation, span, result));
    } else if (backfill) {
      ledger.backfillFailed(generation);
    }
    turns.add(new Turn(kind, hours, span, result, plan.workerCpuSeconds().getAsDouble() - cpu));
    running.remove(hours);
  }

  /** Earlier answers can be checked meanwhile, however long it waits for a worker. */
  private Rewritten backfill(Interval hours, int generation, long start) {
    ledger.backfillMayShowFrom(generation, start);
    AtomicLong asked = new AtomicLong(start);
    return plan.target()
        .backfill(
            hours,
            generation,
            () -> ledger.backfillMayShowFrom(generation, asked.getAndSet(clock.now())));
  }

  private Backfill describe(Interval hours, int generation, Span span, Rewritten result) {
    JsonNode positions = result.positions();
    int[] surely = new int[layout.lanes()];
    int[] perhaps = new int[layout.lanes()];
    IntStream.range(0, layout.lanes())
        .forEach(lane -> {
          surely[lane] = positions == null ? layout.historyRows() : feed.cut(lane, positions);
          perhaps[lane] = positions == null ? ledger.sent() : surely[lane];
        });
    long settled = span.end() + HANDOFF.toNanos();
    return new Backfill(hours, generation, result.commit(), span.start(), settled, surely, perhaps);
  }
}
