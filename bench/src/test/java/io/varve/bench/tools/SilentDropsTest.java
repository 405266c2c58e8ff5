package io.varve.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.bench.rig.Processes;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** No request succeeds and leaves out a row or a value without saying so. */
final class SilentDropsTest extends OnToolsCluster {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** N4203. */
  @Test
  void commandsReportTheRowsThatTombstonesDropped() throws Exception {
    createTable("erased", "millis");
    ids("first.csv", 3);
    varve("load", "erased", "first.csv").succeeded();
    String erasure =
        """
        {"query": "DELETE FROM erased WHERE id < 3", "context": {"final": true}}\
        """;
    String job =
        client.send("POST", "/v1/sql/task", erasure).orThrow().json().path("job").asString();
    Processes.await("the erasure's commit", PATIENCE, () -> client.job(job).has("erasure"));
    ids("all.csv", 10);

    assertThat(varve("load", "erased", "all.csv", "--as=all").succeeded())
        .contains("Loaded 7 rows", "Dropped as erased: 3 rows");
    assertThat(
            varve("backfill", "erased", "all.csv", "--interval=" + INTERVAL, "--overwrite")
                .succeeded())
        .contains("with 7 rows", "Dropped as erased: 3 rows");
  }

  /** N4205. */
  @Test
  void neitherAnExprNorAnInsertCastsBadTextToNull() {
    client.putTable(
        "derived",
        """
        {"time": {"field": "ts", "format": "millis"}, "columns": [
          {"name": "raw", "type": "string", "stored": false},
          {"name": "id", "type": "long", "expr": "CAST(raw AS BIGINT)"}]}\
        """);
    String event = "{\"ts\": %d, \"raw\": \"1,200\", \"name\": \"1,200\"}\n".formatted(HOUR);
    createTable("texts", "millis");
    client.append("texts", event);
    Processes.await("the row", PATIENCE, () -> row("SELECT COUNT(*) FROM texts").equals("1"));
    String query = "SELECT __time, CAST(name AS BIGINT) FROM texts";
    client.sql(query, Map.of()).orThrow();

    assertThatThrownBy(() -> client.append("derived", event))
        .hasMessageContaining("'1,200' cannot be read");
    assertThat(client.sql("INSERT INTO texts (__time, id) " + query, newRequest()).body())
        .contains("'1,200' cannot be read");
  }

  private static Map<String, Object> newRequest() {
    return Map.of("requestId", UUID.randomUUID().toString());
  }
}
