package io.varve.bench;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.Rig;
import io.varve.bench.rig.SeaweedServer;
import io.varve.bench.standby.Drill;
import io.varve.bench.workload.Bursts;
import io.varve.bench.workload.Events;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bin/varve bench standby}. */
@Command(
    name = "standby",
    description = {
      "Follows the standard load between two SeaweedFS servers, kills the original during replaces, and promotes the standby.",
      "Exits 1 if the totals at the end are wrong, and 2 if the run could not be made."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the spec.
final class StandbyCommand implements Callable<Integer> {
  private static final int KAFKA_PORTS = 10;
  private static final int LAG_GOAL_SECONDS = 30;
  private static final int PROMOTION_GOAL_SECONDS = 60;

  @Spec CommandSpec spec;

  @Mixin DataOptions data = new DataOptions();

  @Option(names = "--events", description = "Events a second.")
  int eventRate = 300_000;

  @Option(names = "--queries", description = "Queries a second, except during a failover.")
  int queryRate = 1_500;

  @Option(names = "--writers", description = "Writer processes, and Kafka partitions.")
  int writers = 48;

  @Option(names = "--meta", description = "Metadata replicas.")
  int meta = 3;

  @Option(names = "--stores", description = "Store processes.")
  int stores = 2;

  @Option(names = "--replace-every", description = "Seconds.")
  int replaceSeconds = 30;

  @Option(names = "--duration", description = "Seconds for which each standby's lag is watched.")
  int steadySeconds = 60;

  @Option(names = "--every", description = "The follower's --every.")
  int everySeconds = 5;

  @Option(names = "--kills", description = "How often to fail over.")
  int kills = 3;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(names = "--port", description = BenchCommand.PORT_HELP)
  @Nullable Integer port;

  @Override
  public Integer call() {
    if (!SeaweedServer.isInstalled()) {
      throw new IllegalArgumentException("this needs SeaweedFS's weed on the PATH");
    } else if (kills < 1 || replaceSeconds < 1 || everySeconds < 1 || steadySeconds < 0) {
      throw new IllegalArgumentException("--kills and the times must be above 0");
    }
    var shape = new LocalCluster.Shape(meta, writers, stores, 1, 1, settings);
    var events =
        new Events(
            data.workload.create("long"),
            data.layout(Variant.STANDARD, 0, eventRate, writers, 20, 0, Bursts.NONE),
            data.seed);
    var plan =
        new Drill.Plan(
            events,
            shape,
            queryRate,
            Duration.ofSeconds(replaceSeconds),
            Duration.ofSeconds(steadySeconds),
            everySeconds,
            kills,
            data.seed);
    PrintWriter out = spec.commandLine().getOut();
    out.println("seed " + data.seed);
    try (Rig rig = new Rig(data.dir, data.keep, port, out)) {
      rig.keepLogs(true);
      String broker = rig.startKafka();
      int first = port == null ? Processes.freePorts(Drill.ports(shape)) : port + KAFKA_PORTS;
      try (Drill drill = new Drill(rig.dir(), first, plan, out)) {
        Drill.Result result = drill.run(broker);
        rig.keepLogs(!result.wrong().isEmpty());
        report(result, out);
        return result.wrong().isEmpty() ? 0 : 1;
      }
    }
  }

  private static void report(Drill.Result result, PrintWriter out) {
    result.wrong().forEach(why -> out.println("WRONG " + why));
    double lag = worst(result, each -> Math.max(each.worstLag(), each.lost()));
    double answering = worst(result, Drill.Failover::answering);
    out.printf(
        "totals %s after %d failovers and %d backfills; worst lag %.1f s (%s %d); answering after %.1f s at worst (%s %d)%n",
        result.wrong().isEmpty() ? "exact" : "WRONG",
        result.failovers().size(),
        result.backfills(),
        lag,
        lag <= LAG_GOAL_SECONDS ? "within" : "OVER",
        LAG_GOAL_SECONDS,
        answering,
        answering <= PROMOTION_GOAL_SECONDS ? "within" : "OVER",
        PROMOTION_GOAL_SECONDS);
    out.flush();
  }

  private static double worst(Drill.Result result, ToDoubleFunction<Drill.Failover> figure) {
    return result.failovers().stream().mapToDouble(figure).max().orElseThrow();
  }
}
