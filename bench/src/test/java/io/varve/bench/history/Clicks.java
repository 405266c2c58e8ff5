package io.varve.bench.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.bench.rig.VarveClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/**
 * A table of three hours, to the first of which a producer goes on appending rows with negative ids
 * and a spend of 0. Closing it checks that all of those are there, once.
 */
final class Clicks implements AutoCloseable {
  static final long HOUR = 3_600_000;
  static final long START = 1_800_000_000_000L;
  static final Interval FIRST_HOUR = new Interval(START, START + HOUR);
  static final long ROWS = 3_000;

  private final VarveClient varve;
  private final String name;
  private final CompletableFuture<Long> appended;
  private volatile boolean stopping;

  Clicks(VarveClient varve, String name) {
    this.varve = varve;
    this.name = name;
    define("");
    varve.append(
        name, LongStream.range(0, ROWS).mapToObj(id -> row(id % 3, id, 10)).collect(joining("\n")));
    appended = CompletableFuture.supplyAsync(this::keepAppending, Thread::startVirtualThread);
  }

  void define(String moreFields) {
    varve.putTable(
        name,
        """
        {"time": {"field": "ts", "format": "millis"}, "clusterBy": ["advertiser"]%s,
         "columns": [{"name": "id", "type": "long"}, {"name": "advertiser", "type": "long"},
                     {"name": "person", "type": "string"}, {"name": "spend", "type": "long"}]}\
        """
            .formatted(moreFields));
  }

  static String row(long hour, long id, long spend) {
    return "{\"ts\":%d,\"id\":%d,\"advertiser\":%d,\"person\":\"%s\",\"spend\":%d}"
        .formatted(START + hour * HOUR + Math.abs(id), id, id % 7, "person-" + id, spend);
  }

  private long keepAppending() {
    long seq = 0;
    for (; !stopping; seq++) {
      byte[] batch = row(0, -1 - seq, 0).getBytes(UTF_8);
      varve.append(name, "steady", seq, VarveClient.NDJSON, batch).orThrow();
    }
    return seq;
  }

  /** The count and the spend of the rows that the table began with. */
  List<Long> totals(Map<String, ?> context) {
    String sql = "SELECT COUNT(*) AS n, SUM(spend) AS s FROM " + name + " WHERE id >= 0";
    JsonNode row = varve.sql(sql, context).orThrow().json().get(0);
    return List.of(row.path("n").asLong(), row.path("s").asLong(0));
  }

  List<Long> totals() {
    return totals(Map.of());
  }

  /** A statement that sets the first hour's spend. */
  String replacing(String spend) {
    String hour =
        "__time >= MILLIS_TO_TIMESTAMP(%d) AND __time < MILLIS_TO_TIMESTAMP(%d)"
            .formatted(START, START + HOUR);
    return "REPLACE INTO %s OVERWRITE WHERE %s SELECT __time, id, advertiser, person, %s AS spend FROM %s WHERE %s"
        .formatted(name, hour, spend, name, hour);
  }

  JsonNode run(String sql) {
    return run(Map.of("query", sql));
  }

  JsonNode run(Map<String, ?> request) {
    return succeed(varve.send("POST", "/v1/sql/task", Mappers.JSON.writeValueAsString(request)));
  }

  JsonNode succeed(VarveClient.Reply submitted) {
    JsonNode job =
        varve.awaitJob(submitted.orThrow().json().path("job").asString(), Duration.ofMinutes(3));
    assertThat(job.path("state").asString()).as("%s", job).isEqualTo("succeeded");
    return job;
  }

  @Override
  public void close() {
    stopping = true;
    long expected = appended.join();
    JsonNode row =
        varve
            .rows("SELECT COUNT(*) AS n, COUNT(DISTINCT id) AS d FROM " + name + " WHERE id < 0")
            .get(0);
    assertThat(List.of(row.path("n").asLong(), row.path("d").asLong())).containsOnly(expected);
  }
}
