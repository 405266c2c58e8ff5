package io.varve.bench.hour;

import io.varve.base.Interval;
import io.varve.bench.load.Crew;
import io.varve.bench.load.Endpoints;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.Grain;
import io.varve.bench.workload.Layout;
import io.varve.bench.workload.RowText;
import io.varve.bench.workload.Workloads;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** One hour of clicks, of which every hundredth was sent twice, and late ones that keep coming. */
public final class ClickHour {
  static final int REPEAT_EVERY = 100;
  private static final int BATCH_ROWS = 250_000;
  private static final int LATE_BATCH_ROWS = 1_000;
  private static final int MAX_LATE_ROWS = 100_000_000;
  private static final String TABLE = "/v1/tables/clicks";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** How many events some rows stand for, and the sums of their ids and their spend. */
  record Totals(long events, long ids, long spend) {
    static final Totals NONE = new Totals(0, 0, 0);

    Totals plus(Totals other, int times) {
      return new Totals(
          events + times * other.events, ids + times * other.ids, spend + times * other.spend);
    }
  }

  private final Events events;
  private final RowText csv;
  private final int rows;
  private final List<URI> writers;
  private final ReentrantLock appending = new ReentrantLock(true);
  private Totals late = Totals.NONE;
  private long lastCommit;
  private long longestWait;

  public ClickHour(int rows, long seed, List<URI> writers) {
    long now = Grain.HOUR.floor(System.currentTimeMillis());
    Layout layout = new Layout(now, 1, rows, MAX_LATE_ROWS, 10, 1, 1);
    events = new Events(Workloads.CLICKS.create(), layout, seed);
    csv = RowText.csv(events);
    this.rows = rows;
    this.writers = writers;
  }

  int rows() {
    return rows;
  }

  Interval interval() {
    return events.layout().denseHour();
  }

  void createTable(Endpoints router) {
    router.call(client -> client.send("PUT", TABLE, events.workload().tableSpec()));
  }

  /** Without the repeats. */
  void writeCsv(Path file) throws IOException {
    int header = csv.batch(0, 0).length;
    try (OutputStream out = Files.newOutputStream(file)) {
      for (int first = 0; first < rows; first += BATCH_ROWS) {
        byte[] batch = csv.batch(first, Math.min(rows, first + BATCH_ROWS));
        int skip = first == 0 ? 0 : header;
        out.write(batch, skip, batch.length - skip);
      }
    }
  }

  /** A row that was rolled up has its count of events in {@code gen}. */
  static void requireTotals(Endpoints router, long minCommit, Totals expected) {
    String sql =
        "SELECT SUM(GREATEST(gen, 1)) AS n, SUM(event_id) AS ids, SUM(spend_micros) AS spend FROM clicks";
    JsonNode row = query(router, sql, minCommit).path(0);
    require(
        "the totals",
        expected,
        new Totals(row.path("n").asLong(), row.path("ids").asLong(), row.path("spend").asLong()));
  }

  static JsonNode query(Endpoints router, String sql, long minCommit) {
    Map<String, ?> context = Map.of("minCommit", minCommit, "timeout", TIMEOUT.toMillis());
    return router.call(client -> client.sql(sql, context)).json();
  }

  static void require(String what, Object expected, Object found) {
    if (!expected.equals(found)) {
      throw new IllegalStateException("%s: expected %s, found %s".formatted(what, expected, found));
    }
  }

  /** Each batch first waits for {@code pace} to return. */
  void load(Runnable pace) {
    append("first", rows, n -> n, pace);
    append("again", Math.ceilDiv(rows, REPEAT_EVERY), n -> n * REPEAT_EVERY, pace);
  }

  private void append(String name, int count, IntUnaryOperator index, Runnable pace) {
    AtomicInteger next = new AtomicInteger();
    try (Crew crew = new Crew()) {
      for (int loader = 0; loader < 2 * writers.size() + 2; loader++) {
        Endpoints writer = new Endpoints(writers, loader, TIMEOUT);
        String producer = name + loader;
        crew.start(
            "load",
            () -> {
              for (int seq = 0, first; (first = next.getAndAdd(BATCH_ROWS)) < count; seq++) {
                pace.run();
                send(
                    writer,
                    producer,
                    seq,
                    IntStream.range(first, Math.min(count, first + BATCH_ROWS)).map(index));
              }
            });
      }
      crew.finish();
    }
  }

  private long send(Endpoints writer, String producer, long seq, IntStream indexes) {
    byte[] batch = csv.batch(indexes);
    return writer
        .call(client -> client.append("clicks", producer, seq, VarveClient.CSV, batch))
        .json()
        .path("commit")
        .asLong();
  }

  void appendLateRows() {
    appending.lock();
    try {
      int first = rows + (int) late.events();
      long start = System.nanoTime();
      lastCommit =
          send(
              new Endpoints(writers, 0, TIMEOUT),
              "late",
              late.events() / LATE_BATCH_ROWS,
              IntStream.range(first, first + LATE_BATCH_ROWS));
      longestWait = Math.max(longestWait, System.nanoTime() - start);
      late = late.plus(totalsOf(IntStream.range(first, first + LATE_BATCH_ROWS)), 1);
    } finally {
      appending.unlock();
    }
  }

  /** Holds late rows back while it looks at the totals of those so far, and their last commit. */
  void whileStill(ObjLongConsumer<Totals> look) {
    appending.lock();
    try {
      look.accept(late, lastCommit);
    } finally {
      appending.unlock();
    }
  }

  Duration longestWait() {
    return Duration.ofNanos(longestWait);
  }

  long id(int index) {
    return events.id(index);
  }

  Totals totalsOf(IntStream indexes) {
    long[] sums =
        indexes
            .parallel()
            .collect(
                () -> new long[3],
                (sum, index) -> {
                  sum[0]++;
                  sum[1] += events.id(index);
                  sum[2] += events.measure(index);
                },
                (sum, other) -> Arrays.setAll(sum, i -> sum[i] + other[i]));
    return new Totals(sums[0], sums[1], sums[2]);
  }
}
