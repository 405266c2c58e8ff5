package io.varve.bench.ops;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * What changes under a table while it is appended to. Each append is followed by an exact count.
 */
class UpkeepTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final int BATCH = 600;

  @TempDir private static Path dir;
  private static LocalCluster cluster;
  private static VarveClient varve;

  private long batches;

  @BeforeAll
  static void start() {
    cluster = LocalCluster.up(dir.resolve("varve"), new LocalCluster.Shape(1, 1, 1, 1, 1));
    varve = cluster.client();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static void define(String table, String moreColumns, String moreFields) {
    varve.putTable(
        table,
        """
        {"time": {"field": "ts", "format": "millis"},
         "columns": [{"name": "kind", "type": "string"}, {"name": "n", "type": "long"}%s]%s}
        """
            .formatted(moreColumns, moreFields));
  }

  /** Every row has a field {@code added}, whether or not the table has that column yet. */
  private void append(String table, long time) {
    varve.append(
        table,
        IntStream.range(0, BATCH)
            .mapToObj(i ->
                "{\"ts\": %d, \"kind\": \"k%d\", \"n\": 2, \"added\": 3}".formatted(time, i % 3))
            .collect(joining("\n")));
  }

  private static long number(String sql) {
    return varve.rows(sql).path(0).path("EXPR$0").asLong();
  }

  private void appendUntil(String table, long time, String what, BooleanSupplier condition) {
    Processes.await(
        what,
        PATIENCE,
        () -> {
          append(table, time);
          batches++;
          assertThat(
                  number(
                      "SELECT SUM(n) FROM "
                          + table
                          + " WHERE kind = 'k1' AND __time >= MILLIS_TO_TIMESTAMP("
                          + time
                          + ")"))
              .isEqualTo(batches * BATCH / 3 * 2);
          return condition.getAsBoolean();
        });
  }

  private static long segments(String table, String filter) {
    return number(
        "SELECT COUNT(*) FROM sys.segments WHERE datasource = '" + table + "' AND " + filter);
  }

  @Test
  void segmentsAreMergedWithoutBeingAsked() {
    define("merged", "", "");
    appendUntil("merged", 0, "merges", () -> batches >= 100 && segments("merged", "TRUE") <= 20);
    assertThat(segments("merged", "source = 'merge'")).isPositive();
    assertThat(varve.get("/v1/jobs").path("jobs")).isEmpty();
  }

  @Test
  void retentionDropsABucketAsItAgesAndLeavesTheRest() {
    define("kept", "", ", \"segmentGranularity\": \"second\", \"retention\": \"PT15S\"");
    long now = System.currentTimeMillis();
    append("kept", now);
    assertThat(number("SELECT COUNT(*) FROM kept")).isEqualTo(BATCH);
    appendUntil(
        "kept",
        now + 3_600_000,
        "retention",
        () -> number("SELECT COUNT(*) FROM kept") == batches * BATCH);
    assertThat(System.currentTimeMillis()).isGreaterThanOrEqualTo(now + 15_000);
    varve.send("POST", "/v1/clock/accept", "").orThrow();
  }

  @Test
  void anAddedColumnIsNullInOlderRowsAlsoOnceTheyAreMergedWithNewOnes() {
    define("wider", "", "");
    appendUntil("wider", 0, "some rows", () -> batches == 5);
    define("wider", ", {\"name\": \"added\", \"type\": \"long\"}", "");
    appendUntil("wider", 0, "more rows", () -> batches == 10);
    Processes.await("one merged segment", PATIENCE, () -> segments("wider", "TRUE") == 1);
    JsonNode row =
        varve
            .rows(
                "SELECT COUNT(*) FILTER (WHERE added IS NULL) AS older, SUM(added) AS total FROM wider")
            .path(0);
    assertThat(row.path("older").asLong()).isEqualTo(5 * BATCH);
    assertThat(row.path("total").asLong()).isEqualTo((batches - 5) * BATCH * 3);
  }

  @Test
  void anAddedProjectionComesToServeOldHoursAndChangesNoAnswer() {
    String sql =
        "SELECT kind, SUM(n) FROM rolled WHERE __time < TIMESTAMP '1970-01-01 01:00:00' GROUP BY 1 ORDER BY 1";
    define("rolled", "", "");
    append("rolled", 0);
    appendUntil("rolled", 3_600_000, "a merge", () -> segments("rolled", "source = 'merge'") >= 2);
    JsonNode before = varve.rows(sql);
    assertThat(usesProjection(sql)).isFalse();
    define(
        "rolled",
        "",
        ", \"projections\": [{\"granularity\": \"hour\", \"dimensions\": [\"kind\"], \"measures\": [\"n\"]}]");
    appendUntil("rolled", 3_600_000, "the projection", () -> usesProjection(sql));
    assertThat(varve.rows(sql)).isEqualTo(before);
  }

  private static boolean usesProjection(String sql) {
    String plan = varve.rows("EXPLAIN PLAN FOR " + sql).path(0).path("PLAN").asString();
    return Mappers.JSON.readTree(plan).at("/read/projections").propertyNames().stream()
        .anyMatch(name -> name.contains("kind"));
  }
}
