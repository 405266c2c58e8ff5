package io.varve.bench.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.bench.Main;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Pastes each page's examples into a shell, after the README's first table. Every command and job
 * must succeed, and print what the page shows.
 */
class ManualExamplesTest {
  private static final Path HOME = LocalCluster.launcher().resolveSibling("..").normalize();
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final String ROUTER = "http://127.0.0.1:8400";
  private static final Pattern BLOCK =
      Pattern.compile("```(sh|bash|sql)\n(.*?)```", Pattern.DOTALL);

  /** Those that need Kafka, or name any other server. */
  private static final Pattern LEFT_OUT =
      Pattern.compile("/streams/|https?://(?!127\\.0\\.0\\.1:8400)");

  /** The cluster is already up, and DuckDB's part is only to write a file. */
  private static final String PRELUDE =
      """
      set -euo pipefail
      curl() { command curl -sS --fail-with-body --noproxy '*' "$@" && echo; }
      bin/varve() { case $1 in up | down) ;; *) "$LAUNCHER" "$@" ;; esac; }
      duckdb() { cp hour.parquet fixed.parquet; }
      """;

  private static Path dir;
  private static String lake;
  private static LocalCluster cluster;
  private static Process kafka;
  private static String broker;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    List.of("curl", "jq").forEach(Programs::require);
    dir = folder;
    lake = "file://" + dir.resolve("lake");
    Files.writeString(
        Files.createDirectories(dir.resolve("lake/ads/clicks/day=2027-01-04")).resolve("a.csv"),
        "ts,advertiser_id,country,spend_micros,is_fraud\n2027-01-04T09:00:00Z,7,DE,1,0\n");
    int port = Processes.freePorts(2);
    broker = "127.0.0.1:" + port;
    var demo =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            Main.class.getName(),
            "demo",
            "kafka",
            "--port=" + port,
            "clicks",
            "billed");
    demo.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    kafka = Processes.start(demo, dir.resolve("kafka.log"));
    var settings = Map.of("warmUpMillis", "0", "lake.locations", lake);
    cluster =
        LocalCluster.up(dir.resolve("cluster"), new LocalCluster.Shape(1, 1, 1, 1, 1, settings));
    cluster
        .client()
        .putTable(
            "old_billed",
            """
            {"time": {"field": "ts", "format": "iso"},
             "columns": [{"name": "event_id", "type": "long"}, {"name": "advertiser_id", "type": "long"},
                         {"name": "spend_micros", "type": "long"}]}
            """);
  }

  @AfterAll
  static void stop() {
    if (kafka != null) {
      kafka.destroy();
      kafka.onExit().join();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  /** The last page ends with an erasure, which runs on for minutes after its commit. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "tutorials/first-table",
        "tutorials/correct-an-hour",
        "reference/sql",
        "reference/functions",
        "reference/api",
        "reference/commands",
        "guides/tables",
        "guides/loading",
        "guides/exporting",
        "guides/corrections",
        "guides/unique",
        "guides/analysis",
        "guides/tuning",
        "guides/snapshots",
        "guides/erasure"
      })
  void theExamplesOfAPageWork(String page) throws IOException {
    List<String> examples = examplesOf("docs/" + page + ".md");
    assertThat(examples).isNotEmpty();
    String pasted = examplesOf("README.md").getLast() + String.join("", examples);
    assertThat(pasted).startsWith("bin/varve up");

    assertThat(withoutCounters(run(page, pasted)).lines())
        .containsAll(
            withoutCounters(pasted)
                .lines()
                .filter(line -> line.startsWith("# "))
                // Merges rename segments at any time.
                .filter(line -> !line.contains("\"parent\""))
                .map(line -> line.substring(2))
                .toList());
    Processes.await(
        "the jobs of " + page,
        PATIENCE,
        () -> jobs().stream().allMatch(ManualExamplesTest::hasEndedOrCommitted));
    assertThat(jobs()).noneMatch(job -> job.path("state").asString().equals("failed"));
  }

  @Test
  void theTutorialReadsKafka() throws IOException {
    runWithKafka("kafka", examplesOf("README.md").getLast());
  }

  @Test
  void theTutorialClosesAMonthAndJobsAndExportsReadItsSnapshot() throws IOException, SQLException {
    VarveClient varve = cluster.client();
    runWithKafka("close-a-month", "");
    assertThat(varve.stream("billed", "live").findValuesAsString("latestEvent"))
        .containsExactly("2026-01-01T02:00:00Z", "2026-01-01T01:10:00Z");
    varve.send("DELETE", "/v1/tables/billed/streams/live", "").orThrow();
    assertThat(varve.get("/v1/snapshots").findValue("billed").toString())
        .isEqualTo("{\"live\":{\"0\":3,\"1\":4}}");
    assertThat(
            varve
                .rows(
                    "SELECT COUNT(*) AS n FROM billed WHERE arrived > CURRENT_TIMESTAMP - INTERVAL '1' HOUR")
                .toString())
        .isEqualTo("[{\"n\":7}]");

    varve
        .send(
            "POST",
            "/v1/tables/billed/columns",
            "{\"changes\": [{\"rename\": \"cents\", \"to\": \"price\"}]}")
        .orThrow();
    String month = "TIME_IN_INTERVAL(__time, '2025-12-01/P1M')";
    String then = " FROM billed AT SNAPSHOT 'dec' WHERE " + month;
    assertThat(
            varve
                .rows(
                    "SELECT a.advertiser, SUM(a.cents - b.price) AS credit FROM billed AT SNAPSHOT 'dec' a JOIN billed b ON a.__time = b.__time WHERE TIME_IN_INTERVAL(a.__time, '2025-12-01/P1M') GROUP BY 1 ORDER BY 1")
                .toString())
        .isEqualTo("[{\"advertiser\":7,\"credit\":200},{\"advertiser\":42,\"credit\":0}]");
    String outside = "SELECT COUNT(*) AS n FROM billed AT SNAPSHOT 'dec'";
    for (VarveClient.Reply reply :
        List.of(
            varve.sql(outside, Map.of()),
            varve.sql("SELECT COUNT(*) FROM billed", Map.of("snapshot", "dec")),
            export(outside, "outside"))) {
      assertThat(reply.body()).contains("reaches outside");
    }
    assertThat(varve.sql(outside.replace("dec", "nov"), Map.of()).status()).isEqualTo(404);

    assertThat(endOf(export("SELECT *" + then, "december")).path("state").asString())
        .isEqualTo("succeeded");
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
      ResultSet sum =
          duck.createStatement()
              .executeQuery("SELECT SUM(cents) FROM '" + dir + "/lake/december/*.parquet'");
      assertThat(sum.next() ? sum.getLong(1) : 0).isEqualTo(1_100);
    }
    assertThat(
            endOf(
                    reopen(
                        "REPLACE INTO billed OVERWRITE WHERE "
                            + month
                            + " SELECT __time, advertiser, cents AS price, arrived"
                            + then))
                .path("state")
                .asString())
        .isEqualTo("succeeded");
    assertThat(
            endOf(
                    reopen(
                        "DELETE FROM billed WHERE advertiser IN (SELECT advertiser"
                            + then
                            + " AND cents = 100)"))
                .path("state")
                .asString())
        .isEqualTo("succeeded");
    assertThat(varve.rows("SELECT SUM(price) AS n FROM billed WHERE " + month).toString())
        .isEqualTo("[{\"n\":500}]");
    requireOtherWaysInToBeGuarded(varve);
  }

  private static void runWithKafka(String tutorial, String before) throws IOException {
    String pasted =
        BLOCK
            .matcher(Files.readString(HOME.resolve("docs/tutorials/" + tutorial + ".md")))
            .results()
            .map(block -> block.group(2))
            .collect(Collectors.joining());
    String kcat =
        "V=%s\nkcat() { \"$JAVA_HOME/bin/java\" -cp '%s' %s \"$@\"; }\n"
            .formatted(ROUTER, System.getProperty("java.class.path"), Kcat.class.getName());
    Path log = dir.resolve("kafka.log");
    Processes.await(
        "Kafka",
        PATIENCE,
        () -> !kafka.isAlive() || Processes.tail(log).contains("Kafka is ready"));
    assertThat(kafka.isAlive()).as(Processes.tail(log)).isTrue();

    assertThat(run(tutorial, kcat + before + pasted.replace("127.0.0.1:9092", broker)).lines())
        .containsAll(
            pasted
                .lines()
                .filter(line -> line.startsWith("# "))
                .map(line -> line.substring(2))
                .toList());
  }

  private static void requireOtherWaysInToBeGuarded(VarveClient varve) throws IOException {
    String table = "/v1/tables/billed";
    varve.putTable("billed", varve.get(table).toString());
    assertThat(varve.get(table).path("closedBefore").asString()).isEqualTo("2026-01-01T00:00:00Z");
    assertThat(varve.send("DELETE", table, "").status()).isEqualTo(409);
    assertThatThrownBy(() -> varve.append("billed", "{\"ts\": \"2100-01-01T00:00:00Z\"}"))
        .hasMessageContaining("maxFuture");
    String named =
        "{\"query\": \"SELECT SUM(cents) AS n FROM billed AT SNAPSHOT ? WHERE TIME_IN_INTERVAL(__time, '2025-12-31/P1D')\", \"parameters\": [{\"type\": \"VARCHAR\", \"value\": \"dec\"}]}";
    assertThat(varve.send("POST", "/v1/sql", named).json().toString()).isEqualTo("[{\"n\":600}]");

    String script =
        """
        V=%s DAY=2025-12-05/P1D
        bin/varve export billed day.csv --interval $DAY
        bin/varve backfill billed day.csv --interval $DAY --overwrite || echo refused
        bin/varve backfill billed day.csv --interval $DAY --overwrite --reopen
        bin/varve backfill billed %s/december/ --interval 2025-12-01/P1M --overwrite --allow-null price || echo refused
        COMMIT=$(curl $V/v1/tables/billed/history | jq '.changes[0] | select(.reopened) | .commit')
        curl $V/v1/tables/billed/undo -d "{\\"commit\\": $COMMIT}" || echo refused
        curl $V/v1/tables/billed/undo -d "{\\"commit\\": $COMMIT, \\"reopen\\": true}"
        """
            .formatted(ROUTER, lake);
    assertThat(run("reopen", script).split("is closed before", -1)).hasSize(4);
    assertThat(varve.get(table + "/history").path("reopenings").findValuesAsString("type"))
        .containsExactly("undo", "replace", "replace", "replace", "replace");
  }

  private static VarveClient.Reply export(String query, String folder) {
    return cluster
        .client()
        .send(
            "POST",
            "/v1/exports",
            "{\"uri\": \"%s/%s/\", \"query\": \"%s\"}".formatted(lake, folder, query));
  }

  private static VarveClient.Reply reopen(String statement) {
    return cluster
        .client()
        .send(
            "POST",
            "/v1/sql/task",
            "{\"query\": \"%s\", \"context\": {\"reopen\": true}}".formatted(statement));
  }

  private static JsonNode endOf(VarveClient.Reply submitted) {
    return cluster.client().awaitJob(submitted.orThrow().json().path("job").asString(), PATIENCE);
  }

  private static List<String> examplesOf(String page) throws IOException {
    return BLOCK
        .matcher(Files.readString(HOME.resolve(page)))
        .results()
        .map(block ->
            block.group(1).equals("sql")
                ? "bin/varve sql <<'SQL'\n" + block.group(2).strip() + "\nSQL\n"
                : block.group(2))
        .filter(LEFT_OUT.asPredicate().negate())
        .toList();
  }

  private static String run(String page, String pasted) throws IOException {
    String router = cluster.client().base().toString();
    var _ = cluster.client().send("DELETE", "/v1/tables/clicks", "");
    Path folder = Files.createDirectory(dir.resolve("page-" + page.replace('/', '-')));
    String script =
        PRELUDE + pasted.replace(ROUTER, router).replaceAll("s3://\\w+|file:///mnt/lake", lake);
    var shell = new ProcessBuilder("bash", "-c", script).directory(folder.toFile());
    shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
    shell.environment().put("LAUNCHER", LocalCluster.launcher().toString());
    shell.environment().put("VARVE_URL", router);
    shell.environment().put("XDG_STATE_HOME", folder.toString());
    Path log = folder.resolve("output");
    Processes.run(shell, log, PATIENCE);
    return Files.readString(log);
  }

  private static String withoutCounters(String text) {
    return text.replaceAll("(\"(?:commit|id|job|taskId|version)\":\"?)\\d+", "$1N");
  }

  private static List<JsonNode> jobs() {
    return cluster.client().get("/v1/jobs").path("jobs").valueStream().toList();
  }

  private static boolean hasEndedOrCommitted(JsonNode job) {
    return job.path("commit").asLong(0) > 0
        || !job.path("state").asString().matches("queued|running");
  }
}
