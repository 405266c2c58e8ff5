package io.varve.bench.duckdb;

import io.varve.bench.load.Crew;
import io.varve.bench.load.RunClock;
import io.varve.bench.report.Latency;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** Runs prepared SQL texts on DuckDB at Poisson arrivals, each timed from when it was due. */
public final class OpenLoop {
  private static final int CLIENTS = 64;

  /** Lets every client connect before the first query is due. */
  private static final Duration HEAD_START = Duration.ofMillis(300);

  /** The latency of one step, and the rate at which its queries were really served. */
  public record Result(Latency latency, long served) {}

  private final FrozenData data;
  private final List<String> queries;
  private final long[] due;
  private final long[] took;
  private final AtomicInteger next = new AtomicInteger();
  private final RunClock clock = new RunClock();

  private OpenLoop(FrozenData data, List<String> queries, int rate, RandomGenerator random) {
    this.data = data;
    this.queries = queries;
    this.due = new long[queries.size()];
    this.took = new long[due.length];
    long time = HEAD_START.toNanos();
    for (int i = 0; i < due.length; i++) {
      time += (long) (random.nextExponential() * 1e9 / rate);
      due[i] = time;
    }
  }

  public static Result run(
      FrozenData data, List<String> queries, int rate, RandomGenerator random) {
    OpenLoop loop = new OpenLoop(data, queries, rate, random);
    try (Crew clients = new Crew()) {
      for (int i = 0; i < CLIENTS; i++) {
        clients.start("client", loop::serve);
      }
      clients.finish();
    }
    double seconds = (loop.clock.now() - HEAD_START.toNanos()) / 1e9;
    return new Result(
        Latency.ofNanos(Arrays.stream(loop.took)), Math.round(queries.size() / seconds));
  }

  private void serve() {
    try (Connection connection = data.connect()) {
      for (int i; (i = next.getAndIncrement()) < due.length && clock.sleepUntil(due[i]); ) {
        try (Statement statement = connection.createStatement();
            ResultSet rows = statement.executeQuery(queries.get(i))) {
          while (rows.next()) {
            rows.getObject(1);
          }
        }
        took[i] = clock.now() - due[i];
      }
    } catch (SQLException e) {
      throw new IllegalStateException("DuckDB failed: " + e.getMessage(), e);
    }
  }
}
