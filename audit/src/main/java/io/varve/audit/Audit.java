package io.varve.audit;

import io.varve.audit.History.Span;
import io.varve.audit.History.Trouble;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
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
  private static final long SPLIT_MILLIS = 60_000;
  private static final long FLOOD_MILLIS = 8000;
  private static final double HOT_SHARE = 0.85;

  /** What a wide run plays unless told otherwise. The other run has the rest. */
  private static final String WIDE_EPISODES =
      "flood|join|storage|storm|kill (leader|writer|worker)|(wipe|pause|drain|cut|cut-incoming) store";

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

  @Option(
      names = "--port",
      description = "The first of up to 300 ports. --wide takes the 9 before it too.")
  private int port = 16_000;

  @Option(
      names = "--wide",
      description =
          "Eight stores, three tables, a hot key, a tenant and an S3 server. Needs weed on the PATH.")
  private boolean wide;

  @Option(names = "--own-network", hidden = true)
  private boolean ownNetwork;

  private final Queue<Span> spans = new ConcurrentLinkedQueue<>();
  private final List<Session> sessions = new ArrayList<>();
  private final List<Traffic> tables = new ArrayList<>();
  private final List<Bookkeepers> books = new ArrayList<>();
  private final List<Tenant> tenants = new ArrayList<>();

  public static void main(String[] args) {
    System.exit(new CommandLine(new Audit()).execute(args));
  }

  @Override
  public Integer call() throws Exception {
    Path dir =
        Files.createTempDirectory(Files.createDirectories(parent), "audit-").toAbsolutePath();
    Tasks.say("seed " + seed + ", scale " + scale + ", in " + dir);
    int writers = Math.clamp(Math.round(48 * scale), 2, 200);
    Storage storage = wide ? new Storage(dir, port - Storage.PORTS) : null;
    Cluster cluster =
        new Cluster(dir.resolve("cluster"), storage, wide ? UUID.randomUUID().toString() : "");
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::killAll));
    String shape =
        storage == null
            ? "--stores 3"
            : "--stores 8 --objects %s --secrets %s"
                .formatted(storage.location(), Tenant.writeSecrets(dir, cluster.token));
    var up =
        Tasks.spawn(() ->
            cluster.up(
                "--routers 2 --workers 2 --writers %d --port %d %s"
                    .formatted(writers, port + 4, shape)));
    int partitions = wide ? writers / 2 : writers;
    double share = wide ? scale / 2 : scale;
    Events clicks = events(partitions, share, wide ? HOT_SHARE / 2 : 0);
    tables.add(new Traffic(open("clicks", clicks, cluster), share, false));
    if (wide) {
      Events skewed = events(partitions, share, HOT_SHARE);
      tables.add(new Traffic(open("views", skewed, cluster), share, true));
      books.add(new Bookkeepers(open(Ledger.TABLE, skewed, cluster)));
      tenants.add(new Tenant(open(Ledger.TABLE, skewed, cluster), tables.getLast()));
    }
    try {
      List<String> topics = tables.stream().map(table -> table.session.table).toList();
      String broker = Broker.start(dir, port, topics, partitions);
      up.join();
      exercise(cluster, broker);
    } catch (RuntimeException e) {
      e.printStackTrace();
      sessions.getFirst().history.observe(Promise.COVERAGE, false, "the run was cut short by " + e);
    } finally {
      sessions.forEach(session -> session.loading = false);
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
    List<History> records = sessions.stream().map(session -> session.history).toList();
    Verdict verdict = judge(records);
    cleanUp.join();
    Report.write(dir, records, verdict);
    Tasks.say(
        (verdict.broken().isEmpty() ? "PASSED" : "FAILED " + verdict.broken())
            + ", logs in "
            + dir);
    return verdict.broken().isEmpty() ? 0 : 1;
  }

  private Events events(int partitions, double share, double hot) {
    return new Events(
        seed + tables.size(),
        partitions,
        Math.max(2, partitions / 4),
        (int) (300_000 * share / partitions),
        (int) (200_000 * share),
        hot);
  }

  private Session open(String table, Events events, Cluster cluster) {
    sessions.add(new Session(table, events, cluster, new History(spans)));
    return sessions.getLast();
  }

  private void exercise(Cluster cluster, String broker) {
    Session first = sessions.getFirst();
    Faults faults = new Faults(first, () -> tables.stream().allMatch(Traffic::isServed));
    FastPaths paths = new FastPaths(cluster, wide);
    first.create("/v1/tables/probes", Traffic.PROJECTED);
    books.forEach(keepers -> keepers.session.create(keepers.session.path, Traffic.BARE));
    Tasks.together(tables, table -> table.prepare(broker));

    Tasks.say("load");
    long began = Tasks.now();
    sessions.forEach(session -> session.began = began);
    spans.add(new Span(Trouble.COLD_START, "cold start", began, began + CALM_MILLIS));
    List<Runnable> clients = new ArrayList<>();
    tables.forEach(table -> clients.addAll(table.clients(broker)));
    books.forEach(keepers -> clients.addAll(keepers.clients()));
    tenants.forEach(tenant -> clients.add(tenant::read));
    CompletableFuture<Void> load = Tasks.spawn(() -> Tasks.together(clients, Runnable::run));
    // Shards move for balance only while no replace runs.
    while (wide && !paths.hotKeyIsSplit() && Tasks.now() < began + SPLIT_MILLIS) {
      Tasks.sleep(1000);
    }
    List<Runnable> correctors = new ArrayList<>();
    tables.forEach(table -> correctors.addAll(table.correctors()));
    books.forEach(keepers -> correctors.add(keepers::edit));
    var corrections = Tasks.spawn(() -> Tasks.together(correctors, Runnable::run));
    Tasks.sleepUntil(began + CALM_MILLIS);
    cluster.nodes.forEach(Disk::keepCopy);
    for (Faults.Episode episode : deck(cluster, faults)) {
      boolean inTime = Tasks.now() < began + limit * 1000L;
      first.history.observe(Promise.COVERAGE, inTime, "no time for " + episode.name());
      if (inTime) {
        if (episode.name().matches(".*worker|storm.*")) {
          Tasks.together(tables, table -> table.replaces.hurry());
        }
        faults.play(episode);
        paths.note();
        Tasks.sleep(500);
      }
    }
    Tasks.sleep(CALM_MILLIS / 4);
    sessions.forEach(session -> session.loading = false);
    double seconds = (Tasks.now() - began) / 1000.0;
    load.join();
    corrections.join();

    paths.note();
    paths.report(first.history);
    tables.forEach(table -> table.finish(seconds));
    Tasks.sleep(5000);
    settle();
    Tasks.say("blackout");
    faults.blackout();
    settle();
    Tasks.Exit verify = cluster.varve("verify");
    first.history.observe(Promise.FILES_INTACT, verify.code() == 0, verify.output());
  }

  private List<Faults.Episode> deck(Cluster cluster, Faults faults) {
    List<Faults.Episode> deck = new ArrayList<>(faults.deck(ownNetwork));
    if (cluster.storage != null) {
      deck.addAll(
          faults.wideDeck(cluster.storage, () -> tables.getLast().queries.flood(FLOOD_MILLIS)));
      Collections.shuffle(deck, new Random(seed));
    }
    String wanted = ".*(" + (wide && episodes.isEmpty() ? WIDE_EPISODES : episodes) + ").*";
    return deck.stream().filter(episode -> episode.name().matches(wanted)).toList();
  }

  private void settle() {
    Tasks.together(tables, Traffic::settle);
    books.forEach(Bookkeepers::settle);
  }

  private Verdict judge(List<History> records) {
    Verdict verdict = new Verdict();
    tables.forEach(table -> verdict.judge(table.session.events, table.session.history));
    books.forEach(keepers -> verdict.judge(keepers.ledger, keepers.session.history, Question.ANY));
    tenants.forEach(
        tenant -> verdict.judge(books.getFirst().ledger, tenant.session.history, Tenant.ACCOUNT));
    ServiceChecks.checkNeighbours(records, verdict);
    return verdict;
  }
}
