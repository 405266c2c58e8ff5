package io.varve.bench.load;

import io.varve.base.Interval;
import io.varve.bench.rig.Processes;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Layout;
import io.varve.bench.workload.RowText;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.JsonNode;

/**
 * An Apache Druid cluster on this machine. It names no commits or positions, so around a backfill
 * its answers are held to a range, and a missing live row is late rather than wrong.
 */
public final class DruidTarget implements Target {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration TASK_LIMIT = Duration.ofHours(1);
  private static final Duration POLL_GAP = Duration.ofMillis(500);
  private static final String API = "/druid/indexer/v1/";

  private final Events events;
  private final String table;
  private final List<URI> brokers;
  private final Endpoints broker;
  private final Endpoints overlord;
  private final DruidSpecs specs;
  private final Path files;
  private boolean supervising;

  /** History passes through {@code files}, a new folder that Druid's workers can read. */
  public DruidTarget(Events events, List<URI> brokers, URI overlord, Path files) {
    this.events = events;
    this.table = events.workload().table();
    this.brokers = brokers;
    this.broker = new Endpoints(brokers, 0, TIMEOUT);
    this.overlord = new Endpoints(List.of(overlord), 0, TIMEOUT);
    this.specs = new DruidSpecs(events.workload());
    this.files = files;
  }

  @Override
  public List<URI> routers() {
    return brokers;
  }

  @Override
  public List<URI> appenders() {
    throw new IllegalArgumentException("Druid takes no pushed batches");
  }

  @Override
  public Map<String, Object> queryContext() {
    return Map.of("useApproximateTopN", false, "timeout", QueryDriver.TIMEOUT.toMillis());
  }

  @Override
  public void loadHistory() {
    if (rowCount() > 0) {
      throw new IllegalStateException(table + " exists already: name another with --table");
    }
    Layout layout = events.layout();
    RowText json = RowText.json(events);
    IntStream.range(0, Math.ceilDiv(layout.historyRows(), layout.rowsPerHour()))
        .parallel()
        .map(file -> file * layout.rowsPerHour())
        .forEach(first -> write(json, first));
    var hours = new Interval(layout.historyStart(), layout.currentHour());
    Rewritten loaded = run(specs.load(files, hours));
    Processes.deleteTree(files);
    if (loaded.error() != null) {
      throw new IllegalStateException("Druid did not load the history: " + loaded.error());
    }
    await("Druid to serve the history", () -> rowCount() == layout.historyRows());
  }

  @Override
  public void readTopic(String kafka, String topic, int tasks) {
    overlord.post(API + "supervisor", specs.supervisor(kafka, topic, tasks));
    supervising = true;
    await(
        "Druid's tasks to start",
        () ->
            overlord
                    .get(API + "supervisor/" + table + "/status")
                    .json()
                    .at("/payload/activeTasks")
                    .valueStream()
                    .filter(task ->
                        !task.path("currentOffsets").isEmpty() || task.hasNonNull("startTime"))
                    .count()
                >= tasks);
  }

  @Override
  public List<JsonNode> progress() {
    return List.of();
  }

  @Override
  public Rewritten compact(Interval hours) {
    return run(specs.rewrite(hours, 0));
  }

  @Override
  public Rewritten backfill(Interval hours, int generation, Runnable uncommitted) {
    return run(specs.rewrite(hours, generation));
  }

  @Override
  public List<JsonNode> segments(Interval hours) {
    String sql =
        "SELECT num_rows AS \"rows\", \"size\" AS bytes FROM sys.segments WHERE datasource = '"
            + table
            + "' AND is_published = 1 AND is_overshadowed = 0";
    return broker.call(client -> client.sql(sql, Map.of())).json().valueStream().toList();
  }

  @Override
  public void stopReading() {
    if (supervising) {
      overlord.once(client -> client.send("POST", API + "supervisor/" + table + "/terminate", ""));
    }
  }

  private Rewritten run(Map<String, Object> task) {
    String path =
        API
            + "task/"
            + overlord.post(API + "task", task).json().path("task").asString()
            + "/status";
    await(path, () -> !overlord.get(path).json().at("/status/status").asString().equals("RUNNING"));
    JsonNode status = overlord.get(path).json().path("status");
    return status.path("status").asString().equals("SUCCESS")
        ? new Rewritten(null, -1, null, -1, -1, -1, -1)
        : Rewritten.failed(status.path("errorMsg").toString());
  }

  private static void await(String what, BooleanSupplier condition) {
    Processes.await(what, TASK_LIMIT, POLL_GAP, condition);
  }

  /** 0 while Druid knows no such table. */
  private long rowCount() {
    var reply = broker.once(client -> client.sql("SELECT COUNT(*) AS n FROM " + table, Map.of()));
    return reply.ok() ? reply.json().at("/0/n").asLong(0) : 0;
  }

  private void write(RowText json, int first) {
    Layout layout = events.layout();
    try (OutputStream out =
        new GZIPOutputStream(
            Files.newOutputStream(Files.createDirectories(files).resolve(first + ".json.gz")))) {
      out.write(
          json.batch(first, first + Math.min(layout.rowsPerHour(), layout.historyRows() - first)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
