package io.varve.bench.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.VarveClient;
import java.nio.file.Path;
import java.time.Instant;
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
    cluster = LocalCluster.up(dir.resolve("cluster"), new LocalCluster.Shape(1, 1, 1, 1, 1));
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
}
