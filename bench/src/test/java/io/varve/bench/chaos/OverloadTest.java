package io.varve.bench.chaos;

import static io.varve.bench.chaos.Table.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.load.Crew;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.OnAQuietMachine;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.rig.VarveClient.Reply;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Too much work is refused or stopped, and the processes and their other users carry on. */
@SuppressWarnings("NullAway.Init") // JUnit sets the folder.
@OnAQuietMachine
class OverloadTest {
  private static final int BATCH_ROWS = 50_000;
  private static final int BATCHES = 42;

  /** Minutes of work: long strings are built and searched for every row. */
  private static final String SLOW =
      "SELECT COUNT(*) FROM big WHERE REGEXP_LIKE(REPEAT(text || CAST(id AS VARCHAR), 500), '[a-f][0-9]+[x-z]')";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static LocalCluster cluster;
  private static Table big;
  private static VarveClient store;

  @BeforeAll
  static void start() {
    var shape = new LocalCluster.Shape(1, 1, 1, 1, 1, Map.of("writer.appendBytes", "33554432"));
    cluster =
        LocalCluster.upAsUsersWould(dir.resolve("c"), Processes.freePorts(shape.ports()), shape);
    store = new VarveClient(cluster.node("store-1").http());
    big = new Table(cluster.client(), "big");
    for (int seq = 0; seq < BATCHES; seq++) {
      big.push(seq, (long) seq * BATCH_ROWS, (seq + 1L) * BATCH_ROWS);
    }
    big.compact(Table.FIRST_HOUR);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @AfterEach
  void nothingIsLeftRunning() {
    Processes.await(
        "the scans to end",
        Duration.ofSeconds(30),
        () -> store.metrics().getOrDefault("varve_store_scans_running", -1L) == 0);
    expectLightQueryAnswered();
  }

  @Test
  void aRunawayQueryIsStoppedAtItsTimeLimit() {
    Reply reply = besideLightQueries(SLOW, Map.of("timeout", 3_000));

    assertThat(reply.status()).as(reply.body()).isEqualTo(504);
  }

  @Test
  void aRunawayQueryIsStoppedAtItsMemoryLimit() {
    String sql =
        "SELECT REPEAT(text, 4000) AS wide, COUNT(*) FROM big GROUP BY 1 ORDER BY 2 LIMIT 1";

    Reply reply = besideLightQueries(sql, Map.of());

    assertThat(reply.status()).as(reply.body()).isEqualTo(413);
    assertThat(reply.body()).contains("memory");
  }

  @Test
  void aQueryWithTooManyGroupsToReturnIsStopped() {
    Reply reply = besideLightQueries("SELECT id, text, COUNT(*) FROM big GROUP BY 1, 2", Map.of());

    assertThat(reply.status()).as(reply.body()).isEqualTo(413);
  }

  @Test
  void moreQueriesThanAStoreTakesGet429() {
    List<Reply> replies = atOnce(4_600, _ -> big.varve().sql(SLOW, Map.of("timeout", 20_000)));

    assertThat(replies.stream().map(Reply::status).distinct()).contains(429).isSubsetOf(429, 504);
  }

  @Test
  void moreAppendsThanAWriterHoldsGet429AndGoInLater() {
    int producers = 24;
    Table table = new Table(cluster.client(), "flood");
    List<byte[]> batches =
        IntStream.range(0, producers)
            .mapToObj(i -> Table.rows(i * 30_000L, (i + 1) * 30_000L, _ -> 0))
            .toList();
    IntFunction<Reply> send =
        i -> table.varve().append("flood", "p" + i, 0, VarveClient.NDJSON, batches.get(i));

    List<Reply> replies = atOnce(producers, send);

    assertThat(replies.stream().map(Reply::status).distinct()).contains(429).isSubsetOf(200, 429);
    assertThat(replies)
        .filteredOn(reply -> !reply.ok())
        .allMatch(reply -> reply.headers().firstValue("Retry-After").isPresent());
    IntStream.range(0, producers)
        .forEach(i -> Processes.await("a batch", PATIENCE, () -> send.apply(i).ok()));
    String sql = "SELECT COUNT(*) AS n, COUNT(DISTINCT id) AS ids FROM flood";
    assertThat(table.varve().rows(sql).toString()).isEqualTo("[{\"n\":720000,\"ids\":720000}]");
  }

  /** Runs a query while others ask light ones, each of which must be answered in time. */
  private static Reply besideLightQueries(String sql, Map<String, ?> context) {
    try (Crew crew = new Crew()) {
      crew.repeat("light", Duration.ofMillis(10), OverloadTest::expectLightQueryAnswered);
      Reply reply = big.varve().sql(sql, context);
      crew.finish();
      return reply;
    }
  }

  private static void expectLightQueryAnswered() {
    Reply reply = big.varve().sql("SELECT id FROM big WHERE id = 77", Map.of("timeout", 2_000));
    assertThat(Table.idsIn(reply)).containsExactly(77L);
  }

  private static List<Reply> atOnce(int count, IntFunction<Reply> request) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return IntStream.range(0, count)
          .mapToObj(i -> CompletableFuture.supplyAsync(() -> request.apply(i), threads))
          .toList()
          .stream()
          .map(CompletableFuture::join)
          .toList();
    }
  }
}
