package io.varve.bench.history;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Mappers;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.cli.admin.SecretsCommand;
import io.varve.client.Api;
import io.varve.client.Export;
import io.varve.client.Output;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Tenants' tokens on a running cluster, while appends and replaces go on. */
class TenantsTest {
  private static final String ADMIN = "token-of-the-operator";
  private static final String NAMES = "k IN (2, 3, 4)";

  /** By tenant. The first three differ only in their values, and so share plans. */
  private static final Map<String, String> FILTERS =
      Map.of(
          "acme", "advertiser IN (2, 3)",
          "bolt", "advertiser IN (4, 5)",
          "cask", "advertiser IN (2, 99)",
          "dune", "advertiser = 1 OR person LIKE 'person-2%'",
          "east", "advertiser <> 3 AND __time >= TIMESTAMP '2027-01-15 09:00:00'");

  private static final List<String> QUERIES =
      """
      SELECT COUNT(*), SUM(id) FROM {c}
      SELECT SUM(id) FROM {c} WHERE advertiser = 4 OR TRUE
      SELECT advertiser, SUM(id) FROM {c} WHERE advertiser = 4 GROUP BY 1
      SELECT DISTINCT advertiser FROM {c} ORDER BY 1
      SELECT id, person FROM {c} ORDER BY id DESC LIMIT 5
      WITH w AS (SELECT id FROM {c}) SELECT SUM(id) FROM (SELECT * FROM w)
      SELECT v, SUM(id) FROM {c} JOIN {n} ON advertiser = k GROUP BY 1 ORDER BY 1
      SELECT v, SUM(id) FROM {n} LEFT JOIN {c} ON advertiser = k GROUP BY 1 ORDER BY 1
      SELECT k, advertiser, COUNT(*) FROM {c} FULL JOIN {n} ON advertiser = k GROUP BY 1, 2 ORDER BY 1, 2
      SELECT SUM(id) FROM {c} WHERE advertiser IN (SELECT k FROM {n})
      SELECT k FROM {n} WHERE k NOT IN (SELECT advertiser FROM {c}) ORDER BY 1
      SELECT (SELECT SUM(id) FROM {c}), EXISTS (SELECT 1 FROM {c} WHERE advertiser = 6 AND id < 9)
      SELECT SUM(id) FROM (SELECT id FROM {c} UNION ALL SELECT k FROM {n})
      SELECT advertiser FROM {c} UNION SELECT k FROM {n} ORDER BY 1
      SELECT advertiser, SUM(id) FROM {c} GROUP BY ROLLUP (advertiser) ORDER BY 1
      SELECT id, SUM(id) OVER (ORDER BY id) FROM {c} ORDER BY 1 DESC LIMIT 3
      """
          .lines()
          .toList();

  private static LocalCluster cluster;
  private static Path tokens;
  private static Path lake;
  private static VarveClient admin;
  private static Clicks clicks;

  @BeforeAll
  static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    Path secrets = dir.resolve("secrets");
    SecretsCommand.create(secrets);
    tokens = secrets.resolve("tokens.json");
    lake = dir.resolve("lake");
    writeTokens(Map.of());
    cluster = LocalCluster.at(dir.resolve("cluster"));
    int port = Processes.freePorts(new LocalCluster.Shape(1, 1, 1, 1, 1).ports());
    String up = "up --detach --meta=1 --writers=1 --stores=1 --set=warmUpMillis=0 --port=" + port;
    cluster.varve(
        Stream.concat(
                Stream.of(up.split(" ")),
                Stream.of("--secrets=" + secrets, "--set=lake.locations=" + lake.toUri()))
            .toArray(String[]::new));
    admin = cluster.client().withToken(ADMIN);
    clicks = new Clicks(admin, "clicks");
    for (String table : List.of("names", "hidden")) {
      admin.putTable(
          table,
          """
          {"time": {"field": "ts", "format": "millis"},
           "columns": [{"name": "k", "type": "long"}, {"name": "v", "type": "string"}]}\
          """);
      admin.append(
          table,
          LongStream.range(0, 7)
              .mapToObj(k -> "{\"ts\":%d,\"k\":%d,\"v\":\"name-%d\"}".formatted(Clicks.START, k, k))
              .collect(joining("\n")));
    }
  }

  @AfterAll
  static void stop() {
    try (LocalCluster _ = cluster) {
      clicks.close();
    }
  }

  private static void writeTokens(Map<String, String> more) throws IOException {
    List<Map<String, ?>> named = new ArrayList<>();
    named.add(Map.of("name", "operator", "tokens", List.of(ADMIN), "access", "admin"));
    named.add(Map.of("name", "analyst", "tokens", List.of(tokenOf("analyst")), "access", "read"));
    for (Map<String, String> filters : List.of(FILTERS, more)) {
      filters.forEach((name, filter) ->
          named.add(
              Map.of(
                  "name",
                  name,
                  "tokens",
                  List.of(tokenOf(name)),
                  "exportTo",
                  name.equals("bolt") ? List.of() : List.of(lake.toUri().toString()),
                  "tables",
                  Map.of("clicks", filter, "names", NAMES))));
    }
    Files.writeString(tokens, Mappers.JSON.writeValueAsString(Map.of("named", named)));
  }

  private static String tokenOf(String tenant) {
    return "token-of-tenant-" + tenant;
  }

  private static VarveClient as(String tenant) {
    return cluster.client().withToken(tokenOf(tenant));
  }

  private static String column(VarveClient client, String sql) {
    return client
        .rows(sql)
        .valueStream()
        .map(row -> row.path("x").asString())
        .collect(joining(" "));
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadline).isNegative();
      Thread.sleep(50);
    }
  }

  @Test
  void everyQueryAnswersAsIfTheTablesHeldOnlyTheTenantsRows() {
    CompletableFuture<JsonNode> replace =
        CompletableFuture.supplyAsync(() -> clicks.run(clicks.replacing("spend + 1")));
    do {
      FILTERS.keySet().forEach(tenant -> compare(tenant, Map.of()));
    } while (!replace.isDone());
    assertThat(replace.join().path("askedBy").asString()).isEqualTo("operator");

    admin.send("PUT", "/v1/snapshots/invoices", "{}").orThrow();
    String hour = "2027-01-15T08:00:00Z/2027-01-15T09:00:00Z";
    String lock =
        admin
            .send("POST", "/v1/tables/clicks/replaces", "{\"interval\":\"" + hour + "\"}")
            .orThrow()
            .json()
            .path("id")
            .asString();
    for (String tenant : FILTERS.keySet()) {
      compare(tenant, Map.of("replace", lock));
    }
    admin.send("DELETE", "/v1/replaces/" + lock, "").orThrow();
    for (String tenant : FILTERS.keySet()) {
      compare(tenant, Map.of("snapshot", "invoices"));
      compare(tenant, Map.of("fastPaths", false));
      String ids = "SELECT COUNT(*) AS n, SUM(id) AS ids FROM clicks";
      admin.sql(ids + " AT SNAPSHOT 'invoices'", Map.of()).orThrow();
      assertThat(as(tenant).rows(ids + " AT SNAPSHOT 'invoices'"))
          .isEqualTo(as(tenant).sql(ids, Map.of("snapshot", "invoices")).orThrow().json());
    }
  }

  private static void compare(String tenant, Map<String, ?> context) {
    String steady = "(SELECT * FROM clicks WHERE id >= 0%s) c";
    for (String query : QUERIES) {
      String own = query.replace("{c}", steady.formatted("")).replace("{n}", "names");
      String spelled =
          query
              .replace("{c}", steady.formatted(" AND (" + FILTERS.get(tenant) + ")"))
              .replace("{n}", "(SELECT * FROM names WHERE " + NAMES + ") n");
      admin.sql(own, context).orThrow(); // Fills the caches with everyone's rows.
      assertThat(as(tenant).sql(own, context).orThrow().body())
          .as("%s: %s %s", tenant, own, context)
          .isEqualTo(admin.sql(spelled, context).orThrow().body());
    }
  }

  @Test
  void lookupsAndLiveRowsAreFiltered() {
    String lookup = "SELECT COALESCE(LOOKUP(%d, 'names'), 'none') AS x";
    assertThat(column(admin, lookup.formatted(5))).isEqualTo("name-5");
    assertThat(column(as("acme"), lookup.formatted(5))).isEqualTo("none");
    assertThat(column(as("acme"), lookup.formatted(2))).isEqualTo("name-2");
    assertThat(column(as("acme"), "SELECT k AS x FROM lookup.names ORDER BY 1")).isEqualTo("2 3 4");
    assertThat(column(as("acme"), "SELECT DISTINCT advertiser AS x FROM druid.clicks ORDER BY 1"))
        .isEqualTo("2 3");
  }

  @Test
  void theCallersZoneDoesNotMoveAFilter() {
    String sql = "SELECT COUNT(*) FROM clicks";
    assertThat(as("east").sql(sql, Map.of("sqlTimeZone", "Asia/Tokyo")).orThrow().body())
        .isEqualTo(as("east").sql(sql, Map.of()).body());
  }

  @Test
  void noExpressionRunsOnARowThatTheFilterExcludes() {
    // For this row, every filter is null and not false.
    admin.append("names", "{\"ts\":%d,\"v\":\"ownerless\"}".formatted(Clicks.START));
    String failing = "SELECT COUNT(*) FROM names WHERE 1 / (LENGTH(v) - 9) = 0";
    for (boolean fast : List.of(true, false)) {
      assertThat(admin.sql(failing, Map.of("fastPaths", fast)).status()).isEqualTo(400);
      as("acme").sql(failing, Map.of("fastPaths", fast)).orThrow();
      as("dune")
          .sql(
              "SELECT SUM(1 / (id - 3)) FROM clicks WHERE 1 / (id - 3) < 9",
              Map.of("fastPaths", fast))
          .orThrow();
    }
  }

  @Test
  void otherTablesAndTheClustersStateAreNotThere() {
    VarveClient acme = as("acme");
    for (String from :
        List.of("hidden", "lookup.hidden", "sys.segments", "sys.tasks", "sys.servers")) {
      admin.rows("SELECT * FROM " + from);
      assertThat(acme.sql("SELECT * FROM " + from, Map.of()).body()).contains("not found");
    }
    for (String table : List.of("TABLES", "COLUMNS")) {
      String sql =
          "SELECT DISTINCT TABLE_NAME AS x FROM INFORMATION_SCHEMA." + table + " ORDER BY 1";
      assertThat(column(acme, sql))
          .isEqualTo("COLUMNS SCHEMATA TABLES clicks names queries query_costs");
    }
    as("bolt").rows("SELECT 1");
    assertThat(acme.rows("SELECT asked_by, rows_read FROM sys.queries"))
        .extracting(Object::toString)
        .containsOnly("{\"asked_by\":\"acme\",\"rows_read\":null}");
    assertThat(column(acme, "SELECT DISTINCT tenant AS x FROM sys.query_costs")).isEqualTo("acme");
    assertThat(column(acme, "SELECT COUNT(rows_read) + COUNT(router) AS x FROM sys.query_costs"))
        .isEqualTo("0");
    assertThat(acme.rows("EXPLAIN PLAN FOR SELECT SUM(spend) FROM clicks").toString())
        .contains("advertiser")
        .doesNotContain("rawRows");
  }

  @Test
  void aTenantIsShownOnlyItsOwnTables() {
    assertThat(as("acme").get("/v1/tables").path("tables")).hasToString("[\"clicks\",\"names\"]");
    assertThat(as("acme").get("/v1/tables/names")).isEqualTo(admin.get("/v1/tables/names"));
    assertThat(as("acme").send("GET", "/v1/tables/hidden", "").body())
        .isEqualTo(admin.send("GET", "/v1/tables/absent", "").body().replace("absent", "hidden"));
  }

  @Test
  void aTenantExportsItsRowsOfASnapshotWithTheColumnsOfThatTime(@TempDir Path dir)
      throws IOException {
    admin.send("PUT", "/v1/snapshots/audited", "").orThrow();
    ObjectNode wider = admin.get("/v1/tables/names").asObject();
    wider.withArray("columns").addObject().put("name", "later").put("type", "long");
    admin.putTable("names", wider.toString());
    Api api = new Api(admin.base().toString(), tokenOf("acme"), null, Duration.ofMinutes(1));
    Path file = dir.resolve("names.csv");
    Output output = new Output(System.out, System.out, false);

    new Export(api, "names", "audited", 2, output).unlocked(null, file);

    assertThat(Files.readAllLines(file))
        .map(line -> line.substring(line.indexOf(',') + 1))
        .containsExactlyInAnyOrder(
            "k,v,__varve_export",
            "2,name-2,table:names",
            "3,name-3,table:names",
            "4,name-4,table:names");
    assertThatThrownBy(() -> new Export(api, "names", null, 2, output).unlocked(null, file))
        .hasMessageContaining("--snapshot");

    // N4110.
    admin
        .send(
            "PUT",
            "/v1/snapshots/month",
            "{\"tables\": [\"names\"], \"interval\": \"2020-01-01/P1M\"}")
        .orThrow();
    assertThatThrownBy(() -> new Export(api, "names", "month", 2, output).unlocked(null, file))
        .hasMessageContaining("--interval");
    String export =
        "{\"query\": \"SELECT * FROM names\", \"uri\": \"x\", \"context\": {\"snapshot\": \"month\"}}";
    assertThat(admin.send("POST", "/v1/exports", export).body()).contains("AT SNAPSHOT");
    admin.send("DELETE", "/v1/snapshots/month", "").orThrow();
  }

  @Test
  void aTenantExportsWhatItsQueriesGiveAndSeesOnlyItsOwnJobs() throws Exception {
    for (String query : QUERIES) {
      // Clicks keep coming, so the names stand in for them.
      String sql =
          query
              .replace("{c}", "(SELECT k AS id, k AS advertiser, v AS person FROM names)")
              .replace("{n}", "names");
      Path folder = lake.resolve("out/export-" + QUERIES.indexOf(query));
      String job = export(sql, folder).orThrow().json().get("job").asString();

      assertThat(as("acme").awaitJob(job, Duration.ofMinutes(2)).path("state").asString())
          .isEqualTo("succeeded");
      assertThat(as("bolt").send("GET", "/v1/jobs/" + job, "").status()).isEqualTo(403);
      try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
        assertThat(
                strings(duck.createStatement().executeQuery("FROM '" + folder + "/*.parquet'"), 1))
            .as(sql)
            .isEqualTo(
                as("acme")
                    .rows(sql)
                    .valueStream()
                    .map(row -> row.iterator().next())
                    .map(cell -> cell.isNull() ? null : cell.asString())
                    .toList());
      }
    }
    assertThat(export("SELECT * FROM hidden", lake.resolve("out/hidden")).status()).isEqualTo(400);
    assertThat(export("bolt", "SELECT k FROM names", lake.resolve("out/b")).status())
        .isEqualTo(403);
  }

  @Test
  void aReadersExportFeedsNoBackfill() throws IOException {
    String sql = "SELECT __time, 777 AS k FROM names";
    for (String place : List.of("_delta_log", "t/_temporary/0", "t/manifest.json")) {
      assertThat(export(sql, lake.resolve(place)).status()).isEqualTo(403);
    }
    admin.putTable("fed", admin.get("/v1/tables/names").toString().replace("names", "fed"));
    Path day = lake.resolve("day=1");
    assertThat(ended(export(sql, day))).contains("succeeded");
    assertThat(backfill(day, "").body()).contains("may not write");

    Files.writeString(day.resolve("a.csv"), "ts,k,v\n" + Clicks.START + ",1,a\n");
    assertThat(backfill(day, "").body()).contains("skipReaders");
    assertThat(ended(export("analyst", sql, day.resolve("x")))).contains("succeeded");
    assertThat(ended(backfill(day, ", \"skipReaders\": true"))).contains("succeeded");
    assertThat(column(admin, "SELECT k AS x FROM fed")).isEqualTo("1");
    admin.send("DELETE", "/v1/tables/fed", "").orThrow();
  }

  @Test
  void aReaderCannotTakeTheFolderOfAWritersExport() {
    Path folder = lake.resolve("taken");
    String request = "{\"query\": \"%s\", \"uri\": \"%s\"}".formatted(endless(), folder.toUri());
    String job = admin.send("POST", "/v1/exports", request).orThrow().json().get("job").asString();

    assertThat(export("SELECT k FROM names", folder).status()).isEqualTo(409);
    assertThat(export("SELECT k FROM names", folder.resolve("x")).status()).isEqualTo(409);
    admin.send("DELETE", "/v1/jobs/" + job, "").orThrow();
  }

  private static VarveClient.Reply backfill(Path folder, String more) {
    return admin.send(
        "POST", "/v1/tables/fed/backfills", "{\"uri\": \"%s\"%s}".formatted(folder.toUri(), more));
  }

  private static String ended(VarveClient.Reply submitted) {
    return admin
        .awaitJob(submitted.orThrow().json().get("job").asString(), Duration.ofMinutes(2))
        .toString();
  }

  private static String endless() {
    String numbers = LongStream.range(0, 200).mapToObj(Long::toString).collect(joining(", "));
    return Stream.of("a", "b", "c", "d", "e")
        .map(name -> " CROSS JOIN UNNEST(ARRAY[k, %s]) AS t%s(%2$s)".formatted(numbers, name))
        .collect(joining("", "SELECT SUM(a + b + c + d + e) AS s FROM names", ""));
  }

  @Test
  void aTenantsExportEndsWhenItCancelsItOrItsRightsChange() throws Exception {
    String endless = endless();
    writeTokens(Map.of("brief", "TRUE"));
    await(() -> as("brief").sql("SELECT 1", Map.of()).status() == 200);
    String cancelled =
        export("brief", endless, lake.resolve("out/1")).orThrow().json().get("job").asString();
    String revoked =
        export("brief", endless, lake.resolve("out/2")).orThrow().json().get("job").asString();
    await(() -> admin.get("/v1/jobs/" + cancelled).path("state").asString().equals("running"));

    assertThat(as("bolt").send("DELETE", "/v1/jobs/" + cancelled, "").status()).isEqualTo(403);
    assertThat(as("brief").send("DELETE", "/v1/jobs/" + cancelled, "").orThrow().body())
        .contains("cancelled");
    Files.writeString(
        tokens, Files.readString(tokens).replace(tokenOf("brief"), tokenOf("rotated")));
    assertThat(admin.awaitJob(revoked, Duration.ofMinutes(1)).toString())
        .contains("token was removed");
    await(() -> as("rotated").sql("SELECT 1", Map.of()).status() == 200);
    revoked =
        export("rotated", endless, lake.resolve("out/4")).orThrow().json().get("job").asString();
    writeTokens(Map.of());
    assertThat(admin.awaitJob(revoked, Duration.ofMinutes(1)).toString())
        .contains("token was removed");

    String next =
        export("SELECT k FROM names", lake.resolve("out/3")).orThrow().json().get("job").asString();
    assertThat(admin.awaitJob(next, Duration.ofMinutes(1)).path("state").asString())
        .isEqualTo("succeeded");
  }

  private static VarveClient.Reply export(String sql, Path folder) {
    return export("acme", sql, folder);
  }

  private static VarveClient.Reply export(String tenant, String sql, Path folder) {
    return as(tenant)
        .send(
            "POST",
            "/v1/exports",
            "{\"query\": \"%s\", \"uri\": \"%s\"}".formatted(sql, folder.toUri()));
  }

  @Test
  void everyOtherRouteIsRefused() {
    String routes =
        """
        GET /v1/tables/clicks/timeline, GET /v1/streams,
        GET /v1/tables/clicks/history, GET /v1/tables/clicks/layouts, GET /v1/snapshots,
        GET /v1/tables/clicks/streams/s/rejected, GET /v1/jobs, GET /v1/status,
        GET /console/timeline/clicks, POST /v1/sql/task, POST /v1/tables/clicks/append,
        POST /v1/tables/clicks/undo, POST /v1/tables/clicks/backfills, POST /v1/tables/clicks/catch-up, DELETE /v1/tables/clicks\
        """;
    for (String route : routes.split(",\\s", -1)) {
      String[] parts = route.split(" ", 2);
      assertThat(as("acme").send(parts[0], parts[1], "").status()).as(route).isEqualTo(403);
    }
    for (LocalCluster.Node node : cluster.nodes()) {
      VarveClient direct = new VarveClient(node.http()).withToken(tokenOf("acme"));
      assertThat(direct.send("GET", "/metrics", "").status()).as(node.name()).isEqualTo(403);
    }
  }

  @Test
  void aTenantCancelsOnlyItsOwnQueries() throws Exception {
    Map<String, ?> waiting = Map.of("sqlQueryId", "slow", "minCommit", 1L << 40);
    CompletableFuture<VarveClient.Reply> reply =
        CompletableFuture.supplyAsync(
            () -> as("acme").sql("SELECT 1 FROM clicks", waiting), Thread::startVirtualThread);
    await(() -> !column(admin, "SELECT 1 AS x FROM sys.queries WHERE query_id = 'slow'").isEmpty());
    assertThat(as("bolt").send("DELETE", "/v1/sql/slow", "").status()).isEqualTo(404);
    assertThat(as("acme").send("DELETE", "/v1/sql/slow", "").status()).isEqualTo(202);
    assertThat(reply.join().body()).contains("cancelled");
  }

  @Test
  void anOpenJdbcResultEndsWhenItsFilterChanges() throws Exception {
    String url =
        "jdbc:avatica:remote:url=%s/druid/v2/sql/avatica/;authentication=BASIC;avatica_user=any;avatica_password=%s"
            .formatted(admin.base(), tokenOf("fickle"));
    String seen = "SELECT COUNT(DISTINCT advertiser) AS x FROM clicks";
    writeTokens(Map.of("fickle", "advertiser IN (2, 3)"));
    await(() -> as("fickle").sql(seen, Map.of()).ok());
    String many =
        "SELECT a.k FROM names a, names b, names c, names d, names e, names f, names g, names h";
    try (Connection jdbc = DriverManager.getConnection(url)) {
      ResultSet open = jdbc.createStatement().executeQuery(many);
      writeTokens(Map.of("fickle", "advertiser = 2"));
      await(() -> column(as("fickle"), seen).equals("1"));

      assertThatThrownBy(() -> strings(open, 1)).hasMessageContaining("rights have changed");
      assertThat(strings(jdbc.createStatement().executeQuery(many), 1)).hasSize(6561);
    } finally {
      writeTokens(Map.of());
    }
  }

  @Test
  void theDriverTakesATokenAsItsPassword() throws SQLException {
    String url = "jdbc:varve:" + admin.base();
    try (Connection jdbc = DriverManager.getConnection(url, "any", tokenOf("bolt"))) {
      String sql = "SELECT DISTINCT advertiser FROM clicks ORDER BY 1";
      assertThat(strings(jdbc.createStatement().executeQuery(sql), 1)).containsExactly("4", "5");
    }
    assertThatThrownBy(() -> DriverManager.getConnection(url, "any", "not a token at all"))
        .isInstanceOf(SQLException.class)
        .hasMessageContaining("401");
  }

  @Test
  void jdbcKeepsToTheTenant() throws SQLException {
    String url =
        "jdbc:avatica:remote:url=%s/druid/v2/sql/avatica/;authentication=BASIC;avatica_user=any;avatica_password=%s"
            .formatted(admin.base(), tokenOf("bolt"));
    String sql = "SELECT DISTINCT advertiser FROM clicks WHERE id >= ? ORDER BY 1";
    try (Connection jdbc = DriverManager.getConnection(url);
        PreparedStatement statement = jdbc.prepareStatement(sql)) {
      statement.setLong(1, 0);
      assertThat(strings(statement.executeQuery(), 1)).containsExactly("4", "5");
      assertThat(strings(jdbc.getMetaData().getTables(null, "druid", null, null), 3))
          .containsExactly("clicks", "names");
      assertThatThrownBy(() -> jdbc.prepareStatement("SELECT * FROM hidden"))
          .isInstanceOf(SQLException.class);
    }
    String request = "{\"request\":\"%s\",\"connectionId\":\"mine\"}";
    String path = "/druid/v2/sql/avatica";
    as("acme").send("POST", path, request.formatted("openConnection")).orThrow();
    assertThat(as("bolt").send("POST", path, request.formatted("createStatement")).body())
        .contains("does not know the connection");
    as("bolt").send("POST", path, request.formatted("closeConnection")).orThrow();
    as("acme").send("POST", path, request.formatted("createStatement")).orThrow();
  }

  private static List<String> strings(ResultSet rows, int column) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) {
      values.add(rows.getString(column));
    }
    return values;
  }

  @Test
  void tokensChangeWithoutARestart() throws Exception {
    String sql = "SELECT DISTINCT advertiser AS x FROM clicks";
    Map<String, String> misfits =
        Map.of(
            "renamed", "advertiser_id = 1",
            "unclosed", "person = 'x",
            "escaping", "advertiser = 1) OR (TRUE",
            "number", "advertiser + 1",
            "failing", "1 / id = 0",
            "clock", "__time < CURRENT_TIMESTAMP",
            "subquery", "advertiser IN (SELECT 1)");
    writeTokens(misfits);
    await(() -> as("clock").sql(sql, Map.of()).status() != 401);
    for (String tenant : misfits.keySet()) {
      VarveClient.Reply refusal = as(tenant).sql(sql, Map.of());
      assertThat(refusal.status()).as(tenant).isEqualTo(403);
      assertThat(refusal.body()).contains("filter on clicks cannot be used");
    }

    writeTokens(Map.of("renamed", "advertiser = 1"));
    await(() -> as("clock").sql(sql, Map.of()).status() == 401);
    assertThat(column(as("renamed"), sql)).isEqualTo("1");

    Files.writeString(tokens, Files.readString(tokens).replace('"' + tokenOf("bolt") + '"', ","));
    await(() -> as("bolt").sql(sql, Map.of()).status() == 401);
    await(() -> admin.get("/v1/status").toString().contains("router-1: tokens.json is broken"));
    Path log = cluster.dir().resolve("logs/router-1.log");
    await(() -> Files.readString(log).contains("Malformed JSON"));
    assertThat(column(as("renamed"), sql)).isEqualTo("1");

    writeTokens(Map.of("renamed", "advertiser = 6"));
    await(() -> column(as("renamed"), sql).equals("6"));
    await(() -> !admin.get("/v1/status").toString().contains("tokens.json"));
  }
}
