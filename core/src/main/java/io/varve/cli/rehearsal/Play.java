package io.varve.cli.rehearsal;

import io.varve.base.Mappers;
import io.varve.base.Pools;
import io.varve.cluster.node.Role;
import io.varve.router.api.TableDefinition;
import io.varve.timeline.StreamSpec;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * What the clients of a rehearsal do: load some days, start a stream, and query until time is up.
 */
final class Play {
  private static final String JSON = "application/json";
  private static final String QUERY = "POST /druid/v2/sql";

  /** It fails in the store, and so takes the way back that refusals take. */
  private static final String FAILING_QUERY =
      "{\"query\": \"SELECT SUM(amount / flag) FROM NUMBERED WHERE k = 1\"}";

  private static final int CROWD = 32;
  private static final int QUERIES_BEFORE_CROWDS = 300;
  private static final int HISTORY_ROWS = 40_000;
  private static final int BATCH_ROWS = 40_000;
  private static final int CLIENTS = 4;

  private static final int QUERIES_A_CONNECTION = 50;

  private final Cast cast;
  private final int enoughQueries;
  private final int denseRows;
  private final BooleanSupplier timeIsUp;
  private final AtomicInteger answered = new AtomicInteger();

  Play(Cast cast, int enoughQueries, int denseRows, BooleanSupplier timeIsUp) {
    this.enoughQueries = enoughQueries;
    this.denseRows = denseRows;
    this.cast = cast;
    this.timeIsUp = timeIsUp;
  }

  /** Tells how many queries were answered. */
  int perform() throws IOException, InterruptedException, ExecutionException {
    try {
      cast.start(timeIsUp);
      loadAndQuery();
    } catch (Caller.TimeIsUp _) {
      // What was done so far has served its purpose.
    }
    return answered.get();
  }

  private void loadAndQuery() throws IOException, InterruptedException, ExecutionException {
    try (Caller router = cast.call(Role.ROUTER, timeIsUp);
        ExecutorService clients = Pools.fixed("client", CLIENTS)) {
      for (MadeUpTable table : MadeUpTable.values()) {
        router.require(
            "PUT " + table.path(),
            JSON,
            Mappers.JSON.writeValueAsString(TableDefinition.of(table.schema())));
      }
      router.require(
          "PUT " + MadeUpTable.NUMBERED.path() + "/streams/live",
          JSON,
          definitionOf(cast.stream()));
      Callable<Integer> client = this::query;
      List<Future<Integer>> running =
          Collections.nCopies(CLIENTS, client).stream().map(clients::submit).toList();
      Instant hour = Instant.now().truncatedTo(ChronoUnit.HOURS);
      Instant lastHour = hour.minus(Duration.ofHours(1));
      for (MadeUpTable table : MadeUpTable.values()) {
        load(router, table, HISTORY_ROWS, lastHour.minus(MadeUpTable.HISTORY), lastHour);
      }
      load(router, MadeUpTable.NUMBERED, denseRows, lastHour, hour);
      for (Future<Integer> each : running) {
        each.get();
      }
      router.require("GET /v1/status", JSON, "");
      router.require("GET " + MadeUpTable.NUMBERED.path() + "/streams/live", JSON, "");
    }
  }

  private static String definitionOf(StreamSpec stream) {
    return Mappers.JSON.writeValueAsString(
        Map.of("topic", stream.topic(), "consumer", stream.consumer(), "tasks", stream.tasks()));
  }

  /** Compacts it too, or its small segments would stay in the store's memory. */
  private void load(Caller router, MadeUpTable table, int rows, Instant start, Instant end)
      throws IOException {
    if (rows == 0) {
      return;
    }
    RandomGenerator random = ThreadLocalRandom.current();
    for (int left = rows; left > 0; left -= BATCH_ROWS) {
      router.requireTime();
      StringBuilder csv = new StringBuilder(MadeUpTable.CSV_HEADER);
      for (int row = 0; row < Math.min(left, BATCH_ROWS); row++) {
        csv.append(
            table.row(random.nextLong(start.toEpochMilli(), end.toEpochMilli()), true, random));
      }
      router.require("POST " + table.path() + "/append", "text/csv", csv.toString());
    }
    router.require(
        "POST " + table.path() + "/compact", JSON, "{\"interval\": \"" + start + "/" + end + "\"}");
  }

  private int query() throws IOException {
    try {
      queryUntilOver();
    } catch (Caller.TimeIsUp _) {
      // The last query is not waited for.
    }
    return answered.get();
  }

  private void queryUntilOver() throws IOException {
    RandomGenerator random = ThreadLocalRandom.current();
    while (!isOver()) {
      try (Caller router = cast.call(Role.ROUTER, timeIsUp)) {
        for (int n = 0; n < QUERIES_A_CONNECTION && !isOver(); n++) {
          router.require(QUERY, JSON, anyQuery(random));
          answered.incrementAndGet();
        }
        var _ = router.send(QUERY, JSON, FAILING_QUERY);
      }
      if (answered.get() > QUERIES_BEFORE_CROWDS && !isOver()) {
        askAtOnce(random);
      }
    }
  }

  /** Compiled code that has met no queue is thrown away at the first, when it is needed most. */
  private void askAtOnce(RandomGenerator random) throws IOException {
    List<Caller> crowd = new ArrayList<>();
    try {
      while (crowd.size() < CROWD) {
        crowd.add(cast.call(Role.ROUTER, timeIsUp));
      }
      for (Caller each : crowd) {
        each.write(QUERY, JSON, anyQuery(random));
      }
      for (Caller each : crowd) {
        answered.addAndGet(each.read().status() == 200 ? 1 : 0);
      }
    } finally {
      for (Caller each : crowd) {
        each.close();
      }
    }
  }

  private static String anyQuery(RandomGenerator random) {
    MadeUpTable table = random.nextInt(4) == 0 ? MadeUpTable.NAMED : MadeUpTable.NUMBERED;
    String more =
        random.nextInt(4) == 0
            ? "\"resultFormat\": \"array\""
            : "\"context\": {\"timeout\": 10000}";
    return "{\"query\": \"" + table.query(Instant.now(), random) + "\", " + more + "}";
  }

  private boolean isOver() {
    return answered.get() >= enoughQueries || timeIsUp.getAsBoolean();
  }
}
