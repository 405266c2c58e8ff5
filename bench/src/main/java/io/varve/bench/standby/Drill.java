package io.varve.bench.standby;

import io.varve.bench.load.Endpoints;
import io.varve.bench.load.Load;
import io.varve.bench.load.ReplaceSchedule;
import io.varve.bench.load.Turn;
import io.varve.bench.load.VarveTarget;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.SeaweedServer;
import io.varve.bench.rig.VarveClient.Reply;
import io.varve.bench.workload.Events;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Kills a loaded cluster with its storage, promotes its standby, and gives that a standby in turn.
 * Each cluster takes the ports of the one before, as it would take its names, so the load goes on.
 */
public final class Drill implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final int LOOKS_AT_A_REPLACE = 8;
  private static final Duration SAMPLE_GAP = Duration.ofMillis(200);

  /**
   * What to run.
   *
   * @param steady how long each standby is watched, once it is level
   * @param everySeconds the follower's {@code --every}
   */
  public record Plan(
      Events events,
      LocalCluster.Shape shape,
      int queryRate,
      Duration replaceEvery,
      Duration steady,
      int everySeconds,
      int kills,
      long seed) {}

  /**
   * One site's end. The last three count from the kill, in seconds.
   *
   * @param worstLag as the follower reported it
   * @param lost the age at the kill of the promoted commit, by the promotion's report
   * @param current until an answer had no mark
   */
  public record Failover(
      double worstLag, double lost, double promoted, double answering, double current) {}

  /** {@code wrong} describes the totals that are not exact. */
  public record Result(List<Failover> failovers, long backfills, List<String> wrong) {}

  private final Path dir;
  private final Plan plan;
  private final PrintWriter out;
  private final int port;
  private final SplittableRandom random;
  private final Survivors survivors = new Survivors();
  private final Deque<Site> sites = new ConcurrentLinkedDeque<>();
  private int sitesMade;

  /** It takes {@link #ports} from {@code port}. */
  public Drill(Path dir, int port, Plan plan, PrintWriter out) {
    this.dir = dir;
    this.plan = plan;
    this.out = out;
    this.port = port;
    this.random = new SplittableRandom(plan.seed());
    Runtime.getRuntime().addShutdownHook(new Thread(() -> sites.forEach(Site::kill)));
  }

  public static int ports(LocalCluster.Shape shape) {
    return shape.ports() + 2 * SeaweedServer.PORTS + 1;
  }

  public Result run(String broker) {
    LocalCluster first = addSite().start(port, plan.shape());
    List<URI> routers = first.nodes("router").stream().map(LocalCluster.Node::http).toList();
    List<URI> writers = first.nodes("writer").stream().map(LocalCluster.Node::http).toList();
    var target = new VarveTarget(plan.events(), routers, writers);
    target.withoutUndo().keeping(survivors::include).loadHistory();
    var replaces =
        ReplaceSchedule.every(plan.replaceEvery(), ReplaceSchedule.Reach.UP_TO_CURRENT)
            .only(Turn.Kind.BACKFILL, Turn.Kind.COMPACT_CURRENT, Turn.Kind.COMPACT_OLD);
    int tasks = Math.min(writers.size(), plan.events().layout().lanes());
    var router = new Endpoints(routers, 0, Duration.ofSeconds(12));
    try (Load load =
        Load.start(
            plan.events(),
            new Load.Plan(target, broker, tasks, replaces, plan.seed(), () -> 0, 0))) {
      load.leaveAnswersUnchecked();
      List<Failover> failovers = new ArrayList<>();
      for (int kill = 0; kill < plan.kills(); kill++) {
        failovers.add(failOver(load, target, replaces, router));
      }
      survivors.keepAllBeside(count(router).commit());
      load.finishWithTotals();
      Site last = sites.getLast();
      Processes.run(
          last.varve("verify", "--dir=" + last.clusterDir()), last.log("verify"), PATIENCE);
      long backfills =
          load.turns().stream()
              .filter(turn -> turn.kind() == Turn.Kind.BACKFILL)
              .filter(turn -> turn.result() != null && turn.result().error() == null)
              .count();
      return new Result(failovers, backfills, load.ledger().findings().examples());
    }
  }

  private Failover failOver(
      Load load, VarveTarget target, ReplaceSchedule replaces, Endpoints router) {
    Site original = sites.getLast();
    Site standby = addSite();
    load.queries().setRate(plan.queryRate());
    try (var follower = levelFollower(load, original, standby)) {
      double cpu = follower.cpuSeconds();
      long began = load.clock().now();
      double worstLag = watch(load, follower, began + plan.steady().toNanos());
      cpu = (follower.cpuSeconds() - cpu) / ((load.clock().now() - began) / 1e9);
      if (sitesMade % 2 == 0) {
        awaitACopyOfAReplace(load, replaces, follower, router);
      } else {
        awaitAPointOfAReplace(follower, router);
      }
      load.queries().setRate(0);
      long killed = load.clock().now();
      long killedMillis = System.currentTimeMillis();
      original.kill();
      Promoted state = Promoted.by(standby);
      survivors.endAt(state.commit());
      double promoted = (load.clock().now() - killed) / 1e9;
      // Routers may answer before `up` has seen the last node warm.
      CompletableFuture<Long> answered =
          CompletableFuture.supplyAsync(
              () -> {
                var _ = count(router);
                return load.clock().now();
              },
              Thread::startVirtualThread);
      standby.start(port, plan.shape());
      target.readOn();
      double answering = (answered.join() - killed) / 1e9;
      Processes.await("an answer without a mark", PATIENCE, SAMPLE_GAP, () -> isCurrent(router));
      double current = (load.clock().now() - killed) / 1e9;
      double lost = Math.max(0, killedMillis - state.wholeAt().toEpochMilli()) / 1e3;
      out.printf(
          "worst lag %.1f s, follower %.2f cores; killed at %.1f s; the standby lacked %.1f s and had %d unfinished jobs; promoted after %.1f s, answering after %.1f s, current after %.1f s%n",
          worstLag, cpu, killed / 1e9, lost, state.unfinishedJobs(), promoted, answering, current);
      out.flush();
      sites.removeFirst().close();
      return new Failover(worstLag, lost, promoted, answering, current);
    }
  }

  /** The first follower is killed once it has a commit, so the one that is watched has resumed. */
  private FollowerProcess levelFollower(Load load, Site original, Site standby) {
    int metrics = port + ports(plan.shape()) - 1;
    long began = load.clock().now();
    try (var first = new FollowerProcess(original, standby, metrics, plan.everySeconds())) {
      Processes.await(
          "a whole commit", PATIENCE, SAMPLE_GAP, () -> Double.isFinite(first.lagSeconds()));
    }
    out.printf("the first copy took %.1f s%n", (load.clock().now() - began) / 1e9);
    var second = new FollowerProcess(original, standby, metrics, plan.everySeconds());
    awaitANewRound(load, second);
    Processes.await(
        "a level standby",
        PATIENCE,
        SAMPLE_GAP,
        () -> second.lagSeconds() < Math.max(10, 2 * plan.everySeconds()));
    return second;
  }

  /** The original dies at a random one of the looks that find a replace running. */
  private void awaitAPointOfAReplace(FollowerProcess follower, Endpoints router) {
    Processes.await(
        "a replace",
        PATIENCE,
        () -> {
          var _ = lagOf(follower);
          return replaces(router) && random.nextInt(LOOKS_AT_A_REPLACE) == 0;
        });
  }

  /**
   * The standby's commit is of a running replace, which may since have ended. For that, the
   * follower is paused until its round is due, and goes on as the replace does.
   */
  private void awaitACopyOfAReplace(
      Load load, ReplaceSchedule schedule, FollowerProcess follower, Endpoints router) {
    long pause = Duration.ofSeconds(plan.everySeconds()).toNanos();
    long first = schedule.first().toNanos();
    long every = schedule.every().toNanos();
    long turn = first + Math.ceilDiv(load.clock().now() + pause - first, every) * every;
    var _ = watch(load, follower, turn - pause);
    follower.pauseDuring(() -> {
      load.clock().sleepUntil(turn);
      Processes.await("a replace", PATIENCE, () -> replaces(router));
    });
    awaitANewRound(load, follower);
  }

  private static boolean replaces(Endpoints router) {
    return !router.get("/v1/jobs?state=running").json().path("jobs").isEmpty();
  }

  private void awaitANewRound(Load load, FollowerProcess follower) {
    long from = load.clock().now();
    Processes.await(
        "a round",
        PATIENCE,
        SAMPLE_GAP,
        () -> lagOf(follower) < (load.clock().now() - from) / 1e9 + SAMPLE_GAP.toMillis() / 1e3);
  }

  private double lagOf(FollowerProcess follower) {
    long asked = System.nanoTime();
    double lag = follower.lagSeconds();
    if (Double.isFinite(lag)) {
      survivors.copiedUpTo(asked - (long) (lag * 1e9));
    }
    return lag;
  }

  private double watch(Load load, FollowerProcess follower, long until) {
    double worst = 0;
    while (load.clock().now() < until) {
      worst = Math.max(worst, lagOf(follower));
      load.runFor(Duration.ofNanos(Math.min(SAMPLE_GAP.toNanos(), until - load.clock().now())));
    }
    return worst;
  }

  private boolean isCurrent(Endpoints router) {
    Reply reply = count(router);
    return !reply.lagging() && !reply.partial() && !reply.stale();
  }

  private Reply count(Endpoints router) {
    String sql = "SELECT COUNT(*) FROM " + plan.events().workload().table();
    return router.call(client -> client.sql(sql, Map.of()));
  }

  private Site addSite() {
    int first = port + plan.shape().ports() + sitesMade % 2 * SeaweedServer.PORTS;
    sites.add(new Site(dir, "site-" + ++sitesMade, first));
    return sites.getLast();
  }

  @Override
  public void close() {
    sites.forEach(Site::close);
  }
}
