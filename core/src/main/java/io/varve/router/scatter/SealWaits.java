package io.varve.router.scatter;

import io.varve.cluster.api.Timeouts;
import io.varve.timeline.Inbox;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * When the streams' rows that wait for a seal at one snapshot may be 5 s old. A task answers for
 * them until their commit, and hears nothing of seals.
 */
record SealWaits(Map<Long, List<Wait>> byTable) {
  static final SealWaits NONE = new SealWaits(Map.of());

  /** The appends that were new in one snapshot, the last of which has this commit. */
  record Wait(long commit, long dueAtNanos) {}

  /** {@code currentAtNanos} is a time at which the earlier timeline was still the latest. */
  SealWaits advanced(Timeline earlier, long currentAtNanos, Timeline next) {
    Map<Long, List<Wait>> advanced = new HashMap<>();
    for (TableView table : next.tables()) {
      if (table.inbox().appends().isEmpty()) {
        continue;
      }
      List<Inbox.Append> waiting = table.inbox().waiting();
      List<Wait> waits = new ArrayList<>(byTable.getOrDefault(table.id(), List.of()));
      waits.removeIf(wait -> waiting.isEmpty() || wait.commit < waiting.getFirst().commit());
      TableView before = earlier.table(table.name());
      boolean lateAlready = table.lags() || (before != null && before.lags());
      long dueAt = currentAtNanos + (lateAlready ? 0 : Timeouts.STALE_AFTER.toNanos());
      waiting.reversed().stream()
          .takeWhile(append -> append.commit() > earlier.commit())
          .filter(append -> append.read() != null)
          .findFirst()
          .ifPresent(last -> waits.add(new Wait(last.commit(), dueAt)));
      advanced.put(table.id(), waits);
    }
    return advanced.isEmpty() ? NONE : new SealWaits(advanced);
  }

  boolean overdue(long table, long nowNanos) {
    List<Wait> waits = byTable.get(table);
    return waits != null && waits.stream().anyMatch(wait -> nowNanos - wait.dueAtNanos >= 0);
  }
}
