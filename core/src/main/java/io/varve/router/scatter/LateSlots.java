package io.varve.router.scatter;

import io.varve.cluster.api.Timeouts;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongUnaryOperator;

/** For how long queries have waited for each slot of a table that was left behind. */
final class LateSlots {
  /** For how long queries wait for such a slot. Later ones are refused at once. */
  private static final Duration AWAITED = Timeouts.PATIENCE.minus(Timeouts.STORES_OVERLOADED);

  private record TableSlot(long table, long bit) {}

  private final Set<Long> awaitedTables = ConcurrentHashMap.newKeySet();
  private Map<TableSlot, Long> sinceNanos = Map.of();
  private volatile Map<Long, Long> givenUp = Map.of();

  /** Whether a query should still wait for some late slots. Any thread may ask. */
  boolean mayAwait(long table, long slots) {
    awaitedTables.add(table);
    return (givenUp.getOrDefault(table, 0L) & slots) == 0;
  }

  /** For the loop, regularly. {@code lateIn} gives a table's late slots. */
  void review(LongUnaryOperator lateIn, long nowNanos) {
    awaitedTables.removeIf(table -> lateIn.applyAsLong(table) == 0);
    Map<TableSlot, Long> late = new HashMap<>();
    Map<Long, Long> tooLate = new HashMap<>();
    for (long table : awaitedTables) {
      for (long left = lateIn.applyAsLong(table); left != 0; left &= left - 1) {
        TableSlot slot = new TableSlot(table, Long.lowestOneBit(left));
        long since = sinceNanos.getOrDefault(slot, nowNanos);
        late.put(slot, since);
        if (nowNanos - since > AWAITED.toNanos()) {
          tooLate.merge(table, slot.bit, (some, more) -> some | more);
        }
      }
    }
    sinceNanos = late;
    givenUp = tooLate;
  }
}
