package io.varve.worker;

import io.varve.base.Loop;
import io.varve.rpc.Rpc;
import io.varve.timeline.Timeline;
import io.varve.worker.env.Team;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.merge.MergeScheduler;
import io.varve.worker.unique.SealScheduler;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a store merge and seal while the cluster has no worker. Otherwise every append would stay a
 * segment of its own, and within minutes queries would drown in them. Jobs still wait for a worker.
 */
public final class FallbackMerger {
  private static final Logger LOG = LoggerFactory.getLogger(FallbackMerger.class);

  /** A worker that is only restarting is back by then. */
  private static final Duration AFTER = Duration.ofSeconds(5);

  private final Loop loop;
  private final Rpc rpc;
  private final Supplier<WorkerContext> context;
  private Timeline timeline = Timeline.EMPTY;
  private @Nullable Consumer<Timeline> merges;
  private boolean checkDue;

  /** {@code context}, which must have this loop, is made only when it is first needed. */
  public FallbackMerger(Loop loop, Rpc rpc, Supplier<WorkerContext> context) {
    this.loop = loop;
    this.rpc = rpc;
    this.context = context;
  }

  /** Takes the feed's next snapshot, on the loop. */
  public void onTimeline(Timeline next) {
    timeline = next;
    if (merges != null) {
      merges.accept(next);
    } else if (!checkDue && needed()) {
      checkDue = true;
      loop.schedule(AFTER, this::check);
    }
  }

  private void check() {
    checkDue = false;
    if (needed()) {
      LOG.warn("The cluster has no worker, so stores merge segments until one is started");
      WorkerContext own = context.get();
      MergeScheduler scheduler = new MergeScheduler(own);
      scheduler.start();
      Consumer<Timeline> seals = new SealScheduler(own, rpc)::onTimeline;
      merges = seals.andThen(scheduler::onTimeline);
      merges.accept(timeline);
    }
  }

  private boolean needed() {
    return !timeline.tables().isEmpty() && Team.workersOf(timeline).isEmpty();
  }
}
