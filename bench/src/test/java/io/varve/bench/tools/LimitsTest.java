package io.varve.bench.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Going past a limit gets a message that names it, and leaves every node running. */
final class LimitsTest extends OnToolsCluster {
  private static final int ROWS = 2_100_000;

  @BeforeAll
  static void load() throws Exception {
    createTable("t", "millis");
    ids("t.csv", ROWS);
    varve("load", "t", "t.csv").succeeded();
  }

  @AfterAll
  static void theClusterIsUnharmed() {
    assertThat(row("SELECT COUNT(*) FROM t")).isEqualTo(Integer.toString(ROWS));
    assertThat(cluster.nodes()).allMatch(node -> ProcessHandle.of(node.pid()).isPresent());
  }

  private static void assertRefused(int status, String cause, Supplier<VarveClient.Reply> request) {
    long start = System.nanoTime();
    VarveClient.Reply reply = request.get();
    String shown = reply.body().substring(0, Math.min(300, reply.body().length()));
    System.out.printf(
        "%d in %d ms: %s%n", reply.status(), (System.nanoTime() - start) / 1_000_000, shown);
    assertThat(reply.status() + " " + shown).matches("(?s)" + status + " .*(" + cause + ").*");
  }

  private static void assertTooLarge(String cause, String sql) {
    assertRefused(413, cause, () -> client.sql(sql, Map.of()));
  }

  private static String joined(int count, String between, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(between));
  }

  private static VarveClient.Reply append(byte[] csv) {
    return client.send("POST", "/v1/tables/t/append", VarveClient.CSV, csv);
  }

  private static VarveClient.Reply putTable(String rest) {
    return client.send(
        "PUT",
        "/v1/tables/wide",
        "{\"time\": {\"field\": \"ts\", \"format\": \"iso\"}, " + rest + "}");
  }

  @Test
  void sqlText() {
    assertTooLarge("262,?144", "SELECT '" + "x".repeat(270_000) + "'");
    assertTooLarge("20,?000", "SELECT " + joined(11_000, " + ", _ -> "id") + " FROM t");
    assertTooLarge("64", "SELECT " + "(".repeat(65) + "1" + ")".repeat(65));
    assertTooLarge("128", "SELECT " + joined(200, " - ", _ -> "id") + " FROM t");
    assertTooLarge("4,?096", "SELECT " + joined(4_097, ", ", _ -> "id") + " FROM t LIMIT 1");
    assertTooLarge("32", "WITH " + joined(33, ", ", i -> "w" + i + " AS (SELECT 1)") + " SELECT 1");
    assertTooLarge(
        "100,?000",
        "SELECT id FROM " + "(SELECT id + id AS id FROM ".repeat(20) + "t" + ")".repeat(20));
  }

  @Test
  void results() {
    assertTooLarge("1,?000,?000", "SELECT ok FROM t");
    String sums = joined(12, ", ", i -> "SUM(id / %d.5)".formatted(i));
    assertTooLarge(
        "bytes of memory", "SELECT " + sums + " FROM t GROUP BY __time ORDER BY 1 LIMIT 1");
    assertTooLarge("56 MiB", "SELECT REPEAT('x', 60000) FROM t LIMIT 5000");
    assertTooLarge("memory", "SELECT REPEAT(CAST(id AS VARCHAR), 5000) FROM t GROUP BY 1");
    assertTooLarge("65,?536", "SELECT REPEAT('xy', 40000)");
    assertTooLarge("steps", "SELECT REGEXP_LIKE(REPEAT('a', 60), '(.*a){20}b')");
  }

  @Test
  void manyQueriesNearTheMemoryLimitAreRefusedWhileLightOnesGoOn() {
    flood("SELECT COUNT(*) FROM t WHERE __time < %s GROUP BY __time ORDER BY 1 LIMIT 1");
    flood("SELECT id, id + 1, id + 2, id + 3 FROM t WHERE __time < %s");

    for (LocalCluster.Node node : cluster.nodes()) {
      VarveClient at = new VarveClient(node.http());
      Processes.await(
          "all memory back at " + node.name(),
          Duration.ofMinutes(1),
          () -> at.metrics().getOrDefault("varve_query_memory_bytes", 0L) == 0);
    }
  }

  /** Each fits when alone. A third of them time out on the way. */
  private static void flood(String template) {
    String heavy = template.formatted("MILLIS_TO_TIMESTAMP(" + (HOUR + 500_000) + ")");
    client.sql(heavy, Map.of()).orThrow();
    List<CompletableFuture<Integer>> statuses =
        IntStream.range(0, 48)
            .mapToObj(i -> Map.of("timeout", i % 3 == 0 ? 10 * i + 50 : 120_000))
            .map(context ->
                CompletableFuture.supplyAsync(
                    () -> client.sql(heavy, context).status(), Thread::startVirtualThread))
            .toList();

    while (!statuses.stream().allMatch(CompletableFuture::isDone)) {
      assertThat(row("SELECT SUM(id) FROM t WHERE id = 7")).isEqualTo("7");
    }

    assertThat(statuses.stream().map(CompletableFuture::join)).isSubsetOf(200, 429, 504);
    client.sql(heavy, Map.of()).orThrow();
  }

  @Test
  void requests() throws IOException {
    var bomb = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bomb)) {
      out.write(("ts\n" + "\n".repeat(65 << 20)).getBytes(UTF_8));
    }
    assertRefused(413, "64 MiB", () -> append(new byte[65 << 20]));
    assertRefused(413, "64 MiB", () -> append(bomb.toByteArray()));
    assertRefused(413, "4 MiB", () -> client.sql(" ".repeat(5 << 20), Map.of()));
    assertRefused(
        413,
        "10,?000",
        () ->
            append(
                ("ts\n" + joined(10_001, "\n", i -> "" + (HOUR + i * 3_600_000L)))
                    .getBytes(UTF_8)));
    assertRefused(
        400,
        "line 2.*4 MiB",
        () -> append(("ts,name\n" + HOUR + "," + "x".repeat(5 << 20)).getBytes(UTF_8)));
    assertRefused(
        413, "16384 bytes", () -> client.send("POST", "/v1/sql?" + "x".repeat(17 << 10), "{}"));
  }

  @Test
  void tables() {
    assertRefused(
        400,
        "1,?000",
        () ->
            putTable(
                "\"columns\": ["
                    + joined(1_000, ",", i -> "{\"name\": \"c" + i + "\", \"type\": \"long\"}")
                    + "]"));
    assertRefused(
        400,
        "16",
        () ->
            putTable(
                "\"columns\": [], \"projections\": ["
                    + joined(17, ",", _ -> "{\"granularity\": \"hour\"}")
                    + "]"));
  }
}
