package io.varve.bench.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.VarveClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commits that one router's answers name never go backwards. */
class CommitOrderTest {
  /** Too many for a store to take from the writer, so it needs object storage. */
  private static final byte[] ROWS = ("ts\n" + "1700000000000\n".repeat(40_000)).getBytes(UTF_8);

  @Test
  void whileTheStoreCannotLoadTheCommitThatAQueryOfNoTableAsksFor(@TempDir Path dir)
      throws IOException {
    try (var cluster =
        LocalCluster.up(dir.resolve("varve"), new LocalCluster.Shape(1, 1, 1, 1, 1))) {
      VarveClient varve = cluster.client();
      varve.putTable(
          "t", "{\"time\": {\"field\": \"ts\", \"format\": \"millis\"}, \"columns\": []}");
      varve.append("t", "p", 0, VarveClient.CSV, ROWS).orThrow();
      var writer = new VarveClient(cluster.node("writer-1").http());

      cluster.pause("store-1");
      long written =
          writer
              .append("t", "p", 1, VarveClient.CSV, ROWS)
              .orThrow()
              .json()
              .path("commit")
              .asLong();
      Files.move(cluster.objects(), dir.resolve("away"));
      cluster.resume("store-1");
      var first = varve.sql("SELECT 1", Map.of("minCommit", written, "timeout", 4_000));
      var second = varve.sql("SELECT 1", Map.of()).orThrow();
      Files.move(dir.resolve("away"), cluster.objects());

      if (first.ok()) {
        assertThat(second.commit()).isGreaterThanOrEqualTo(first.commit());
      } else {
        assertThat(first.status()).isEqualTo(504);
      }
    }
  }
}
