package io.varve.audit;

import io.varve.audit.History.Trouble;
import io.varve.audit.Script.Kind;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Rig;
import io.varve.bench.rig.StorageLatency;
import io.varve.bench.rig.Switchboard;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Grain;
import io.varve.bench.workload.Layout;
import io.varve.bench.workload.Workloads;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bin/varve chaos}. */
@Command(
    name = "chaos",
    sortOptions = false,
    description = {
      "Runs the bench's load on a cluster of its own through a seeded schedule of faults.",
      "Exits 0 if every promise held, 1 if one broke, and 2 if the run could not be made."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the spec.
final class Chaos implements Callable<Integer> {
  private static final String DECK =
      "KILL,KILL,KILL,PAUSE,PAUSE,PAUSE,WIPE,ROLLBACK,ROLLBACK,PARTITION,PARTITION,PARTITION,"
          + "KAFKA,STORM,STORM,STORM,QUORUM_LOSS,FORGETFUL_MAJORITY,BLACKOUT";
  private static final int HISTORY_HOURS = 48;
  private static final int HISTORY_ROWS = 2_000;
  private static final int PROBES_PER_LANE = 20;

  @Spec CommandSpec spec;

  @Option(
      names = "--seed",
      showDefaultValue = Visibility.NEVER,
      description = "Seeds the faults and the load. Default: a fresh one.")
  long seed = ThreadLocalRandom.current().nextLong(1L << 48);

  @Option(names = "--faults", description = "Play episodes until there were this many faults.")
  int faults = 50;

  @Option(
      names = "--episodes",
      split = ",",
      defaultValue = DECK,
      showDefaultValue = Visibility.NEVER,
      description =
          "The deck to shuffle and deal from. Any of ${COMPLETION-CANDIDATES}. Default: all but the last three.")
  List<Kind> kinds;

  @Option(
      names = "--storage-latency",
      paramLabel = "amazon|MILLIS",
      description = "Use an S3 server with this latency, and not a directory.")
  @Nullable String storageLatency;

  @Option(names = "--workload", description = "One of ${COMPLETION-CANDIDATES}.")
  Workloads workload = Workloads.CLICKS;

  @Option(names = "--events", description = "Events a second through Kafka, and as many pushed.")
  int eventRate = 5_000;

  @Option(names = "--queries", description = "Queries a second on each of the two tables.")
  int queryRate = 100;

  @Option(names = "--replace-every", description = "Seconds between each table's replaces.")
  int replaceSeconds = 3;

  @Option(names = "--lanes", description = "Kafka partitions, and push producers.")
  int lanes = 6;

  @Option(names = "--meta", description = "Metadata replicas, 3 or 5.")
  int meta = 3;

  @Option(names = "--writers", description = "Writer processes.")
  int writers = 3;

  @Option(names = "--stores", description = "Store processes.")
  int stores = 3;

  @Option(names = "--routers", description = "Router processes.")
  int routers = 2;

  @Option(names = "--workers", description = "Worker processes.")
  int workers = 2;

  @Option(
      names = "--port",
      description =
          "Kafka takes this port, and the cluster those from 10 above. Default: free ones.")
  @Nullable Integer port;

  @Option(names = "--dir", description = "Where to make the run's folder. Default: under /var/tmp.")
  @Nullable Path dir;

  @Option(
      names = "--keep",
      description = "Keep the run's data. Logs stay whenever a promise broke.")
  boolean keep;

  @Override
  public Integer call() {
    checkOptions();
    io.varve.bench.Main.setHeapGoal();
    Events streamed = events("streamed", seed);
    Events pushed = events("pushed", seed + 1);
    var plan =
        new ChaosRun.Plan(seed, kinds, faults, queryRate, Duration.ofSeconds(replaceSeconds));
    PrintWriter out = spec.commandLine().getOut();
    out.println("seed " + seed);
    Rig rig = new Rig(dir, keep, port, out);
    var shape = new LocalCluster.Shape(meta, writers, stores, routers, workers, Map.of());
    // The rig closes first, since stopping nodes still talk to each other.
    try (Switchboard links = rig.switchboard(shape);
        rig) {
      rig.keepLogs(true);
      String broker = rig.startKafka();
      if (storageLatency != null
          || kinds.stream().anyMatch(kind -> kind.trouble == Trouble.STORAGE)) {
        rig.startS3(
            storageLatency == null ? StorageLatency.NONE : StorageLatency.parse(storageLatency));
      }
      rig.startCluster(links);
      try (ChaosRun run = new ChaosRun(rig, links, plan)) {
        run.drive(streamed, broker);
        run.drive(pushed, null);
        boolean held = run.run();
        rig.keepLogs(!held);
        return held ? 0 : 1;
      }
    }
  }

  private void checkOptions() {
    if (meta < 3 || writers < 2 || stores < 2 || routers < 2 || workers < 1) {
      throw new IllegalArgumentException(
          "chaos needs at least 3 metadata replicas, 2 writers, 2 stores, 2 routers and 1 worker");
    } else if (faults < 1 || queryRate < 1 || replaceSeconds < 1) {
      throw new IllegalArgumentException("--faults, --queries and --replace-every must be above 0");
    }
  }

  private Events events(String table, long itsSeed) {
    long hour = Grain.HOUR.floor(Instant.now().toEpochMilli());
    var layout =
        new Layout(hour, HISTORY_HOURS, HISTORY_ROWS, 0, eventRate, lanes, PROBES_PER_LANE);
    return new Events(workload.create().named(table), layout, itsSeed);
  }
}
