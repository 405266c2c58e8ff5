package io.varve.store.admission;

import io.varve.cluster.ScanReply;
import io.varve.cluster.ScanRequest;
import io.varve.query.exec.kernel.Vocabulary;
import io.varve.store.cache.Stint;
import io.varve.store.env.Surroundings;
import io.varve.store.image.TableImage;
import io.varve.store.scan.FairTurns;
import io.varve.store.scan.ScanScheduler;
import io.varve.store.scan.Scanner;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Chooses the thread on which a scan starts: the one that read its request if that can be spared,
 * and else one where it is less in the way.
 */
final class Dispatcher {
  private record Job(ScanRequest request, TableImage image, long askedAt, int shape) {
    Job(ScanRequest request, TableImage image, long askedAt) {
      this(request, image, askedAt, Habits.shapeOf(request.query().select()));
    }

    ByteBuffer select() {
      return ByteBuffer.wrap(request.query().select());
    }
  }

  private final Surroundings around;
  private final Scanner scanner;
  private final FairTurns turns;
  private final ScanScheduler scheduler;
  private final ScanScheduler slowScheduler;
  private final SlowLane slow;
  private final Habits habits = new Habits();
  private final ThreadLocal<Streak> streaks = ThreadLocal.withInitial(Streak::new);

  Dispatcher(Surroundings around, Scanner scanner, int maxWaiting) {
    this.around = around;
    this.scanner = scanner;
    turns = new FairTurns(around.loop(), around.longScans());
    scheduler = new ScanScheduler(around.loop(), turns, around.lanes(), Stint.LATER);
    int slowLanes = Surroundings.slowLanes(around.lanes());
    FairTurns slowTurns = new FairTurns(around.loop(), around.slowScans());
    slowScheduler = new ScanScheduler(around.loop(), slowTurns, slowLanes, Stint.ENDLESS);
    slow = new SlowLane(around.loop(), around.slowScans(), slowLanes, maxWaiting);
  }

  /** For the thread that read the request. Most scans take less time than waking another would. */
  CompletableFuture<ScanReply> startHere(ScanRequest request, TableImage image) {
    Job job = new Job(request, image, around.loop().nanos());
    Streak streak = streaks.get();
    try {
      return start(job, streak.tooLongAt(job.askedAt) ? around.quickScans() : Runnable::run);
    } finally {
      streak.pause(around.loop().nanos());
    }
  }

  CompletableFuture<ScanReply> startSoon(ScanRequest request, TableImage image) {
    return start(new Job(request, image, around.loop().nanos()), around.quickScans());
  }

  private CompletableFuture<ScanReply> start(Job job, Executor quickThread) {
    if (job.request.want() == ScanRequest.Want.CUT) {
      return CompletableFuture.completedFuture(
          new ScanReply.Cut(job.image.cut(), job.image.partialAt(job.askedAt)));
    }
    return habits.heavy(job.shape) || (scheduler.crowded() && !habits.light(job.shape))
        ? startLater(job)
        : on(quickThread, () -> begin(job, Stint.FIRST));
  }

  private CompletableFuture<ScanReply> startLater(Job job) {
    return on(turns.starts(job.shape), () -> begin(job, Stint.LATER));
  }

  private CompletableFuture<ScanReply> begin(Job job, Duration stint) {
    return slow.takesAtOnce(job.select()) ? attemptSlowly(job) : attempt(job, stint);
  }

  private CompletableFuture<ScanReply> attemptSlowly(Job job) {
    return slow.run(job.select(), () -> attempt(job, Stint.ENDLESS));
  }

  /** Scans on this thread for one stint, and starts again further away after each overrun. */
  private CompletableFuture<ScanReply> attempt(Job job, Duration stint) {
    ScanScheduler lanes = stint.equals(Stint.ENDLESS) ? slowScheduler : scheduler;
    Supplier<CompletableFuture<ScanReply>> scan =
        () -> {
          var reply = scanner.scan(job.request, job.image, job.askedAt, job.shape, lanes);
          habits.note(job.shape, reply.state() == Future.State.SUCCESS);
          return reply;
        };
    return on(Runnable::run, () -> Stint.run(around.loop(), stint, scan))
        .exceptionallyCompose(failure -> {
          if (failure.getCause() instanceof Vocabulary.Full) {
            return startLater(job);
          }
          if (!(failure.getCause() instanceof Stint.Overrun overrun)) {
            return CompletableFuture.failedFuture(failure);
          }
          return overrun.length.equals(Stint.FIRST) ? startLater(job) : attemptSlowly(job);
        });
  }

  private static CompletableFuture<ScanReply> on(
      Executor thread, Supplier<CompletableFuture<ScanReply>> step) {
    return CompletableFuture.completedFuture(step).thenComposeAsync(Supplier::get, thread);
  }
}
