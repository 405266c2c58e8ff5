package io.varve.bench.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Corrections on a running cluster, while appends go on. */
class CorrectionsTest {
  private static LocalCluster cluster;
  private static VarveClient varve;

  @BeforeAll
  static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    Map<String, String> settings = Map.of("warmUpMillis", "0", "meta.backupSeconds", "5");
    cluster =
        LocalCluster.up(dir.resolve("cluster"), new LocalCluster.Shape(1, 1, 1, 1, 1, settings));
    varve = cluster.client();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aUsedBatchNumberWithOtherRowsIsRefused() {
    try (Clicks _ = new Clicks(varve, "batches")) {
      LongStream.range(0, 4).forEach(seq -> send(seq, seq).orThrow());
      assertThat(send(2, 2).json().path("duplicate").asBoolean()).isTrue();
      VarveClient.Reply other = send(2, 99);
      assertThat(other.status()).isEqualTo(409);
      assertThat(other.body()).contains("expected seq is 4");
    }
  }

  private static VarveClient.Reply send(long seq, long id) {
    return varve.append(
        "batches", "p", seq, VarveClient.NDJSON, Clicks.row(1, id, 1).getBytes(UTF_8));
  }

  @Test
  void aDryRunShowsWhatTheJobThenDoes() {
    try (Clicks clicks = new Clicks(varve, "previewed")) {
      String sql = clicks.replacing("spend * 3");
      JsonNode dry = clicks.run(Map.of("query", sql, "context", Map.of("dryRun", true)));
      assertThat(dry.path("commit").isNull()).isTrue();
      assertThat(clicks.totals()).containsExactly(3_000L, 30_000L);

      JsonNode real = clicks.run(sql);
      assertThat(clicks.totals()).containsExactly(3_000L, 50_000L);
      for (JsonNode job : new JsonNode[] {dry, real}) {
        assertThat(job.at("/before/sums/spend").asLong()).isEqualTo(10_000);
        assertThat(job.at("/after/sums/spend").asLong()).isEqualTo(30_000);
        assertThat(job.at("/after/rows")).isEqualTo(job.at("/before/rows"));
        assertThat(job.path("statement").asString()).isEqualTo(sql);
        assertThat(job.path("askedBy").asString()).isEqualTo("anonymous");
        assertThat(Instant.parse(job.path("submittedAt").asString()))
            .isBeforeOrEqualTo(Instant.parse(job.path("finishedAt").asString()));
      }
    }
  }

  @Test
  void anUndoKeepsAppendsThroughMergesAndACompaction() {
    try (Clicks clicks = new Clicks(varve, "undone")) {
      long first = clicks.run(clicks.replacing("0")).path("commit").asLong();
      clicks.succeed(
          varve.send(
              "POST",
              "/v1/tables/undone/compact",
              "{\"interval\": \"" + Clicks.FIRST_HOUR + "\"}"));
      long second = clicks.run("DELETE FROM undone WHERE id >= 2700").path("commit").asLong();
      assertThat(clicks.totals()).containsExactly(2_700L, 18_000L);
      assertThat(varve.get("/v1/tables/undone/history").findValuesAsString("commit"))
          .containsExactly("" + second, "" + first);

      assertThat(undo("undone", first).status()).isEqualTo(409);
      clicks.succeed(undo("undone", second));
      assertThat(clicks.totals()).containsExactly(3_000L, 20_000L);
      JsonNode job = clicks.succeed(undo("undone", first));
      assertThat(job.at("/after/sums/spend").asLong()).isEqualTo(10_000);
      assertThat(clicks.totals()).containsExactly(3_000L, 30_000L);
    }
  }

  @Test
  void aRetentionStepIsUndoneOnceTheRetentionIsLongEnough() {
    long hoursToNow = Math.floorDiv(System.currentTimeMillis() - Clicks.START, Clicks.HOUR);
    // However long ago the table's first hours are, these are older.
    long old = Math.min(0, hoursToNow) - 48;
    try (Clicks clicks = new Clicks(varve, "retained")) {
      varve.append("retained", Clicks.row(old, 5_000, 7) + "\n" + Clicks.row(old + 1, 5_001, 8));
      clicks.define(", \"retention\": \"PT%dH\"".formatted(hoursToNow - old - 24));
      Processes.await(
          "the retention step", Duration.ofMinutes(2), () -> clicks.totals().getFirst() == 3_000);
      JsonNode step = varve.get("/v1/tables/retained/history").at("/changes/0");
      assertThat(step.path("type").asString()).isEqualTo("retention");

      assertThat(undo("retained", step.path("commit").asLong()).body()).contains("retention");
      clicks.define(", \"retention\": null");
      varve.append("retained", Clicks.row(old, 5_002, 9));
      clicks.succeed(undo("retained", step.path("commit").asLong()));
      assertThat(clicks.totals()).containsExactly(3_003L, 30_024L);
    }
  }

  private static VarveClient.Reply undo(String table, long commit) {
    return varve.send("POST", "/v1/tables/" + table + "/undo", "{\"commit\": " + commit + "}");
  }

  @Test
  void aSnapshotOutlivesReplacesAndADropWhichIsThenUndone() {
    Clicks clicks = new Clicks(varve, "billed");
    Map<String, String> march = Map.of("snapshot", "march");
    long commit = varve.send("PUT", "/v1/snapshots/march", "").json().path("commit").asLong();
    clicks.run(
        "UPDATE billed SET spend = spend + 1, person = 'x' WHERE MOD(id, 2) = 0 AND id >= 0");
    assertThat(clicks.totals()).containsExactly(3_000L, 31_500L);
    assertThat(clicks.totals(march)).containsExactly(3_000L, 30_000L);
    clicks.close();

    long drop = varve.send("DELETE", "/v1/tables/billed", "").json().path("commit").asLong();
    assertThat(clicks.totals(march)).containsExactly(3_000L, 30_000L);
    assertThat(varve.sql("SELECT COUNT(*) FROM billed", march).commit()).isEqualTo(commit);
    clicks.succeed(undo("billed", drop));
    assertThat(clicks.totals()).containsExactly(3_000L, 31_500L);
    clicks.close();

    varve.send("DELETE", "/v1/snapshots/march", "").orThrow();
    assertThat(varve.sql("SELECT COUNT(*) FROM billed", march).status()).isEqualTo(404);
  }

  @Test
  void fiftyThousandIdsRewriteOnlyTheSegmentThatHasSome() {
    try (Clicks clicks = new Clicks(varve, "listed")) {
      List<String> people =
          LongStream.range(0, 50_000).mapToObj(n -> "person-" + (3 * n + 1)).toList();
      String inList = "FROM listed WHERE person IN (";
      JsonNode written =
          clicks.run(
              Map.of(
                  "query",
                  "DELETE " + inList + "'" + String.join("', '", people) + "')",
                  "context",
                  Map.of("dryRun", true)));
      JsonNode bound =
          clicks.run(
              Map.of(
                  "query",
                  "DELETE " + inList + "?" + ", ?".repeat(people.size() - 1) + ")",
                  "parameters",
                  people.stream().map(each -> Map.of("type", "VARCHAR", "value", each)).toList()));
      for (JsonNode job : List.of(written, bound)) {
        assertThat(job.at("/before/rows").asLong()).isEqualTo(1_000);
        assertThat(job.at("/after/rows").asLong()).isZero();
      }
      assertThat(clicks.totals()).containsExactly(2_000L, 20_000L);
      assertThat(bound.toString()).doesNotContain("person-1");
    }
  }

  @Test
  void afterAFinalErasureNoFileHoldsTheValue() throws IOException {
    try (Clicks clicks = new Clicks(varve, "erased")) {
      String secret = "Zq8xKw3vJy5u";
      varve.append(
          "erased",
          Clicks.row(1, 5_000, 1).replace("person-5000", secret) + "\n" + Clicks.row(4, 5_001, 1));
      varve.send("PUT", "/v1/snapshots/brief", "").orThrow();
      clicks.run("UPDATE erased SET spend = 2 WHERE id = 5000");
      varve.sql("SELECT MAX(person) FROM erased", Map.of("snapshot", "brief")).orThrow();
      varve.send("DELETE", "/v1/snapshots/brief", "").orThrow();
      assertThat(filesHolding(secret)).isNotEmpty();

      JsonNode job =
          clicks.run(
              Map.of(
                  "query",
                  "DELETE FROM erased WHERE person = '" + secret + "'",
                  "context",
                  Map.of("final", true)));
      assertThat(job.at("/erasure/complete").asBoolean()).isTrue();
      assertThat(job.at("/erasure/snapshots")).isEmpty();
      String resent = Clicks.row(1, 5_000, 2).replace("person-5000", secret);
      assertThat(
              varve
                  .append("erased", "again", 0, VarveClient.NDJSON, resent.getBytes(ISO_8859_1))
                  .body())
          .contains("\"filtered\":1");
      assertThat(filesHolding(secret)).isEmpty();
      assertThat(varve.get("/v1/jobs").toString()).doesNotContain(secret);
      assertThat(undo("erased", job.path("commit").asLong()).status()).isEqualTo(409);
      assertThat(clicks.totals()).containsExactly(3_001L, 30_001L);
    }
  }

  /** Of object storage and every node's disk. */
  private static List<Path> filesHolding(String text) throws IOException {
    List<Path> holding = new ArrayList<>();
    Files.walkFileTree(
        cluster.dir(),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            try {
              if (Files.readString(file, ISO_8859_1).contains(text)) {
                holding.add(file);
              }
            } catch (IOException deletedMeanwhile) {
              // Then it holds nothing.
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException deletedMeanwhile) {
            return FileVisitResult.CONTINUE;
          }
        });
    return holding;
  }
}
