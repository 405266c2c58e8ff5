package io.varve.bench.load;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.bench.rig.JobWatch;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.rig.VarveClient.Reply;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;
import io.varve.bench.workload.RowText;
import io.varve.bench.workload.Sql;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A Varve cluster, driven through its public API. */
public final class VarveTarget implements Target {
  /** The name of the stream that reads the topic. */
  static final String STREAM = "events";

  /** About 17 MB of CSV, well under the limit of a batch. */
  private static final int MAX_BATCH_ROWS = 250_000;

  private static final int MAX_LOADERS = 24;

  /** One listing is bounded, and thinly spread pushes can leave thousands of segments an hour. */
  private static final int HOURS_LISTED = 24;

  private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(12);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration BULK_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration JOB_LIMIT = Duration.ofMinutes(15);

  private final Events events;
  private final List<URI> routers;
  private final List<URI> appenders;
  private final Endpoints control;
  private final Endpoints watcher;
  private final String tablePath;
  private boolean withoutUndo;
  private boolean unique;
  private Protocol protocol = Protocol.HTTP;
  private @Nullable Consumer<Runnable> repeater;
  private @Nullable LongPredicate lasting;
  private Runnable pace = () -> {};

  public VarveTarget(Events events, List<URI> routers, List<URI> appenders) {
    this.events = events;
    this.routers = routers;
    this.appenders = appenders;
    this.control = new Endpoints(routers, 0, CONTROL_TIMEOUT);
    this.watcher = new Endpoints(routers, 0, PROGRESS_TIMEOUT);
    this.tablePath = "/v1/tables/" + events.workload().table();
  }

  /**
   * Has the table keep no replaced rows for an undo: a day of them would fill one machine's disk.
   */
  public VarveTarget withoutUndo() {
    withoutUndo = true;
    return this;
  }

  /** Says whether the table is to hold each event once, by its id. */
  public VarveTarget unique(boolean wanted) {
    unique = wanted;
    return this;
  }

  /** Says how dashboard queries are sent. All else goes over HTTP. */
  public VarveTarget over(Protocol wanted) {
    protocol = wanted;
    return this;
  }

  @Override
  public Protocol protocol() {
    return protocol;
  }

  /** Names what fills a layout that repeats. It is given the means to load the first hour. */
  public VarveTarget repeatedBy(Consumer<Runnable> copier) {
    repeater = copier;
    return this;
  }

  /**
   * For a cluster that fails over, and so forgets jobs or runs them again.
   *
   * @param commits waits to tell whether a commit is there to stay
   */
  public VarveTarget keeping(LongPredicate commits) {
    lasting = commits;
    return this;
  }

  /** Has each batch of history wait for {@code wait} to return. */
  public VarveTarget pacedBy(Runnable wait) {
    pace = wait;
    return this;
  }

  @Override
  public List<URI> routers() {
    return routers;
  }

  @Override
  public List<URI> appenders() {
    return appenders;
  }

  @Override
  public Map<String, Object> queryContext() {
    return Map.of("timeout", QueryDriver.TIMEOUT.toMillis());
  }

  /** Lets the stream go on, after a promotion has held it. */
  public void readOn() {
    control.call(client -> client.send("POST", tablePath + "/streams/" + STREAM + "/reset", ""));
  }

  @Override
  public void setInService(URI router, boolean inService) {
    control.setInService(router, inService);
    watcher.setInService(router, inService);
  }

  @Override
  public void stopReading() {
    control.once(client -> client.send("DELETE", tablePath + "/streams/" + STREAM, ""));
  }

  @Override
  public void loadHistory() {
    if (control.once(client -> client.send("GET", tablePath, "")).ok()) {
      throw new IllegalStateException(tablePath + " exists already: name another with --table");
    }
    ObjectNode spec = Mappers.JSON.readTree(events.workload().tableSpec()).asObject();
    if (unique) {
      spec.putArray("unique").add(events.workload().columns().id());
    }
    control.call(client -> client.send("PUT", tablePath, spec.toString()));
    if (withoutUndo) {
      // The first release has no undo, and refuses the field.
      spec.put("undoFor", "PT0S");
      control.once(client -> client.send("PUT", tablePath, spec.toString()));
    }
    Layout layout = events.layout();
    int first = layout.repeats() ? layout.thinRows() : 0;
    if (layout.repeats()) {
      Objects.requireNonNull(repeater)
          .accept(() -> {
            long _ = appendHistory(0, first);
            long _ =
                compactHistory(
                    new Interval(layout.historyStart(), layout.historyStart() + Layout.HOUR));
          });
    }
    long commit = appendHistory(first, layout.historyRows());
    if (layout.denseRows() > 0) {
      commit = compactHistory(layout.denseHour());
    }
    Map<String, ?> context = Map.of("minCommit", commit, "timeout", BULK_TIMEOUT.toMillis());
    new Endpoints(routers, 0, BULK_TIMEOUT).call(client -> client.sql(Sql.totals(events), context));
  }

  private long compactHistory(Interval hour) {
    Rewritten compacted = compact(hour);
    if (compacted.error() != null) {
      throw new IllegalStateException("cannot compact " + hour + ": " + compacted.error());
    }
    return compacted.commit();
  }

  @Override
  public void readTopic(String broker, String topic, int tasks) {
    new VarveClient(routers.getFirst())
        .putStream(events.workload().table(), STREAM, broker, topic, tasks);
    Processes.await(
        "the stream's partitions",
        BULK_TIMEOUT,
        () -> progress().size() == events.layout().lanes());
  }

  @Override
  public List<JsonNode> progress() {
    try {
      Reply reply =
          watcher.once(client -> client.send("GET", tablePath + "/streams/" + STREAM, ""));
      return reply.ok() ? reply.json().path("partitions").valueStream().toList() : List.of();
    } catch (UncheckedIOException e) {
      return List.of();
    }
  }

  @Override
  public Rewritten compact(Interval hours) {
    return await(
        control.post(tablePath + "/compact", Map.of("interval", hours.toString())),
        hours,
        () -> {});
  }

  @Override
  public Rewritten backfill(Interval hours, int generation, Runnable uncommitted) {
    String sql = Sql.backfill(events.workload(), hours, generation);
    String requestId = events.workload().table() + "-" + System.nanoTime();
    return await(
        control.post("/v1/sql/task", Map.of("query", sql, "requestId", requestId)),
        hours,
        uncommitted);
  }

  @Override
  public List<JsonNode> segments(Interval hours) {
    List<JsonNode> segments = new ArrayList<>();
    for (long start = hours.start(); start < hours.end(); start += HOURS_LISTED * Layout.HOUR) {
      var some = new Interval(start, Math.min(hours.end(), start + HOURS_LISTED * Layout.HOUR));
      control
          .get(tablePath + "/timeline?interval=" + some)
          .json()
          .path("segments")
          .valueStream()
          .filter(segment -> segment.path("state").asString().equals("committed"))
          .forEach(segments::add);
    }
    return segments;
  }

  private Rewritten await(Reply submitted, Interval hours, Runnable uncommitted) {
    String path = "/v1/jobs/" + submitted.json().path("job").asString();
    if (lasting != null) {
      return describe(awaitLasting(path, lasting), hours);
    }
    JobWatch watch = new JobWatch();
    Processes.await(
        path,
        JOB_LIMIT,
        () -> {
          boolean ended = watch.ended(control.get(path).json());
          if (!ended) {
            uncommitted.run();
          }
          return ended;
        });
    if (!watch.keptItsCut()) {
      return Rewritten.failed(watch.toString());
    }
    return describe(control.get(path).json(), hours);
  }

  /** The job's last status, which is a failure if a failover has lost it. */
  private JsonNode awaitLasting(String path, LongPredicate commits) {
    AtomicReference<JsonNode> status = new AtomicReference<>();
    Processes.await(
        path,
        JOB_LIMIT,
        () -> {
          JsonNode job = statusOrLost(path);
          status.set(job);
          String state = job.path("state").asString();
          boolean keepsRows = job.path("type").asString("").equals("compact");
          return state.equals("failed")
              || (state.equals("succeeded")
                  && (keepsRows || commits.test(job.required("commit").asLong())));
        });
    return Objects.requireNonNull(status.get());
  }

  private JsonNode statusOrLost(String path) {
    try {
      return control.get(path).json();
    } catch (IllegalStateException e) {
      if (!String.valueOf(e.getMessage()).startsWith("HTTP 404")) {
        throw e;
      }
      return Mappers.JSON.valueToTree(Map.of("state", "failed", "error", "a failover lost it"));
    }
  }

  private Rewritten describe(JsonNode job, Interval hours) {
    if (job.path("state").asString().equals("failed")) {
      return Rewritten.failed(job.path("error").toString());
    }
    return new Rewritten(
        null,
        job.required("commit").asLong(),
        job.required("positions"),
        job.path("upgraded").asLong(-1),
        job.path("upgradedTasks").asLong(-1),
        job.path("carried").asLong(-1),
        segments(hours).stream().mapToLong(segment -> segment.path("rows").asLong(0)).sum());
  }

  /** Appends history from several producers at once, and returns the last commit. */
  private long appendHistory(int from, int to) {
    Layout layout = events.layout();
    int batchRows = MAX_BATCH_ROWS / layout.rowsPerHour() * layout.rowsPerHour();
    int step = batchRows == 0 ? MAX_BATCH_ROWS : batchRows;
    RowText csv = RowText.csv(events);
    AtomicInteger batches = new AtomicInteger();
    AtomicLong lastCommit = new AtomicLong();
    // A loader mostly waits for its answer.
    int loaders = Math.min(MAX_LOADERS, 3 * Runtime.getRuntime().availableProcessors());
    try (Crew crew = new Crew()) {
      for (int i = 0; i < Math.min(loaders, 2 * appenders.size() + 2); i++) {
        String path = tablePath + "/append?producer=history-" + from + "-" + i + "&seq=";
        Endpoints node = new Endpoints(appenders, i, BULK_TIMEOUT);
        crew.start(
            "history",
            () -> {
              long first;
              for (int seq = 0;
                  (first = from + (long) batches.getAndIncrement() * step) < to;
                  seq++) {
                byte[] rows = csv.batch((int) first, (int) Math.min(first + step, to));
                String target = path + seq;
                pace.run();
                Reply reply =
                    node.call(client -> client.send("POST", target, VarveClient.CSV, rows));
                lastCommit.accumulateAndGet(reply.json().path("commit").asLong(), Math::max);
              }
            });
      }
      crew.finish();
    }
    return lastCommit.get();
  }
}
