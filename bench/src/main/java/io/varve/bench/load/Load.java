package io.varve.bench.load;

import io.varve.bench.check.Checker;
import io.varve.bench.check.Ledger;
import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.workload.Dimension;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.QueryMix;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A workload running against a target: events, probes and replaces from the start, and dashboard
 * queries at whatever rate is set. Benchmarks and fault tests both use it the same way:
 *
 * {@snippet :
 * target.loadHistory();
 * try (Load load = Load.start(events, plan)) {
 *   load.queries().setRate(1500);
 *   load.runFor(duration);
 *   load.finish();
 *   assert load.ledger().findings().wrong().isEmpty();
 * }
 * }
 */
public final class Load implements AutoCloseable {
  private static final Duration SAMPLE_GAP = Duration.ofMillis(10);
  private static final Duration CHECK_GAP = Duration.ofMillis(200);
  private static final Duration CLIENT_GAP = Duration.ofMillis(10);

  /** How long the final totals wait for the last events, if no more are being committed. */
  private static final Duration STALL_LIMIT = Duration.ofSeconds(60);

  /**
   * How to drive a target.
   *
   * @param broker the Kafka broker to send events through, or null to push them over HTTP
   * @param tasks how many tasks read the topic
   * @param senders how many {@link Sender}s produce the events, or 0 for this process to
   */
  public record Plan(
      Target target,
      @Nullable String broker,
      int tasks,
      ReplaceSchedule replaces,
      long seed,
      DoubleSupplier workerCpuSeconds,
      int senders) {
    /** A plan with the usual replaces, whose events all come from this process. */
    public Plan(
        Target target,
        @Nullable String broker,
        int tasks,
        Duration replaceEvery,
        boolean backfillCurrentHour,
        long seed,
        DoubleSupplier workerCpuSeconds) {
      this(
          target,
          broker,
          tasks,
          ReplaceSchedule.every(
              replaceEvery,
              backfillCurrentHour
                  ? ReplaceSchedule.Reach.UP_TO_CURRENT
                  : ReplaceSchedule.Reach.RECENT),
          seed,
          workerCpuSeconds,
          0);
    }
  }

  private final Ledger ledger;
  private final RunClock clock;
  private final Queue<Span> pushWaits = new ConcurrentLinkedQueue<>();
  private final SplittableRandom spare;
  private final Target target;
  private final Feed feed;
  private final EventPump pump;
  private final QueryDriver queries;
  private final Prober prober;
  private final ReplaceDriver replaces;
  private final Checks checks;
  private final List<HealthChecks> health = new ArrayList<>();
  private final Crew crew = new Crew();
  private final Crew sampler = new Crew();

  private Load(Events events, Plan plan, String topic, Supplier<RunClock> start) {
    SplittableRandom seeded = new SplittableRandom(plan.seed());
    SplittableRandom random = seeded.split();
    spare = seeded.split();
    target = plan.target();
    String broker = plan.broker();
    ledger = new Ledger(events);
    Outlet kafka = broker == null ? null : outlet(events, plan, broker, topic);
    clock = start.get();
    feed =
        kafka == null
            ? new PushFeed(ledger, clock, target.appenders(), pushWaits)
            : new KafkaFeed(ledger, clock, kafka, target);
    pump = new EventPump(feed, events.layout().historyRows(), this::due);
    queries = new QueryDriver(ledger, clock, target, random.split());
    prober = new Prober(ledger, clock, target.routers());
    replaces = new ReplaceDriver(ledger, clock, plan, feed, random.split());
    checks = new Checks(ledger, clock);
    sampler.repeat("acknowledged", SAMPLE_GAP, () -> sample(broker == null));
    crew.start("probes", () -> prober.run(crew, random));
    crew.start("replaces", () -> replaces.run(crew));
  }

  /** Starts the clock, on a target that has its history. A Kafka feed gets a fresh topic. */
  public static Load start(Events events, Plan plan) {
    return new Load(events, plan, topic(events, plan), RunClock::new);
  }

  /** Starts a load for each of several tables, on one clock. */
  public static List<Load> start(List<Events> events, List<Plan> plans) {
    List<String> topics =
        IntStream.range(0, plans.size()).mapToObj(i -> topic(events.get(i), plans.get(i))).toList();
    List<Load> loads = new ArrayList<>();
    Supplier<RunClock> shared = () -> loads.isEmpty() ? new RunClock() : loads.getFirst().clock;
    for (int i = 0; i < plans.size(); i++) {
      loads.add(new Load(events.get(i), plans.get(i), topics.get(i), shared));
    }
    return loads;
  }

  private static String topic(Events events, Plan plan) {
    String topic = events.workload().table() + "-" + Long.toHexString(System.nanoTime());
    if (plan.broker() != null) {
      KafkaBroker.createTopic(plan.broker(), topic, events.layout().lanes());
      plan.target().readTopic(plan.broker(), topic, plan.tasks());
    }
    return topic;
  }

  public Target target() {
    return target;
  }

  public Ledger ledger() {
    return ledger;
  }

  public RunClock clock() {
    return clock;
  }

  public QueryDriver queries() {
    return queries;
  }

  /**
   * More dashboards, on threads and connections of their own, which the caller drains and closes.
   */
  public QueryDriver moreQueries() {
    return new QueryDriver(ledger, clock, target, spare.split());
  }

  /** Starts a client that asks one query after another, until the crew stops. */
  public void startClient(Crew its, QueryMix mix) {
    SplittableRandom own = spare.split();
    its.repeat(
        "client",
        CLIENT_GAP,
        () -> prober.ask(mix.draw(own, ledger.events().layout().clock(clock.now()))));
  }

  /**
   * Leaves older hours to the last probes. Otherwise one probe a second reads raw rows of all
   * history, which no cache that is smaller than that would survive.
   */
  public void probeOnlyRecentHours() {
    prober.keepToRecentHours();
  }

  /** From now on a router that fails its health checks is sent nothing, until it passes them. */
  public void watchRouters() {
    for (URI router : target.routers()) {
      HealthChecks its = new HealthChecks(router, clock, this::setInService);
      health.add(its);
      sampler.repeat("health", HealthChecks.GAP, its::check);
    }
  }

  /** Each time that a watched router was out. */
  public List<LostRouter> lostRouters() {
    return health.stream()
        .flatMap(its -> its.outages().stream().map(out -> queries.lossAt(its.router(), out)))
        .toList();
  }

  /** For a run in which answers have commits that are given up. Call it at the start. */
  public void leaveAnswersUnchecked() {
    var _ = checks.finish();
  }

  /** Pushes so many rows of filler a second during the span. */
  public EventFlood flood(long rowsPerSecond, Span span) {
    return new EventFlood(ledger, clock, target, prober, rowsPerSecond, span);
  }

  public List<Turn> turns() {
    return replaces.turns();
  }

  /** When answers were checked while it ran. */
  public List<Span> rounds() {
    return checks.rounds();
  }

  /** Each pushed batch, from its first sending to its acknowledgement. */
  public List<Span> pushWaits() {
    return List.copyOf(pushWaits);
  }

  /** Lets the load run, and fails early if a part of it has. */
  public Span runFor(Duration duration) {
    Span span = new Span(clock.now(), clock.now() + duration.toNanos());
    while (clock.now() < span.end()) {
      if (!clock.sleepUntil(Math.min(span.end(), clock.now() + CHECK_GAP.toNanos()))) {
        throw new IllegalStateException("interrupted");
      }
      check();
    }
    return span;
  }

  /** Throws if a part of the load has failed. */
  public void check() {
    crew.check();
    pump.check();
    checks.check();
  }

  /** Starts no more replaces or probes, and does not wait for those that are running. */
  public void stopTurns() {
    crew.stop();
  }

  /**
   * Stops the load, waits for running replaces and for the last events to be committed, and checks
   * the last answers and the final totals. What is wrong is in the ledger's findings afterwards.
   */
  public Checker finish() {
    return finish(() -> {});
  }

  /** As {@link #finish()}, and says when the last answer is in and only the checks are left. */
  public Checker finish(Runnable onLastAnswer) {
    Checker checker = finishWithTotals(onLastAnswer);
    checker.checkAnswers();
    return checker;
  }

  /** Checks only the final totals, after {@link #leaveAnswersUnchecked}. */
  public void finishWithTotals() {
    var _ = finishWithTotals(() -> {});
  }

  private Checker finishWithTotals(Runnable onLastAnswer) {
    queries.drain();
    checks.hurry();
    crew.finish();
    pump.finish(ledger::sent);
    IntStream.range(0, ledger.events().layout().lanes())
        .forEach(lane -> ledger.acknowledge(lane, ledger.sent(), clock.now()));

    awaitCommitted();
    for (int key = 0; key < Dimension.PROBE_KEYS; key++) {
      prober.probe(key, ledger.events().span(clock.now()));
    }
    Prober.Asked totals = prober.totals();
    sampler.finish();
    onLastAnswer.run();
    Checker checker = checks.finish();
    checker.checkTotals(totals.receipt(), totals.body());
    return checker;
  }

  @Override
  public void close() {
    crew.close();
    sampler.close();
    checks.close();
    pump.close();
    queries.close();
    feed.close();
    try {
      target.stopReading();
    } catch (UncheckedIOException e) {
      // A target that cannot be reached has the run's own failure to show for it.
    }
  }

  private Outlet outlet(Events events, Plan plan, String broker, String topic) {
    LaneShare.Sink acknowledged = (lane, index) -> ledger.acknowledge(lane, index + 1, clock.now());
    return plan.senders() == 0
        ? new KafkaOutlet(events, broker, topic, new LaneShare(0, 1), acknowledged)
        : new Senders(
            broker,
            events.workload().table(),
            new Sender.Order(topic, events.layout(), plan.seed(), plan.senders()),
            acknowledged);
  }

  private void setInService(URI router, boolean inService) {
    queries.setInService(router, inService);
    prober.setInService(router, inService);
    target.setInService(router, inService);
  }

  private int due() {
    int limit = ledger.events().layout().dueBy(clock.now());
    ledger.sending(limit);
    return limit;
  }

  private void sample(boolean acknowledgedIsCommitted) {
    ledger.sampleAcknowledged(clock::now);
    long now = clock.now();
    if (acknowledgedIsCommitted) {
      ledger.committed().advance(now, ledger.acknowledged().latest());
    }
  }

  private void awaitCommitted() {
    long most = -1;
    long deadline = clock.now() + STALL_LIMIT.toNanos();
    while (most < ledger.sent() && clock.now() < deadline && clock.sleep(CHECK_GAP)) {
      long rows =
          prober.committedRows() - ledger.filler().rows() - ledger.events().layout().repeatedRows();
      if (rows > most) {
        most = rows;
        deadline = clock.now() + STALL_LIMIT.toNanos();
      }
    }
    if (most >= ledger.sent()) {
      ledger.committed().advance(clock.now(), ledger.sent());
    }
  }
}
