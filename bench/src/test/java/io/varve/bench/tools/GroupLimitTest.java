package io.varve.bench.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.VarveClient;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only memory bounds groups. {@link LimitsTest} has heaps small enough to reach that bound. */
final class GroupLimitTest {
  private static final int BATCHES = 7;
  private static final int BATCH_ROWS = 300_000;

  @Test
  void millionsOfGroupsAreAnsweredIfTheyFit(@TempDir Path dir) {
    try (var cluster = LocalCluster.up(dir.resolve("c"), new LocalCluster.Shape(1, 1, 2, 1, 1))) {
      VarveClient client = cluster.client();
      client.putTable(
          "t",
          """
          {"time": {"field": "ts", "format": "millis"}, "clusterBy": ["id"],
           "columns": [{"name": "id", "type": "long"}]}\
          """);
      for (long batch = 0; batch < BATCHES; batch++) {
        String csv =
            LongStream.range(batch * BATCH_ROWS, (batch + 1) * BATCH_ROWS)
                .mapToObj(id -> (OnToolsCluster.HOUR + id) + "," + id)
                .collect(joining("\n", "ts,id\n", "\n"));
        client.append("t", "p", batch, VarveClient.CSV, csv.getBytes(UTF_8)).orThrow();
      }

      String sql = "SELECT SUM(id) AS n FROM t GROUP BY __time ORDER BY 1 DESC LIMIT 1";

      assertThat(client.rows(sql).at("/0/n").asInt()).isEqualTo(BATCHES * BATCH_ROWS - 1);
    }
  }
}
