package io.varve.audit;

import io.varve.audit.History.Mode;
import io.varve.audit.History.Span;
import io.varve.audit.History.Trouble;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a cluster under load and faults, records what its clients see, and judges the record. */
@Command(
    name = "audit/run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    exitCodeOnExecutionException = 2)
public final class Audit implements Callable<Integer> {
  private static final long CALM_MILLIS = 20_000;
  private static final String CLICKS =
      """
      {"time": {"field": "ts", "format": "millis"},
       "columns": [{"name": "lane", "type": "long"}, {"name": "n", "type": "long"},
         {"name": "advertiser", "type": "long"}, {"name": "campaign", "type": "long"},
         {"name": "country", "type": "string"}, {"name": "spend", "type": "long"},
         {"name": "gen", "type": "long"}],
       "clusterBy": ["advertiser"],
       "projections": [
         {"granularity": "minute", "dimensions": ["advertiser"], "measures": ["spend", "gen"]},
         {"granularity": "hour", "dimensions": ["advertiser", "campaign"], "measures": ["spend", "gen"]},
         {"granularity": "hour", "dimensions": ["advertiser", "lane"], "measures": ["spend", "gen"]},
         {"granularity": "hour", "dimensions": ["lane"], "measures": ["spend", "gen"]}]}
      """;

  /** Counters that must rise on some node, or the run did not meet the path that they count. */
  private static final List<String> FAST_PATHS =
      List.of(
          "varve_store_results_hits_total",
          "varve_query_plans_total{cache=\"hit\"}",
          "varve_query_hedges_total");

  @Option(names = "--seed", description = "Fixes the rows, the questions and the deck of faults.")
  private long seed = new Random().nextInt(1_000_000);

  @Option(
      names = "--scale",
      description = "1 is 300,000 events and 1,500 queries a second, on 48 writers.")
  private double scale = 1;

  @Option(
      names = "--episodes",
      description = "A pattern for the episodes to play, such as 'pause|store'.")
  private String episodes = "";

  @Option(names = "--seconds", description = "No episode starts later. One left out fails the run.")
  private int limit = 540;

  @Option(names = "--dir", description = "Where the run makes its folder.")
  private Path parent = Path.of("/var/tmp");

  @Option(names = "--port", description = "The first of up to 300 ports.")
  private int port = 16_000;

  @Option(names = "--own-network", hidden = true)
  private boolean ownNetwork;

  private final Set<String> pathsMet = new HashSet<>();

  public static void main(String[] args) {
    System.exit(new CommandLine(new Audit()).execute(args));
  }

  @Override
  public Integer call() throws Exception {
    Path dir =
        Files.createTempDirectory(Files.createDirectories(parent), "audit-").toAbsolutePath();
    Tasks.say("seed " + seed + ", scale " + scale + ", in " + dir);
    int writers = Math.clamp(Math.round(48 * scale), 2, 200);
    Events events =
        new Events(
            seed,
            writers,
            Math.max(2, writers / 4),
            (int) (300_000 * scale / writers),
            (int) (200_000 * scale));
    Cluster cluster = new Cluster(dir.resolve("cluster"));
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::killAll));
    var up =
        Tasks.spawn(() ->
            cluster.up(
                "--routers 2 --stores 3 --workers 2 --writers "
                    + writers
                    + " --port "
                    + (port + 4)));
    Session session = new Session(events, cluster);
    try {
      String broker = Broker.start(dir, port, writers);
      up.join();
      exercise(session, broker);
    } catch (RuntimeException e) {
      e.printStackTrace();
      session.history.observe(Promise.COVERAGE, false, "the run was cut short by " + e);
    } finally {
      session.loading = false;
      var _ = up.exceptionally(_ -> null).join();
      cluster.killAll();
    }
    Tasks.say("checking");
    var cleanUp =
        Tasks.spawn(() ->
            Tasks.attempt(
                List.of(
                    "find",
                    dir.toString(),
                    "-type",
                    "f",
                    "(",
                    "-path",
                    "*/kafka/*",
                    "-o",
                    "!",
                    "-name",
                    "*.log*",
                    ")",
                    "-delete")));
    Verdict verdict = Verdict.of(events, session.history);
    cleanUp.join();
    Report.write(dir, session.history, verdict);
    Tasks.say(
        (verdict.broken().isEmpty() ? "PASSED" : "FAILED " + verdict.broken())
            + ", logs in "
            + dir);
    return verdict.broken().isEmpty() ? 0 : 1;
  }

  private void exercise(Session session, String broker) {
    Queries queries = new Queries(session);
    Appends appends = new Appends(session, queries);
    Replaces replaces = new Replaces(session, queries);
    Faults faults =
        new Faults(
            session, () -> Tasks.now() - queries.lastBlemish > 1000 && appends.poll("read", 1));
    prepare(session, appends, broker);

    Tasks.say("load");
    session.began = Tasks.now();
    session.history.spans.add(
        new Span(Trouble.COLD_START, "cold start", session.began, session.began + CALM_MILLIS));
    List<Runnable> clients =
        new ArrayList<>(
            List.of(
                () -> appends.produce(broker),
                appends::watch,
                () -> queries.dashboards(1500 * scale),
                queries::censuses,
                replaces::currentHour,
                replaces::earlierHours,
                replaces::snapshot,
                replaces::fromOutside));
    IntStream.range(session.events.partitions(), session.events.historyLane())
        .forEach(lane -> clients.add(() -> appends.push(lane)));
    CompletableFuture<Void> load = Tasks.spawn(() -> Tasks.together(clients, Runnable::run));
    Tasks.sleep(CALM_MILLIS);
    session.cluster.nodes.forEach(Disk::keepCopy);
    for (Faults.Episode episode : faults.deck(ownNetwork)) {
      if (!episode.name().matches(".*(" + episodes + ").*")) {
        continue;
      }
      boolean inTime = Tasks.now() < session.began + limit * 1000L;
      session.history.observe(Promise.COVERAGE, inTime, "no time for " + episode.name());
      if (inTime) {
        if (episode.name().matches(".*worker|storm.*")) {
          replaces.hurry();
        }
        faults.play(episode);
        noteFastPaths(session.cluster);
        Tasks.sleep(500);
      }
    }
    Tasks.sleep(CALM_MILLIS / 4);
    session.loading = false;
    double seconds = (Tasks.now() - session.began) / 1000.0;
    load.join();

    History history = session.history;
    double eventRate = appends.produced() / seconds;
    double queryRate = history.answers.size() / seconds;
    String volume =
        "%.0f s of %.0f events and %.0f queries a second; %d replaces upgraded %s segments and carried %s; %s jobs restarted, %s undone"
            .formatted(
                seconds,
                eventRate,
                queryRate,
                history.replaces.size(),
                replaces.upgraded,
                replaces.carried,
                replaces.retried,
                replaces.undone);
    Tasks.say(volume);
    history.observe(
        Promise.COVERAGE, Math.min(eventRate / 300_000, queryRate / 1500) > 0.95 * scale, volume);
    history.observe(
        Promise.COVERAGE, replaces.upgraded.sum() > 0 && replaces.carried.sum() > 0, volume);
    noteFastPaths(session.cluster);
    Stream.concat(FAST_PATHS.stream(), Stream.of("projections"))
        .forEach(path ->
            history.observe(Promise.COVERAGE, pathsMet.contains(path), "never met: " + path));
    history.observe(
        Promise.RECOVERS, Tasks.await(() -> appends.poll("committed", 0)), "rows stay uncommitted");
    settle(session, queries, faults);
  }

  private static void prepare(Session session, Appends appends, String broker) {
    Node router = session.cluster.router();
    Map<String, Object> stream =
        Map.of(
            "topic",
            Broker.TOPIC,
            "consumer",
            Map.of("bootstrap.servers", broker),
            "tasks",
            session.events.partitions());
    for (Node.Reply reply :
        List.of(
            router.send("PUT", Session.TABLE, Node.JSON.readTree(CLICKS)),
            router.send("PUT", "/v1/tables/probes", Node.JSON.readTree(CLICKS)),
            router.send("PUT", Appends.STREAM, stream))) {
      session.history.observe(Promise.COVERAGE, reply.status() == 200, "setting up: " + reply);
    }
    for (int seq = 0; seq < Events.HISTORY_BATCHES; seq++) {
      appends.append(session.events.historyLane(), seq, router);
    }
    session.history.observe(
        Promise.RECOVERS, Tasks.await(() -> appends.poll("read", 0)), "the stream does not start");
  }

  /** Counts everything, and again from object storage alone, with and without fast paths. */
  private static void settle(Session session, Queries queries, Faults faults) {
    Cluster cluster = session.cluster;
    Runnable count =
        () ->
            Tasks.together(
                cluster.withRole("router"),
                router -> {
                  boolean fast = router.equals(cluster.withRole("router").getFirst());
                  queries.ask(
                      router,
                      Question.CENSUS,
                      Mode.FINAL,
                      Map.of("fastPaths", fast, "timeout", 60_000),
                      0);
                });
    Tasks.sleep(5000);
    count.run();
    Tasks.say("blackout");
    faults.blackout();
    count.run();
    Tasks.Exit verify = cluster.varve("verify");
    session.history.observe(Promise.FILES_INTACT, verify.code() == 0, verify.output());
  }

  private void noteFastPaths(Cluster cluster) {
    for (Node node :
        cluster.nodes.stream().filter(node -> node.role.matches("store|router")).toList()) {
      List<String> lines =
          node.get("/metrics").body().lines().filter(line -> !line.endsWith(" 0.0")).toList();
      FAST_PATHS.stream()
          .filter(name -> lines.stream().anyMatch(line -> line.startsWith(name + " ")))
          .forEach(pathsMet::add);
    }
    String explain = "EXPLAIN SELECT SUM(spend) FROM clicks WHERE advertiser = 1";
    String plan =
        cluster
            .router()
            .send("POST", "/v1/sql", Map.of("query", explain))
            .json()
            .path(0)
            .path("PLAN")
            .asString("{}");
    if (!Node.JSON.readTree(plan).path("read").path("projections").isEmpty()) {
      pathsMet.add("projections");
    }
  }
}
