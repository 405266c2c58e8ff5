package io.varve.bench.ops;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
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

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    List.of("curl", "jq").forEach(Programs::require);
    dir = folder;
    lake = "file://" + dir.resolve("lake");
    Files.writeString(
        Files.createDirectories(dir.resolve("lake/ads/clicks/day=2027-01-04")).resolve("a.csv"),
        "ts,advertiser_id,country,spend_micros,is_fraud\n2027-01-04T09:00:00Z,7,DE,1,0\n");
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
    if (cluster != null) {
      cluster.close();
    }
  }

  /** The last page ends with an erasure, which runs on for minutes after its commit. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sql",
        "api",
        "append-and-replace",
        "cli",
        "columns",
        "events",
        "ingestion",
        "lake",
        "reach",
        "unique",
        "history"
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
    Path folder = Files.createDirectory(dir.resolve("page-" + page));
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
