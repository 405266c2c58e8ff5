package io.varve.audit;

import io.varve.audit.Episodes.Episode;
import io.varve.audit.History.Span;
import io.varve.audit.History.Trouble;
import io.varve.audit.Script.Kind;
import io.varve.audit.Watch.Condition;
import io.varve.bench.load.Load;
import io.varve.bench.load.VarveTarget;
import io.varve.bench.rig.Rig;
import io.varve.bench.rig.Switchboard;
import io.varve.bench.workload.Events;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One chaos run: the bench's load, episodes from a {@link Script}, and the checks at the end. */
final class ChaosRun implements AutoCloseable {
  /** Lets the load get going, and a replace or two pass, before the first fault. */
  private static final Duration LEAD_IN = Duration.ofSeconds(5);

  private static final Duration BETWEEN_EPISODES = Duration.ofMillis(500);

  /**
   * @param kinds a deck of episodes, which is shuffled and played again until there are enough
   * @param queryRate for each table
   */
  record Plan(long seed, List<Kind> kinds, int faults, int queryRate, Duration replaceEvery) {}

  private final Rig rig;
  private final Plan plan;
  private final Cluster cluster;
  private final History history = new History(new ConcurrentLinkedQueue<>());
  private final List<BenchLoad> tables = new ArrayList<>();
  private final Episodes episodes;

  /** The rig has its broker, and its cluster behind {@code links}. */
  ChaosRun(Rig rig, Switchboard links, Plan plan) {
    this.rig = rig;
    this.plan = plan;
    cluster = new Cluster(rig.cluster().orElseThrow(), "");
    episodes =
        new Episodes(new Saboteur(rig, cluster, links), new Watch(cluster, history), this::served);
  }

  /** Starts a table's load, through that broker or else by pushing to routers and writers. */
  void drive(Events events, @Nullable String broker) {
    var appenders = new ArrayList<>(rig.addresses("writer"));
    appenders.addAll(rig.addresses("router"));
    var target = new VarveTarget(events, rig.addresses("router"), appenders);
    target.loadHistory();
    int tasks = broker == null ? 0 : events.layout().lanes();
    var how = new Load.Plan(target, broker, tasks, plan.replaceEvery(), true, plan.seed(), () -> 0);
    tables.add(new BenchLoad(Load.start(events, how), broker != null));
  }

  /** Plays the episodes, checks everything, and tells whether every promise held. */
  boolean run() {
    tables.forEach(table -> table.load.queries().setRate(plan.queryRate()));
    try {
      runLoad(LEAD_IN);
      playEpisodes();
      finish();
    } catch (IllegalStateException | CompletionException e) {
      history.observe(Promise.COVERAGE, false, "the run broke off with its rows unchecked: " + e);
    }
    Verdict verdict = new Verdict();
    new ServiceChecks(history, verdict).run();
    tables.forEach(table -> table.judge(history, verdict));
    return new Report(
            history.spans,
            tables.stream().flatMap(BenchLoad::queries).toList(),
            Stream.concat(Stream.of(episodes.summary()), tables.stream().map(BenchLoad::summary))
                .toList(),
            verdict)
        .write(
            rig.dir(),
            Stream.concat(history.writes.stream(), tables.stream().flatMap(BenchLoad::record)));
  }

  @Override
  public void close() {
    tables.forEach(BenchLoad::close);
  }

  private void playEpisodes() {
    SplittableRandom random = new SplittableRandom(plan.seed());
    List<Kind> deck = new ArrayList<>();
    while (episodes.faults().size() < plan.faults()) {
      if (deck.isEmpty()) {
        deck.addAll(plan.kinds());
        Collections.shuffle(deck, random);
      }
      play(deck.removeLast(), random.split());
      runLoad(BETWEEN_EPISODES);
    }
  }

  private void play(Kind kind, SplittableRandom random) {
    Watch watch = episodes.watch;
    Script script = new Script(episodes.saboteur, watch, new Outage(watch, tables), random);
    Episode episode = episodes.play(kind.trouble, kind.name(), () -> script.play(kind));
    String victim = episode.faults().getFirst().target();
    if (kind.trouble == Trouble.ONE_NODE && victim.startsWith("router")) {
      Span span = episode.span();
      history.spans.add(new Span(Trouble.ROUTER_OUT, victim, span.from(), span.to()));
    }
    if (!episode.recovered()) {
      throw new IllegalStateException("the cluster did not recover");
    }
  }

  private Condition served() {
    List<Condition> each =
        tables.stream().map(table -> table.served(cluster.withRole("router"))).toList();
    return () ->
        each.stream().map(Condition::complaint).filter(Objects::nonNull).findFirst().orElse(null);
  }

  /** The final totals come from stores that hold nothing but what object storage has. */
  private void finish() {
    tables.forEach(table -> table.load.queries().drain());
    episodes.play(
        Trouble.CUT,
        "empty stores",
        () -> {
          cluster.names("store").forEach(episodes.saboteur::wipe);
          episodes.saboteur.repair(true);
        });
    tables.forEach(table -> table.load.finish());
    episodes.watch.verifyFiles();
  }

  private void runLoad(Duration duration) {
    tables.forEach(table -> table.load.runFor(duration.dividedBy(tables.size())));
  }
}
