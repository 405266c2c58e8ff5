package io.varve.writer.stream;

import io.varve.timeline.Flush;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import java.time.Duration;

/**
 * What the timeline has asked of a task: to answer a flush, to hand over, or to leave. Flushes and
 * hand-overs also wait for the rows that a predecessor showed, so an heir first reads those.
 */
final class CommitDemands {
  /** Below every flush that is asked for. An heir answers it unasked, to end its inheritance. */
  private static final long OWN_FLUSH = 1;

  /**
   * Long enough after a hand-over for the change that ends the task. If none comes, it reads on.
   */
  private static final Duration HAND_OVER_PAUSE = Duration.ofSeconds(5);

  private final TaskChannel channel;
  private final boolean inherits;
  private long flushSeen;
  private long flushAnswered;
  private long handOverSeen;
  private long handedOver;
  private boolean leaving;
  private boolean caughtUp;

  CommitDemands(TaskChannel channel, Task task) {
    this.channel = channel;
    inherits = task.inherits();
    caughtUp = !inherits;
  }

  void hear(TableView table) {
    Task own = table.task(channel.task());
    leaving |= own != null && own.leaving();
    caughtUp |= own != null && !own.inherits();
    for (Flush flush : table.flushes()) {
      if (flush.tasks().contains(channel.task())) {
        flushSeen = Math.max(flushSeen, flush.id());
        handOverSeen = Math.max(handOverSeen, flush.handOver() ? flush.id() : 0);
      }
    }
  }

  /** Whether the task has read again all that it can of what earlier tasks showed. */
  boolean isCaughtUp() {
    return caughtUp;
  }

  void noteCaughtUp() {
    caughtUp = true;
  }

  boolean isLeaving() {
    return leaving;
  }

  /** Whether the task must take no more rows, and give back its origins. */
  boolean stopsReading() {
    return leaving || isHandingOver();
  }

  private boolean isHandingOver() {
    return handOverSeen > handedOver && caughtUp;
  }

  /** Has the commit that is due end the task's inheritance, if it can. */
  void noteCommitDue() {
    if (inherits && caughtUp) {
      flushSeen = Math.max(flushSeen, OWN_FLUSH);
    }
  }

  boolean awaitsFlush() {
    return flushSeen > flushAnswered && caughtUp;
  }

  /** The flush that a commit names if it is cut now. */
  long answerFlush() {
    flushAnswered = awaitsFlush() ? flushSeen : flushAnswered;
    return flushAnswered;
  }

  void committed(long flushed) {
    long answered = handOverSeen;
    if (isHandingOver() && flushed >= answered) {
      channel.schedule(HAND_OVER_PAUSE, () -> handedOver = Math.max(handedOver, answered));
    }
  }
}
