package io.varve.bench;

import static java.util.Objects.requireNonNullElse;

import io.varve.base.Mappers;
import io.varve.bench.load.DruidTarget;
import io.varve.bench.load.Load;
import io.varve.bench.load.Protocol;
import io.varve.bench.load.ReplaceSchedule;
import io.varve.bench.load.Sender;
import io.varve.bench.load.Target;
import io.varve.bench.load.VarveTarget;
import io.varve.bench.meta.MetadataCommand;
import io.varve.bench.meta.YearsCommand;
import io.varve.bench.month.RepeatedHour;
import io.varve.bench.report.Report;
import io.varve.bench.report.ReportText;
import io.varve.bench.rig.DiskRoom;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Rig;
import io.varve.bench.rig.S3Server;
import io.varve.bench.rig.StorageLatency;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.workload.Bursts;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;
import io.varve.bench.workload.Mixes;
import io.varve.bench.workload.Workload;
import io.varve.bench.workload.Workloads;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bin/varve bench}. Its options stay as they are, so that any two versions compare. */
@Command(
    name = "bench",
    subcommands = {
      DuckDbCommand.class,
      MetadataCommand.class,
      YearsCommand.class,
      IdleCommand.class,
      HourCommand.class,
      AttributionCommand.class,
      StandbyCommand.class
    },
    sortOptions = false,
    description = {
      "Runs a workload on a cluster of its own, checks every answer, and reports.",
      "Exits 0 if no answer was wrong, 1 if one was, and 2 if the run could not be made."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the spec.
final class BenchCommand implements Callable<Integer> {

  /** The ladder that {@code --ladder} climbs when it is given no rates. */
  static final String LADDER = "3000,6000,10000,15000,20000,30000,45000,60000,75000,90000";

  static final String PORT_HELP =
      "Kafka takes this port and the next, and the cluster those from 10 above. Default: free ones.";

  @Spec CommandSpec spec;

  @Option(names = "--variant", description = "One of ${COMPLETION-CANDIDATES}.")
  Variant variant = Variant.STANDARD;

  @Option(names = "--protocol", description = "For dashboard queries: ${COMPLETION-CANDIDATES}.")
  Protocol protocol = Protocol.HTTP;

  @Mixin DataOptions data = new DataOptions();

  @Option(names = "--events", description = "Events a second. Default: 300000, or the variant's.")
  @Nullable Integer eventRate;

  @Option(names = "--queries", description = "Queries a second. Default: 1500; wide 2000.")
  @Nullable Integer queryRate;

  @Option(names = "--warmup", description = "Seconds of load before timing. Default: 60; bare 180.")
  @Nullable Integer warmupSeconds;

  @Option(names = "--duration", description = "Seconds timed. Default: 300, or the variant's.")
  @Nullable Integer timedSeconds;

  @Option(
      names = "--ladder",
      split = ",",
      arity = "0..1",
      fallbackValue = LADDER,
      description = "Then try these query rates until p99 passes 100 ms. Alone: " + LADDER + ".")
  List<Integer> ladder = List.of();

  @Option(names = "--every-step", description = "Try all of the ladder, whatever the p99.")
  boolean everyStep;

  @Option(names = "--step", description = "Seconds timed at each rate of the ladder.")
  int stepSeconds = 30;

  @Option(names = "--replace-every", description = "Seconds. Default: 30; burst 15; soak 600.")
  @Nullable Integer replaceSeconds;

  @Option(names = "--dense-rows", description = "Extra rows in the dense variant's hour.")
  int denseRows = 200_000_000;

  @Option(
      names = "--filled",
      description = "Minutes for which events have arrived before the run, loaded as history.")
  @Nullable Integer filledMinutes;

  @Option(
      names = "--change-mix",
      negatable = true,
      description = "Then warm up and time other queries on clicks. Default: for bare.")
  @Nullable Boolean changeMix;

  @Mixin SurgeOptions surges = new SurgeOptions();

  @Option(names = "--push", description = "Push the events over HTTP, in any variant.")
  boolean push;

  @Option(
      names = "--partitions",
      description = "Kafka partitions, and the most tasks. Each table of fleet has as many.")
  int partitions = 48;

  @Option(
      names = "--small-tables",
      description = "More tables, which each get a push every 3 s. Default: 0; fleet 95.")
  @Nullable Integer smallTables;

  @Option(names = "--producers", description = "Producers that push. Default: 96; spread 50.")
  @Nullable Integer producers;

  @Option(names = "--meta", description = "Metadata replicas. Default: 3; fleet 5.")
  @Nullable Integer meta;

  @Option(names = "--writers", description = "Writer processes. Default: 48; fleet 240.")
  @Nullable Integer writers;

  @Option(
      names = "--stores",
      description =
          "Store processes. Default: 2; full, deep and bare 1; sharded and wide 16; month 4; fleet 45.")
  @Nullable Integer stores;

  @Option(
      names = "--store-dir",
      description = "Where stores keep their files, if --dir lacks the room.")
  @Nullable Path storeDir;

  @Option(
      names = "--saved-hours",
      description =
          "Where month keeps its first hour, for later runs with the same seed, rows and partitions.")
  @Nullable Path savedHours;

  @Option(
      names = "--disk-hours",
      description = "Hours of history that the disks of month's stores hold together.")
  double diskHours = 13;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting for every node.")
  Map<String, String> nodeSettings = new LinkedHashMap<>();

  @Option(
      names = "--routers",
      description = "Router processes. Default: 1; faults 2; wide 4; fleet 6.")
  @Nullable Integer routers;

  @Option(names = "--workers", description = "Worker processes. Default: 1; fleet 4.")
  @Nullable Integer workers;

  @Option(names = "--port", description = PORT_HELP)
  @Nullable Integer port;

  @Option(
      names = "--url",
      split = ",",
      description = "Use the routers at these URLs, and start no cluster.")
  List<URI> urls = List.of();

  @Option(
      names = "--druid",
      description =
          "The Overlord or Router of a Druid on this machine, to use instead of Varve. --url names its Brokers.")
  @Nullable URI druid;

  @Option(names = "--broker", description = "Use this Kafka broker, HOST:PORT, and start none.")
  @Nullable String broker;

  @Option(names = "--table", description = "The table to create. Default: the workload's name.")
  @Nullable String table;

  @Option(names = "--senders", description = "Leave the events to so many other processes.")
  int senders;

  @Option(
      names = "--sender",
      description =
          "Be the sender with this number, from 0, for the run on the same --broker and --table.")
  @Nullable Integer sender;

  @Option(
      names = "--window",
      description =
          "Also print latency, failures, marks and the delay until visible for each so many seconds.")
  int windowSeconds;

  @Option(names = "--json", description = "Also write the report to this file as JSON.")
  @Nullable Path json;

  @Override
  public Integer call() {
    if (sender != null || senders != 0) {
      if (broker == null || pushes() || senders < 0 || variant.tables() > 1) {
        throw new IllegalArgumentException("senders need --broker and one table, and cannot push");
      } else if (sender != null) {
        Sender.serve(broker, workload(), sender);
        return 0;
      }
    }
    List<Events> tables = tables();
    Benchmark.Schedule schedule = schedule(tables.getFirst());

    PrintWriter out = spec.commandLine().getOut();
    out.println("seed " + data.seed);
    Report report;
    try (Rig rig = new Rig(data.dir, data.keep, port, out)) {
      rig.keepLogs(true);
      report = run(rig, tables, schedule, out);
      rig.keepLogs(!report.counts());
    }
    if (json != null) {
      Mappers.JSON.writerWithDefaultPrettyPrinter().writeValue(json, report);
    }
    out.print(ReportText.of(report));
    out.flush();
    return report.wrong() == 0 ? 0 : 1;
  }

  private Report run(Rig rig, List<Events> tables, Benchmark.Schedule schedule, PrintWriter out) {
    String kafka = pushes() ? null : broker != null ? broker : rig.startKafka();
    if (variant.usesS3()) {
      rig.startS3(StorageLatency.AMAZON);
    }
    if (startsCluster()) {
      if (storeDir != null) {
        rig.placeStores(storeDir, shape().stores());
      }
      rig.startCluster(shape());
    }
    Benchmark benchmark = new Benchmark(rig, tables, schedule, out);
    ReplaceSchedule replaces = variant.replaces(replaceEvery(), warmup());
    List<Load.Plan> plans = new ArrayList<>();
    for (Events events : tables) {
      int nth = plans.size();
      plans.add(
          new Load.Plan(
              target(rig, events),
              kafka,
              pushes() ? 0 : tasks(rig, events.layout().lanes()),
              replaces.delayed(replaces.every().multipliedBy(nth).dividedBy(2L * tables.size())),
              data.seed + nth,
              benchmark::workerCpuSeconds,
              senders));
    }
    return benchmark.run(
        plans, settings(rig, tables.getFirst().layout()), Duration.ofSeconds(windowSeconds));
  }

  private Target target(Rig rig, Events events) {
    if (druid != null) {
      return new DruidTarget(
          events, urls.isEmpty() ? List.of(druid) : urls, druid, rig.dir().resolve("history"));
    } else if (!urls.isEmpty()) {
      return new VarveTarget(events, urls, urls)
          .over(protocol)
          .withoutUndo()
          .unique(variant == Variant.RETRIES);
    }
    return new VarveTarget(events, rig.addresses("router"), rig.addresses("writer"))
        .over(protocol)
        .withoutUndo()
        .unique(variant == Variant.RETRIES)
        .repeatedBy(loadFirst -> {
          S3Server storage = rig.s3().orElseThrow();
          RepeatedHour.fill(
              rig.cluster().orElseThrow(),
              storage,
              events,
              loadFirst,
              savedHours == null
                  ? null
                  : savedHours.resolve(
                      data.seed
                          + "-"
                          + events.layout().rowsPerHour()
                          + "-"
                          + events.layout().lanes()),
              spec.commandLine().getOut());
          storage.limitBandwidth();
        })
        .pacedBy(new DiskRoom(rig.dir(), spec.commandLine().getOut())::await);
  }

  /** Varve runs one task of a stream on each writer, and at most 64. */
  private int tasks(Rig rig, int partitions) {
    if (druid != null) {
      return partitions;
    }
    URI router = (urls.isEmpty() ? rig.addresses("router") : urls).getFirst();
    long running =
        new VarveClient(router)
            .status()
            .path("nodes")
            .valueStream()
            .filter(node ->
                node.path("role").asString().equals("writer") && node.path("alive").asBoolean())
            .count();
    return Math.clamp(running, 1, Math.min(partitions, 64));
  }

  private boolean startsCluster() {
    return urls.isEmpty() && druid == null;
  }

  private LocalCluster.Shape shape() {
    LocalCluster.Shape usual = variant.shape();
    int storeCount = requireNonNullElse(stores, usual.stores());
    Map<String, String> settings = new TreeMap<>(variant.settings(layout(), diskHours, storeCount));
    settings.putAll(nodeSettings);
    return new LocalCluster.Shape(
        requireNonNullElse(meta, usual.meta()),
        requireNonNullElse(writers, usual.writers()),
        storeCount,
        requireNonNullElse(routers, usual.routers()),
        requireNonNullElse(workers, usual.workers()),
        settings);
  }

  private boolean pushes() {
    return push || variant.pushes();
  }

  private boolean changesMix() {
    return requireNonNullElse(
        changeMix, variant == Variant.BARE && data.workload == Workloads.CLICKS);
  }

  private Workload workload() {
    if (List.of(Variant.WIDE, Variant.COLD, Variant.MONTH).contains(variant)
        && data.workload != Workloads.CLICKS) {
      throw new IllegalArgumentException("the " + variant + " variant's queries are on clicks");
    }
    // Druid indexes and prunes by strings alone.
    Workload workload = variant.adapt(data.workload.create(druid == null ? "long" : "string"));
    if (variant == Variant.BARE) {
      workload = workload.declaring(List.of());
    } else if (changesMix()) {
      workload =
          workload.declaring(
              Stream.concat(
                      workload.projections().stream(),
                      Mixes.changed(workload).projections().stream())
                  .toList());
    }
    return table == null ? workload : workload.named(table);
  }

  /** Shards share the load equally. A neighbour's table comes on top, at a quarter of the size. */
  private List<Events> tables() {
    Workload workload = workload();
    Layout whole = layout();
    List<Events> tables = new ArrayList<>();
    for (int nth = 0; nth < variant.tables(); nth++) {
      int parts = variant != Variant.NEIGHBOURS ? variant.tables() : nth == 0 ? 1 : 4;
      tables.add(
          new Events(
              nth == 0 ? workload : workload.named(workload.table() + (nth + 1)),
              whole.dividedBy(parts),
              data.seed + nth));
    }
    return tables;
  }

  private Layout layout() {
    int allPartitions = variant == Variant.FLEET ? partitions * variant.tables() : partitions;
    return data.layout(
        variant,
        variant == Variant.DENSE ? denseRows : 0,
        requireNonNullElse(eventRate, variant.eventsPerSecond()),
        pushes() ? requireNonNullElse(producers, variant.producers()) : allPartitions,
        variant == Variant.SOAK ? 2 : pushes() ? 10 : 20,
        requireNonNullElse(filledMinutes, variant.filledMinutes()),
        variant == Variant.BURST ? surges.bursts(warmup(), timed()) : Bursts.NONE);
  }

  private Benchmark.Schedule schedule(Events events) {
    Layout layout = events.layout();
    boolean floods =
        (variant == Variant.OVERLOAD
                && !surges.excesses.equals(List.of(SurgeOptions.Excess.QUERIES)))
            || (variant == Variant.NEIGHBOURS
                && surges.neighbours.contains(SurgeOptions.Neighbour.TABLE));
    int small = requireNonNullElse(smallTables, variant.smallTables());
    if (List.of(
                Variant.FAULTS,
                Variant.S3,
                Variant.CATCH_UP,
                Variant.COLD,
                Variant.MONTH,
                Variant.THIN,
                Variant.RESTARTS)
            .contains(variant)
        && !startsCluster()) {
      throw new IllegalArgumentException("the " + variant + " variant needs a cluster of its own");
    } else if (variant == Variant.CATCH_UP
        && (pushes() || surges.calm().plus(surges.surge(variant)).compareTo(timed()) >= 0)) {
      throw new IllegalArgumentException(
          "catch-up needs Kafka, and a --duration above --calm and --surge together");
    } else if (layout.repeats() && layout.rowsPerHour() < RepeatedHour.LEAST_ROWS) {
      throw new IllegalArgumentException(
          "month needs --history-rows of " + RepeatedHour.LEAST_ROWS + " or more");
    } else if (!(diskHours > 0)) {
      throw new IllegalArgumentException("--disk-hours must be above 0");
    } else if ((pushes() || floods || small > 0) && druid != null) {
      throw new IllegalArgumentException("Druid takes no pushed batches");
    } else if ((layout.filledMinutes() > 0 || variant.tables() > 1) && druid != null) {
      throw new IllegalArgumentException("filled minutes and several tables are not for Druid");
    } else if (variant == Variant.RETRIES
        && (pushes() || druid != null || !events.workload().clustered())) {
      throw new IllegalArgumentException("retries needs Varve, Kafka and a table with a key");
    } else if (floods) {
      Surges.requireRoomForFiller(events.workload());
    }
    var schedule =
        new Benchmark.Schedule(
            variant,
            requireNonNullElse(queryRate, variant.queriesPerSecond()),
            warmup(),
            timed(),
            changesMix() ? Mixes.changed(events.workload()) : null,
            surges,
            small,
            ladder,
            everyStep,
            Duration.ofSeconds(stepSeconds));
    if (!layout.fits(schedule.longest())) {
      throw new IllegalArgumentException(
          "a run holds under 2^31 rows: lower --events or --duration");
    }
    // Refused before anything is started.
    var _ = replaceEvery();
    return schedule;
  }

  private Duration warmup() {
    return Duration.ofSeconds(requireNonNullElse(warmupSeconds, variant.warmupSeconds()));
  }

  private Duration timed() {
    return seconds(timedSeconds, variant.timedSeconds());
  }

  private Duration replaceEvery() {
    return seconds(replaceSeconds, variant.replaceSeconds());
  }

  private static Duration seconds(@Nullable Integer given, int usual) {
    int seconds = requireNonNullElse(given, usual);
    if (seconds <= 0) {
      throw new IllegalArgumentException("--duration and --replace-every must be above 0");
    }
    return Duration.ofSeconds(seconds);
  }

  private Map<String, Object> settings(Rig rig, Layout layout) {
    Map<String, Object> settings = new LinkedHashMap<>();

    settings.put("run", (data.workload + " " + variant).toLowerCase(Locale.ROOT));
    settings.put("seed", data.seed);
    settings.put("profile", rig.cluster().map(LocalCluster::profile).orElse("unknown"));
    settings.put("cores", Runtime.getRuntime().availableProcessors());
    settings.put("cluster", startsCluster() ? shape() : druid == null ? urls : "Druid at " + druid);
    settings.put("data", layout);
    settings.put("warmupSeconds", warmup().toSeconds());
    settings.put("replaceEverySeconds", replaceEvery().toSeconds());
    return settings;
  }
}
