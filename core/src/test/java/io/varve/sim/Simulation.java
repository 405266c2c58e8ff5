package io.varve.sim;

import io.varve.router.scatter.Answer;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ObjectKeys;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.Rules;
import io.varve.timeline.command.Command;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** One seeded run: users under faults, then a cluster that must recover and tidy up by itself. */
final class Simulation {
  /** Lost calls time out one after another, and the longest takes 20 s. */
  private static final int RECOVERY_MILLIS = 60_000;

  /** From this seed on, slots are also split and moved at random. */
  static final long FIRST_SPLITTING_SEED = 1L << 40;

  /** The seeds from this to its double also use the lake. */
  static final long FIRST_LAKE_SEED = 1L << 50;

  /** In the upper half of those, and in their negatives, the table is unique. */
  static final long FIRST_UNIQUE_SEED = 3L << 49;

  /** In the upper half of those, unsealed files are lost, streams reset and records replayed. */
  static final long FIRST_SETBACK_SEED = 7L << 48;

  /** In the upper half of those, seals also find sealed files missing for a while. */
  static final long FIRST_MISLAYING_SEED = 15L << 47;

  /** With this added to a seed that uses the lake, backfills also overwrite hours. */
  static final long OVERWRITING = 1L << 46;

  /** With this added too, their requests take a while before the jobs are queued. */
  static final long ANNOUNCING = 1L << 39;

  /** And with this, their arrivals learn where the topic ends. */
  static final long NOTING_ENDS = 1L << 38;

  /**
   * With this added to {@link #OVERWRITING}, backfills and locks go through all a router's steps.
   */
  static final long CUTTING = 1L << 34;

  /** And with this, a request's first try comes to nothing, and it is repeated with its id. */
  static final long REPEATING = 1L << 27;

  /** With {@link #CUTTING}: some records before a cut's ends are those of open transactions. */
  static final long WEAVING = 1L << 26;

  /** With this added to any seed, the run is long, and has {@link Delays}. */
  static final long DELAYING = 1L << 37;

  /** With this added to any seed, columns are renamed, dropped, widened and added. */
  static final long ALTERING = 1L << 35;

  /** With this added to a seed, rollups keep the table's rows. */
  static final long KEEPING_ROWS = 1L << 41;

  /** With this added to a seed that is not negative, the upgrade from 0.5.0 is never finalized. */
  static final long UNFINALIZED = 1L << 32;

  /** With this added, stores warm up as they start. */
  static final long WARMING = 1L << 44;

  /** With this added to any seed, the run is a storm with {@link Backlogs}. */
  static final long BACKLOGGED = 1L << 31;

  private static final int GRACE_TICKS = 31;

  private final World world;

  Simulation(World world) {
    this.world = world;
  }

  /** Throws the first {@link Violation}. */
  void run() {
    if (world.seed >= 0 && (world.seed & UNFINALIZED) != 0) {
      world.rules = Rules.V5;
    }
    Weather weather = Weather.random(world);
    Shape shape = Shape.random(world, weather == Weather.STORM);
    world.trace(() -> weather + " " + shape);
    Cluster cluster = new Cluster(world, shape, true);
    Users users = new Users(cluster);
    Faults faults = new Faults(cluster, weather);
    Reshuffles reshuffles = world.seed >= FIRST_SPLITTING_SEED ? new Reshuffles(cluster) : null;
    boolean brief = weather != Weather.OUTAGE && !Delays.areIn(world) && world.chance(0.95);
    world.run(brief ? world.between(2_000, 7_000) : world.between(7_000, 25_000));
    faults.stop();
    users.stop();
    if (reshuffles != null) {
      reshuffles.stop();
    }
    world.trace(() -> "FAULTS STOP");
    // A row that a fault held up must be seen live and then committed, and so must a new one.
    cluster.broker.produce(0, 1, 1);
    awaitRecovery(cluster, users);
    users.lake.checkExports();
    users.setbacks.checkRejectedRecords();
    checkJobs(cluster);
    checkCleanUp(cluster);
  }

  private void awaitRecovery(Cluster cluster, Users users) {
    long deadline = world.now() + RECOVERY_MILLIS * World.MILLI;
    String unfinished = "";
    while (world.now() < deadline) {
      var _ = cluster.any(RouterMember.class).ask(Question.random(world));
      world.run(200);
      unfinished = unfinishedWork(cluster, users);
      if (unfinished.isEmpty()) {
        unfinished = unfinishedAnswers(cluster);
        // A delayed command may have arrived while those were awaited.
        unfinished = unfinished.isEmpty() ? unfinishedWork(cluster, users) : unfinished;
      }
      if (unfinished.isEmpty()) {
        return;
      }
    }
    world.broken(Promise.EVERYTHING_RESUMES, unfinished);
    world.verify();
  }

  private static String unfinishedWork(Cluster cluster, Users users) {
    Timeline timeline = cluster.meta.timeline();
    if (!cluster.ledger.allCommitted(timeline.jobs()) || !users.idle()) {
      return "some rows are not committed";
    }
    if (!timeline.jobs().stream().allMatch(Job::finished) || !timeline.locks().isEmpty()) {
      return "some replaces have not ended";
    }
    TableView table = cluster.table();
    boolean abandoned =
        table.buckets().stream()
            .flatMap(bucket -> bucket.pending().stream())
            .anyMatch(entry -> table.task(entry.owner()) == null);
    return abandoned ? "some pending segments have outlived their task" : "";
  }

  private String unfinishedAnswers(Cluster cluster) {
    long commit = cluster.meta.timeline().commit();
    for (RouterMember router : cluster.all(RouterMember.class)) {
      CompletableFuture<Answer> answer =
          router.ask(Question.EVERYTHING, RouterMember.options(Question.EVERYTHING, commit, null));
      if (!world.runUntil(answer::isDone, 1_000) || answer.isCompletedExceptionally()) {
        return router.host.name + " does not answer";
      }
      if (answer.resultNow().partial()
          || answer.resultNow().stale()
          || answer.resultNow().lagging()) {
        return router.host.name + " still marks its answers";
      }
    }
    return "";
  }

  /**
   * A job may run out of attempts, lose the lock from outside that it fills, or hold up an erasure
   * while it waits for such a lock, but has no other excuse.
   */
  private void checkJobs(Cluster cluster) {
    for (Job job : cluster.meta.timeline().jobs()) {
      boolean revoked = cluster.ledger.abortedLocks.contains(job.spec().replace());
      // A unique table's undo is a job, and one ahead of it may change the same hours.
      boolean overtaken =
          job.spec().kind() == JobSpec.Kind.UNDO
              && String.valueOf(job.error())
                  .matches(
                      "Commit [0-9]+ (has changed those hours|of table t cannot be undone).*|"
                          + Job.ERASED_ERROR);
      boolean erased = cluster.log.lockedOutJobs.contains(job.id());
      if (job.state() == Job.State.FAILED
          && job.attempts() < 10
          && !revoked
          && !overtaken
          && !erased
          && !cluster.ledger.overwrites.excuses(job)) {
        world.broken(Promise.APPENDS_AND_REPLACES_COEXIST, "job failed: " + job);
      }
      if (job.state() == Job.State.FAILED
          && job.spec().kind() == JobSpec.Kind.LOAD
          && (cluster.weather != Weather.STORM || job.attempts() < 10)) {
        world.broken(Promise.APPENDS_AND_REPLACES_COEXIST, "load failed: " + job);
      }
      Overwrites.count(world, job);
      if (job.upgraded() > 0) {
        world.count("jobs that upgraded pending segments");
      }
      if (job.carried() > 0) {
        world.count("jobs that carried appends");
      }
    }
    world.verify();
  }

  /** With every node gone and the grace over, exactly the timeline's files must be left. */
  private void checkCleanUp(Cluster cluster) {
    MetadataService meta = cluster.meta;
    world.storage.setLatency(0); // The steps below wait only for a commit on local storage.
    cluster.all(Member.class).forEach(member -> member.host.kill());
    meta.timeline()
        .nodes()
        .forEach(node -> cluster.apply(new Command.CloseSession(node.session())));
    world.run(10);
    meta.condemnOrphans();
    world.run(10);
    meta.racingMillis = 2_000;
    // The cut of a router that died keeps its spares until it lapses.
    for (int i = 0; i < 2 && CutRequest.areIn(world); i++) {
      passGrace(meta);
    }
    passGrace(meta);
    Auditor.checkAndLetGo(cluster);
    passGrace(meta);
    Set<String> left = new TreeSet<>();
    cluster.objects.list(ObjectKeys.PREFIX).forEach(object -> left.add(object.key()));
    left.removeAll(cluster.log.files());
    cluster.table().inbox().entries().forEach(entry -> left.add(entry.stored().file().key()));
    meta.read(image -> image.progress(Table.NAME, Table.STREAM))
        .resultNow()
        .rejectedFiles()
        .forEach(each -> {
          if (!left.remove(each.file().key())) {
            world.broken(Promise.NEEDED_FILES_ARE_KEPT, each + " was deleted");
          }
        });
    if (!left.isEmpty() || meta.timeline().pendingSegments() > 0) {
      world.broken(
          Promise.UNNEEDED_FILES_ARE_DELETED,
          left + " and " + meta.timeline().pendingSegments() + " pending segments are left");
    }
    world.verify();
  }

  private static void passGrace(MetadataService meta) {
    for (int tick = 0; tick < GRACE_TICKS; tick++) {
      meta.apply(List.of(new Command.Tick()));
    }
    meta.deleteCondemned();
  }
}
