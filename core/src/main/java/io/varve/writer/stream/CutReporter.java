package io.varve.writer.stream;

import io.varve.base.Clock;
import io.varve.cluster.api.Timeouts;
import io.varve.cluster.metadata.CommandSink;
import io.varve.timeline.command.Command.CutReport;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells the metadata leader of a task's chunks, which queries count once that is logged. One report
 * is on its way at a time. The latest is repeated until a commit covers it, since a leader may fail
 * before it has logged what it has answered.
 */
final class CutReporter {
  /** Longer than the usual time between commits, so that few reports are repeated. */
  private static final Duration REPEAT_AFTER = Duration.ofMillis(1_500);

  private final Clock clock;
  private final TaskChannel channel;
  private final CommandSink metadata;
  private long latestChunk;
  private long committedChunk;
  private @Nullable CutReport unsent;
  private boolean sending;

  /** When it sent the first report since the leader last answered. */
  private @Nullable Long unansweredSinceNanos;

  CutReporter(Clock clock, TaskChannel channel, CommandSink metadata) {
    this.clock = clock;
    this.channel = channel;
    this.metadata = metadata;
  }

  /** Notes that the chunks up to this one hold exactly the task's rows below these offsets. */
  void reached(long chunk, List<Long> offsets) {
    if (chunk > latestChunk) {
      latestChunk = chunk;
      send(new CutReport(channel.task(), chunk, offsets));
    }
  }

  boolean hasReported(long chunk) {
    return chunk <= latestChunk;
  }

  void committed(long lastChunk) {
    committedChunk = lastChunk;
    unansweredSinceNanos = null;
  }

  /**
   * Whether the cut stands still, as without quorum. The task must then leave its rows in the
   * source. Stores sort no chunk that is past the cut, and all of those would reach queries in one
   * epoch.
   */
  boolean isStuck() {
    return unansweredSinceNanos != null
        && committedChunk < latestChunk
        && clock.nanos() - unansweredSinceNanos > Timeouts.STALE_AFTER.toNanos();
  }

  private void send(CutReport report) {
    unsent = report;
    if (!sending) {
      sendNext();
    }
  }

  private void sendNext() {
    CutReport report = unsent;
    unsent = null;
    sending = report != null;
    if (report == null) {
      return;
    }
    if (unansweredSinceNanos == null) {
      unansweredSinceNanos = clock.nanos();
    }
    channel.await(
        metadata.reportCut(report),
        _ -> {
          unansweredSinceNanos = null;
          goOn(report, REPEAT_AFTER);
        },
        _ -> goOn(report, TaskChannel.RETRY_DELAY));
  }

  private void goOn(CutReport sent, Duration repeatAfter) {
    sendNext();
    channel.schedule(
        repeatAfter,
        () -> {
          if (sent.chunk() == latestChunk && sent.chunk() > committedChunk) {
            send(sent);
          }
        });
  }
}
