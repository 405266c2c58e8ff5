package io.varve.bench.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.rig.VarveClient.Reply;
import io.varve.cli.admin.SecretsCommand;
import io.varve.known.KnownBug;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Views and DDL on a running cluster, with tokens, a stream, jobs and the JDBC driver. */
class DdlTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String DAY = "'2026-03-01 00:00:00'";
  private static final String TENANTS =
      """
      {"admin": ["token-of-the-admin"], "write": ["token-of-the-writer"], "read": ["token-of-the-reader"],
       "named": [{"name": "acme", "tokens": ["token-of-the-tenant"], "exportTo": ["LAKE"],
                  "tables": {"report": "advertiser = 1", "recent": "TRUE", "daily": "advertiser = 1"}}]}
      """;

  private static LocalCluster cluster;
  private static VarveClient admin;
  private static Path folder;

  @BeforeAll
  static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    folder = dir;
    SecretsCommand.create(dir.resolve("secrets"));
    Files.writeString(
        dir.resolve("secrets/tokens.json"),
        TENANTS.replace("LAKE", dir.resolve("lake").toUri().toString()));
    var shape =
        new LocalCluster.Shape(
            1,
            1,
            1,
            1,
            1,
            Map.of("warmUpMillis", "0", "lake.locations", dir.resolve("lake").toUri().toString()));
    cluster =
        LocalCluster.up(
            dir.resolve("cluster"),
            Processes.freePorts(shape.ports()),
            shape,
            List.of("--secrets=" + dir.resolve("secrets")),
            _ -> {});
    admin = as("admin");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static VarveClient as(String who) {
    return cluster.client().withToken("token-of-the-" + who);
  }

  private static void run(String... statements) {
    for (String sql : statements) {
      admin.sql(sql, Map.of("requestId", UUID.randomUUID().toString())).orThrow();
    }
  }

  /** The values of an answer, without its names. */
  private static String values(VarveClient client, String sql) {
    return values(client.sql(sql, Map.of()));
  }

  private static String values(Reply reply) {
    return reply
        .orThrow()
        .json()
        .valueStream()
        .map(row -> row.valueStream().map(JsonNode::toString).toList())
        .toList()
        .toString()
        .replace("\"", "");
  }

  private static JsonNode finished(String job) {
    return admin.awaitJob(job, PATIENCE);
  }

  /** N3020. */
  @Test
  void noStatementStoresNullInAKeyOrANotNullColumn() {
    run(
        "CREATE TABLE fees (id BIGINT, fee BIGINT NOT NULL) PRIMARY KEY (id)",
        "INSERT INTO fees VALUES (1, 5), (2, 7)");
    for (String sql :
        List.of(
            "INSERT INTO fees (id) VALUES (3)",
            "INSERT INTO fees SELECT id + 2, NULLIF(fee, 7) FROM fees")) {
      assertThat(admin.sql(sql, Map.of()).status()).as(sql).isEqualTo(400);
    }
    for (String sql :
        List.of(
            "UPDATE fees SET fee = NULLIF(fee, 7)",
            "MERGE INTO fees USING (SELECT NULLIF(id, 2) n FROM fees) s ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n, 1)")) {
      assertThat(
              finished(admin.replace(sql, UUID.randomUUID().toString())).path("error").asString())
          .containsAnyOf("fee cannot store null", "no value in id");
    }
    assertThat(values(admin, "SELECT * FROM fees ORDER BY 1")).isEqualTo("[[1, 5], [2, 7]]");
  }

  @Test
  void generatedSequencesAgreeWithDuckDb() throws SQLException {
    Set<String> kinds = new TreeSet<>();
    long first = Long.getLong("ddl.first", 0);
    for (long seed = first; seed < first + Long.getLong("ddl.seeds", 5); seed++) {
      try (DuckDb duck = new DuckDb(List.of())) {
        new DdlSequence(admin, duck, seed * 7919, kinds).run(60);
      }
    }
    assertThat(kinds)
        .contains("copy", "insert from", "append", "add", "rename column", "drop column", "widen")
        .contains(
            "rename", "swap", "correct", "undo", "drop", "undo of a drop", "view", "drop view")
        .contains("refused drop", "refused drop column", "refused swap");
  }

  @Test
  void aTenantLearnsNothingOfWhatAViewHides() {
    run(
        "CREATE TABLE bills (__time TIMESTAMP, advertiser BIGINT, note VARCHAR, tax VARCHAR, vetted BOOLEAN)",
        "INSERT INTO bills VALUES (%1$s, 1, '7', 'secret-1', TRUE), (%1$s, 1, 'secret-2', '0', FALSE), (%1$s, 2, 'secret-3', '0', TRUE), (%1$s, NULL, 'secret-4', '0', TRUE), (%1$s, 1, 'secret-5', '0', NULL)"
            .formatted(DAY),
        "CREATE VIEW report AS SELECT advertiser, note, PARSE_JSON(tax) AS net FROM bills WHERE vetted",
        "CREATE VIEW recent AS SELECT note FROM bills WHERE __time > CURRENT_TIMESTAMP",
        "CREATE VIEW daily AS SELECT advertiser, TIME_FLOOR(__time, 'P1D') AS d, MAX(note) AS note FROM bills WHERE vetted GROUP BY 1, 2");
    VarveClient tenant = as("tenant");
    // Each hidden note has eight letters, and would fail these.
    List<Reply> replies = new ArrayList<>();
    for (String view : List.of("report", "daily")) {
      for (String sql :
          List.of(
              "SELECT SUM(-49 / (LENGTH(note) - 8)) FROM %s",
              "SELECT 7 FROM %s WHERE -49 / (LENGTH(note) - 8) > 0",
              "SELECT 7 FROM %1$s a JOIN %1$s b ON -49 / (LENGTH(a.note) - 8) = -49 / (LENGTH(b.note) - 8)",
              "SELECT 7 FROM (SELECT 7 AS n) LEFT JOIN %s ON n = -49 / (LENGTH(note) - 8)",
              "SELECT n FROM (SELECT 7 AS n) WHERE n IN (SELECT -49 / (LENGTH(note) - 8) FROM %s)",
              "SELECT SUM(-49 / (LENGTH(note) - 8)) OVER () FROM %s")) {
        assertThat(values(tenant, sql.formatted(view))).as(sql).isEqualTo("[[7]]");
        replies.add(tenant.sql("EXPLAIN " + sql.formatted(view), Map.of()).orThrow());
      }
    }
    assertThat(admin.sql("SELECT net FROM report", Map.of()).body()).contains("secret-1");
    for (String sql :
        List.of(
            "SELECT net FROM report",
            "SELECT MAX(net) FROM report JOIN daily USING (advertiser)",
            "SELECT LOOKUP(1, 'report')",
            "SHOW CREATE VIEW report")) {
      replies.add(tenant.sql(sql, Map.of()));
      assertThat(replies.getLast().ok()).as(sql).isFalse();
    }
    for (String sql :
        List.of(
            "SHOW TABLES",
            "DESCRIBE report",
            "SELECT * FROM INFORMATION_SCHEMA.COLUMNS WHERE TABLE_SCHEMA = 'druid'",
            "SELECT * FROM sys.queries",
            "SELECT * FROM sys.query_costs")) {
      replies.add(tenant.sql(sql, Map.of()).orThrow());
    }
    String export =
        "{\"query\": \"SELECT net FROM report\", \"uri\": \"%s\"}"
            .formatted(folder.resolve("lake/acme").toUri());
    String job = tenant.send("POST", "/v1/exports", export).orThrow().json().path("job").asString();
    assertThat(finished(job).path("error").asString()).contains("secret-1");

    assertThat(tenant.job(job).toString()).doesNotContain("secret");
    assertThat(replies)
        .allSatisfy(
            reply -> assertThat(reply.body()).doesNotContain("secret", "bills", "tax", "vetted"));
    assertThat(tenant.sql("DESCRIBE bills", Map.of()).body()).contains("Table bills not found");
    assertThat(tenant.sql("SELECT 1 FROM bills", Map.of()).body())
        .contains("Table bills not found");
    assertThat(values(tenant, "SELECT * FROM recent")).isEqualTo("[]");
    assertThat(
            tenant
                .sql("SELECT * FROM recent", Map.of("sqlCurrentTimestamp", "2000-01-01"))
                .status())
        .isEqualTo(403);
    assertThat(tenant.sql("SELECT d FROM daily", Map.of("sqlTimeZone", "Asia/Tokyo")).status())
        .isEqualTo(403);
    assertThat(values(tenant.sql("SELECT note FROM report", Map.of("sqlTimeZone", "Asia/Tokyo"))))
        .isEqualTo("[[7]]");

    // Neither an old snapshot nor a name that has passed to another column shows more.
    admin.send("PUT", "/v1/snapshots/bills", "{\"tables\": [\"bills\"]}").orThrow();
    run(
        "ALTER TABLE bills RENAME note TO spare, RENAME tax TO note, RENAME spare TO tax",
        "ALTER TABLE bills RENAME TO old_bills");
    assertThat(values(tenant, "SELECT note FROM report")).isEqualTo("[[7]]");
    run(
        "CREATE OR REPLACE VIEW report AS SELECT advertiser, tax AS kept FROM old_bills WHERE vetted");
    assertThat(values(tenant, "SELECT * FROM report AT SNAPSHOT 'bills'")).isEqualTo("[[1, 7]]");
    assertThat(values(tenant.sql("SELECT * FROM report", Map.of("snapshot", "bills"))))
        .isEqualTo("[[1, 7]]");
  }

  @Test
  void eachStatementNeedsTheAccessOfItsHttpForm() {
    run("CREATE TABLE guarded (__time TIMESTAMP)");
    String insert = "INSERT INTO guarded VALUES (" + DAY + ")";
    for (String sql :
        List.of(
            "DROP TABLE guarded",
            "CREATE VIEW one AS SELECT 1",
            "ALTER TABLE guarded RENAME TO other",
            "ALTER TABLE guarded ADD n BIGINT")) {
      assertThat(as("writer").sql(sql, Map.of()).status()).isEqualTo(403);
      assertThat(admin.sql(sql, Map.of("dryRun", true)).status()).isEqualTo(400);
    }
    assertThat(as("reader").sql(insert, Map.of()).status()).isEqualTo(403);
    assertThat(as("tenant").sql(insert, Map.of()).status()).isEqualTo(403);
    as("writer").sql(insert, Map.of()).orThrow();
    assertThat(values(as("reader"), "SELECT COUNT(*) FROM guarded")).isEqualTo("[[1]]");
  }

  @Test
  void aRepeatTakesEffectOnceWhateverHasHappenedSince() {
    run(
        "CREATE TABLE again (__time TIMESTAMP, n BIGINT)",
        "CREATE TABLE again_too (__time TIMESTAMP, n BIGINT)");
    Map<String, String> first = Map.of("requestId", "first");
    String insert = "INSERT INTO again VALUES (CURRENT_TIMESTAMP, 1)";
    admin.sql(insert, first).orThrow();
    run("ALTER TABLE again SWAP WITH again_too");
    assertThat(admin.sql(insert, first).orThrow().body()).contains("\"rows\":null");
    assertThat(values(admin, "SELECT n FROM again UNION ALL SELECT n FROM again_too"))
        .isEqualTo("[[1]]");

    assertThat(admin.sql("DROP TABLE again", first).status()).isEqualTo(409);
    Map<String, String> second = Map.of("requestId", "second");
    admin.sql("DROP TABLE again", second).orThrow();
    run("ALTER TABLE again_too RENAME TO again");
    admin.sql("DROP TABLE again", second).orThrow();
    assertThat(values(admin, "SELECT n FROM again")).isEqualTo("[[1]]");
    assertThat(admin.sql("DROP TABLE IF EXISTS again", second).status()).isEqualTo(409);
    assertThat(admin.sql("ALTER TABLE again SWAP WITH guarded", Map.of()).status()).isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(strings = {"iso", "seconds", "millis", "nanos"})
  void everyTypeIsInsertedAsItIsGiven(String format) {
    run(
        "CREATE TABLE typed_%s (__time TIMESTAMP FIELD 'ts', t TIMESTAMP, p DECIMAL(6, 2), x DOUBLE, s TEXT, j JSON, l BIGINT[], b BOOLEAN) WITH (timeFormat = '%1$s')"
            .formatted(format),
        """
        INSERT INTO typed_%s VALUES
          ('2026-03-01 10:00:00.123', '1950-01-01 00:00:00.5', 1.5, 0.1, 'é', '{"a":[1]}', '[1,2]', TRUE),
          ('2026-03-01 11:00:00', '1970-01-03', -2, 1e300, '', '"s"', NULL, NULL)
        """
            .formatted(format),
        "INSERT INTO typed_%s SELECT * FROM typed_%1$s".formatted(format));

    assertThat(values(admin, "SELECT DISTINCT * FROM typed_" + format + " ORDER BY 1"))
        .isEqualTo(
            "[[2026-03-01T10:00:00.123Z, 1950-01-01T00:00:00.500Z, 1.5, 0.1, é, {\\a\\:[1]}, [1,2], true],"
                + " [2026-03-01T11:00:00.000Z, 1970-01-03T00:00:00.000Z, -2.0, 1.0E300, , \\s\\, null, null]]");
    assertThat(values(admin, "SELECT COUNT(*) FROM typed_" + format)).isEqualTo("[[4]]");
    assertThat(
            admin
                .sql(
                    "INSERT INTO typed_%s (__time, p) VALUES (%s, 1.234)".formatted(format, DAY),
                    Map.of())
                .body())
        .contains("add a CAST");
  }

  @Test
  void aTableThatCannotBeFilledIsDropped() {
    run(
        "CREATE TABLE zeros (__time TIMESTAMP, n BIGINT)",
        "INSERT INTO zeros VALUES (" + DAY + ", 0)");

    assertThat(
            admin
                .sql("CREATE TABLE ratios AS SELECT __time, 1 / n AS r FROM zeros", Map.of())
                .body())
        .contains("could not fill");
    assertThat(values(admin, "SHOW TABLES")).doesNotContain("ratios");
  }

  @Test
  void rowsThatComeWhileATableIsFilledStay() {
    run(
        "CREATE TABLE filler (__time TIMESTAMP, n BIGINT)",
        "INSERT INTO filler VALUES (" + DAY + ", 1)");
    String create = "CREATE TABLE filled AS SELECT * FROM filler";
    cluster.stop("worker-1");
    Reply waiting = admin.sql(create, Map.of("requestId", "filled", "timeout", 200));
    run("INSERT INTO filled VALUES (" + DAY + ", 2), ('2026-03-02', 3)");
    cluster.start("worker-1");

    admin.sql(create, Map.of("requestId", "filled")).orThrow();

    assertThat(waiting.body()).contains("still filling");
    assertThat(values(admin, "SELECT n FROM filled ORDER BY 1")).isEqualTo("[[1], [2], [3]]");
  }

  @Test
  void aRepeatedInsertIsKnownAfterARenameAndADrop() {
    run("CREATE TABLE moved (__time TIMESTAMP, n BIGINT)");
    Map<String, String> id = Map.of("requestId", "moved");
    String insert = "INSERT INTO moved VALUES (" + DAY + ", 1)";
    admin.sql(insert, id).orThrow();

    run("ALTER TABLE moved RENAME TO moved_old", "CREATE TABLE moved AS SELECT * FROM moved_old");

    assertThat(admin.sql(insert, id).orThrow().body()).contains("\"rows\":null");
    assertThat(values(admin, "SELECT n FROM moved")).isEqualTo("[[1]]");

    run("DROP TABLE moved_old");

    assertThat(admin.sql(insert, id).orThrow().body()).contains("\"rows\":null");
    assertThat(values(admin, "SELECT n FROM moved")).isEqualTo("[[1]]");
  }

  @Test
  void anInsertRefusesTheSlipsThatAnyWriteDoes() {
    run(
        "CREATE TABLE slips (__time TIMESTAMP, n BIGINT, t TIMESTAMP, s VARCHAR)",
        "INSERT INTO slips VALUES (" + DAY + ", 20260301, NULL, 'soon')");

    Map.of(
            "SELECT * FROM slips WHERE __time > 20261101", "no likely time",
            "SELECT * FROM slips WHERE n > 2026-11-01", "needs quotes",
            "SELECT __time, n, s, s FROM slips", "'soon' is not a time")
        .forEach((query, why) ->
            assertThat(admin.sql("INSERT INTO slips " + query, Map.of()).body()).contains(why));
    run("INSERT INTO slips SELECT __time, n, '2026-11-01', s FROM slips");
    assertThat(values(admin, "SELECT COUNT(*), COUNT(t) FROM slips")).isEqualTo("[[2, 1]]");
  }

  @Test
  void aViewNeverTakesAnotherTableOfASnapshotForItsOwn() {
    run(
        "CREATE TABLE owed (__time TIMESTAMP, n BIGINT)",
        "CREATE TABLE draft (__time TIMESTAMP, n BIGINT)",
        "INSERT INTO owed VALUES (" + DAY + ", 100)",
        "CREATE VIEW dues AS SELECT n FROM owed");
    admin.send("PUT", "/v1/snapshots/billing", "{\"tables\": [\"owed\", \"draft\"]}").orThrow();
    String past = "SELECT SUM(n) FROM dues AT SNAPSHOT 'billing'";
    run("ALTER TABLE owed RENAME TO charged");
    assertThat(values(admin, past)).isEqualTo("[[100]]");

    run("ALTER TABLE charged SWAP WITH draft");

    assertThat(values(admin, "SELECT n FROM dues")).isEqualTo("[]");
    assertThat(values(admin, past)).isEqualTo("[[100]]");
    assertThat(values(admin.sql("SELECT n FROM dues", Map.of("snapshot", "billing"))))
        .isEqualTo("[[100]]");
    run("ALTER TABLE charged SWAP WITH draft");
    assertThat(values(admin, past)).isEqualTo("[[100]]");

    run(
        "CREATE TABLE owed (__time TIMESTAMP, n BIGINT)",
        "CREATE OR REPLACE VIEW dues AS SELECT n FROM owed");
    assertThat(admin.sql(past, Map.of()).body()).contains("was another table");
    assertThat(admin.sql("SELECT n FROM dues", Map.of("snapshot", "billing")).body())
        .contains("was another table");
  }

  /** N4107. */
  @Test
  void aSnapshotListsNoTableThatAViewHidesToday() {
    run("CREATE TABLE masked (__time TIMESTAMP, margin BIGINT)");
    admin.send("PUT", "/v1/snapshots/masked", "{\"tables\": [\"masked\"]}").orThrow();
    run("ALTER TABLE masked RENAME TO bare", "CREATE VIEW masked AS SELECT __time FROM bare");
    String columns =
        "SELECT COLUMN_NAME FROM INFORMATION_SCHEMA.COLUMNS WHERE TABLE_NAME = 'masked'";

    assertThat(values(admin.sql(columns, Map.of("snapshot", "masked")))).isEqualTo("[[__time]]");
    assertThat(admin.send("GET", "/v1/tables/masked?snapshot=masked", "").status()).isEqualTo(404);
  }

  /** N4108. */
  @Test
  void jobsReadASnapshotsTableAfterItsRenameOrItsDrop() {
    String query = snapshotOfANewTable("kept");

    run("ALTER TABLE kept RENAME TO kept_on");
    assertThat(finished(export("kept", query)).path("state").asString()).isEqualTo("succeeded");
    run("DROP TABLE kept_on", "CREATE TABLE kept AS " + query);

    assertThat(values(admin, "SELECT n FROM kept")).isEqualTo("[[1]]");
  }

  @Test
  @KnownBug(id = "N4111", failsWith = "needs one of its tables to exist")
  void soDoesAnExportAfterTheDrop() {
    String query = snapshotOfANewTable("gone");

    run("DROP TABLE gone");

    assertThat(finished(export("gone", query)).path("state").asString()).isEqualTo("succeeded");
  }

  @Test
  @KnownBug(id = "N4442", failsWith = "DOUBLE")
  void anAmountThatIsRoundedToItsCurrencysDigitsIsStoredExactly() {
    run(
        "CREATE TABLE undivided (__time TIMESTAMP, amount DECIMAL(18, 2), digits BIGINT)",
        "INSERT INTO undivided VALUES (" + DAY + ", 1.00, 2)",
        "CREATE TABLE thirds AS SELECT __time, ROUND(amount / 3, digits) AS third FROM undivided");

    assertThat(values(admin, "DESCRIBE thirds")).contains("DECIMAL");
  }

  /** N4444. */
  @Test
  void aTableThatIsPutBackFromASnapshotKeepsEachColumnsValues() {
    run(
        "CREATE TABLE crossed (__time TIMESTAMP, clicks BIGINT, cents BIGINT)",
        "INSERT INTO crossed VALUES (" + DAY + ", 1, 200)");
    admin.send("PUT", "/v1/snapshots/crossed", "{\"tables\": [\"crossed\"]}").orThrow();
    run(
        "ALTER TABLE crossed RENAME COLUMN clicks TO spare",
        "ALTER TABLE crossed RENAME COLUMN cents TO clicks",
        "ALTER TABLE crossed RENAME COLUMN spare TO cents");
    String query = "SELECT clicks, cents FROM crossed";
    String before = values(admin, query);

    String sql = "REPLACE INTO crossed OVERWRITE ALL SELECT * FROM crossed AT SNAPSHOT 'crossed'";
    assertThatThrownBy(() -> admin.replace(sql, UUID.randomUUID().toString()))
        .hasMessageContaining("cents AS clicks");
    String listed = sql.replace("*", "__time, clicks AS cents, cents AS clicks");
    var _ = finished(admin.replace(listed, UUID.randomUUID().toString()));

    assertThat(values(admin.sql(query, Map.of("maxAgeMillis", 0)))).isEqualTo(before);
  }

  /** Gives the query that reads it. */
  private static String snapshotOfANewTable(String name) {
    run(
        "CREATE TABLE " + name + " (__time TIMESTAMP, n BIGINT)",
        "INSERT INTO " + name + " VALUES (" + DAY + ", 1)");
    admin.send("PUT", "/v1/snapshots/" + name, "{\"tables\": [\"" + name + "\"]}").orThrow();
    return "SELECT * FROM %1$s AT SNAPSHOT '%1$s'".formatted(name);
  }

  private static String export(String name, String query) {
    String body =
        "{\"query\": \"%s\", \"uri\": \"%s\"}"
            .formatted(query, folder.resolve("lake/" + name).toUri());
    return admin.send("POST", "/v1/exports", body).orThrow().json().path("job").asString();
  }

  @Test
  void anErasedEventStaysOutOfTheTableThatIsSwappedIn() {
    String event = "INSERT INTO people VALUES (" + DAY + ", 7, 'ann')";
    run("CREATE TABLE people (__time TIMESTAMP, id BIGINT, name VARCHAR)", event);
    String erasure =
        """
        {"query": "DELETE FROM people WHERE id = 7", "context": {"final": true}}\
        """;
    String job =
        admin.send("POST", "/v1/sql/task", erasure).orThrow().json().path("taskId").asString();
    Processes.await(
        "the erasure's commit", PATIENCE, () -> admin.job(job).path("commit").isNumber());
    run(
        "CREATE TABLE reordered AS SELECT __time, name, id FROM people",
        "CREATE TABLE rebuilt PARTITIONED BY DAY AS SELECT * FROM people",
        "ALTER TABLE people SWAP WITH rebuilt",
        event);

    assertThat(values(admin, "SELECT COUNT(*) FROM people")).isEqualTo("[[0]]");
    assertThat(
            admin.sql("ALTER TABLE people SWAP WITH reordered", Map.of("requestId", "no")).body())
        .contains("tombstones");
  }

  @Test
  void aJobThatWaitsKeepsWhatItsNamesMeant() {
    run(
        "CREATE TABLE source (__time TIMESTAMP, n BIGINT)",
        "CREATE TABLE decoy (__time TIMESTAMP, n BIGINT)",
        "CREATE TABLE target (__time TIMESTAMP, n BIGINT)",
        "CREATE TABLE twins (__time TIMESTAMP, n BIGINT)",
        "INSERT INTO source VALUES (%1$s, 1), (%1$s, 2)".formatted(DAY),
        "INSERT INTO twins SELECT * FROM source",
        "INSERT INTO decoy VALUES (" + DAY + ", 9)",
        "CREATE VIEW tens AS SELECT __time, n * 10 AS n FROM source");
    cluster.stop("worker-1");
    String copy =
        admin.replace(
            "REPLACE INTO target OVERWRITE ALL SELECT * FROM tens UNION ALL SELECT * FROM source",
            "copy");
    String distinct =
        admin.replace("REPLACE INTO twins OVERWRITE ALL SELECT DISTINCT * FROM twins", "distinct");
    run(
        "CREATE OR REPLACE VIEW tens AS SELECT __time, n * 0 AS n FROM decoy",
        "ALTER TABLE source SWAP WITH decoy",
        "ALTER TABLE target RENAME TO outcome",
        "ALTER TABLE source RENAME TO target",
        "ALTER TABLE twins DROP COLUMN n");
    cluster.start("worker-1");

    assertThat(finished(copy).path("table").asString()).isEqualTo("outcome");
    assertThat(values(admin, "SELECT n FROM outcome ORDER BY 1"))
        .isEqualTo("[[1], [2], [10], [20]]");
    assertThat(values(admin, "SELECT n FROM target")).isEqualTo("[[9]]");
    assertThat(finished(distinct).path("error").asString())
        .contains("Column n of twins was dropped");
    assertThat(values(admin, "SELECT COUNT(*) FROM twins")).isEqualTo("[[2]]");
  }

  /** Each table has a stream of one topic, and a producer pushes to one of the names. */
  @ParameterizedTest
  @ValueSource(strings = {"", "CLUSTERED BY id UNIQUE (id)"})
  void swapsLoseAndRepeatNoRowWhileStreamsPushesJobsAndQueriesRun(String layout) {
    String live = layout.isEmpty() ? "plain" : "keyed";
    String spare = live + "_spare";
    try (KafkaBroker kafka = KafkaBroker.start(folder.resolve(live));
        var producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.address()),
                new StringSerializer(),
                new StringSerializer())) {
      kafka.createTopic(live, 2);
      for (String table : List.of(live, spare)) {
        run("CREATE TABLE %s (__time TIMESTAMP, id BIGINT, n BIGINT) %s".formatted(table, layout));
        admin.putStream(table, "kafka", kafka.address(), live, 1);
      }
      run("CREATE VIEW %s_view AS SELECT id FROM %1$s WHERE id >= 0".formatted(live));
      AtomicBoolean going = new AtomicBoolean(true);
      var streamed =
          repeat(
              going,
              id -> {
                var _ = producer.send(new ProducerRecord<>(live, "" + id, event(id)));
              });
      var pushed = repeat(going, seq -> push(live, seq));
      var updated = repeat(going, _ -> update(live));
      var asked =
          repeat(
              going,
              _ ->
                  assertThat(
                          values(
                              admin, "SELECT COUNT(*) - COUNT(DISTINCT id) FROM " + live + "_view"))
                      .isEqualTo("[[0]]"));
      try {
        for (int swap = 0; swap < 15; swap++) {
          run("ALTER TABLE " + live + " SWAP WITH " + spare);
          LockSupport.parkNanos(Duration.ofMillis(20L * swap).toNanos());
        }
      } finally {
        going.set(false);
      }
      assertThat(List.of(streamed.join(), pushed.join(), updated.join(), asked.join()))
          .allMatch(count -> count > 0);
      producer.flush();
      run("ALTER TABLE " + spare + " RENAME TO " + spare + "_old");

      for (String table : List.of(live, spare + "_old")) {
        admin.send("POST", "/v1/tables/" + table + "/catch-up", "").orThrow();
        assertThat(
                values(
                    admin, "SELECT COUNT(*), COUNT(DISTINCT id) FROM " + table + " WHERE id >= 0"))
            .isEqualTo("[[%d, %1$d]]".formatted(streamed.join()));
        admin.send("DELETE", "/v1/tables/" + table + "/streams/kafka", "").orThrow();
      }
      assertThat(
              values(
                  admin,
                  "SELECT COUNT(*), COUNT(DISTINCT id) FROM (SELECT id FROM %s UNION ALL SELECT id FROM %s_old) WHERE id < 0"
                      .formatted(live, spare)))
          .isEqualTo("[[%d, %1$d]]".formatted(pushed.join()));
    }
  }

  @Test
  void aDimensionTableKeepsTheLastRowOfEachKeyFromEveryWayIn() throws Exception {
    run(
        "CREATE TABLE rates (id BIGINT, region VARCHAR, n BIGINT, since TIMESTAMP, PRIMARY KEY (id, region))");
    String totals = "SELECT COUNT(*), MIN(n), MAX(n) FROM rates";
    try (KafkaBroker kafka = KafkaBroker.start(folder.resolve("rates"));
        var producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.address()),
                new StringSerializer(),
                new StringSerializer())) {
      kafka.createTopic("rates", 2);
      admin.putStream("rates", "kafka", kafka.address(), "rates", 1);
      for (int n = 0; n < 50_000; n++) {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    "rates",
                    "" + n % 100,
                    "{\"id\": %d, \"region\": \"eu\", \"n\": %d, \"time\": 1}"
                        .formatted(n % 100, n)));
      }
      Processes.await(
          "the last records",
          PATIENCE,
          () -> values(admin, totals).equals("[[100, 49900, 49999]]"));
      admin.send("DELETE", "/v1/tables/rates/streams/kafka", "").orThrow();
    }
    admin
        .send(
            "PUT",
            "/v1/snapshots/rates",
            "{\"tables\": [\"rates\"], \"interval\": \"2026-03-01/P1D\"}")
        .orThrow();

    String lines =
        IntStream.range(0, 300_000)
            .mapToObj(n -> n % 200 + ",eu," + n)
            .collect(Collectors.joining("\n", "id,region,n\n", ""));
    admin.append("rates", "p", 0, VarveClient.CSV, lines.getBytes(UTF_8)).orThrow();
    assertThat(values(admin, totals)).isEqualTo("[[200, 299800, 299999]]");
    assertThat(values(admin, totals + " AT SNAPSHOT 'rates'")).isEqualTo("[[100, 49900, 49999]]");

    run(
        "ALTER TABLE rates ADD note VARCHAR",
        "ALTER TABLE rates RENAME id TO rate",
        "INSERT INTO rates (rate, region, note) VALUES (1, 'eu', 'a'), (1, 'eu', 'b')");
    assertThat(values(admin, "SELECT * FROM rates WHERE rate = 1"))
        .isEqualTo("[[1, eu, null, null, b]]");
    assertThat(values(admin, "DESCRIBE rates")).doesNotContain("__time");
    admin.send("PUT", "/v1/tables/rates", admin.get("/v1/tables/rates").toString()).orThrow();
    assertThat(
            admin
                .send("POST", "/v1/tables/rates/replaces", "{\"interval\": \"1970-01-01/P1D\"}")
                .body())
        .contains("is a dimension table");

    run(
        "CREATE TABLE regions PRIMARY KEY (k) AS SELECT region AS k, COUNT(*) AS v FROM rates GROUP BY ALL");
    assertThat(values(admin, "SELECT LOOKUP('eu', 'regions')")).isEqualTo("[[200]]");
    assertThat(
            finished(
                    admin.replace(
                        "REPLACE INTO regions OVERWRITE ALL SELECT region AS k, n AS v FROM rates",
                        "twice"))
                .path("state")
                .asString())
        .isEqualTo("failed");
  }

  private static String event(long id) {
    return "{\"__time\": \"2026-03-01T00:00:00Z\", \"id\": %d, \"n\": 0}".formatted(id);
  }

  /** A batch that two swaps overtake is refused, and its producer sends it again. */
  private static void push(String table, long seq) {
    byte[] batch = event(-1 - seq).getBytes(UTF_8);
    Reply reply = admin.append(table, "steady", seq, VarveClient.NDJSON, batch);
    while (reply.status() == 503) {
      reply = admin.append(table, "steady", seq, VarveClient.NDJSON, batch);
    }
    reply.orThrow();
  }

  /** A request that a swap overtakes is refused, and queues no job. */
  private static void update(String table) {
    Reply reply =
        admin.send("POST", "/v1/sql/task", "{\"query\": \"UPDATE " + table + " SET n = n + 1\"}");
    if (reply.status() != 409) {
      JsonNode job = finished(reply.orThrow().json().path("job").asString());
      assertThat(job.path("state").asString()).as("%s", job).isEqualTo("succeeded");
    }
  }

  private static CompletableFuture<Long> repeat(AtomicBoolean going, LongConsumer step) {
    return CompletableFuture.supplyAsync(
        () -> {
          long count = 0;
          do {
            step.accept(count++);
            LockSupport.parkNanos(1_000_000);
          } while (going.get());
          return count;
        },
        Thread::startVirtualThread);
  }

  @Test
  void theJdbcDriverSendsEachKindOfStatement() throws SQLException {
    try (Connection connection =
            DriverManager.getConnection("jdbc:varve:" + admin.base(), "", "token-of-the-admin");
        Statement statement = connection.createStatement()) {
      assertThat(statement.execute("CREATE TABLE sent (__time TIMESTAMP, p DECIMAL(6, 2));"))
          .isFalse();
      try (PreparedStatement insert =
          connection.prepareStatement("INSERT INTO sent VALUES (?, ?)")) {
        insert.setObject(1, Instant.parse("2026-03-01T00:00:00Z"));
        insert.setBigDecimal(2, new BigDecimal("1.25"));
        assertThat(insert.executeUpdate() + insert.executeUpdate()).isEqualTo(2);
      }
      assertThat(statement.executeUpdate("CREATE TABLE sent_too AS SELECT * FROM sent -- a copy"))
          .isEqualTo(2);
      statement.executeUpdate("ALTER TABLE sent SWAP WITH sent_too");
      statement.executeUpdate("CREATE VIEW sent_view (total) AS SELECT SUM(p) FROM sent");
      try (ResultSet row = statement.executeQuery("DESCRIBE sent_view")) {
        assertThat(row.next()).isTrue();
        assertThat(row.getString("name")).isEqualTo("total");
      }
      try (ResultSet row =
          connection.getMetaData().getTables(null, null, "sent%", new String[] {"VIEW"})) {
        assertThat(row.next()).isTrue();
        assertThat(row.getString("TABLE_NAME")).isEqualTo("sent_view");
      }
      connection.setAutoCommit(false);
      assertThatThrownBy(() -> statement.execute("DROP VIEW sent_view"))
          .hasMessageContaining("auto-commit");
    }
    assertThat(values(admin, "SELECT * FROM sent_view")).isEqualTo("[[2.5]]");
  }
}
