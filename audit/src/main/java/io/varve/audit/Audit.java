package io.varve.audit;

import io.varve.audit.Deck.Card;
import io.varve.audit.History.Span;
import io.varve.audit.History.Trouble;
import io.varve.audit.Watch.Condition;
import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Rig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a cluster under load and faults, records what its clients see, and judges the record. */
@Command(
    name = "audit",
    exitCodeOnExecutionException = 2,
    description = "Checks every promise at full load. Start it with audit/run.")
@SuppressWarnings("NullAway.Init") // picocli sets the spec.
final class Audit implements Callable<Integer> {
  private static final long CALM_MILLIS = 20_000;
  private static final long SPLIT_MILLIS = 60_000;
  private static final long FLOOD_MILLIS = 8000;
  private static final double HOT_SHARE = 0.85;

  /** What a wide run plays unless told otherwise. The other run has the rest. */
  private static final String WIDE_EPISODES =
      "flood|join|storage|storm|kill (leader|writer|worker)|(wipe|pause|drain|cut|cut-incoming) store";

  @Spec private CommandSpec spec;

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

  @Option(
      names = "--zones",
      description = "Three zones, with three routers and six stores, or with --wide nine.")
  private boolean zones;

  @Option(names = "--own-network", hidden = true)
  private boolean ownNetwork;

  private final Queue<Span> spans = new ConcurrentLinkedQueue<>();
  private final List<Session> sessions = new ArrayList<>();
  private final List<Traffic> tables = new ArrayList<>();
  private final List<Bookkeepers> books = new ArrayList<>();
  private final List<Tenant> tenants = new ArrayList<>();
  private final List<Archivist> archivists = new ArrayList<>();
  private final List<Retrier> retriers = new ArrayList<>();
  private final List<String> totals = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Path dir;
    try (Rig rig = new Rig(parent, false, port, spec.commandLine().getOut())) {
      rig.keepLogs(true);
      dir = rig.dir();
      Tasks.say("seed " + seed + ", scale " + scale + ", in " + dir);
      run(rig);
    }
    Tasks.say("checking");
    List<History> records = sessions.stream().map(session -> session.history).toList();
    var queries =
        records.stream().flatMap(it -> it.answers.stream()).map(History.Answer::outline).toList();
    Stream<?> record =
        records.stream()
            .flatMap(it -> Stream.of(it.replaces, it.writes, it.answers))
            .flatMap(Collection::stream);
    return new Report(spans, queries, totals, judge(records)).write(dir, record) ? 0 : 1;
  }

  private void run(Rig rig) throws IOException {
    int writers = Math.clamp(Math.round(48 * scale), 2, 200);
    int partitions = wide ? writers / 2 : writers;
    double share = wide ? scale / 2 : scale;
    String broker = rig.startKafka();
    Storage storage = wide ? new Storage(rig.dir(), port - Storage.PORTS) : null;
    Cluster cluster = startCluster(rig, writers, storage);
    Events clicks = events(partitions, share, wide ? HOT_SHARE / 2 : 0);
    tables.add(new Traffic(open("clicks", clicks, cluster), share, false));
    if (wide) {
      Events skewed = events(partitions, share, HOT_SHARE);
      tables.add(new Traffic(open("views", skewed, cluster), share, true));
      books.add(new Bookkeepers(open(Ledger.TABLE, skewed, cluster)));
      tenants.add(
          new Tenant(open(Ledger.TABLE, skewed, cluster), tables.getLast(), books.getFirst()));
      archivists.add(new Archivist(open("archive", skewed, cluster)));
    }
    retriers.add(new Retrier(open("billed", clicks, cluster)));
    tables.forEach(table -> KafkaBroker.createTopic(broker, table.session.table, partitions));
    History history = sessions.getFirst().history;
    var played =
        new Episodes(new Saboteur(rig, cluster, null), new Watch(cluster, history), this::served);
    try {
      exercise(played, broker, storage);
    } catch (RuntimeException e) {
      e.printStackTrace();
      history.observe(Promise.COVERAGE, false, "the run was cut short by " + e);
    } finally {
      sessions.forEach(session -> session.loading = false);
      totals.add(played.summary());
    }
  }

  private Cluster startCluster(Rig rig, int writers, @Nullable Storage storage) {
    var shape =
        zones
            ? new LocalCluster.Shape(3, Math.max(3, writers), wide ? 9 : 6, 3, 3, Map.of())
            : new LocalCluster.Shape(3, writers, wide ? 8 : 3, 2, 2, Map.of());
    String zoning = "--zones=" + (zones ? 3 : 0);
    if (storage == null) {
      return new Cluster(rig.startCluster(shape, List.of(zoning), _ -> {}), "");
    }
    String token = UUID.randomUUID().toString();
    List<String> options =
        List.of(
            zoning,
            "--objects=" + storage.location(),
            "--secrets=" + Tenant.writeSecrets(rig.dir(), token));
    return new Cluster(rig.startCluster(shape, options, Storage::admit), token);
  }

  private Condition served() {
    long repaired = Tasks.now();
    return () ->
        Tasks.now() > repaired + 1000 && tables.stream().allMatch(Traffic::isServed)
            ? null
            : "a stream lags, or queries fail, take a second or are marked";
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

  private void exercise(Episodes played, String broker, @Nullable Storage storage) {
    Session first = sessions.getFirst();
    Cluster cluster = first.cluster;
    Deck deck = new Deck(played, seed);
    FastPaths paths = new FastPaths(cluster, wide);
    List<Card> cards = deal(deck, played.watch, storage);
    books.forEach(keepers -> cluster.router().create(keepers.session.path, Traffic.BARE));
    Tasks.together(tables, table -> table.prepare(broker));

    retriers.forEach(retrier -> retrier.prepare(broker));
    ZoneBytes loaded = ZoneBytes.of(cluster);
    Tasks.say("load");
    long began = Tasks.now();
    sessions.forEach(session -> session.began = began);
    spans.add(new Span(Trouble.COLD_START, "cold start", began, began + CALM_MILLIS));
    List<Runnable> clients = new ArrayList<>();
    tables.forEach(table -> clients.addAll(table.clients(broker)));
    books.forEach(keepers -> clients.addAll(keepers.clients()));
    tenants.forEach(tenant -> clients.add(tenant::read));
    retriers.forEach(retrier -> clients.addAll(retrier.clients(broker)));
    CompletableFuture<Void> load = Tasks.spawn(() -> Tasks.together(clients, Runnable::run));
    // While a replace runs, the leader takes three times as long to decide on a split.
    while (wide && !paths.hotKeyIsSplit() && Tasks.now() < began + SPLIT_MILLIS) {
      Tasks.sleep(1000);
    }
    List<Runnable> correctors = new ArrayList<>();
    tables.forEach(table -> correctors.addAll(table.correctors()));
    books.forEach(keepers -> correctors.add(keepers::edit));
    archivists.forEach(archivist -> correctors.add(archivist::run));
    var corrections = Tasks.spawn(() -> Tasks.together(correctors, Runnable::run));
    Tasks.sleepUntil(began + CALM_MILLIS);
    if (zones) {
      totals.add(ZoneBytes.summary(cluster, loaded, tables));
    }
    cluster.nodes.forEach(Disk::takeCopy);
    for (Card episode : cards) {
      boolean inTime = Tasks.now() < began + limit * 1000L;
      first.history.observe(Promise.COVERAGE, inTime, "no time for " + episode.name());
      if (inTime) {
        if (episode.name().matches(".*worker|storm.*")) {
          Tasks.together(tables, table -> table.replaces.hurry());
        }
        deck.play(episode);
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
    deck.blackout();
    settle();
    played.watch.verifyFiles();
  }

  private List<Card> deal(Deck deck, Watch watch, @Nullable Storage storage) {
    Network network = ownNetwork ? new Network(sessions.getFirst().cluster) : null;
    List<Card> cards = new ArrayList<>(deck.standard(network));
    if (zones) {
      cards.addAll(deck.zones(network));
    }
    if (storage != null) {
      cards.addAll(deck.wide(storage, () -> tables.getLast().queries.flood(FLOOD_MILLIS)));
      Collections.shuffle(cards, new Random(seed));
    }
    String usual = zones ? "zone" : wide ? WIDE_EPISODES : "";
    String wanted = ".*(" + (episodes.isEmpty() ? usual : episodes) + ").*";
    if (zones && "zone-roll all".matches(wanted)) {
      cards.add(deck.upgrade(new Roll(watch, nextRelease(watch.cluster.processes), this::served)));
    }
    return cards.stream().filter(card -> card.name().matches(wanted)).toList();
  }

  private static Path nextRelease(LocalCluster running) {
    Path next = NextRelease.build(running, running.dir().resolveSibling("next"));
    running.varveOf(next, "up", "--detach"); // Every node runs, so this only caches its classes.
    return next;
  }

  private void settle() {
    Tasks.together(tables, Traffic::settle);
    books.forEach(Bookkeepers::settle);
    archivists.forEach(Archivist::settle);
    retriers.forEach(Retrier::settle);
  }

  private Verdict judge(List<History> records) {
    Verdict verdict = new Verdict();
    tables.forEach(table -> verdict.judge(table.session.events, table.session.history));
    books.forEach(keepers -> verdict.judge(keepers.ledger, keepers.session.history, Question.ANY));
    tenants.forEach(
        tenant -> verdict.judge(books.getFirst().ledger, tenant.session.history, Tenant.ACCOUNT));
    archivists.forEach(it -> new ServiceChecks(it.session.history, verdict).run());
    retriers.forEach(it -> new ServiceChecks(it.session.history, verdict).run());
    ServiceChecks.checkNeighbours(records, verdict);
    return verdict;
  }
}
