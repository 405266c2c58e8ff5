package io.varve.bench.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.meta.recovery.History;
import io.varve.objects.ObjectStores;
import io.varve.timeline.catalog.NeededFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A table keeps 30 days of rows and a year of rollups, as its users see it. */
class YearOfRollupsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final Map<String, String> SETTINGS =
      Map.of("warmUpMillis", "0", "worker.rollupQuietSeconds", "1");
  private static final String TABLE =
      """
      {"time": {"field": "ts", "format": "iso"}, "clusterBy": ["site"], "retention": %s, %s
       "columns": [{"name": "site", "type": "long"}, {"name": "visitor", "type": "string"},
                   {"name": "cents", "type": "long"}],
       "projections": [{"granularity": "hour", "dimensions": ["site"], "measures": ["cents"],
                        "sketches": ["visitor"], "retention": "P400D"}]}\
      """;
  private static final String UNIQUE = "\"unique\": [\"visitor\"],";
  private static final List<String> CHARTS =
      List.of(
          "SELECT TIME_FLOOR(__time, 'P1D') AS d, COUNT(*) AS n, SUM(cents) AS c FROM clicks WHERE site = 1 GROUP BY 1 ORDER BY 1",
          "SELECT site, APPROX_COUNT_DISTINCT(visitor) AS n FROM clicks GROUP BY 1 ORDER BY 1",
          "SELECT SUM(c) AS c FROM (SELECT SUM(cents) AS c FROM clicks UNION ALL SELECT SUM(cents) FROM once)");

  private final Instant today = Instant.now().truncatedTo(ChronoUnit.DAYS);
  private VarveClient varve;

  @Test
  void aYearsChartOutlivesItsRowsAndARestore(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws IOException {
    var shape = new LocalCluster.Shape(1, 1, 2, 1, 1, SETTINGS);
    List<JsonNode> charts;
    Path drill = dir.resolve("drill");
    try (LocalCluster cluster = LocalCluster.up(dir.resolve("cluster"), shape)) {
      varve = cluster.client();
      varve.putTable("clicks", TABLE.formatted("null", ""));
      varve.putTable("once", TABLE.formatted("null", UNIQUE));
      varve.append("clicks", rows(1, 365, 5));
      varve.append("once", rows(40, 42, 1));
      Processes.await(
          "the rows", PATIENCE, () -> varve.rows("SELECT 1 AS x FROM once").size() == 18);
      charts = charts();
      assertThat(charts.getFirst()).hasSize(73);

      varve.putTable("clicks", TABLE.formatted("\"P30D\"", ""));
      varve.putTable("once", TABLE.formatted("\"P30D\"", UNIQUE));
      awaitArchives("clicks");
      awaitArchives("once");
      assertThat(charts()).isEqualTo(charts);
      whatNeedsTheRowsIsRefused();
      aUniqueTableTakesNoRepeatUntilItsRowsAreBack();

      aLaterErasureGoesAhead();
      charts = charts();

      String days = today.minus(Duration.ofDays(100)).plusSeconds(3_600) + "/P10D";
      varve.send("PUT", "/v1/snapshots/old", "{\"interval\": \"" + days + "\"}").orThrow();
      String count =
          "SELECT COUNT(*) AS n FROM clicks %s WHERE TIME_IN_INTERVAL(__time, '" + days + "')";
      assertThat(varve.rows(count.formatted("AT SNAPSHOT 'old'")).at("/0/n").asLong())
          .isEqualTo(12);

      cluster.varve("backup");
      cluster.varve("verify");
      cluster.varve("restore", "--to=" + drill.resolve("objects"));
    }
    try (LocalCluster copy =
        LocalCluster.up(drill, new LocalCluster.Shape(1, 0, 1, 1, 0, SETTINGS))) {
      varve = copy.client();
      assertThat(charts()).isEqualTo(charts);

      NeededFile lost =
          NeededFile.in(History.read(ObjectStores.open(copy.objects().toString())).latest())
              .stream()
              .filter(each -> each.what().startsWith("the archive of clicks"))
              .findFirst()
              .orElseThrow();
      Files.delete(copy.objects().resolve(lost.file().key()));
      assertThatThrownBy(() -> copy.varve("verify")).hasMessageContaining("the archive of clicks");
      String day = lost.what().substring(lost.what().lastIndexOf(' ') + 1);
      varve.send("DELETE", "/v1/tables/clicks/archives?interval=" + day, "").orThrow();
      assertThat(varve.rows(CHARTS.getFirst())).hasSize(72);
      assertThat(varve.get("/v1/tables/clicks/timeline?interval=" + day).has("archives")).isFalse();
    }
  }

  private void whatNeedsTheRowsIsRefused() {
    for (String sql :
        List.of("SELECT * FROM clicks", "SELECT visitor, COUNT(*) FROM clicks GROUP BY 1")) {
      assertThat(varve.sql(sql, Map.of()).body()).contains("CONFLICT", "retention has dropped");
    }
    assertThat(varve.sql(CHARTS.getFirst(), Map.of("fastPaths", false)).status()).isEqualTo(409);
    assertThat(task("UPDATE clicks SET cents = 0", "").body()).contains("cannot be corrected");
    assertThat(task("DELETE FROM clicks WHERE visitor = 'v1'", "\"final\": true").body())
        .contains("cannot be erased");
    assertThat(
            varve
                .send(
                    "POST",
                    "/v1/tables/clicks/replaces",
                    "{\"interval\": \"" + today.minus(Duration.ofDays(51)) + "/P1D\"}")
                .status())
        .isEqualTo(409);

    varve.putTable("copy", TABLE.formatted("null", ""));
    String copy = "REPLACE INTO copy OVERWRITE ALL SELECT * FROM clicks";
    assertThat(finished(task(copy, "\"acceptLoss\": true")).path("error").asString())
        .contains("only rollups");
    String recent =
        " WHERE visitor = 'nobody' AND __time >= TIME_PARSE('%s')"
            .formatted(today.minus(Duration.ofDays(20)));
    assertThat(finished(task("DELETE FROM clicks" + recent, "")).path("state").asString())
        .isEqualTo("succeeded");
  }

  /** It also ends the undo history, which has the dropped rows. */
  private void aLaterErasureGoesAhead() {
    String sql =
        "DELETE FROM clicks WHERE site = 2 AND __time >= TIME_PARSE('%s')"
            .formatted(today.minus(Duration.ofDays(2)));
    String job = task(sql, "\"final\": true").orThrow().json().path("job").asString();
    Processes.await("its commit", PATIENCE, () -> varve.job(job).has("erasure"));
    assertThat(varve.job(job).at("/before/rows").asLong())
        .isEqualTo(varve.job(job).at("/after/rows").asLong() + 2);
  }

  private void aUniqueTableTakesNoRepeatUntilItsRowsAreBack() {
    varve.putTable("once", TABLE.formatted("null", UNIQUE));
    assertThatThrownBy(() -> varve.append("once", rows(40, 42, 1))).hasMessageContaining("horizon");

    for (JsonNode step : varve.get("/v1/tables/once/history").path("changes")) {
      String undo = "{\"commit\": " + step.path("commit") + "}";
      assertThat(
              finished(varve.send("POST", "/v1/tables/once/undo", undo)).path("state").asString())
          .isEqualTo("succeeded");
    }
    varve.append("once", rows(40, 43, 1));
    Processes.await(
        "the new rows", PATIENCE, () -> varve.rows("SELECT visitor FROM once").size() == 24);
    String added =
        "DELETE FROM once WHERE __time < TIME_PARSE('%s')"
            .formatted(today.minus(Duration.ofDays(42)));
    finished(task(added, ""));
  }

  private void awaitArchives(String table) {
    String path =
        "/v1/tables/%s/timeline?interval=%s/P380D"
            .formatted(table, today.minus(Duration.ofDays(410)));
    Processes.await("retention", PATIENCE, () -> varve.get(path).required("segments").isEmpty());
  }

  private VarveClient.Reply task(String sql, String context) {
    return varve.send(
        "POST", "/v1/sql/task", "{\"query\": \"%s\", \"context\": {%s}}".formatted(sql, context));
  }

  private JsonNode finished(VarveClient.Reply submitted) {
    return varve.awaitJob(submitted.orThrow().json().path("job").asString(), PATIENCE);
  }

  private List<JsonNode> charts() {
    return CHARTS.stream().map(varve::rows).toList();
  }

  /** Six for each of some days ago. */
  private String rows(int from, int to, int step) {
    StringBuilder lines = new StringBuilder();
    for (int day = from; day <= to; day += step) {
      for (int i = 0; i < 6; i++) {
        lines.append(
            "{\"ts\": \"%s\", \"site\": %d, \"visitor\": \"v%d\", \"cents\": %d}\n"
                .formatted(
                    today.minus(Duration.ofDays(day)).plusSeconds(7_200 + i),
                    i % 3,
                    day % 50 + i,
                    day * i));
      }
    }
    return lines.toString();
  }
}
