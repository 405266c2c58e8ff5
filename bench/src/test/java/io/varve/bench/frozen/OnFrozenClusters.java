package io.varve.bench.frozen;

import static io.varve.bench.frozen.Freeze.TABLE;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Opens the folders that releases wrote with {@link Freeze}. A failure means that users' data would
 * no longer open: teach the code to read the old format, and leave the folder as it is.
 */
@ParameterizedClass
@ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"})
abstract class OnFrozenClusters {
  static final Duration PATIENCE = Duration.ofMinutes(2);

  static final List<Visit> BACKED_UP =
      Stream.of(
              Visit.range(0, 3_000),
              Visit.range(10_000, 10_600).stream().filter(visit -> visit.id() % 2 == 0).toList(),
              List.of(Visit.of(20_000), Visit.of(20_001), Visit.of(30_000)),
              Visit.range(40_100, 40_500))
          .flatMap(List::stream)
          .toList();
  static final List<Visit> ALL = with(BACKED_UP, Visit.of(50_000));

  @Parameter String release;
  @TempDir Path dir;
  FrozenLake lake;
  LocalCluster cluster;

  @BeforeEach
  void thaw() throws IOException {
    lake = new FrozenLake(dir.resolve("lake"));
    cluster =
        FrozenFolder.thaw(
            Path.of("src/test/frozen", release), dir.toRealPath().resolve("cluster"), lake);
  }

  @AfterEach
  void stop() {
    cluster.close();
    lake.close();
  }

  boolean isFirst() {
    return release.equals("0.1.0");
  }

  boolean hasNewerTables() {
    return !List.of("0.1.0", "0.2.0", "0.3.0").contains(release);
  }

  boolean hasRenamedTables() {
    return hasNewerTables() && !List.of("0.4.0", "0.5.0").contains(release);
  }

  static void assertHistory(VarveClient varve) {
    String total = "SELECT SUM(amount) AS total FROM " + Freeze.LEDGER;
    assertThat(varve.sql(total, Map.of()).body()).contains("1.25");
    assertThat(varve.sql(total, Map.of("snapshot", "both")).body()).contains("21.75");

    String table = "/v1/tables/" + Freeze.LEDGER;
    JsonNode commit = varve.get(table + "/history").at("/changes/0/commit");
    varve.send("POST", table + "/undo", "{\"commit\": " + commit + "}").orThrow();
    varve.append(Freeze.LEDGER, "{\"ts\": 2, \"paid\": {\"eur\": 300}}");
    assertThat(varve.sql(total, Map.of()).body()).contains("321.75");
    assertThat(varve.get("/v1/tables/" + TABLE + "/streams/live/rejected").toString())
        .contains("not JSON");
  }

  /**
   * So that queries read the frozen segments, and no merge of them. A store too merges after some
   * seconds, so the lineage is checked before it starts.
   */
  VarveClient startWithoutWorker() {
    List.of("meta-1", "writer-1", "router-1").forEach(cluster::start);
    VarveClient varve = cluster.client();
    Processes.await(
        "the leader's timeline",
        PATIENCE,
        () -> {
          VarveClient.Reply table = varve.send("GET", "/v1/tables/" + TABLE, "");
          return table.ok() && !table.stale();
        });
    assertLineage(varve);
    cluster.start("store-1");
    String sum = "SELECT SUM(id) FROM " + TABLE;
    Processes.await("the store", PATIENCE, () -> varve.sql(sum, Map.of()).status() != 503);
    if (hasNewerTables()) {
      NewerTables.assertAnswers(varve);
    }
    return varve;
  }

  static void assertLineage(VarveClient varve) {
    JsonNode segments = varve.timeline(TABLE, Freeze.REPLACED_HOUR).path("segments");
    assertThat(
            segments
                .valueStream()
                .map(each ->
                    List.of(
                        each.path("source").asString(),
                        each.path("rows").asInt(),
                        each.hasNonNull("parent"))))
        .containsExactlyInAnyOrder(
            List.of("replace", 300, false), List.of("push", 50, true), List.of("stream", 50, true));
  }

  static void assertAnswers(VarveClient varve, List<Visit> expected) {
    JsonNode rows =
        varve.rows(
            "SELECT TIMESTAMP_TO_MILLIS(__time) AS ts, id, site, bytes, score, secure,"
                + " TIMESTAMP_TO_MILLIS(seen) AS seen, note FROM "
                + TABLE);
    assertThat(rows.valueStream().map(row -> Mappers.JSON.treeToValue(row, Visit.class)))
        .containsExactlyInAnyOrderElementsOf(expected);

    // These are read from the declared projection and the key directory, where a segment has them.
    String totals = "COUNT(*), COUNT(bytes), SUM(bytes), MIN(score), MAX(score) FROM " + TABLE;
    assertTotals(
        varve,
        "SELECT site, secure, " + totals + " GROUP BY 1, 2",
        expected,
        visit -> Arrays.asList(visit.site(), visit.secure()));
    assertTotals(
        varve,
        "SELECT site, " + totals + " GROUP BY 1",
        expected,
        visit -> Arrays.asList(visit.site()));
    assertTotals(
        varve,
        "SELECT TIMESTAMP_TO_MILLIS(TIME_FLOOR(__time, 'PT1M')), "
            + totals
            + " WHERE site = 'zürich.example' GROUP BY 1",
        expected.stream().filter(visit -> "zürich.example".equals(visit.site())).toList(),
        visit -> List.of(visit.ts() - visit.ts() % 60_000));
  }

  static void assertTotals(
      VarveClient varve, String sql, List<Visit> visits, Function<Visit, List<?>> key) {
    List<String> expected =
        visits.stream().collect(groupingBy(key)).entrySet().stream()
            .map(group -> Stream.concat(group.getKey().stream(), totals(group.getValue())).toList())
            .map(Mappers.JSON::writeValueAsString)
            .toList();
    assertThat(
            varve.rows(sql).valueStream().map(row -> Mappers.JSON.writeValueAsString(row.values())))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  static Stream<Object> totals(List<Visit> visits) {
    var bytes = visits.stream().map(Visit::bytes).filter(Objects::nonNull).toList();
    var scores = visits.stream().map(Visit::score).filter(Objects::nonNull).toList();
    return Stream.of(
        visits.size(),
        bytes.size(),
        bytes.stream().reduce(Long::sum).orElse(null),
        scores.stream().min(Double::compare).orElse(null),
        scores.stream().max(Double::compare).orElse(null));
  }

  static List<Visit> with(List<Visit> visits, Visit another) {
    return Stream.concat(visits.stream(), Stream.of(another)).toList();
  }
}
