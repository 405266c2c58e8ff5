package io.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.bench.TamperingProxy.Tamper;
import io.varve.bench.report.Report;
import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.VarveClient.Reply;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Short runs on real processes: clean as they are, and failing when a fault is planted. */
class BenchTest {
  private static final AtomicInteger TABLES = new AtomicInteger();
  private static final String PUSH = "--variant=push --producers=4";

  @TempDir static Path dir;
  private static KafkaBroker kafka;
  private static LocalCluster cluster;

  private record Run(int exit, String text, Report report, long committedRows) {}

  @BeforeAll
  static void start() {
    kafka = KafkaBroker.start(dir.resolve("kafka"));
    cluster = LocalCluster.up(dir.resolve("cluster"), LocalCluster.Shape.DEFAULT);
  }

  @AfterAll
  static void stop() {
    try (var _ = kafka;
        var _ = cluster) {
      // Closes whichever of the two has started.
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--variant=standard --ladder=60 --step=1",
        PUSH,
        "--workload=requests --variant=scattered",
        "--workload=meters",
        "--workload=payments --variant=spread --producers=4",
        "--workload=plays --variant=burst --surge=2 --calm=2",
        "--variant=overload --overload=both --surge=1 --calm=1 --query-capacity=10"
            + " --event-capacity=3000",
        "--variant=bare --filled=1",
        "--workload=orders --variant=dense --dense-rows=20000"
      })
  void everyAnswerIsRight(String options) {
    Run run = bench(cluster.client().base(), options);
    Report report = run.report();
    assertThat(report.wrongExamples()).isEmpty();
    assertThat(run.exit()).isZero();
    assertThat(report.errors()).isEmpty();
    assertThat(report.checked()).isGreaterThan(100);
    assertThat(report.replaces()).hasSizeGreaterThanOrEqualTo(3).allMatch(r -> r.error() == null);
    assertThat(run.text().substring(Math.max(0, run.text().length() - 1_800)))
        .contains("\n== ", "\ncapacity_qps ", "\np99_ms ");
  }

  @Test
  void sendersShareOneTable() throws Exception {
    String shared =
        "bench --broker=%s --table=table%d".formatted(kafka.address(), TABLES.get() + 1);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Integer>> senders =
          Stream.of(shared + " --sender=0", shared + " --sender=1")
              .map(line -> threads.submit(() -> Main.commandLine().execute(line.split(" ", 0))))
              .toList();
      Run run = bench(cluster.client().base(), "--senders=2");
      assertThat(run.report().wrongExamples()).isEmpty();
      assertThat(run.committedRows()).as(run.text()).isGreaterThan(30 * 500 + 2_000);
      for (Future<Integer> sender : senders) {
        assertThat(sender.get()).isZero();
      }
    }
  }

  @Test
  void aBatchStoredTwiceFailsTheRun() throws IOException {
    AtomicBoolean doubled = new AtomicBoolean();
    Run run =
        tampered((request, router) -> {
          // A slow machine sends fewer batches, and may refuse a copy.
          if (request.path().contains("producer=producer-1&") && !doubled.get()) {
            var copy = request.with(request.path().replaceAll("\\?.*", ""), request.body());
            doubled.set(copy.sendTo(router).ok());
          }
          return request.sendTo(router);
        });
    assertThat(doubled).as("whether a batch was stored twice").isTrue();
    assertThat(run.exit()).isEqualTo(1);
    assertThat(run.report().counts()).isFalse();
    assertThat(run.report().wrongExamples())
        .anyMatch(example -> example.contains("final totals"))
        .anyMatch(example -> example.contains("probe key"));
  }

  @Test
  void aCommitThatGoesBackFailsTheRun() throws IOException {
    AtomicInteger dashboards = new AtomicInteger();
    Run run =
        tampered((request, router) -> {
          Reply reply = request.sendTo(router);
          if (!request.body().contains("'PT1M'") || dashboards.incrementAndGet() != 20) {
            return reply;
          }
          var old = HttpHeaders.of(Map.of("X-Varve-Commit", List.of("1")), (_, _) -> true);
          return new Reply(reply.status(), old, reply.body());
        });
    assertThat(run.exit()).isEqualTo(1);
    assertThat(run.report().wrongExamples()).singleElement().asString().contains("went back");
  }

  @Test
  void refusalsAreCountedApartAndAsSlowest() throws IOException {
    // The first few may be due before the timed part.
    AtomicInteger dashboards = new AtomicInteger(-20);
    Run run =
        tampered((request, router) -> {
          int nth = request.body().contains("'PT1M'") ? dashboards.incrementAndGet() : 0;
          var none = HttpHeaders.of(Map.of(), (_, _) -> true);
          return nth < 1 || nth > 8
              ? request.sendTo(router)
              : new Reply(nth <= 5 ? 429 : 500, none, "{}");
        });
    assertThat(run.text()).contains("wrong 0; refused 5, failed 3,");
    assertThat(run.report().timed().latency().p99()).isEqualTo(10_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--events=0",
        "--queries=0",
        "--history-hours=0",
        "--duration=100000",
        "--small-tables=-1",
        "--variant=catch-up --duration=100",
        "--variant=wide --workload=meters"
      })
  void badOptionsAreRefusedBeforeAnythingStarts(String option) {
    StringWriter errors = new StringWriter();
    Path unused = dir.resolve("unused");
    var command = Main.commandLine().setErr(new PrintWriter(errors, true));
    assertThat(command.execute(("bench --dir=" + unused + " " + option).split(" ", 0)))
        .isEqualTo(2);
    assertThat(errors.toString()).startsWith("varve: ").hasLineCount(1);
    assertThat(unused).doesNotExist();
  }

  private static Run tampered(Tamper tamper) throws IOException {
    try (TamperingProxy proxy = new TamperingProxy(cluster.client(), tamper)) {
      return bench(proxy.address(), PUSH);
    }
  }

  private static Run bench(URI router, String options) {
    String table = "table" + TABLES.incrementAndGet();
    Path json = dir.resolve(table + ".json");
    String arguments =
        "bench --events=2000 --queries=30 --warmup=0 --duration=8 --replace-every=2 --partitions=4"
            + " --history-hours=30 --history-rows=500 --url=%s --broker=%s --dir=%s --table=%s --json=%s %s %s"
                .formatted(router, kafka.address(), dir, table, json, TestSeed.option(), options);
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text, true);
    int exit = Main.commandLine().setOut(out).setErr(out).execute(arguments.split(" ", 0));
    assertThat(json).as(text.toString()).exists();
    Reply count = cluster.client().sql("SELECT COUNT(*) AS n FROM " + table, Map.of("live", false));
    cluster.client().send("DELETE", "/v1/tables/" + table, "");
    Report report = Mappers.JSON.readValue(json, Report.class);
    return new Run(
        exit, text.toString(), report, Mappers.JSON.readTree(count.body()).at("/0/n").asLong(0));
  }
}
