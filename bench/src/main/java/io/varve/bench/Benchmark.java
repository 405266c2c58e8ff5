package io.varve.bench;

import io.varve.bench.check.Checker;
import io.varve.bench.check.Receipt;
import io.varve.bench.load.Crew;
import io.varve.bench.load.Load;
import io.varve.bench.load.Retries;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.SmallTables;
import io.varve.bench.load.Span;
import io.varve.bench.load.VarveTarget;
import io.varve.bench.month.RolledUpDays;
import io.varve.bench.report.DiskWatch;
import io.varve.bench.report.Latency;
import io.varve.bench.report.MergeCpu;
import io.varve.bench.report.NodeCounts;
import io.varve.bench.report.Observations;
import io.varve.bench.report.Report;
import io.varve.bench.report.Reporter;
import io.varve.bench.report.Resources;
import io.varve.bench.report.Resources.Usage;
import io.varve.bench.report.Resources.Watched;
import io.varve.bench.report.Verdict;
import io.varve.bench.report.Windows;
import io.varve.bench.rig.Rig;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;
import io.varve.bench.workload.QueryMix;
import io.varve.bench.workload.Workload;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One run from history to report: warm-up, the timed part, what follows it, and the checks. */
final class Benchmark {
  /** At each step of the ladder, connections and queues settle for this long before timing. */
  private static final Duration LEAD_IN = Duration.ofSeconds(2);

  private static final Duration SIZES_GAP = Duration.ofMinutes(1);

  /** Room for the replaces that are running at the end, during which events go on. */
  private static final Duration WIND_DOWN = Duration.ofSeconds(15);

  /**
   * The query rates of a run, and how long each lasts.
   *
   * @param secondMix the queries to warm up and time once more after the timed part, if any
   */
  record Schedule(
      Variant variant,
      int rate,
      Duration warmup,
      Duration timed,
      @Nullable Workload secondMix,
      SurgeOptions surges,
      int smallTables,
      List<Integer> ladder,
      boolean everyStep,
      Duration step) {
    Schedule {
      if (rate <= 0 || ladder.stream().anyMatch(higher -> higher <= 0)) {
        throw new IllegalArgumentException("query rates must be above 0");
      } else if (warmup.isNegative() || !step.isPositive()) {
        throw new IllegalArgumentException("--warmup must be 0 or more, and --step above 0");
      } else if (smallTables < 0) {
        throw new IllegalArgumentException("--small-tables must be 0 or more");
      }
    }

    /** Roughly how many queries the run asks. */
    long queries() {
      long climbed = ladder.stream().mapToLong(Integer::longValue).sum();
      return rate * steady().toSeconds()
          + surges.queryCapacity * surges.length(variant).toSeconds() / 2
          + climbed * step.plus(LEAD_IN).toSeconds();
    }

    Duration longest() {
      return steady()
          .plus(surges.length(variant))
          .plus(step.plus(LEAD_IN).multipliedBy(ladder.size()))
          .plus(WIND_DOWN);
    }

    private Duration steady() {
      return warmup.plus(timed).multipliedBy(secondMix == null ? 1 : 2);
    }
  }

  private final Rig rig;
  private final List<Events> tables;
  private final Schedule schedule;
  private final PrintWriter out;
  private final Resources resources = new Resources(this::processes);
  private final MergeCpu mergeCpu = new MergeCpu();
  private final Observations seen = new Observations();
  private List<Load> loads = List.of();
  private @Nullable Retries retries;

  Benchmark(Rig rig, List<Events> tables, Schedule schedule, PrintWriter out) {
    this.rig = rig;
    this.tables = tables;
    this.schedule = schedule;
    this.out = out;
  }

  /** All that the workers have used but their merging threads, so collections and the JIT too. */
  double workerCpuSeconds() {
    List<URI> workers = rig.cluster().isPresent() ? rig.addresses("worker") : List.of();
    return resources.cpuSeconds("worker") - mergeCpu.seconds(workers);
  }

  /** Runs each table by its plan. */
  Report run(List<Load.Plan> plans, Map<String, Object> settings, Duration window) {
    String table = tables.getFirst().workload().table();
    try (DiskWatch disk = new DiskWatch(rig);
        var small = new SmallTables(plans.getFirst().target(), table, schedule.smallTables())) {
      loadHistory(plans, disk);
      List<Checker> checkers = drive(plans, small);
      small.finish(loads.getFirst());
      seen.smallPushes = small.waits();
      seen.disk = disk.finish(storage());
      if (window.isPositive()) {
        Windows.print(loads, checkers, window, out);
      }
      // A unique table has no pending segments for a replace to upgrade.
      int tasks =
          retries != null ? 0 : plans.stream().mapToInt(Load.Plan::tasks).min().orElseThrow();
      return new Reporter(loads, checkers, seen).report(settings, tasks);
    } finally {
      Optional.ofNullable(retries).ifPresent(Retries::close);
      loads.forEach(Load::close);
    }
  }

  private void loadHistory(List<Load.Plan> plans, DiskWatch disk) {
    long start = System.nanoTime();
    plans.forEach(plan -> plan.target().loadHistory());
    long rows =
        tables.stream()
            .mapToLong(events -> events.layout().historyRows() + events.layout().repeatedRows())
            .sum();
    seen.history = new Report.History(rows, (System.nanoTime() - start) / 1e9);
    out.printf(
        "loaded %d rows of history in %.1f s; %s%n", rows, seen.history.seconds(), disk.now());
    if (schedule.variant() == Variant.COLD
        || (schedule.variant() == Variant.THIN
            && !tables.getFirst().workload().projections().isEmpty())) {
      RolledUpDays.await(rig.cluster().orElseThrow(), tables.getFirst());
      out.printf("its days were rolled up after %.1f s%n", (System.nanoTime() - start) / 1e9);
    }
  }

  private List<Checker> drive(List<Load.Plan> plans, SmallTables small) {
    // A node's first answer loads classes, which must not fall into the timed part.
    var _ = NodeCounts.sample(rig);
    int peakEvents =
        tables.stream().mapToInt(events -> events.layout().peakEventsPerSecond()).sum();
    try (var _ =
        new HeapReserve(schedule.queries(), plans.getFirst().senders() == 0 ? peakEvents : 0)) {
      loads = Load.start(tables, plans);
      if (schedule.variant().outgrowsStores()) {
        loads.forEach(Load::probeOnlyRecentHours);
      }
      if (rig.cluster().isEmpty()
          && plans.getFirst().target().routers().size() > 1
          && plans.getFirst().target() instanceof VarveTarget) {
        loads.forEach(Load::watchRouters);
      }
      small.start(loads.getFirst());
      setRate(schedule.rate());
      if (schedule.variant() == Variant.RETRIES) {
        Load.Plan plan = plans.getFirst();
        Duration replayAfter = schedule.warmup().plus(schedule.timed().dividedBy(3));
        retries =
            new Retries(
                loads.getFirst(), Objects.requireNonNull(plan.broker()), plan.seed(), replayAfter);
      }
      progress("warm-up", runFor(schedule.warmup()));
      runTimed();
      changeMix();
      surge();
      climb();
      if (retries != null) {
        out.println(retries.finish());
      }
    }
    long ended = System.nanoTime();
    AtomicLong answered = new AtomicLong();
    small.stop();
    loads.forEach(Load::stopTurns);
    List<Checker> checkers =
        loads.stream()
            .map(load ->
                load.finish(() -> {
                  if (answered.compareAndSet(0, System.nanoTime())) {
                    out.printf(
                        "the load has ended after %.1f s more; checking its last answers%n",
                        (answered.get() - ended) / 1e9);
                  }
                }))
            .toList();
    out.printf(
        "checked in %.1f s: %d wrong%n",
        (System.nanoTime() - answered.get()) / 1e9,
        loads.stream().mapToInt(load -> load.ledger().findings().wrong().size()).sum());
    for (Load load : loads) {
      if (!load.rounds().isEmpty()) {
        out.println(
            load.rounds().stream()
                .map(round -> "%.0f-%.0f".formatted(round.start() / 1e9, round.end() / 1e9))
                .collect(Collectors.joining(" ", "earlier rounds of checks, in s: ", "")));
      }
    }
    return checkers;
  }

  private void runTimed() {
    try (Crew crew = new Crew()) {
      crew.start("sizes", () -> watchSizes(crew));
      if (schedule.variant() == Variant.FAULTS) {
        new Faults(rig.cluster().orElseThrow(), clock(), seen.faults).start(crew, schedule.timed());
      } else if (schedule.variant() == Variant.BURST) {
        crew.start("bursts", surges()::followBursts);
      } else if (schedule.variant() == Variant.CATCH_UP) {
        crew.start("outage", () -> stopWriters(crew));
      }
      Observations.Stretch timed = measure(schedule.rate(), schedule.timed());
      seen.stretches.add(timed);
      crew.finish();
      noteSizes();
      drain();
      progress("timed", timed.span());
    }
  }

  private void stopWriters(Crew crew) {
    if (crew.rest(schedule.surges().calm())) {
      // Notes the CPU time of the processes that are about to end.
      var _ = resources.sample();
      Duration length = schedule.surges().surge(schedule.variant());
      seen.outage = WriterOutage.make(rig.cluster().orElseThrow(), clock(), length);
    }
  }

  /** The ladder, if there is one, climbs with the first mix again. */
  private void changeMix() {
    Workload second = schedule.secondMix();
    if (second == null) {
      return;
    }
    Layout layout = tables.getFirst().layout();
    loads.forEach(load -> load.queries().setMix(new QueryMix(second, layout)));
    setRate(schedule.rate());
    progress("second warm-up", runFor(schedule.warmup()));
    Observations.Stretch timed = measure(schedule.rate(), schedule.timed());
    seen.secondMix = timed;
    drain();
    progress("second mix", timed.span());
    loads.forEach(
        load -> load.queries().setMix(new QueryMix(tables.getFirst().workload(), layout)));
  }

  private void surge() {
    if (schedule.surges().length(schedule.variant()).isZero()) {
      return;
    }
    setRate(schedule.rate());
    switch (schedule.variant()) {
      case OVERLOAD -> surges().overload();
      case NEIGHBOURS -> surges().neighbours();
      case RESTARTS -> surges().restartNodes(rig.cluster().orElseThrow());
      case COLD -> surges().readOldWeeks();
      case MONTH -> surges().restartStores(rig.cluster().orElseThrow());
      default -> surges().failStorage(rig.s3().orElseThrow());
    }
    drain();
    seen.surges.forEach(surge -> progress(surge.name(), surge.span()));
  }

  private Surges surges() {
    return new Surges(loads, schedule.rate(), schedule.surges(), seen.surges);
  }

  private void climb() {
    for (int rate : schedule.ladder()) {
      setRate(rate);
      runFor(LEAD_IN);
      Observations.Stretch step = measure(rate, schedule.step());
      seen.stretches.add(step);
      drain();
      double p99 = progress(rate + " queries/s", step.span()).p99();
      if (p99 >= Verdict.CAPACITY_P99_MILLIS && !schedule.everyStep()) {
        return;
      }
    }
  }

  /** Shards share the queries. A neighbour's table gets none until it floods. */
  private void setRate(int perSecond) {
    List<Load> asked = schedule.variant() == Variant.NEIGHBOURS ? loads.subList(0, 1) : loads;
    asked.forEach(load -> load.queries().setRate((double) perSecond / asked.size()));
  }

  private void drain() {
    setRate(0);
    loads.forEach(load -> load.queries().drain());
  }

  private Span runFor(Duration duration) {
    Span span = loads.getFirst().runFor(duration);
    loads.forEach(Load::check);
    return span;
  }

  private RunClock clock() {
    return loads.getFirst().clock();
  }

  private Observations.Stretch measure(int rate, Duration duration) {
    NodeCounts countsBefore = NodeCounts.sample(rig);
    Map<String, Usage> before = resources.sample();
    Span span = runFor(duration);
    Map<String, Usage> used = Resources.between(before, resources.sample());
    NodeCounts counts = NodeCounts.sample(rig).since(countsBefore);
    return new Observations.Stretch(rate, span, used, counts);
  }

  private Latency progress(String phase, Span span) {
    List<Receipt> due =
        loads.stream()
            .flatMap(load -> load.ledger().receipts().stream())
            .filter(receipt -> span.contains(receipt.due()))
            .toList();
    Latency latency = Latency.of(due.stream());
    out.printf(
        "%s: p50 %.2f ms, p99 %.2f ms; of %d queries %d refused, %d failed%n",
        phase,
        latency.p50(),
        latency.p99(),
        due.size(),
        due.stream().filter(Receipt::refused).count(),
        due.stream().filter(receipt -> receipt.failed() && !receipt.refused()).count());
    return latency;
  }

  private void watchSizes(Crew crew) {
    while (crew.rest(SIZES_GAP)) {
      noteSizes();
    }
  }

  private void noteSizes() {
    long memory = Resources.ofCluster(resources.sample()).memoryMiB();
    seen.sizes.add(new Observations.Sizes(clock().now(), memory, storage()));
  }

  private Report.Storage storage() {
    List<JsonNode> segments =
        loads.stream()
            .flatMap(
                load -> load.target().segments(load.ledger().events().span(clock().now())).stream())
            .toList();
    long rows = segments.stream().mapToLong(segment -> segment.path("rows").asLong(0)).sum();
    long bytes = segments.stream().mapToLong(segment -> segment.path("bytes").asLong(0)).sum();
    return new Report.Storage(
        segments.size(), rows, (double) bytes / Math.max(1, rows), rig.objectBytes() >> 20);
  }

  private List<Watched> processes() {
    List<Watched> all = new ArrayList<>();
    all.add(new Watched("bench", ProcessHandle.current().pid()));
    rig.kafka().ifPresent(kafka -> all.add(new Watched("kafka", kafka.pid())));
    rig.cluster().stream()
        .flatMap(cluster -> cluster.nodes().stream())
        .forEach(node -> all.add(new Watched(node.role(), node.pid())));
    return all;
  }
}
