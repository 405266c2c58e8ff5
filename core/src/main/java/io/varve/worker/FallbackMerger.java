package io.varve.worker;

import io.varve.base.Loop;
import io.varve.timeline.Timeline;
import io.varve.worker.env.Team;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.merge.MergeScheduler;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a store merge while the cluster has no worker. Otherwise every append would stay a segment
 * of its own, and within minutes queries would drown in them. Jobs still wait for a worker.
 */
public final class FallbackMerger {
  private static final Logger LOG = LoggerFactory.getLogger(FallbackMerger.class);

  /** A worker that is only restarting is back by then. */
  private static final Duration AFTER = Duration.ofSeconds(5);

  private final Loop loop;
  private final Supplier<WorkerContext> context;
  private Timeline timeline = Timeline.EMPTY;
  private @Nullable MergeScheduler merges;
  private boolean checkDue;

  /** {@code context}, which must have this loop, is made only when it is first needed. */
  public FallbackMerger(Loop loop, Supplier<WorkerContext> context) {
    this.loop = loop;
    this.context = context;
  }

  /** Takes the feed's next snapshot, on the loop. */
  public void onTimeline(Timeline next) {
    timeline = next;
    if (merges != null) {
      merges.onTimeline(next);
    } else if (!checkDue && needed()) {
      checkDue = true;
      loop.schedule(AFTER, this::check);
    }
  }

  private void check() {
    checkDue = false;
    if (needed()) {
      LOG.warn("The cluster has no worker, so stores merge segments until one is started");
      merges = new MergeScheduler(context.get());
      merges.start();
      merges.onTimeline(timeline);
    }
  }

  private boolean needed() {
    return !timeline.tables().isEmpty() && Team.workersOf(timeline).isEmpty();
  }
}
