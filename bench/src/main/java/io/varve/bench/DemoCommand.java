package io.varve.bench;

import io.varve.base.Interval;
import io.varve.bench.check.Backfill;
import io.varve.bench.check.Ledger;
import io.varve.bench.load.Endpoints;
import io.varve.bench.load.Load;
import io.varve.bench.load.Target.Rewritten;
import io.varve.bench.load.Turn;
import io.varve.bench.load.VarveTarget;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.Rig;
import io.varve.bench.workload.Bursts;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Grain;
import io.varve.bench.workload.Layout;
import io.varve.bench.workload.Workloads;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** {@code bin/varve demo}: the main job, small enough for two cores and told as it happens. */
@Command(
    name = "demo",
    subcommands = DemoKafkaCommand.class,
    description =
        "Streams clicks through Kafka into a cluster, replaces the hour being written, and shows"
            + " that spend stays exact.")
@SuppressWarnings("NullAway.Init") // picocli sets the spec.
final class DemoCommand implements Callable<Integer> {
  private static final int PARTITIONS = 4;
  private static final int QUERIES_PER_SECOND = 10;
  private static final int MAX_EXTRA_SECONDS = 90;
  private static final Duration REPLACE_EVERY = Duration.ofSeconds(4);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @Spec CommandSpec spec;

  @Option(names = "--duration", description = "Seconds to run for, or until the first backfill.")
  int seconds = 30;

  @Option(names = "--events", description = "Clicks a second.")
  int eventRate = 2_000;

  @Option(names = "--port", description = BenchCommand.PORT_HELP)
  @Nullable Integer port;

  @Option(
      names = "--seed",
      showDefaultValue = Visibility.NEVER,
      description = "Seeds events, queries and replaces. Default: a fresh one.")
  long seed = ThreadLocalRandom.current().nextLong(1L << 48);

  private int turnsTold;
  private int differences;
  private boolean backfillShown;

  @Override
  public Integer call() {

    out()
        .println(
            "Starting Kafka, and a cluster of 3 metadata replicas, 2 writers, 2 stores, a router and a worker.");
    try (Rig rig = new Rig(null, false, port, out())) {
      rig.keepLogs(true);
      String broker = rig.startKafka();
      rig.startCluster(LocalCluster.Shape.DEFAULT);
      out().println("Watch it in a browser: " + rig.addresses("router").getFirst());
      long now = Instant.now().toEpochMilli();
      long hour = Grain.HOUR.floor(now);
      var layout =
          new Layout(
              hour,
              24,
              2_000,
              0,
              eventRate,
              PARTITIONS,
              5,
              0,
              Bursts.NONE,
              false,
              Duration.ofMillis(now - hour));
      var events = new Events(Workloads.CLICKS.create(), layout, seed);
      var target = new VarveTarget(events, rig.addresses("router"), rig.addresses("writer"));
      target.loadHistory();
      var plan = new Load.Plan(target, broker, PARTITIONS, REPLACE_EVERY, true, seed, () -> 0);
      try (Load load = Load.start(events, plan)) {
        boolean right = narrate(load, new Endpoints(target.routers(), 0, PATIENCE));
        rig.keepLogs(!right);
        return right ? 0 : 1;
      }
    }
  }

  private boolean narrate(Load load, Endpoints router) {
    out()
        .printf(
            "%nStreaming %,d clicks a second. Each line is one query of the current hour.%n",
            eventRate);
    out()
        .println(
            "Spend is that of the clicks acknowledged so far; the second sum is the sender's own.\n");
    out().printf("%5s %10s %18s %18s%n", "time", "clicks", "spend in Varve", "spend sent");
    Ledger ledger = load.ledger();
    int history = ledger.events().layout().historyRows();
    Processes.await("the first commit", PATIENCE, () -> ledger.committed().latest() > history);
    load.queries().setRate(QUERIES_PER_SECOND);
    // A small machine is slow at first, and the backfill is what there is to see.
    for (int second = 0; second < seconds + (backfillShown ? 0 : MAX_EXTRA_SECONDS); second++) {
      load.runFor(Duration.ofSeconds(1));
      List<Turn> turns = load.turns();
      turns.subList(turnsTold, turns.size()).forEach(this::tell);
      turnsTold = turns.size();
      compareSpend(load, router);
    }
    load.finish();
    ledger.findings().examples().forEach(example -> out().println("WRONG " + example));
    int wrong = differences + ledger.findings().wrong().size();
    out()
        .printf(
            "%nChecked %,d dashboard answers, %,d probe answers and the totals of every hour: %s.%n",
            ledger.answers().stream().filter(answer -> !answer.receipt().failed()).count(),
            ledger.probeReceipts().stream().filter(receipt -> !receipt.failed()).count(),
            wrong == 0 ? "all right" : wrong + " wrong");
    return wrong == 0;
  }

  private void compareSpend(Load load, Endpoints router) {
    Ledger ledger = load.ledger();
    long start = Grain.HOUR.floor(ledger.events().layout().clock(load.clock().now()));
    Interval hour = new Interval(start, start + Layout.HOUR);
    int limit = ledger.committed().latest();
    // Ids rise in the order of sending, so a limit on them gives a sum that is known exactly.
    String sql =
        """
        SELECT COUNT(*) AS clicks, MAX(gen) AS gen, SUM(spend_micros) FILTER (WHERE event_id <= %d) AS spend
        FROM clicks WHERE __time >= MILLIS_TO_TIMESTAMP(%d) AND __time < MILLIS_TO_TIMESTAMP(%d)
        """
            .formatted(limit, hour.start(), hour.end());
    JsonNode answer = router.call(client -> client.sql(sql, Map.of())).json().path(0);
    long spend = answer.path("spend").asLong(0);
    long expected = spendSent(ledger, hour, limit, answer.path("gen").asInt(0));
    differences += spend == expected ? 0 : 1;
    out()
        .printf(
            Locale.ROOT,
            "%3d s %,10d %,18.6f %,18.6f  %s%n",
            Duration.ofNanos(load.clock().now()).toSeconds(),
            answer.path("clicks").asLong(),
            spend / 1e6,
            expected / 1e6,
            spend == expected ? "exact" : "DIFFERENT");
  }

  /** The spend of the hour's events below {@code limit}, less the fraud that a backfill voided. */
  private static long spendSent(Ledger ledger, Interval hour, int limit, int generation) {
    Events events = ledger.events();
    int[] voidedBelow =
        generation == 0 ? new int[PARTITIONS] : awaitBackfill(ledger, generation).surelyBelow();
    IntUnaryOperator fraud = events.codes(events.workload().columns().flag());
    return IntStream.range(events.layout().historyRows(), limit)
        .filter(index -> hour.contains(events.time(index)))
        .filter(index -> fraud.applyAsInt(index) == 0 || index >= voidedBelow[events.lane(index)])
        .mapToLong(events::measure)
        .sum();
  }

  /** A query can show a backfill a moment before the poll of its job does. */
  private static Backfill awaitBackfill(Ledger ledger, int generation) {
    Processes.await("a backfill's job", PATIENCE, () -> ledger.backfill(generation).isPresent());
    return ledger.backfill(generation).orElseThrow();
  }

  private void tell(Turn turn) {
    Rewritten result = turn.result();
    String what =
        switch (turn.kind()) {
          case COMPACT_CURRENT -> "compacted the hour being written";
          case BACKFILL -> "backfilled the last hours, setting the spend of fraud to 0";
          case COMPACT_OLD -> "compacted an older hour";
        };
    if (result != null && result.error() != null) {
      out().println("      a replace failed: " + result.error());
    } else if (result != null) {
      backfillShown |= turn.kind() == Turn.Kind.BACKFILL;
      out()
          .printf(
              "      %s: %d in-flight segments upgraded, %d appends carried%n",
              what, result.upgraded(), result.carried());
    }
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
