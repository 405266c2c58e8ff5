package io.varve.worker.job;

import io.varve.base.Suspects;
import io.varve.base.Texts;
import io.varve.cluster.api.WorkerApi;
import io.varve.cluster.streams.UnreadRecords;
import io.varve.objects.Lake;
import io.varve.rpc.Rpc;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Node;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.worker.env.Team;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.unique.Prober;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Claims queued jobs and runs them. Everything here runs on the loop.
 *
 * <p>An attempt ends with this worker's session. So when a worker dies, the catalog queues its jobs
 * again, and whatever it had staged can never be committed.
 */
public final class JobScheduler {
  /** Several, so that a short job need not wait for a long one. They share the threads. */
  public static final int MAX_JOBS = 4;

  /** Beside those, in the {@link ReaderLane}. */
  public static final int MAX_OF_READERS = 1;

  private static final int MAX_CAUSE_CHARS = 800;
  private static final Duration RECLAIM_AFTER = Duration.ofSeconds(1);

  /** Well inside the ten minutes for which an uploaded object can be staged. */
  private static final Duration PIECE_LIMIT = Duration.ofMinutes(5);

  /** Reaches other workers' {@link #help}. */
  public interface Peers {
    CompletableFuture<WorkerApi.Uploaded> ask(Node worker, WorkerApi.Split piece);

    static Peers over(Rpc rpc) {
      return (worker, piece) -> rpc.call(worker.rpc(), WorkerApi.PIECE, piece, PIECE_LIMIT);
    }
  }

  /** Waits until the streams of some tables have committed what Kafka holds. */
  public interface Streams {
    /** For a cluster that reads from no broker. */
    Streams NONE = _ -> CompletableFuture.completedFuture(Optional.empty());

    CompletableFuture<Optional<UnreadRecords.Behind>> await(List<TableView> tables);
  }

  private final WorkerContext context;
  private final Streams streams;
  private final Peers peers;
  private final Prober prober;
  private final Lake lake;
  private final ReaderLane readers;
  private final Suspects suspects;
  private final Set<Long> abortedLocks = new HashSet<>();
  private final FailedExports failedExports;
  private final Map<Long, JobWork> helpByLock = new TreeMap<>();
  private final Set<Long> takenJobs = new HashSet<>();
  private final Map<Long, JobAttempt> attemptsByLock = new TreeMap<>();
  private final SerialQueue largeQueries = new SerialQueue();

  /** The thread that names suspects reads it too. */
  private volatile Timeline timeline = Timeline.EMPTY;

  public JobScheduler(
      WorkerContext context,
      Peers peers,
      Prober prober,
      Lake lake,
      Streams streams,
      ReaderLane readers) {
    suspects = context.suspects();
    this.prober = prober;
    this.streams = streams;
    this.lake = lake;
    this.peers = peers;
    this.context = context;
    this.readers = readers;
    failedExports = new FailedExports(context, lake);
  }

  public void onTimeline(Timeline next) {
    timeline = next;
    attemptsByLock.values().forEach(attempt -> attempt.onTimeline(next));
    for (long lock : List.copyOf(helpByLock.keySet())) {
      if (hasEnded(timeline, lock)) {
        JobWork ended = Objects.requireNonNull(helpByLock.remove(lock));
        ended.cancel();
        ended.release();
        ended.folderWhenQuiet().ifPresent(folder -> failedExports.discardDrafts(lock, folder));
      }
    }
    failedExports.onTimeline(next);
    if (suspects.blamesAny()) {
      next.jobs().stream()
          .filter(job -> job.state() == Job.State.RUNNING)
          .forEach(job -> endIfBlamed(job, job.lock()));
    }
    claimWhatIsFree();
  }

  public static String suspectName(long job) {
    return "job:" + job;
  }

  /** Fails the job for good, whichever worker has it, and tells whether it is blamed. */
  private boolean endIfBlamed(Job job, long lock) {
    String victim = suspects.victimOf(suspectName(job.id()));
    if (victim != null && abortedLocks.add(lock)) {
      String why =
          "%s ran out of memory while it ran job %d, so no other worker takes that over. Make the job smaller, or give workers more memory"
              .formatted(victim, job.id());
      context
          .loop()
          .await(
              context.settle(new Command.AbortReplace(lock, why, false)),
              _ -> abortedLocks.remove(lock),
              _ -> abortedLocks.remove(lock));
      if (job.spec().kind() == JobSpec.Kind.EXPORT) {
        JobWork work = workOn(context, job.spec(), lock);
        work.release();
        context
            .loop()
            .await(
                work.exportFolder(),
                folder -> failedExports.watch(job.id(), folder, timeline),
                _ -> {});
      }
    }
    return victim != null;
  }

  private JobWork workOn(WorkerContext own, JobSpec spec, long lock) {
    Suspects.Work watched =
        suspects.watch(() -> {
          ReplaceLock held = timeline.lock(lock);
          return held == null ? null : new Suspects.Suspect(suspectName(held.job()), 0);
        });
    WorkerPool threads = own.jobs().countingTowards(watched);
    return new JobWork(own.withJobsOn(threads, own.capacity()), lake, team(), spec, lock, watched);
  }

  private Team team() {
    return Team.of(timeline, context.session().id());
  }

  static boolean hasEnded(Timeline timeline, long lock) {
    ReplaceLock held = timeline.lock(lock);
    return lock <= timeline.commit() && (held == null || held.idle());
  }

  /** Rewrites a piece of another worker's job. Any thread may call it. */
  public CompletableFuture<WorkerApi.Uploaded> help(WorkerApi.Split piece) {
    return CompletableFuture.completedFuture(piece.lock())
        .thenComposeAsync(
            lock ->
                helpByLock
                    .computeIfAbsent(lock, _ -> workOn(context, piece.job(), lock))
                    .help(piece),
            context.loop());
  }

  /** Also due when the session changes, which the feed may have shown first. */
  public void claimWhatIsFree() {
    Node self = timeline.node(context.session().id());
    if (self == null || self.draining()) {
      return;
    }
    for (Job job : timeline.jobs()) {
      if (job.state() == Job.State.QUEUED
          && hasRoomFor(job)
          && timeline.claimable(job)
          && takenJobs.add(job.id())) {
        if (job.spec().awaitsStreams() && job.attempts() == 0) {
          claimOnceCaughtUp(job, self);
        } else {
          claim(job, self);
        }
      }
    }
  }

  /** A cancelled job takes no place, though its attempt may still wait for its turn to end. */
  private boolean hasRoomFor(Job wanted) {
    boolean byAReader = wanted.spec().byAReader();
    long taken =
        takenJobs.stream()
            .flatMap(id -> Stream.ofNullable(timeline.job(id)))
            .filter(job -> !job.finished() && job.spec().byAReader() == byAReader)
            .count();
    return taken < (byAReader ? MAX_OF_READERS : MAX_JOBS);
  }

  /** The router has asked too, but a stream may have fallen behind while the job was queued. */
  private void claimOnceCaughtUp(Job job, Node self) {
    List<TableView> tables =
        timeline.tables().stream().filter(table -> job.spec().mayRead(table.name())).toList();
    context
        .loop()
        .await(
            streams.await(tables),
            found -> found.ifPresentOrElse(behind -> refuse(job, behind), () -> claim(job, self)),
            _ -> letGo(job));
  }

  private void refuse(Job job, UnreadRecords.Behind behind) {
    String why =
        "%s What it has yet to read could be missing from the result, or be added to it a second time. Submit the job again, with \"caughtUp\": false if it is to go ahead regardless."
            .formatted(Texts.abbreviate(behind.why(), MAX_CAUSE_CHARS));
    context
        .loop()
        .await(
            context.settle(new Command.RefuseJob(job.id(), why)), _ -> letGo(job), _ -> letGo(job));
  }

  private void claim(Job job, Node self) {
    Command claim =
        new Command.ClaimJob(
            context.random().nextLong(), job.id(), self.session(), job.spec().submittedAs());
    context
        .loop()
        .await(
            context.settle(claim, Outcome.Done.class),
            granted -> run(job, granted.commit()),
            _ -> letGo(job));
  }

  private void run(Job job, long lock) {
    if (endIfBlamed(job, lock)) {
      letGo(job);
      return;
    }
    boolean confined = job.spec().byAReader();
    JobWork work = workOn(confined ? readers.confine(context) : context, job.spec(), lock);
    SerialQueue queue = confined ? new SerialQueue() : largeQueries;
    JobAttempt attempt = new JobAttempt(work.context(), peers, prober, work, queue, job, lock);
    attemptsByLock.put(lock, attempt);
    attempt.onTimeline(timeline);
    Runnable ended =
        () -> {
          attemptsByLock.remove(lock);
          work.release();
          attempt.exportFolder().ifPresent(it -> failedExports.watch(job.id(), it, timeline));
          letGo(job);
        };
    List<Node> helpers = confined ? List.of() : team().others();
    context.loop().await(attempt.run(helpers), _ -> ended.run(), _ -> ended.run());
    if (confined) {
      context.loop().schedule(readers.timeLimit(), () -> endIfRunning(lock));
    }
  }

  private void endIfRunning(long lock) {
    if (attemptsByLock.containsKey(lock)) {
      String why =
          "An export by a token that may not write can run for %d s. Export less at a time"
              .formatted(readers.timeLimit().toSeconds());
      context
          .loop()
          .await(context.settle(new Command.AbortReplace(lock, why, false)), _ -> {}, _ -> {});
    }
  }

  /** The pause grows, so that an outage of half a minute cannot use up a job's attempts. */
  private void letGo(Job job) {
    context
        .loop()
        .schedule(
            RECLAIM_AFTER.multipliedBy(Math.max(1, job.attempts() - 1)),
            () -> {
              takenJobs.remove(job.id());
              claimWhatIsFree();
            });
  }
}
