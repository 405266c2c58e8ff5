package io.varve.writer;

import static io.varve.writer.WriterRig.HOUR;
import static io.varve.writer.WriterRig.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.cluster.LiveChunk;
import io.varve.cluster.Session;
import io.varve.timeline.Bucket;
import io.varve.timeline.Command;
import io.varve.timeline.Delta;
import io.varve.timeline.Entry;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.Timeline;
import io.varve.worker.Capacity;
import io.varve.worker.JobScheduler;
import io.varve.worker.Lane;
import io.varve.worker.MergeScheduler;
import io.varve.worker.WorkerContext;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * What frequent commits cost: real tasks, catalog and worker on virtual time. Late events come at
 * the benchmark's full rates, and punctual ones at a tenth. Run it with standard or scattered.
 */
final class PrefixMeasurement implements Session {
  private static final int TASKS = 48;
  private static final int WARM_SECONDS = 65;
  private static final int TIMED_SECONDS = 60;
  private static final long NOW = VirtualLoop.START_MILLIS / HOUR;

  private final WriterRig rig = new WriterRig(TASKS);
  private final Random random = new Random(1);
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final Map<String, Double> totals = new TreeMap<>();
  private final long worker =
      rig.meta.done(new Command.OpenSession(rig.request(), "worker", Node.WORKER, "", ""));
  private final boolean scattered;
  private final MergeScheduler merges;
  private final JobScheduler jobs;
  private Timeline fed = Timeline.EMPTY;
  private long uploads;
  private long produced;

  private PrefixMeasurement(boolean scattered) {
    this.scattered = scattered;
    WorkerContext context =
        new WorkerContext(
            rig.loop,
            new Random(2),
            rig.meta,
            this,
            rig.objects,
            (_, _) -> CompletableFuture.completedFuture(null),
            new Lane(rig.loop, 2),
            new Lane(rig.loop, 2),
            Path.of(System.getProperty("java.io.tmpdir")),
            Capacity.STANDARD,
            metrics);
    merges = new MergeScheduler(context);
    jobs = new JobScheduler(context, (_, _) -> new CompletableFuture<>());
  }

  public static void main(String[] args) {
    new PrefixMeasurement(args[0].equals("scattered")).run();
  }

  private void run() {
    StreamSpec spec =
        new StreamSpec(
            "topic",
            Map.of("bootstrap.servers", "none:1"),
            "json",
            TASKS,
            StreamSpec.StartAt.EARLIEST);
    rig.meta.done(new Command.PutStream(rig.request(), TABLE, WriterRig.STREAM, spec));
    merges.start();
    pass(1_000);
    warmUp();
    totals.clear();
    Map<String, Double> start = gauges();
    for (int step = 0; step < TIMED_SECONDS * 10; step++) {
      produce(0.1);
      pass(100);
      for (Bucket bucket : rig.table().buckets()) {
        add("pending entries, mean", bucket.pending().size() / 10.0);
        add("committed entries, mean", bucket.committed().size() / 10.0);
        for (Entry entry : bucket.committed()) {
          add(
              "unmerged rows, mean",
              entry.source() == Entry.Source.STREAM
                  ? (double) entry.stored().summary().rows() / 10
                  : 0);
        }
      }
    }
    gauges().forEach((name, end) -> add(name, end - start.getOrDefault(name, 0.0)));
    totals.forEach((name, total) -> System.out.printf("%s: %.0f%n", name, total / TIMED_SECONDS));
    pass(3_000);
    assertThat(rig.committed()).isEqualTo(rig.produced());
    System.out.println("each of " + produced + " rows is committed once");
  }

  /** Checks the count of visible rows each second, across a compaction of the current hour. */
  private void warmUp() {
    for (int second = 0; second < WARM_SECONDS; second++) {
      for (int step = 0; step < 5; step++) {
        produce(0.2);
        pass(100);
      }
      if (second == 5) {
        Interval hour = new Interval(NOW * HOUR, (NOW + 1) * HOUR);
        rig.meta.done(new Command.SubmitJob(rig.request(), new JobSpec(TABLE, hour, null, null)));
      }
      pass(400);
      assertThat(visibleRows()).isEqualTo(produced);
      pass(100);
    }
    assertThat(rig.table().buckets().getLast().version()).isPositive();
  }

  private long visibleRows() {
    long rows = 0;
    Map<Long, Long> prefixes = new HashMap<>();
    for (Bucket bucket : rig.table().buckets()) {
      rows += bucket.committed().stream().mapToLong(entry -> entry.stored().summary().rows()).sum();
      bucket.pending().forEach(entry -> prefixes.put(entry.origin(), entry.throughChunk()));
    }
    for (var task : rig.table().tasks()) {
      for (LiveChunk chunk : WriterRig.held(rig.tasks.get(task.id())).chunks()) {
        for (int run = 0; run < chunk.origins().length; run++) {
          boolean live = chunk.seq() > prefixes.getOrDefault(chunk.origins()[run], Long.MAX_VALUE);
          rows += live ? chunk.totals()[run] : 0;
        }
      }
    }
    return rows;
  }

  private void produce(double seconds) {
    for (int i = 0; i < 30_000 * seconds; i++) {
      event(0);
    }
    for (int i = 0; i < (scattered ? 3_000 : 6_000) * seconds; i++) {
      if (scattered) {
        event(1 + random.nextInt(720));
      } else if (i % 20 == 0) {
        event(7 + 8 * (rig.loop.wallMillis() / 60_000 % 80) + random.nextInt(8));
      } else {
        // It is 20 minutes past the hour.
        event((long) Math.ceil(Math.min(6, random.nextExponential()) - 1.0 / 3));
      }
    }
  }

  private void event(long hoursAgo) {
    rig.produce(random.nextInt(TASKS), NOW - hoursAgo, 1);
    produced++;
  }

  /** Lets time go by, with a delta of the feed every 10 ms. */
  private void pass(int millis) {
    for (int left = millis; left > 0; left -= 10) {
      rig.loop.run(10);
      for (Command command : rig.meta.applied) {
        add("commands/s", 1);
        add("command bytes/s", Mappers.BINARY.writeValueAsBytes(command).length);
        if (command instanceof Command.Allocate allocate) {
          add("writers' origins/s", allocate.buckets().size());
        } else if (command instanceof Command.CommitAppend commit) {
          add("writers' origins/s", commit.successors().size());
          add("segments committed/s", commit.segments().size());
        }
      }
      rig.meta.applied.clear();
      Timeline now = rig.meta.timeline();
      if (now.commit() != fed.commit()) {
        add("feed bytes/s", Delta.between(fed, now).encode().length);
        fed = now;
        merges.onTimeline(now);
        jobs.onTimeline(now);
      }
    }
  }

  private Map<String, Double> gauges() {
    double rewritten =
        metrics.find("varve.worker.rows.written").counters().stream()
            .mapToDouble(each -> each.count())
            .sum();
    List<Long> sizes = rig.objects.list("").stream().map(object -> object.size()).toList();
    return Map.of(
        "rows/s", (double) produced,
        "rows rewritten/s", rewritten,
        "objects/s", (double) sizes.size(),
        "worker's objects/s", (double) uploads,
        "object bytes/s", sizes.stream().mapToDouble(Long::doubleValue).sum());
  }

  private void add(String name, double amount) {
    totals.merge(name, amount, Double::sum);
  }

  @Override
  public long id() {
    return worker;
  }

  @Override
  public void subscribe(LongConsumer listener) {
    listener.accept(worker);
  }

  @Override
  public String nextObjectKey() {
    return ObjectKeys.of(worker, ++uploads);
  }

  @Override
  public CompletableFuture<?> drain() {
    return rig.meta.submit(new Command.DrainSession(worker));
  }
}
