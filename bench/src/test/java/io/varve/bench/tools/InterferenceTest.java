package io.varve.bench.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Commands whose cluster changes, lags or refuses between two of their requests. */
final class InterferenceTest extends OnToolsCluster {
  /** A page of the wide table holds one hour of these, and not two. */
  private static final int HOURLY_ROWS = 4_000;

  /** Runs a command through a relay, which answers 429 to the requests that it is told to. */
  private static Ran relayed(Predicate<String> passes, String... arguments) throws Exception {
    HttpServer relay =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    relay.createContext("/", exchange -> forward(exchange, passes));
    relay.start();
    try {
      return varve(
          Map.of("VARVE_URL", "http://127.0.0.1:" + relay.getAddress().getPort()), arguments);
    } finally {
      relay.stop(0);
    }
  }

  private static void forward(HttpExchange exchange, Predicate<String> passes) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().toString();
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      int status = 429;
      String answer = "{\"error\": \"OVERLOADED\", \"errorMessage\": \"Busy\"}";
      if (passes.test(path + " " + body)) {
        VarveClient.Reply reply = client.send(exchange.getRequestMethod(), path, body);
        status = reply.status();
        answer = reply.body();
        reply
            .headers()
            .map()
            .forEach((name, values) -> {
              if (name.regionMatches(true, 0, "x-", 0, 2)) {
                exchange.getResponseHeaders().put(name, values);
              }
            });
      }
      byte[] bytes = answer.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  private static String rows(int hour, int count) {
    return IntStream.range(0, count)
        .mapToObj(row -> "{\"ts\": " + (HOUR + hour * 3_600_000L + row) + "}\n")
        .collect(Collectors.joining());
  }

  private static void defineWide(String table) {
    client.putTable(
        table,
        IntStream.range(0, 200)
            .mapToObj(column -> "{\"name\": \"c" + column + "\", \"type\": \"long\"}")
            .collect(
                Collectors.joining(
                    ",",
                    "{\"time\": {\"field\": \"ts\", \"format\": \"millis\"}, \"columns\": [",
                    "]}")));
  }

  private static void fillWide(String table) {
    defineWide(table);
    IntStream.range(0, 3).forEach(hour -> client.append(table, rows(hour, HOURLY_ROWS)));
  }

  private static Ran exportWith(String table, Runnable beforeSecondPage) throws Exception {
    fillWide(table);
    return exportWith(table, "--parallel=1", beforeSecondPage);
  }

  private static Ran exportWith(String table, String options, Runnable beforeSecondPage)
      throws Exception {
    AtomicInteger pages = new AtomicInteger();
    return relayed(
        request -> {
          if (request.contains("c199") && pages.incrementAndGet() == 2) {
            beforeSecondPage.run();
          }
          return true;
        },
        "export %1$s %1$s.csv %2$s".formatted(table, options).split(" "));
  }

  private static String lock(String table, String interval) {
    String request = "{\"interval\": \"" + interval + "\"}";
    return "/v1/replaces/"
        + client
            .send("POST", "/v1/tables/" + table + "/replaces", request)
            .orThrow()
            .json()
            .path("id")
            .asString();
  }

  private static void commit(String lock, int parts) {
    client.send("POST", lock + "/commit", "{\"parts\": " + parts + "}").orThrow();
  }

  @Test
  void appendsAloneDoNotFailAnExport() throws Exception {
    exportWith("grown", () -> client.append("grown", rows(1, 5) + rows(7, 5))).succeeded();

    assertThat(Files.readAllLines(dir.resolve("grown.csv"))).hasSize(1 + 3 * HOURLY_ROWS + 5);
  }

  @Test
  void anAppendToAnHourThatWasEmptiedEarlierDoesNotFailAnExport() throws Exception {
    fillWide("refilled");
    client.append("refilled", rows(-1, 5) + rows(-2, 1));
    commit(lock("refilled", "2027-01-05T09:00Z/PT1H"), 0);

    exportWith("refilled", "--parallel=1", () -> client.append("refilled", rows(-1, 5)))
        .succeeded();

    assertThat(Files.readAllLines(dir.resolve("refilled.csv"))).hasSize(1 + 1 + 3 * HOURLY_ROWS);
  }

  @Test
  void anExportFailsIfALockFromBeforeItFillsAnEmptyBucket() throws Exception {
    fillWide("filled");
    client.append("filled", rows(-2, 1));
    String lock = lock("filled", "2027-01-05T09:00Z/PT1H");

    Ran export =
        exportWith(
            "filled",
            "--parallel=1",
            () -> {
              client.send("POST", lock + "/data?part=0", rows(-1, 5)).orThrow();
              commit(lock, 1);
            });

    assertThat(export.failed()).contains("replaced during the export");
  }

  @Test
  void anExportFailsIfBucketsAreEmptiedWhileOthersGrow() throws Exception {
    Ran export =
        exportWith(
            "emptied",
            () -> {
              commit(lock("emptied", "2027-01-05T10:00Z/PT2H"), 0);
              client.append("emptied", rows(2, HOURLY_ROWS));
            });

    assertThat(export.failed()).contains("replaced during the export");
    assertThat(dir.resolve("emptied.csv")).doesNotExist();
  }

  @Test
  void anExportFailsIfItHasRowsOfABucketThatWasFilledAndEmptiedMeanwhile() throws Exception {
    fillWide("fleeting");
    client.append("fleeting", rows(-2, 1));
    AtomicInteger pages = new AtomicInteger();

    Ran export =
        relayed(
            request -> {
              int page = request.contains("c199") ? pages.incrementAndGet() : 0;
              if (page == 1) {
                client.append("fleeting", rows(-1, 5));
              } else if (page == 2) {
                commit(lock("fleeting", "2027-01-05T09:00Z/PT1H"), 0);
              }
              return true;
            },
            "export",
            "fleeting",
            "fleeting.csv",
            "--parallel=1");

    assertThat(export.failed()).contains("replaced during the export");
  }

  @Test
  void anExportFailsIfItsTableIsCreatedAgain() throws Exception {
    Ran export =
        exportWith(
            "reborn",
            () -> {
              client.send("DELETE", "/v1/tables/reborn", "").orThrow();
              fillWide("reborn");
            });

    assertThat(export.failed()).contains("replaced during the export");
  }

  @Test
  void anExportFailsIfAnotherTableHadItsNameForAPage() throws Exception {
    fillWide("lent");
    fillWide("borrower");
    AtomicInteger pages = new AtomicInteger();

    Ran export =
        relayed(
            request -> {
              int page = request.contains("c199") ? pages.incrementAndGet() : 0;
              if (page == 2 || page == 3) {
                client
                    .sql("ALTER TABLE lent SWAP WITH borrower", Map.of("requestId", "lent" + page))
                    .orThrow();
              }
              return true;
            },
            "export",
            "lent",
            "lent.csv",
            "--parallel=1");

    assertThat(export.failed()).contains("swapped during the export");
  }

  /** Has a writer acknowledge 50 rows that no store has seen, and leaves the stores paused. */
  private static void appendUnseen(String table) {
    cluster.nodes("store").forEach(store -> cluster.pause(store.name()));
    new VarveClient(cluster.nodes("writer").getFirst().http()).append(table, rows(1, 50));
  }

  private static void resumeStores() {
    cluster.nodes("store").forEach(store -> cluster.resume(store.name()));
  }

  @Test
  void anExportHoldsRowsThatStoresHaveYetToLoad() throws Exception {
    createTable("behind", "millis");
    client.append("behind", rows(0, 100));
    AtomicBoolean begun = new AtomicBoolean();

    relayed(
            _ -> {
              if (!begun.getAndSet(true)) {
                appendUnseen("behind");
                CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
                    .execute(InterferenceTest::resumeStores);
              }
              return true;
            },
            "export",
            "behind",
            "behind.ndjson")
        .succeeded();

    assertThat(Files.readAllLines(dir.resolve("behind.ndjson"))).hasSize(150);
  }

  @Test
  void anExportTakesNoStaleAnswer() throws Exception {
    createTable("stale", "millis");
    cluster.nodes("meta").forEach(replica -> cluster.pause(replica.name()));
    try {
      Processes.await(
          "a stale answer",
          Duration.ofMinutes(1),
          () -> client.sql("SELECT COUNT(*) FROM stale", Map.of()).stale());

      assertThat(varve("export", "stale", "stale.csv", "--retry=1").failed())
          .contains("cannot confirm");
    } finally {
      cluster.nodes("meta").forEach(replica -> cluster.resume(replica.name()));
    }
    varve("export", "stale", "stale.csv").succeeded();
  }

  @Test
  void anExportFailsIfItsSnapshotIsTakenAgain() throws Exception {
    fillWide("retaken");
    client.send("PUT", "/v1/snapshots/nightly", "").orThrow();
    String options = "--parallel=1 --snapshot=nightly";
    exportWith("retaken", options, () -> client.append("retaken", rows(1, 5))).succeeded();

    Ran export =
        exportWith(
            "retaken",
            options,
            () -> {
              client.send("DELETE", "/v1/tables/retaken", "").orThrow();
              fillWide("retaken");
              client.send("DELETE", "/v1/snapshots/nightly", "").orThrow();
              client.send("PUT", "/v1/snapshots/nightly", "").orThrow();
            });

    assertThat(export.failed()).contains("taken again");
  }

  @Test
  void theLockOfAFailedExportTakesNoBackfill() throws Exception {
    createTable("paired", "millis");
    client.append("paired", rows(0, 10));
    String[] export = {
      "export", "paired", "paired.csv", "--lock", "--interval=" + INTERVAL, "--retry=0"
    };
    String[] backfill = {"backfill", "paired", "paired.csv", "--lock=paired.csv.lock"};
    varve(export).succeeded();
    varve(backfill).succeeded();
    client.append("paired", rows(0, 5));

    relayed(request -> !request.startsWith("/v1/sql"), export).failed();

    assertThat(varve(backfill).failed()).contains("did not finish");
    varve(export).succeeded();
    varve(backfill).succeeded();
    assertThat(row("SELECT COUNT(*) FROM paired")).isEqualTo("15");
  }

  @Test
  void writesWithARequestIdAreSafeToRepeat() throws Exception {
    createTable("billed", "millis");
    client.append("billed", "{\"ts\": " + HOUR + ", \"id\": 100}");
    String sql = "UPDATE billed SET id = id * 2; UPDATE billed SET id = id + 1";

    varve("sql", "--set", "requestId=fix-17", sql).succeeded();
    varve("sql", "--set", "requestId=fix-17", sql).succeeded();

    assertThat(row("SELECT id FROM billed")).isEqualTo("201");
  }

  @Test
  void aBackfillLocksBeforeItReadsItsFilesAndUnlocksIfTheyAreBad() throws Exception {
    createTable("unread", "millis");
    Files.writeString(dir.resolve("unread.csv"), "ts,id\n" + HOUR + ",one\n");
    List<String> requests = new CopyOnWriteArrayList<>();

    assertThat(
            relayed(requests::add, "backfill", "unread", "unread.csv", "--interval=" + INTERVAL)
                .failed())
        .contains("unread.csv", "one");

    assertThat(requests).anyMatch(each -> each.startsWith("/v1/tables/unread/replaces "));
    assertThat(client.get("/v1/tables/unread/timeline").path("locks")).isEmpty();
  }

  @Test
  void aQueryAndALockAreTriedAgain() throws Exception {
    createTable("refused", "millis");
    AtomicInteger queries = new AtomicInteger();
    AtomicInteger locks = new AtomicInteger();

    assertThat(
            relayed(_ -> queries.incrementAndGet() > 2, "sql", "-f", "csv", "SELECT 7 AS n")
                .succeeded())
        .isEqualTo("n\n7\n");
    relayed(
            request -> !request.contains("/replaces") || locks.incrementAndGet() > 2,
            "export",
            "refused",
            "refused.csv",
            "--lock",
            "--interval=" + INTERVAL)
        .succeeded();
    assertThat(relayed(_ -> false, "sql", "--retry=1", "SELECT 7").failed()).contains("Busy");
  }
}
