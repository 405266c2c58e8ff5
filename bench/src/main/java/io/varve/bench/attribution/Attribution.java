package io.varve.bench.attribution;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Credits each conversion to its user's last click: for all advertisers as a job, and for one. */
public final class Attribution {
  private static final Duration LIMIT = Duration.ofMinutes(30);
  private static final Duration QUIET = Duration.ofSeconds(10);
  private static final List<Integer> ADVERTISERS = List.of(5000, 100, 10, 1);
  private static final int QUERIES = 5;

  private static final String JOIN =
      """
      FROM conversions v ASOF LEFT JOIN clicks c
        ON v.advertiser_id = c.advertiser_id AND v.user_id = c.user_id AND v.__time >= c.__time
      """;

  private static final String ROWS =
      "SELECT v.__time, v.advertiser_id, v.user_id, v.cents, c.campaign_id, c.spend_micros " + JOIN;

  /** A click's spend is as good as its id. */
  private static final String FINGERPRINT =
      """
      SELECT advertiser_id % 1000 AS part, COUNT(*) AS n, COUNT(campaign_id) AS credited, SUM(user_id) AS users,
        SUM(cents * campaign_id) AS campaigns, SUM(cents * spend_micros) AS spend
      FROM attributed GROUP BY 1 ORDER BY 1
      """;

  private final LocalCluster cluster;
  private final VarveClient varve;
  private final Journeys journeys;
  private final PrintWriter out;

  public Attribution(LocalCluster cluster, Journeys journeys, PrintWriter out) {
    this.cluster = cluster;
    this.journeys = journeys;
    this.out = out;
    varve = new VarveClient(cluster.client().base(), LIMIT);
  }

  /** Fails at the first answer that is not DuckDB's. */
  public void run(int runs) throws SQLException {
    long start = System.nanoTime();
    journeys.generate();
    out.printf("generated in %.0f s%n", secondsSince(start));
    load("clicks", "campaign_id", "spend_micros");
    load("conversions", "cents");
    create("attributed", "cents", "campaign_id", "spend_micros");
    double seconds = 0;
    for (int run = 1; run <= runs; run++) {
      awaitQuiet();
      start = System.nanoTime();
      journeys.execute("CREATE OR REPLACE TABLE attributed AS " + ROWS);
      double ofDuckDb = secondsSince(start);
      Duration cpu = workersCpu();
      start = System.nanoTime();
      JsonNode job = succeeded(submit("run-" + run));
      seconds = secondsSince(start);
      out.printf(
          "job %d: Varve %.1f s (%.0f s of the worker's CPU), DuckDB %.1f s%n",
          run, seconds, workersCpu().minus(cpu).toMillis() / 1e3, ofDuckDb);
      check(FINGERPRINT, FINGERPRINT, job.path("commit").asLong());
    }
    awaitQuiet();
    for (int advertiser : ADVERTISERS) {
      query(advertiser);
    }
    killTheWorkerAfter(seconds / 3);
    out.println("every answer was DuckDB's");
  }

  private void create(String table, String... more) {
    varve.sql(
        "CREATE TABLE %s (__time TIMESTAMP, advertiser_id BIGINT, user_id BIGINT, %s BIGINT) CLUSTERED BY (advertiser_id)"
            .formatted(table, String.join(" BIGINT, ", more)),
        Map.of());
  }

  private void load(String table, String... more) throws SQLException {
    create(table, more);
    long start = System.nanoTime();
    Path files = journeys.export(table);
    String request = "{\"uri\": \"file://%s/\"}".formatted(files);
    succeeded(
        varve
            .send("POST", "/v1/tables/" + table + "/backfills", request)
            .orThrow()
            .json()
            .path("job")
            .asString());
    Processes.deleteTree(files);
    out.printf("loaded %s in %.0f s%n", table, secondsSince(start));
  }

  private String submit(String id) {
    return varve.replace("REPLACE INTO attributed OVERWRITE ALL " + ROWS, id);
  }

  private JsonNode succeeded(String id) {
    JsonNode job = varve.awaitJob(id, LIMIT);
    if (!job.path("state").asString().equals("succeeded")) {
      throw new IllegalStateException("a job failed: " + job);
    }
    return job;
  }

  /** Each query has a literal of its own, so that no cache answers it. */
  private void query(int advertiser) throws SQLException {
    String select =
        "SELECT COALESCE(campaign_id, 0) AS campaign, COUNT(*) AS n, SUM(cents) AS cents ";
    String ending = " GROUP BY 1 ORDER BY 1";
    String expected = select + "FROM attributed WHERE advertiser_id = " + advertiser + ending;
    List<Long> millis = new ArrayList<>();
    for (int nth = 1; nth <= QUERIES; nth++) {
      String where = "WHERE v.advertiser_id = %d AND v.user_id <> -%d".formatted(advertiser, nth);
      millis.add(check(select + JOIN + where + ending, expected, 0).toMillis());
    }
    long clicks =
        journeys
            .numbers("SELECT COUNT(*) FROM clicks WHERE advertiser_id = " + advertiser)
            .getFirst()
            .getFirst();
    out.printf("advertiser %d, with %,d clicks: %s ms%n", advertiser, clicks, millis);
  }

  private void killTheWorkerAfter(double seconds) throws SQLException {
    succeeded(varve.replace("DELETE FROM attributed WHERE advertiser_id < 100", "spoil"));
    long start = System.nanoTime();
    String id = submit("killed");
    Processes.await(
        "the job's start",
        LIMIT,
        () ->
            secondsSince(start) > seconds
                && !varve.job(id).path("state").asString().equals("queued"));
    String worker = cluster.nodes("worker").getFirst().name();
    cluster.kill(worker);
    cluster.start(worker);
    JsonNode job = succeeded(id);
    out.printf(
        "with the worker killed: %.1f s, in %d attempts%n",
        secondsSince(start), job.path("attempts").asInt());
    check(FINGERPRINT, FINGERPRINT, job.path("commit").asLong());
  }

  /** Gives the time that Varve took. */
  private Duration check(String sql, String ofDuckDb, long commit) throws SQLException {
    long start = System.nanoTime();
    JsonNode rows = varve.sql(sql, Map.of("minCommit", commit, "timeout", LIMIT.toMillis())).json();
    Duration time = Duration.ofNanos(System.nanoTime() - start);
    List<List<Long>> found =
        rows.valueStream()
            .map(row -> row.valueStream().map(cell -> cell.asLong(0)).toList())
            .toList();
    if (!found.equals(journeys.numbers(ofDuckDb))) {
      throw new IllegalStateException("the answer is not DuckDB's: " + sql);
    }
    return time;
  }

  /** Waits for merges to end, so that neither system shares its cores with them. */
  private void awaitQuiet() {
    Duration[] before = {QUIET.negated()};
    Processes.await(
        "the end of merges",
        LIMIT,
        QUIET.dividedBy(2),
        () -> {
          Duration used = workersCpu().minus(before[0]);
          before[0] = before[0].plus(used);
          return used.compareTo(QUIET.dividedBy(10)) < 0;
        });
  }

  private Duration workersCpu() {
    return ProcessHandle.of(cluster.nodes("worker").getFirst().pid())
        .flatMap(worker -> worker.info().totalCpuDuration())
        .orElseThrow();
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
