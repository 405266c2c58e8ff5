package io.varve.bench.chaos;

import io.varve.bench.chaos.Episode.Kind;
import io.varve.bench.load.Load;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Span;
import io.varve.bench.load.VarveTarget;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Rig;
import io.varve.bench.rig.Switchboard;
import io.varve.bench.workload.Events;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One run: load, episodes of faults, and the checks at the end. */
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
  private final PrintWriter out;
  private final LocalCluster cluster;
  private final RunClock clock = new RunClock();
  private final Violations violations = new Violations();
  private final List<Traffic> traffic = new ArrayList<>();
  private final List<Episode> episodes = new ArrayList<>();
  private final Saboteur saboteur;
  private final Watch watch;

  /** The rig has its broker, and its cluster behind {@code links}. */
  ChaosRun(Rig rig, Switchboard links, Plan plan, PrintWriter out) {
    this.rig = rig;
    this.plan = plan;
    this.out = out;
    this.cluster = rig.cluster().orElseThrow();
    Disks disks = new Disks(rig.dir().resolve("copies"));
    this.saboteur =
        new Saboteur(cluster, links, rig.kafka().orElseThrow(), rig.s3().orElse(null), disks);
    this.watch = new Watch(cluster, clock, violations);
    out.println("time 0 is " + Instant.now().minusNanos(clock.now()));
  }

  /** Starts a table's load, through that broker or else by pushing to routers and writers. */
  void drive(Events events, @Nullable String broker) {
    var appenders = new ArrayList<>(rig.addresses("writer"));
    appenders.addAll(rig.addresses("router"));
    var target = new VarveTarget(events, rig.addresses("router"), appenders);
    target.loadHistory();
    int tasks = broker == null ? 0 : events.layout().lanes();
    var how = new Load.Plan(target, broker, tasks, plan.replaceEvery(), true, plan.seed(), () -> 0);
    traffic.add(new Traffic(Load.start(events, how), how, clock));
  }

  /** Plays the episodes, checks everything, and tells whether every promise held. */
  boolean run() {
    watch.createCanary();
    traffic.forEach(each -> each.load().queries().setRate(plan.queryRate()));
    boolean checked = false;
    try {
      runLoad(LEAD_IN);
      playEpisodes();
      finish();
      checked = true;
    } catch (IllegalStateException e) {
      violations.add(Promise.RESUMES, clock.now(), "the run broke off, unchecked: " + e);
    }
    Audit audit = new Audit(episodes, violations);
    traffic.forEach(audit::check);
    ChaosReport report = new ChaosReport(episodes, traffic, violations);
    report.writeRecord(rig.dir().resolve("record.log"));
    report.print(out, checked);
    return violations.isEmpty();
  }

  @Override
  public void close() {
    traffic.forEach(Traffic::close);
  }

  private void playEpisodes() {
    SplittableRandom random = new SplittableRandom(plan.seed());
    List<Kind> deck = new ArrayList<>();
    for (int faults = 0; faults < plan.faults(); faults += episodes.getLast().faults().size()) {
      if (deck.isEmpty()) {
        deck.addAll(plan.kinds());
        Collections.shuffle(deck, random);
      }
      play(deck.removeLast(), random.split());
      runLoad(BETWEEN_EPISODES);
    }
  }

  private void play(Kind kind, SplittableRandom random) {
    Script script =
        new Script(saboteur, watch, new Outage(watch, traffic, clock, violations), random);
    long start = clock.now();
    long repaired = start;
    try {
      script.play(kind);
      repaired = clock.now();
      if (!watch.expectHealth(traffic)) {
        throw new IllegalStateException("the cluster did not recover");
      }
    } finally {
      episodes.add(
          new Episode(kind, saboteur.takeFaults(), new Span(start, clock.now()), repaired));
      out.println(episodes.getLast());
      out.flush();
    }
  }

  /** The final totals come from stores that hold nothing but what object storage has. */
  private void finish() {
    traffic.forEach(each -> each.load().queries().drain());
    long start = clock.now();
    List<String> stores = watch.names("store");
    stores.forEach(saboteur::wipe);
    saboteur.repair(true);
    long repaired = clock.now();
    watch.expectHealth(traffic);
    episodes.add(
        new Episode(Kind.STORM, saboteur.takeFaults(), new Span(start, clock.now()), repaired));
    traffic.forEach(each -> each.load().finish());
    try {
      cluster.varve("verify");
    } catch (IllegalStateException e) {
      violations.add(Promise.FILES_INTACT, clock.now(), String.valueOf(e.getMessage()));
    }
  }

  private void runLoad(Duration duration) {
    traffic.forEach(each -> each.load().runFor(duration.dividedBy(traffic.size())));
  }
}
