package io.varve.bench.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.varve.base.Interval;
import io.varve.base.Mappers;
import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.known.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The console in a real browser, on a real cluster that has tokens. */
class ConsoleTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final long HOUR = 3_600_000;
  private static final long START = 480_000 * HOUR;
  private static final String MARKUP = "<img src=x onerror=alert(1)><b id=injected>";
  private static final String ALL_FITS =
      "[document.documentElement, ...document.querySelectorAll('.scroll')].every(e => e.scrollWidth <= e.clientWidth)";
  private static final String TABLE =
      """
      {"time": {"field": "ts", "format": "millis"},
       "columns": [{"name": "name", "type": "string"}, {"name": "n", "type": "long"}]}
      """;
  private static final String UNIQUE_TABLE =
      TABLE.replaceFirst("\\{", "{\"clusterBy\": [\"name\"], \"unique\": [\"n\"], ");

  @TempDir private static Path dir;
  private static Browser browser;
  private static KafkaBroker kafka;
  private static LocalCluster cluster;
  private static VarveClient admin;
  private static String readToken;
  private static String adminToken;
  private static Producer<String, String> producer;

  @BeforeAll
  static void startAndSignIn() throws IOException {
    browser = new Browser();
    kafka = KafkaBroker.start(dir.resolve("kafka"));
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.address()),
            new StringSerializer(),
            new StringSerializer());
    Path secrets = dir.resolve("secrets");
    Processes.run(
        new ProcessBuilder("../bin/varve", "secrets", secrets.toString()),
        dir.resolve("secrets.log"),
        Duration.ofMinutes(10));
    var shape = new LocalCluster.Shape(1, 1, 1, 1, 1);
    cluster = LocalCluster.at(dir.resolve("varve"));
    cluster.varve(
        "up",
        "--detach",
        "--meta=1",
        "--writers=1",
        "--stores=1",
        "--secrets=" + secrets,
        "--port=" + Processes.freePorts(shape.ports()));
    JsonNode tokens = Mappers.JSON.readTree(secrets.resolve("tokens.json"));
    adminToken = tokens.at("/admin/0").asString();
    admin = cluster.client().withToken(adminToken);
    readToken = tokens.at("/read/0").asString();

    browser.open(admin.base());
    signIn("“a token”");
    browser.await("#login[open] #refusal", "curly quotes");
    signIn("not the token at all");
    browser.await("#login[open] #refusal", "not valid");
    signIn(readToken);
    browser.await("main", "no tables yet");
    goFromTheEmptyClusterToAChart();
  }

  /** Only the first test could find the cluster empty, so this comes before them all. */
  private static void goFromTheEmptyClusterToAChart() throws IOException {
    Path file = dir.resolve("first sales.csv.gz");
    try (var zipped = new GZIPOutputStream(Files.newOutputStream(file))) {
      zipped.write(
          LongStream.range(0, 9_000)
              // Only the last row shows that the shop is no number.
              .mapToObj(n ->
                  "%d;0%d;\"%s\r\n\";%d.50;%s"
                      .formatted(START / 1000 + n, n, MARKUP, n, n < 8_999 ? "7" : "07"))
              .collect(joining("\r\n", "\uFEFFsold_at;zip;note;price;shop\r\n", "\r\n"))
              .getBytes(UTF_8));
    }
    browser.click("#first-table");
    browser.choose("#new-file", file);
    browser.await("#definition", "admin's token");

    useToken(adminToken);
    browser.choose("#new-file", file);
    browser.await("#preview tr", "2024-10-04T00:00:01Z01" + MARKUP);
    browser.click("#create");
    browser.await(
        "#columns",
        "first_sales: __time, zip string, note string, price decimal(18,6), shop string");
    browser.click("#run");
    browser.await("#chart svg", "");
    assertThat(browser.texts("#result td.number")).containsExactly("1800", "3600", "3600");
    admin.send("DELETE", "/v1/tables/first_sales", "").orThrow();
    useToken(readToken);
  }

  private static void useToken(String token) {
    browser.evaluate("sessionStorage.setItem('varve-token', '%s')".formatted(token));
    browser.reload();
  }

  @Test
  void aTopicBecomesATableButNotOneThatExists() {
    admin.putTable("taken", TABLE);
    kafka.createTopic("sampled", 2);
    useToken(adminToken);
    try {
      show("new");
      browser.type("#brokers", kafka.address());
      browser.type("#topic", "sampled");
      browser.click("#sample");
      browser.await("#definition", "no records yet");
      LongStream.range(0, 300)
          .forEach(n -> produce("sampled", row(START + n, "a", n).replace(",", ",\n")));
      producer.flush();
      browser.click("#sample");
      browser.await("#preview tbody", "2024-10-04T00:00:00.");

      browser.type("#new-name", "taken");
      browser.click("#create");
      browser.await("#outcome", "exists already");
      browser.type("#new-name", "sampled");
      browser.click("#create");
      browser.await("#columns", "sampled: __time");
      Processes.await(
          "all rows",
          PATIENCE,
          () -> admin.rows("SELECT COUNT(*) AS n FROM sampled").at("/0/n").asLong() == 300);
    } finally {
      useToken(readToken);
    }
  }

  private static void asAdmin(Runnable steps) {
    useToken(adminToken);
    try {
      steps.run();
    } finally {
      useToken(readToken);
    }
  }

  /** Gives the page for a new table a file, and waits for its preview or its refusal. */
  private static void offer(String name, String text) {
    Path file = dir.resolve(name + ".csv");
    assertThatCode(() -> Files.writeString(file, text)).doesNotThrowAnyException();
    show("new");
    browser.choose("#new-file", file);
    browser.await("#preview table, #definition .error", "");
  }

  private static void sample(String topic) {
    producer.flush();
    show("new");
    browser.type("#brokers", kafka.address());
    browser.type("#topic", topic);
    browser.click("#sample");
    browser.await("#preview table, #definition .error", "");
  }

  /** Runs a statement on the page that is shown, and gives its errors. */
  private static List<String> errorsOf(String sql) {
    browser.type("textarea", sql);
    browser.click("#run");
    browser.await("#result .card", "");
    return browser.texts("#result .error");
  }

  /** N4426. */
  @Test
  void anEarlierResultDoesNotStandUnderANewTablesQuery() {
    asAdmin(() -> {
      run("SELECT 5000");
      browser.await("#result td", "5000");
      offer("afresh", "ts,n\n2027-01-05,1");
      browser.click("#create");
      browser.await("#columns", "afresh: __time");

      assertThat(browser.texts("#result td")).isEmpty();
    });
  }

  /** N4427. */
  @Test
  void theEditorListsAColumnByTheNameThatAStatementGaveIt() {
    admin.putTable("relabelled", TABLE);
    asAdmin(() -> {
      show("sql/relabelled");
      browser.await("#columns", "relabelled: __time, name string, n long");
      assertThat(errorsOf("ALTER TABLE relabelled RENAME COLUMN n TO cents")).isEmpty();

      browser.await("#columns", "cents long");
    });
  }

  /** N4428. */
  @Test
  void aSampleIsNotOfferedForAnotherTopic() {
    kafka.createTopic("first-choice", 1);
    produce("first-choice", row(START, "a", 1));
    asAdmin(() -> {
      sample("first-choice");
      browser.type("#topic", "second-choice");

      assertThat(browser.texts("#create")).isEmpty();
    });
  }

  @Test
  @KnownBug(id = "N4422", failsWith = "the sampled fields")
  void aFieldOfOnlyTheLaterPartitionsIsOffered() {
    kafka.createTopic("taxed", 5);
    for (int partition = 0; partition < 5; partition++) {
      String record = "{\"ts\": %d, \"%s\": 1}".formatted(START, partition < 4 ? "n" : "tax");
      var _ = producer.send(new ProducerRecord<>("taxed", partition, "key", record));
    }
    asAdmin(() -> {
      sample("taxed");

      assertThat(browser.texts("#preview th")).contains("n");
      assertThat(browser.texts("#preview th")).as("the sampled fields").contains("tax");
    });
  }

  @Test
  @KnownBug(id = "N4425", failsWith = "what the page says of equal keys")
  void aKeyThatTheSampleRepeatsIsPointedOut() {
    asAdmin(() -> {
      offer("undated", "when,shop\n01/05/2027 00:00,a\n01/06/2027 00:00,a");
      browser.evaluate(
          "(e => { e.value = 'shop'; e.dispatchEvent(new Event('change')); })(document.querySelector('#key-field'))");
      browser.await("#preview", "The sample gives");

      assertThat(browser.texts("#preview").getFirst())
          .as("what the page says of equal keys")
          .containsAnyOf("same key", "gives 1 row");
    });
  }

  @Test
  @KnownBug(id = "N4430", failsWith = "one JSON object")
  void oneBadRecordDoesNotBlockATopicsSample() {
    kafka.createTopic("spotted", 1);
    produce("spotted", row(START, "a", 1));
    produce("spotted", "no JSON");
    asAdmin(() -> {
      sample("spotted");

      assertThat(browser.texts("#definition .error")).isEmpty();
    });
  }

  @ParameterizedTest
  @KnownBug(id = "N4430", failsWith = "one JSON object|column 'due'")
  @ValueSource(strings = {"[Date],n\n2027-01-05,1", "ts,due\n1800000000,2027-01-05"})
  void aSoundFileHasAPreview(String file) {
    asAdmin(() -> {
      offer("sound", file);

      assertThat(browser.texts("#definition .error")).isEmpty();
    });
  }

  @Test
  @KnownBug(id = "N4431", failsWith = "but was: .birth_date")
  void aBirthdayIsNotSuggestedAsTheEventsTime() {
    asAdmin(() -> {
      offer("orders", "birth_date,ordered\n1984-03-01,2027-01-05T10:00:00Z");

      assertThat(browser.evaluate("document.querySelector('#time-field').value"))
          .isEqualTo("ordered");
    });
  }

  @Test
  @KnownBug(id = "N4432", failsWith = "requestId")
  void theEditorSwapsTables() {
    admin.putTable("blue", TABLE);
    admin.putTable("green", TABLE);
    asAdmin(() -> {
      show("sql");

      assertThat(errorsOf("ALTER TABLE blue SWAP WITH green")).isEmpty();
    });
  }

  @Test
  @KnownBug(id = "N4432", failsWith = "/v1/sql/task")
  void theEditorRunsACorrection() {
    admin.putTable("mended", TABLE);
    asAdmin(() -> {
      show("sql");

      assertThat(errorsOf("DELETE FROM mended WHERE n = 1")).isEmpty();
    });
  }

  @Test
  @KnownBug(id = "N4433", failsWith = "the chosen table")
  void thePickerFollowsATableThatTheEditorRenames() {
    admin.putTable("maiden", TABLE);
    asAdmin(() -> {
      show("sql/maiden");
      browser.await("#columns", "maiden: __time");
      assertThat(errorsOf("ALTER TABLE maiden RENAME TO married")).isEmpty();
      browser.await("#table option", "married");

      assertThat(browser.evaluate("document.querySelector('#table').value"))
          .as("the chosen table")
          .isEqualTo("married");
    });
  }

  @Test
  @KnownBug(id = "N4433", failsWith = "the picker's choices")
  void thePickerHasViews() {
    admin.putTable("viewed", TABLE);
    admin.sql("CREATE VIEW a_view AS SELECT n FROM viewed", Map.of()).orThrow();
    show("sql");
    browser.reload();
    browser.await("#table option", "viewed");

    assertThat(browser.texts("#table option")).as("the picker's choices").contains("a_view");
  }

  @Test
  @KnownBug(id = "N4434", failsWith = "exists already.*no rows")
  void aSecondTryIsToldThatTheFirstLeftItsTableEmpty() {
    admin.putTable("unfilled", TABLE);
    asAdmin(() -> {
      offer("unfilled", "ts,name,n\n" + START + ",a,1");
      browser.click("#create");
      browser.await("#outcome .error", "");

      assertThat(browser.texts("#outcome").getFirst()).contains("no rows");
    });
  }

  @Test
  @KnownBug(id = "N4435", failsWith = "whether the page fits")
  void aLongNameOfATableFitsAPhone() {
    String name = "long_".repeat(15);
    admin.putTable(name, TABLE);
    try {
      browser.setWidth(390);
      show("sql");
      browser.await("#table option", name);

      assertThat(browser.evaluate(ALL_FITS)).as("whether the page fits").isEqualTo("true");
    } finally {
      admin.send("DELETE", "/v1/tables/" + name, "").orThrow();
      browser.reload();
    }
  }

  @Test
  @KnownBug(id = "N4435", failsWith = "the dates of a table without times")
  void aDimensionTablesTimelineShowsNoDate() {
    admin.sql("CREATE TABLE timeless (id BIGINT PRIMARY KEY)", Map.of()).orThrow();
    admin.sql("INSERT INTO timeless VALUES (1)", Map.of()).orThrow();
    show("timeline/timeless");
    browser.await("#strata .layer", "timeless_");

    assertThat(browser.evaluate("/1969|1970/.test(document.querySelector('main').innerText)"))
        .as("the dates of a table without times")
        .isEqualTo("false");
  }

  @Test
  void costsCountMoreQueriesThanTheLogKeepsAndFitAPhone() {
    admin.putTable("costly", TABLE);
    admin.append("costly", row(START, "a", 1));
    IntStream.range(0, 2_500)
        .parallel()
        .forEach(n -> admin.rows("SELECT SUM(n) AS \"" + MARKUP + "\" FROM costly WHERE n < " + n));
    browser.setWidth(390);
    show("costs");
    browser.await("#tables tr", "2.5K");
    browser.await("#shapes code", MARKUP + "\" FROM costly WHERE n < ?");
    browser.await("#slowest", "stores ");
    assertThat(browser.evaluate(ALL_FITS)).isEqualTo("true");
    JsonNode times =
        admin
            .rows(
                "SELECT SUM(duration_ms) AS d, SUM(planning_ms) AS p, SUM(stores_ms) AS s FROM sys.query_costs WHERE datasource = 'costly'")
            .get(0);
    assertThat(times.path("s").asDouble())
        .isPositive()
        .isLessThan(times.path("d").asDouble() - times.path("p").asDouble());
    assertThat(admin.exactMetrics().keySet())
        .anyMatch(name -> name.startsWith("varve_query_cost_stores_seconds"));

    task("UPDATE costly SET n = 1 / (n - 1)", false);
    for (int width : List.of(390, 1280)) {
      browser.setWidth(width);
      show("jobs/costly");
      browser.await("#jobs .error", "zero");
      assertThat(browser.evaluate(ALL_FITS)).isEqualTo("true");
    }
  }

  @AfterAll
  static void stop() {
    try (Browser _ = browser;
        KafkaBroker _ = kafka;
        LocalCluster _ = cluster;
        Producer<String, String> _ = producer) {}
  }

  @AfterEach
  void noScriptFailedAndNoTextBecameMarkup() {
    browser.setWidth(Browser.WIDE);
    assertThat(browser.errors()).isEmpty();
    assertThat(browser.texts("main img, #injected")).isEmpty();
  }

  private static void signIn(String token) {
    browser.type("#login[open] input", token);
    browser.click("#login button");
  }

  private static void show(String page) {
    browser.open(admin.base().resolve("/#" + page));
  }

  private static String row(long time, String name, long n) {
    return Mappers.JSON.writeValueAsString(Map.of("ts", time, "name", name, "n", n));
  }

  private static void startStream(String table) {
    admin.putTable(table, TABLE);
    kafka.createTopic(table, 1);
    admin.putStream(table, "events", kafka.address(), table, 1);
  }

  private static void produce(String topic, String value) {
    var _ = producer.send(new ProducerRecord<>(topic, value));
  }

  /** Keeps a stream busy until it is closed, so that its hour always has a pending segment. */
  private static ExecutorService pump(String topic) {
    var pump = Executors.newSingleThreadScheduledExecutor();
    var _ =
        pump.scheduleWithFixedDelay(
            () -> produce(topic, row(START, "new", 1)), 0, 20, TimeUnit.MILLISECONDS);
    return pump;
  }

  private static void run(String sql) {
    show("sql");
    browser.type("textarea", sql);
    browser.click("#run");
  }

  @Test
  void aReplaceShowsItsLockAndThenTheLineageOfWhatWasInFlight() {
    startStream("live");
    admin.append("live", row(START, "old", 1));
    try (ExecutorService _ = pump("live")) {
      show("timeline/live");
      browser.await("#strata .pending", "pending, task");
      String asked = "{\"interval\": \"%s\"}".formatted(new Interval(START, START + HOUR));
      long lock =
          admin
              .send("POST", "/v1/tables/live/replaces", asked)
              .orThrow()
              .json()
              .path("id")
              .asLong();
      browser.await("#strata .bracket", "lock v" + lock);
      browser.await("#strata .frozen", "");
      browser.await("#lineage .flow.carried", "to be carried");

      String replace = "/v1/replaces/" + lock;
      admin
          .send(
              "POST",
              replace + "/data?part=0",
              VarveClient.NDJSON,
              row(START, "fixed", 1).getBytes(UTF_8))
          .orThrow();
      browser.await("#lineage .flow.rewrite", "1 row staged");
      admin.send("POST", replace + "/commit", "").orThrow();
      browser.await("#lineage", "v" + lock + " · committed");
      assertThat(browser.texts("#strata .bracket")).isEmpty();
      assertThat(browser.texts("#lineage .flow.pending").getFirst())
          .containsPattern("live_\\S+_v" + lock + "_(\\d+)\nparent live_\\S+_v0_\\1");
    }
  }

  @Test
  void aMonthOfHoursCanBeBrowsedAndItsJobIsListed() {
    admin.putTable("month", TABLE);
    admin.append(
        "month",
        LongStream.range(0, 720)
            .mapToObj(hour -> row(START + hour * HOUR, "a", hour))
            .collect(joining("\n")));
    show("timeline/month");
    browser.await(".figures", "720rows");
    assertThat(browser.texts("#overview .bucket")).hasSize(720);
    browser.await("#strata .layer", "month_2024-11-02T23:00:00Z_v0");
    browser.click("#overview");
    browser.await("#strata .layer", "month_2024-10-19T00:00:00Z_v0");

    String job = admin.compact("month", new Interval(START, START + HOUR));
    show("jobs/month");
    browser.await("tr", job + "compactmonth2024-10-04 00:00 – 01:00succeeded 100%");
  }

  @Test
  void resultsAreChartedAndExactAndErrorsAreShown() {
    admin.putTable("facts", TABLE);
    admin.append("facts", row(START, MARKUP, Long.MAX_VALUE) + "\n" + row(START + 1, "b", 5));
    run("SELECT name, n AS \"" + MARKUP + "\" FROM facts");
    browser.await("#result td", "9223372036854775807");
    assertThat(browser.texts("#result th, #result td")).filteredOn(MARKUP::equals).hasSize(2);
    browser.await("#chart .bar", "b"); // It is drawn a frame later.
    assertThat(browser.texts("#chart .bar")).hasSize(2);
    assertThat(browser.texts("#result .pill")).isEmpty();

    run("SELECT __time, name, n FROM facts");
    browser.await("#chart .legend", MARKUP);
    run("SELECT \"" + MARKUP + "\" FROM facts");
    browser.await("#result .error", MARKUP);
  }

  @Test
  void aChartShowsTheLargestSeriesAtTheWidthThatItHas() {
    admin.putTable("series", TABLE);
    admin.append(
        "series",
        LongStream.range(0, 30)
            .mapToObj(i -> row(START + i / 10 * HOUR, "a", i % 10))
            .collect(joining("\n")));
    show("sql");
    browser.type(
        "textarea", "SELECT __time, n, SUM(n) AS total FROM series GROUP BY 1, 2 ORDER BY 2");
    browser.evaluate(
        "(window.result = document.querySelector('#result'), document.querySelector('#run').click(), result.closest('main > div').remove(), location.hash = 'nodes')");
    browser.awaitTrue("result.querySelector('td') !== null");
    show("sql");

    browser.await("#chart .legend", "9876543Only the largest 7 of 10");
    browser.setWidth(700);
    browser.awaitTrue("document.querySelector('#chart svg').getAttribute('width') < 700");
  }

  private static String task(String sql, boolean dryRun) {
    String body =
        Mappers.JSON.writeValueAsString(Map.of("query", sql, "context", Map.of("dryRun", dryRun)));
    String job = admin.send("POST", "/v1/sql/task", body).orThrow().json().path("job").asString();
    admin.awaitJob(job, PATIENCE);
    return job;
  }

  @Test
  void jobsArePagedFilteredAndLookedUpAndAHeldLineageStays() {
    admin.putTable("dépenses", TABLE);
    admin.putTable("idle", TABLE);
    admin.append("dépenses", row(START, "a", 1));
    String first = task("UPDATE \"dépenses\" SET n = 2", false);
    show("timeline/dépenses");
    browser.await("h2", "made by job " + first);
    browser.await(".replaces button", "0 upgraded · 0 carried");
    browser.click(".replaces button");
    browser.await("h2 .pill", "held");
    String held = browser.texts("#lineage").getFirst();
    for (int job = 0; job < 26; job++) {
      task("UPDATE \"dépenses\" SET n = n + 1", false);
    }
    browser.await("#history", "27 → 28");
    assertThat(browser.texts("#lineage")).containsExactly(held);

    browser.click("nav a[href*='#jobs']");
    browser.reload();
    browser.await("#jobs code", "n + 1");
    assertThat(browser.texts("#jobs tbody tr")).hasSize(25);
    browser.click("#older");
    browser.await("#jobs tr", first + "updatedépenses");
    browser.evaluate(
        "(e => { e.value = 'failed'; e.dispatchEvent(new Event('change')); })(document.querySelector('#job-state'))");
    browser.await("#jobs", "no such job");
    browser.type("#job-id", first);
    browser.await("#jobs code", "SET n = 2");
    show("jobs/idle");
    browser.reload();
    browser.await("#jobs", "no such job");
    browser.click("#all-tables");
    browser.await("#jobs tr", "dépenses");
    browser.reload();
  }

  @Test
  void theTimelineShowsDryRunsUndoAndSnapshots() {
    admin.putTable("bills", TABLE);
    admin.append("bills", row(START, "bot", 5) + "\n" + row(START, "real", 7));
    admin.send("PUT", "/v1/snapshots/january", "").orThrow();
    task("DELETE FROM bills WHERE name = 'bot'", true);
    String job = task("DELETE FROM bills WHERE name = 'bot'", false);
    show("timeline/bills");

    browser.await("#history tr", "snapshotjanuary");
    browser.await("#history tr", "can be undonedelete, job " + job);
    browser.await("#history tr:has(.plain)", "2 → 1n: 12 → 7");
    browser.await("#overview .mark.undoable", job);
    admin
        .send(
            "POST",
            "/v1/tables/bills/undo",
            "{\"commit\": " + admin.get("/v1/jobs/" + job).path("commit") + "}")
        .orThrow();
    browser.await("#history tr", "undo, job");
    assertThat(browser.texts("#history .warn")).isEmpty();
  }

  @Test
  void decimalsKeepEveryDigitInResultsAndInSums() {
    run("SELECT CAST(9007199254740993 AS DECIMAL(18,2)), CAST(10.5 AS DECIMAL(4,2))");
    browser.await("#result td", "10.5");
    assertThat(browser.texts("#result td")).containsExactly("9007199254740993.00", "10.50");

    admin.putTable("cents", TABLE.replace("long", "decimal(18,4)"));
    admin.append(
        "cents",
        """
        {"ts": %1$d, "name": "a", "n": 12345678901234.6234}
        {"ts": %1$d, "name": "b", "n": 0.0004}
        """
            .formatted(START));
    task("DELETE FROM cents WHERE name = 'b'", false);
    show("timeline/cents");
    browser.await("#history", "n: 12,345,678,901,234.6238 → 12,345,678,901,234.6234");
  }

  @Test
  void historyShowsASumThatPassesSixtyFourBits() {
    admin.putTable("large", TABLE.replace("long", "decimal(18,9)"));
    admin.append(
        "large",
        LongStream.range(0, 10)
            .mapToObj(
                i -> "{\"ts\": %d, \"name\": \"%d\", \"n\": 950000000.25}".formatted(START, i))
            .collect(joining("\n")));
    task("DELETE FROM \"large\" WHERE name = '3'", false);
    show("timeline/large");
    browser.await("#history", "n: 9,500,000,002.500000000 → 8,550,000,002.250000000");
  }

  @Test
  void aChartLeavesGapsForNullsAndTellsThemFromText() {
    admin.putTable("gaps", TABLE);
    admin.append(
        "gaps",
        LongStream.range(0, 6)
            .mapToObj(n -> row(START + n * HOUR, "null", n))
            .collect(joining("\n")));
    String value = "CASE WHEN n NOT IN (2, 3) THEN n END AS v FROM gaps";
    run("SELECT __time, " + value);
    browser.await("#chart circle", "v: 5");
    assertThat(browser.texts("#chart polyline")).hasSize(2);

    run("SELECT name, " + value);
    browser.await("#chart .bar", "v: null");
    assertThat(browser.texts("#chart .bar")).hasSize(6);

    run("SELECT __time, CASE WHEN n < 3 THEN name END AS who, n FROM gaps");
    browser.await("#chart .legend", "null");
    assertThat(browser.texts("#chart .legend span")).containsExactly("null", "\"null\"");
  }

  @Test
  void aChartLeavesAGapWhereABucketHasNoRows() {
    admin.putTable("sparse", TABLE);
    admin.append(
        "sparse",
        LongStream.of(4, 9, 24 * 60 + 4, 48 * 60 + 4, 96 * 60 + 4)
            .mapToObj(minute -> row(START + minute * 60_000, "a", minute))
            .collect(joining("\n")));
    run("SELECT TIME_FLOOR(__time, 'PT1M'), SUM(n) AS v FROM sparse WHERE n < 10 GROUP BY 1");
    browser.await("#chart circle", "v: 9");
    assertThat(browser.texts("#chart polyline")).hasSize(2);

    run(
        "SELECT TIME_FLOOR(__time, 'P1D', NULL, 'Asia/Kolkata'), SUM(n) AS w FROM sparse GROUP BY 1");
    browser.await("#chart circle", "w: 13");
    assertThat(browser.texts("#chart polyline")).hasSize(2);
  }

  @Test
  void aChartTakesAKeyForItsSeriesAndNotACount() {
    admin.putTable("fraud", TABLE);
    admin.append(
        "fraud",
        LongStream.range(0, 6)
            .boxed()
            .flatMap(i -> Stream.generate(() -> row(START + i / 2 * HOUR, "a", i % 2)).limit(i + 2))
            .collect(joining("\n")));
    run("SELECT __time, COUNT(*), n, SUM(n + 1) FROM fraud GROUP BY 1, 3");
    browser.await("#chart .legend", "1");
    assertThat(browser.texts("#chart .legend span")).containsExactlyInAnyOrder("0", "1");
    assertThat(browser.texts("#chart polyline")).hasSize(2);
  }

  @Test
  void aChartsKeysAreThoseOfTheGroupingWhateverTheValues() {
    admin.putTable("keyed", TABLE);
    admin.append(
        "keyed",
        LongStream.of(0, 0, 1, 2, 3, 4, 5)
            .mapToObj(i -> row(START + i / 3 * HOUR, "a", 7 + i % 3))
            .collect(joining("\n")));
    run("SELECT __time, n, COUNT(*), SUM(n) FROM keyed GROUP BY 1, 2");
    browser.await("#chart .legend", "9");
    assertThat(browser.texts("#chart .legend span")).containsExactlyInAnyOrder("7", "8", "9");

    run("SELECT * FROM (SELECT name, n, COUNT(*), SUM(n) AS total FROM keyed GROUP BY 1, 2)");
    browser.await("#chart .bar", "a, 7\ntotal: 21");

    String ids =
        LongStream.range(100_030, 100_070)
            .mapToObj(id -> row(START, "id", id))
            .collect(joining("\n"));
    admin.putTable("wide_labels", TABLE);
    admin.append("wide_labels", ids);
    run("SELECT n, COUNT(*) AS c FROM wide_labels GROUP BY 1");
    browser.await("#chart .bar", "100061\nc: 1");
    assertThat(browser.texts("#chart .bar text")).hasSize(40).contains("100061");

    run("SELECT __time, n FROM keyed");
    browser.await("#chart", "Several rows have the same time");
    assertThat(browser.texts("#chart polyline")).isEmpty();
  }

  @Test
  void aLongLineHasTips() {
    admin.putTable("dense", TABLE);
    admin.append(
        "dense",
        LongStream.range(0, 700).mapToObj(n -> row(START + n, "a", n)).collect(joining("\n")));
    run("SELECT __time, n FROM dense");
    browser.await("#chart circle", "n: 699");
  }

  @Test
  void theEditorOffersOnlyColumnsThatAreStored() {
    admin.putTable(
        "derived",
        """
        {"time": {"field": "ts", "format": "millis"},
         "columns": [{"name": "raw", "type": "long", "stored": false},
                     {"name": "twice", "type": "long", "expr": "2 * raw"}]}
        """);
    show("sql/derived");
    browser.await("#columns", "derived: __time");
    assertThat(browser.texts("#columns")).containsExactly("derived: __time, twice long");
  }

  @Test
  void ticksOfHugeAndTinyValuesFitBesideTheChart() {
    for (String value : List.of("4000000000000000001", "1e-7")) {
      run("SELECT 'a', %s AS \"%1$s\" UNION ALL SELECT 'b', 0".formatted(value));
      browser.await("#chart .bar", value);
      assertThat(
              browser.evaluate(
                  "[...document.querySelectorAll('#chart text')].every(e => e.getBBox().x >= 0)"))
          .isEqualTo("true");
    }
  }

  @Test
  void aDoubleClickRunsAQueryAndATapShowsATip() {
    show("sql");
    browser.type("textarea", "SELECT 'a', 41 UNION ALL SELECT 'b', 42");
    browser.evaluate(
        "[1, 2].forEach(detail => document.querySelector('#run').dispatchEvent(new MouseEvent('click', {detail})))");
    browser.await("#chart .bar", "42");
    browser.evaluate(
        """
        (box => document.dispatchEvent(new PointerEvent('pointerdown', {clientX: box.x + 5, clientY: box.y + 5})))(
          document.querySelector('#chart .bar:last-of-type rect').getBoundingClientRect())\
        """);
    browser.await("#tip:not([hidden])", "42");
  }

  @Test
  void aFailedJobShowsItsErrorBesideItsState() {
    admin.putTable("failing", TABLE);
    admin.append("failing", row(START, "a", 0));
    task("UPDATE failing SET n = 1 / n", false);
    show("jobs/failing");
    browser.await("#jobs td:has(.bad) + td", "zero");
  }

  @Test
  void theChoiceOfLiveRowsOutlastsAReload() {
    show("sql");
    browser.click("label:has([type=checkbox])");
    browser.reload();
    browser.awaitTrue("document.querySelector('[type=checkbox]')?.checked === false");
    browser.click("label:has([type=checkbox])");
  }

  private static String commitOf(String job) {
    return admin.get("/v1/jobs/" + job).path("commit").asString();
  }

  @Test
  void historyAndLineageTellWhatChangedWhatWasUndoneAndWhatCanBe() {
    admin.putTable("day", TABLE);
    admin.append(
        "day",
        LongStream.range(0, 24)
            .mapToObj(n -> row(START + n * HOUR, "a", n))
            .collect(joining("\n")));
    String deletion = task("DELETE FROM \"day\" WHERE n = 12", false);
    show("timeline/day");
    browser.await("#lineage .flow.rewrite", "1 row0 segments · 0 rows");
    assertThat(browser.texts(".card:has(#lineage) .controls button"))
        .containsExactly("2024-10-04 12:00");

    String undo = "{\"commit\": " + commitOf(deletion) + "}";
    admin.send("POST", "/v1/tables/day/undo", undo).orThrow();
    browser.await("#lineage", "· undone");
    browser.await("#history tr", "undonedelete, job " + deletion);
    browser.await("#history tr", "of commit " + commitOf(deletion));

    String other = task("UPDATE \"day\" SET name = 'other' WHERE n = 1", false);
    List<String> jobs =
        LongStream.range(0, 12)
            .mapToObj(n -> task("UPDATE \"day\" SET name = '" + n + "' WHERE n = 0", false))
            .toList();
    browser.await("#history tr", "can be undoneupdate, job " + jobs.getLast());
    browser.await("#history tr", "can be undoneupdate, job " + other);
    browser.await(
        "#history tr", jobs.getFirst() + ": undo commit " + commitOf(jobs.getLast()) + " first");
    assertThat(browser.texts("#history .warn")).hasSize(2);

    String failing = "UPDATE \"day\" SET n = 1 / (n - 5)";
    task(failing, true);
    browser.await("#history .bad", "dry run, failed");
  }

  @Test
  void anUndoThatDidNotCommitUndoesNothing() {
    admin.putTable("once", UNIQUE_TABLE);
    admin.append("once", row(START, "a", 1) + "\n" + row(START, "a", 2));
    String deletion = task("DELETE FROM once WHERE n = 1", false);
    String undo = "{\"commit\": " + commitOf(deletion) + "}";
    cluster.stop("worker-1");
    try {
      var job = admin.send("POST", "/v1/tables/once/undo", undo).orThrow().json().path("job");
      admin.send("DELETE", "/v1/jobs/" + job.asString(), "").orThrow();
    } finally {
      cluster.start("worker-1");
    }
    show("timeline/once");
    browser.await("#history tr", "undo, failed");
    browser.await("#lineage", "· committed");
    assertThat(browser.texts("#history tr")).noneMatch(event -> event.contains("undone by"));

    admin.send("POST", "/v1/tables/once/undo", undo).orThrow();
    browser.await("#lineage", "its rows are back");
    browser.await("#history tr", "undone by");
    assertThat(browser.texts("#history tr"))
        .filteredOn(event -> event.contains("undone by"))
        .singleElement()
        .asString()
        .contains("2024-10-04 00:00 – 01:00");
    assertThat(browser.texts(".replaces button")).hasSize(1);
  }

  @Test
  void aUniqueTablesLineageHasTheRowsThatItsCarryRewrote() {
    admin.putTable("carry", UNIQUE_TABLE);
    admin.append("carry", row(START, "a", 1));
    String asked = "{\"interval\": \"%s\"}".formatted(new Interval(START - HOUR, START + HOUR));
    var lock = admin.send("POST", "/v1/tables/carry/replaces", asked).orThrow().json().path("id");
    admin.append(
        "carry", LongStream.range(2, 6).mapToObj(n -> row(START, "a", n)).collect(joining("\n")));
    byte[] part = row(START, "a", 2).getBytes(UTF_8);
    admin.send("POST", "/v1/replaces/" + lock + "/data?part=0", VarveClient.NDJSON, part).orThrow();
    admin.send("POST", "/v1/replaces/" + lock + "/commit", "").orThrow();

    show("timeline/carry");
    browser.await("#lineage", "· committed");
    browser.await("#lineage .flow.carried", "3 rows");
    browser.await(".replaces button", "2024-10-03 23:00 – 2024-10-04 01:00");
  }

  @Test
  void historyHasNothingOfOtherTablesEvenOfTheSameName() {
    admin.putTable("mine", TABLE);
    admin.putTable("twice", TABLE);
    admin.append("twice", row(START, "a", 1));
    task("DELETE FROM twice WHERE n = 1", true);
    admin.send("DELETE", "/v1/tables/twice", "").orThrow();
    admin.putTable("twice", TABLE);
    admin.send("PUT", "/v1/snapshots/only-mine", "{\"tables\": [\"mine\"]}").orThrow();

    show("timeline/twice");
    browser.await("#history tr", "Another table is named twice");
    assertThat(browser.texts("#history tbody tr")).hasSize(1);
    show("timeline/mine");
    browser.await("#history tr", "snapshotonly-minemine");
  }

  @Test
  void aTableThatIsBroughtBackHasItsOwnPastAndNotThatOfANamesake() {
    admin.putTable("revived", TABLE);
    admin.append("revived", row(START, "a", 1));
    String own = task("DELETE FROM revived WHERE n = 1", true);
    admin.send("DELETE", "/v1/tables/revived", "").orThrow();
    JsonNode drop = admin.get("/v1/tables/revived/history").at("/changes/0/commit");
    admin.putTable("revived", TABLE);
    admin.append("revived", row(START, "a", 1));
    String foreign = task("DELETE FROM revived WHERE n = 1", true);
    admin.send("DELETE", "/v1/tables/revived", "").orThrow();
    admin.send("POST", "/v1/tables/revived/undo", "{\"commit\": " + drop + "}").orThrow();

    show("timeline/revived");
    browser.await("#history tr", "dry rundelete, job " + own);
    assertThat(browser.texts("#history tr")).noneMatch(event -> event.contains("job " + foreign));
  }

  @Test
  void norThatOfAnEarlierNamesakeWhoseDropHasExpired() {
    admin.putTable("heir", TABLE.replaceFirst("\\{", "{\"undoFor\": \"PT0S\", "));
    admin.append("heir", row(START, "a", 1));
    String foreign = task("DELETE FROM heir WHERE n = 1", true);
    admin.send("DELETE", "/v1/tables/heir", "").orThrow();
    assertThat(admin.get("/v1/tables/heir/history").path("changes")).isEmpty();
    admin.putTable("heir", TABLE);
    admin.append("heir", row(START, "a", 1));
    String own = task("DELETE FROM heir WHERE n = 1", true);
    JsonNode undo = null;
    for (int round = 0; round < 2; round++) {
      admin.send("DELETE", "/v1/tables/heir", "").orThrow();
      JsonNode drop = admin.get("/v1/tables/heir/history").at("/changes/0/commit");
      undo =
          admin.send("POST", "/v1/tables/heir/undo", "{\"commit\": " + drop + "}").orThrow().json();
    }

    show("timeline/heir");
    browser.await("#history tr", "undone by job " + undo.path("job"));
    assertThat(browser.texts("#history tr"))
        .filteredOn(event -> event.contains("undone by"))
        .as("a drop's time is not its undo's")
        .allMatch(event -> event.startsWith("unknown"));
    assertThat(browser.texts("#history tr"))
        .filteredOn(event -> event.contains("dry run"))
        .as("dry runs, without job %s", foreign)
        .singleElement()
        .asString()
        .contains("job " + own);
  }

  @Test
  void historySaysWhatStandsInTheWayOfAnUndoForAsLongAsItDoes() {
    admin.putTable("again", TABLE);
    admin.send("DELETE", "/v1/tables/again", "").orThrow();
    admin.putTable("again", TABLE);
    admin.append("again", row(START, "a", 1));
    admin.putTable("again", TABLE.replaceFirst("\\{", "{\"retention\": \"P1D\", "));
    show("timeline/again");
    browser.await("#history tr", "drop: Another table is named again now");
    browser.await("#history tr", "lies behind the table's retention");

    admin.putTable("again", TABLE.replaceFirst("\\{", "{\"retention\": null, "));
    browser.await("#history tr", "can be undoneretention");
  }

  @Test
  void aStoppedNodeKeepsItsTileAndItsRoleIsMissed() {
    show("nodes");
    cluster.stop("worker-1");
    try {
      browser.await(".node", "worker-1stopped");
      browser.await(".head", "Workers0 of 1 upnone is running");
      browser.await("#health .warn", "1 stopped");
    } finally {
      cluster.start("worker-1");
    }
    browser.await(".node", "worker-1up");
    assertThat(admin.status().path("stopped")).isEmpty();
  }

  @Test
  void nothingIsShownAsUpWhileTheRouterDoesNotAnswer() {
    startStream("silent");
    show("streams/silent");
    browser.await("#all-streams tr", "silenteventssilentrunning");
    cluster.kill("router-1");
    try {
      browser.await("#all-streams tr", "silenteventssilentwas running");
      browser.evaluate("location.hash = 'nodes'");
      browser.await(".node", "meta-1last seen up");
      assertThat(browser.texts(".good")).isEmpty();
    } finally {
      cluster.start("router-1");
    }
    browser.await(".node", "router-1up");
  }

  @Test
  void aStreamIsNotShownAsRunningWhileObjectStorageIsGone() throws IOException {
    startStream("stuck");
    show("streams/stuck");
    browser.await("#all-streams tr", "stuckeventsstuckrunning");
    Path away = Files.move(cluster.objects(), dir.resolve("away"));
    try (ExecutorService _ = pump("stuck")) {
      browser.awaitTrue("document.querySelector('#all-streams .good') === null");
    } finally {
      Files.move(away, cluster.objects());
    }
    browser.await("#all-streams tr", "stuckeventsstuckrunning");
  }

  @Test
  void aLostFileIsAProblemUntilItIsBack() throws IOException {
    Path data = cluster.objects().resolve("data");
    admin.putTable("lost", TABLE);
    admin.append("lost", row(START, "a", 1));
    task("UPDATE lost SET n = 2", false);
    show("nodes");
    cluster.kill("store-1");
    Path away = Files.move(data, dir.resolve("data-away"));
    Files.createDirectory(data);
    try {
      cluster.start("store-1");
      browser.await("#alerts", "missing or damaged in object storage");
      browser.await(".node", "store-1troubled");
    } finally {
      try (Stream<Path> files = Files.list(away)) {
        for (Path file : files.toList()) {
          Files.move(file, data.resolve(file.getFileName()));
        }
      }
    }
    browser.await(".node", "store-1up");
  }

  @Test
  void aTenantQueriesItsOwnRowsAndIsOfferedNothingElse() {
    admin.putTable("shared", TABLE);
    admin.putTable("private", TABLE);
    admin.append("shared", row(START, "acme", 5) + "\n" + row(START, "bolt", 7));
    Path file = dir.resolve("secrets/tokens.json");
    var tenant =
        Map.of(
            "name",
            "acme",
            "tokens",
            List.of("the-token-of-acme"),
            "tables",
            Map.of("shared", "name = 'acme'"));
    Mappers.JSON.writeValue(
        file, Mappers.JSON.readTree(file).asObject().putPOJO("named", List.of(tenant)));
    Processes.await(
        "the new token",
        PATIENCE,
        () -> admin.withToken("the-token-of-acme").sql("SELECT 1", Map.of()).ok());
    try {
      signInAgain("the-token-of-acme");
      show("timeline/shared");
      browser.await("#columns", "shared: __time, name string, n long");
      run("SELECT SUM(n) * 111 AS total FROM shared");

      browser.await("#result td", "555");
      assertThat(browser.texts("nav a:not([hidden]), #table option"))
          .containsExactly("SQL", "Costs", "shared");
      assertThat(browser.texts("#alerts p")).isEmpty();
    } finally {
      signInAgain(readToken);
    }
  }

  @Test
  void aResultDoesNotOutliveTheTokenThatAskedForIt() {
    run("SELECT 'of the earlier token'");
    browser.await("#result td", "of the earlier token");

    browser.evaluate("sessionStorage.setItem('varve-token', 'a token that was revoked')");
    browser.await("#login[open] #refusal", "not valid");
    assertThat(browser.texts("#result td")).isEmpty();
    signIn(readToken);
    browser.await("#run", "Run");
    assertThat(browser.texts("#result td")).isEmpty();
  }

  private static void signInAgain(String token) {
    browser.evaluate("sessionStorage.clear()");
    browser.reload();
    browser.await("#login[open] h2", "token");
    signIn(token);
  }

  @Test
  void onAPhoneNoTextIsOverprintedAndATableStaysScrolled() {
    startStream("phone");
    admin.append(
        "phone",
        LongStream.range(0, 12)
            .mapToObj(hour -> row(START + hour * HOUR, "a", 1))
            .collect(joining("\n")));
    task("UPDATE phone SET n = 2", false);
    browser.setWidth(390);
    show("timeline/phone");
    browser.await("#strata .layer", "phone_");
    browser.await("#lineage .flow", "rewritten");

    assertThat(
            browser.evaluate(
                """
                [...document.querySelectorAll('svg text')].map(e => e.getBoundingClientRect()).some((a, i, all) =>
                  all.slice(0, i).some(b => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom))\
                """))
        .isEqualTo("false");
    assertThat(browser.evaluate("document.documentElement.scrollWidth <= 390")).isEqualTo("true");
    try (ExecutorService _ = pump("phone")) {
      show("streams/phone");
      browser.await("th", "Committed");
      String table = "document.querySelector('.scroll:has(progress)')";
      browser.awaitTrue(table + " !== null");
      browser.evaluate("(window.before = " + table + ").scrollLeft = 40");
      browser.awaitTrue("!before.isConnected && " + table + " !== null");
      assertThat(browser.evaluate(table + ".scrollLeft")).isEqualTo("40");
    }
  }

  @Test
  void aStreamShowsItsPartitionsAndRejectedRecords() {
    startStream("dirty");
    produce("dirty", row(START, "fine", 1));
    produce("dirty", MARKUP);
    show("streams/dirty");
    browser.await(".rejects code", MARKUP);
    browser.await("tr", "00writer-1222");
    browser.await(".figures", "1rejected");
    browser.await("#all-streams tr", "dirtyeventsdirtyrunning0");

    admin.putTable("astray", TABLE);
    admin.putStream("astray", "events", kafka.address(), "no-such-topic", 1);
    browser.await("#all-streams tr", "astrayeventsno-such-topicstalled");
    browser.await("#alerts", "astray");
    browser.click("#all-streams a");
    browser.await(".figures", "unknownlag");
    admin.send("DELETE", "/v1/tables/astray", "").orThrow();
  }

  @Test
  void withoutQuorumAnswersAreMarkedAndADeadNodeIsShown() {
    startStream("marks");
    try (ExecutorService _ = pump("marks")) {
      show("timeline/marks");
      browser.await("#strata .layer", "marks_");
      browser.await("#strata .pending", "marks_");
      show("streams/marks");
      browser.await("h2 .pill", "running");
      cluster.pause("meta-1");
      cluster.pause("writer-1");
      browser.await("h2 .pill", "was running");
      browser.await(".figures", "unknownlag");
      // The streams' request is still waiting, and the next page must not wait for it.
      browser.evaluate("new Promise(done => { location.hash = 'nodes'; setTimeout(done, 1000); })");
      assertThat(browser.texts(".node")).isNotEmpty();
      browser.await("#health", "no quorum");
      browser.evaluate("location.hash = 'streams/marks'");
      browser.await("#all-streams tr", "markseventsmarkswas running");
      cluster.resume("meta-1");
      show("nodes");
      browser.await(".node.dead", "writer-1");
      // After this the stream may owe any rows, whether or not its writer had some live.
      long drop =
          admin.send("DELETE", "/v1/tables/marks", "").orThrow().json().path("commit").asLong();
      admin.send("POST", "/v1/tables/marks/undo", "{\"commit\": " + drop + "}").orThrow();
      cluster.pause("meta-1");
      Processes.await(
          "both marks",
          PATIENCE,
          () -> {
            var reply = admin.sql("SELECT COUNT(*) FROM marks", Map.of());
            return reply.stale() && reply.partial();
          });
      run("SELECT COUNT(*) FROM marks");
      browser.await("#result .pill", "stale");
      browser.await("#result .pill", "partial");
      cluster.resume("meta-1");
      show("nodes");
    } finally {
      cluster.resume("meta-1");
      cluster.resume("writer-1");
    }
    browser.await(".node", "writer-1up");
    browser.await(".node", "meta-1leader");
  }
}
