package io.varve.router.scatter;

import io.varve.cluster.api.Timeouts;
import io.varve.timeline.TableView;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** For how long each slot of each table has been left behind. */
final class LateSlots {
  /** For how long queries wait for such a slot. Later ones are refused at once. */
  private static final Duration AWAITED = Timeouts.PATIENCE.minus(Timeouts.STORES_OVERLOADED);

  private static final class OfTable {
    final long[] sinceNanos = new long[Long.SIZE];
    long late;

    /** Gives the slots that have had their time. */
    long review(long lateNow, long nowNanos) {
      long tooLate = 0;
      for (long left = lateNow; left != 0; left &= left - 1) {
        int slot = Long.numberOfTrailingZeros(left);
        if ((late & (1L << slot)) == 0) {
          sinceNanos[slot] = nowNanos;
        } else if (nowNanos - sinceNanos[slot] > AWAITED.toNanos()) {
          tooLate |= 1L << slot;
        }
      }
      late = lateNow;
      return tooLate;
    }
  }

  private Map<Long, OfTable> lateTables = Map.of();
  private volatile Map<Long, Long> givenUp = Map.of();

  /** Whether a query should still wait for some late slots. Any thread may ask. */
  boolean mayAwait(long table, long slots) {
    return (givenUp.getOrDefault(table, 0L) & slots) == 0;
  }

  /** For the loop, regularly. {@code lateIn} gives a table's late slots. */
  void review(List<TableView> tables, LongUnaryOperator lateIn, long nowNanos) {
    Map<Long, OfTable> stillLate = new HashMap<>();
    Map<Long, Long> tooLate = new HashMap<>();
    for (TableView table : tables) {
      long late = lateIn.applyAsLong(table.id());
      if (late != 0) {
        OfTable known = lateTables.get(table.id());
        OfTable clocks = known == null ? new OfTable() : known;
        stillLate.put(table.id(), clocks);
        tooLate.put(table.id(), clocks.review(late, nowNanos));
      }
    }
    lateTables = stillLate;
    givenUp = tooLate;
  }
}
