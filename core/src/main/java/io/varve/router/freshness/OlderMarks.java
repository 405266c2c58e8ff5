package io.varve.router.freshness;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.Timeouts;
import io.varve.timeline.Inbox;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.Timeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The lagging marks of protocol 5, for the tables of one snapshot that lack committed offsets. That
 * is so until the upgrade is finalized, and until then a writer may give no sightings. It goes when
 * protocol 5 does, with the writers' {@code Backlog}.
 */
public record OlderMarks(Map<Long, Marks> byTable) {
  public static final OlderMarks NONE = new OlderMarks(Map.of());

  /** Tasks can report nothing without a leader, and one may begin only as the leader returns. */
  private static final long UNTIL_TASKS_HAVE_REPORTED =
      Timeouts.STREAM_LAGS_AFTER.plus(Timeouts.STALE_AFTER).toNanos();

  /** A task answers for a unique table's rows until their commit, and hears nothing of seals. */
  record Marks(boolean reported, List<SealWait> waits) {}

  /** The appends that were new in one snapshot, the last of which has this commit. */
  record SealWait(long commit, long dueAtNanos) {}

  /** {@code currentAtNanos} is a time at which the earlier timeline was still the latest. */
  public OlderMarks advanced(Timeline earlier, long currentAtNanos, Timeline next) {
    Map<Long, Marks> advanced = new HashMap<>();
    for (TableView table : next.tables()) {
      if (table.tasks().isEmpty() || table.committed() != null) {
        continue;
      }
      Marks before = byTable.getOrDefault(table.id(), new Marks(false, List.of()));
      boolean reported = isReported(table);
      List<Inbox.Append> waiting = table.inbox().waiting();
      List<SealWait> waits = new ArrayList<>(before.waits);
      waits.removeIf(wait -> waiting.isEmpty() || wait.commit < waiting.getFirst().commit());
      long dueAt =
          currentAtNanos + (reported || before.reported ? 0 : Timeouts.STALE_AFTER.toNanos());
      waiting.reversed().stream()
          .takeWhile(append -> append.commit() > earlier.commit())
          .filter(append -> append.read() != null)
          .findFirst()
          .ifPresent(last -> waits.add(new SealWait(last.commit(), dueAt)));
      advanced.put(table.id(), new Marks(reported, waits));
    }
    return advanced.isEmpty() ? NONE : new OlderMarks(advanced);
  }

  private static boolean isReported(TableView table) {
    return !table.tasks().stream().allMatch(Task::keepsUp)
        || table.streams().stream().anyMatch(stream -> stream.state() == StreamView.State.FAILED)
        || !table.inbox().asides().isEmpty();
  }

  public boolean applyTo(TableView table) {
    return !byTable.isEmpty() && byTable.containsKey(table.id());
  }

  /** {@code missedLeaderAtNanos} is when the router last heard no leader. */
  public Age of(TableView table, Demand query, long missedLeaderAtNanos) {
    if (query.maxAge() != null) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "'maxAgeMillis' is new in this release, and stays off for tables with streams until `varve finalize-upgrade`");
    }
    Marks marks = Objects.requireNonNull(byTable.get(table.id()));
    long askedAt = query.askedAtNanos();
    return Age.unknown(
        query.live()
            && (marks.reported
                || marks.waits.stream().anyMatch(wait -> askedAt >= wait.dueAtNanos)
                || askedAt < missedLeaderAtNanos + UNTIL_TASKS_HAVE_REPORTED));
  }
}
