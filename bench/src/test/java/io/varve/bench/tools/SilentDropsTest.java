package io.varve.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Mappers;
import io.varve.bench.rig.Processes;
import java.time.Duration;
import java.util.List;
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

  /** N4215. */
  @Test
  void neitherAnInsertNorAnExportAddsUpWhatRetentionHasLeft() {
    String table =
        """
        {"time": {"field": "ts", "format": "millis"}, "columns": [{"name": "id", "type": "long"}]%s}\
        """;
    client.putTable("totals", table.formatted(""));
    client.putTable("expiring", table.formatted(""));
    long now = System.currentTimeMillis();
    for (long time : new long[] {now - Duration.ofDays(9).toMillis(), now}) {
      client.append("expiring", "{\"ts\": %d, \"id\": 1}\n".formatted(time));
    }
    client.putTable("expiring", table.formatted(", \"retention\": \"P5D\""));
    String latest =
        "SELECT COUNT(*) FROM expiring HAVING MIN(__time) = MILLIS_TO_TIMESTAMP(%d)".formatted(now);
    Processes.await("retention", PATIENCE, () -> !client.rows(latest).isEmpty());
    String total = "SELECT MAX(__time) AS __time, SUM(id) AS id FROM expiring";
    String joined = "SELECT __time, (SELECT SUM(id) FROM expiring) FROM totals";
    String recent = total + " WHERE __time > CURRENT_TIMESTAMP - INTERVAL '1' DAY";

    for (String query : List.of(recent, "SELECT * FROM expiring")) {
      client.sql("INSERT INTO totals " + query, newRequest()).orThrow();
      assertThat(exported(query, Map.of())).contains("succeeded");
    }
    for (String query : List.of(total, joined)) {
      assertThat(client.sql("INSERT INTO totals " + query, newRequest()).body())
          .contains("retention has dropped rows");
    }
    assertThat(exported(total, Map.of())).contains("retention has dropped rows");
    assertThat(exported(total, Map.of("acceptLoss", true))).contains("succeeded");
    client
        .sql("INSERT INTO totals " + total, Map.of("requestId", "r", "acceptLoss", true))
        .orThrow();
  }

  private static String exported(String query, Map<String, Object> context) {
    String uri = dir.resolve("lake/" + UUID.randomUUID()).toUri().toString();
    String request =
        Mappers.JSON.writeValueAsString(Map.of("query", query, "uri", uri, "context", context));
    String job =
        client.send("POST", "/v1/exports", request).orThrow().json().path("job").asString();
    return client.awaitJob(job, PATIENCE).toString();
  }

  private static Map<String, Object> newRequest() {
    return Map.of("requestId", UUID.randomUUID().toString());
  }
}
