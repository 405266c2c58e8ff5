package io.varve.store.layout;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs background jobs, a few at once. Each is about some subject, and a subject has one job
 * running at most. A job that fails is logged: the next review asks for it again.
 */
final class JobQueue {
  private static final Logger LOG = LoggerFactory.getLogger(JobQueue.class);

  /** In order of priority. */
  enum Rank {
    SLIDING,
    SOON,
    LATER
  }

  private record Job(Object subject, Runnable work, CompletableFuture<Void> done) {}

  private final Executor threads;
  private final int maxRunning;
  private final Map<Rank, Map<Object, Job>> waiting = new EnumMap<>(Rank.class);
  private final Set<Object> running = new HashSet<>();

  JobQueue(Executor threads, int maxRunning) {
    this.threads = threads;
    this.maxRunning = maxRunning;
  }

  /** Queues a job, unless its subject has one waiting in that rank. The future never fails. */
  CompletableFuture<Void> add(Rank rank, Object subject, Runnable work) {
    Job job;
    synchronized (this) {
      job =
          waiting
              .computeIfAbsent(rank, _ -> new LinkedHashMap<>())
              .computeIfAbsent(subject, _ -> new Job(subject, work, new CompletableFuture<>()));
    }
    startNext();
    return job.done;
  }

  /** Runs short work beside the jobs, and then {@code after}, however the work ended. */
  void atOnce(Runnable work, Runnable after) {
    threads.execute(() -> {
      try {
        work.run();
      } catch (RuntimeException failure) {
        LOG.warn("Cannot derive a layout, so queries go without it", failure);
      } finally {
        after.run();
      }
    });
  }

  synchronized int waiting() {
    return waiting.values().stream().mapToInt(Map::size).sum();
  }

  private void startNext() {
    Job job = take();
    if (job != null) {
      atOnce(job.work, () -> end(job));
    }
  }

  private synchronized @Nullable Job take() {
    if (running.size() >= maxRunning) {
      return null;
    }
    for (Map<Object, Job> queue : waiting.values()) {
      for (Job job : queue.values()) {
        if (running.add(job.subject)) {
          return queue.remove(job.subject);
        }
      }
    }
    return null;
  }

  private void end(Job job) {
    synchronized (this) {
      running.remove(job.subject);
    }
    job.done.complete(null);
    startNext();
  }
}
