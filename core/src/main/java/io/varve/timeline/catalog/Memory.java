package io.varve.timeline.catalog;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Outcomes kept for retries. It has two generations, and drops the older when the newer is full, so
 * an outcome lasts until at least {@code capacity} others have followed it, or {@link #MAX_BYTES}
 * of them.
 *
 * @param newerBytes what the newer outcomes take beyond the usual, as their commands counted it
 */
record Memory(int capacity, List<Memo> newer, List<Memo> older, long newerBytes) {
  private static final long MAX_BYTES = 16 << 20;

  private static final Order<Long, Memo> ORDER = Order.byLong(Memo::key);

  /** An outcome, and the sequence number that it answered if its command has one. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Memo(long key, long seq, Outcome outcome) {}

  Memory {
    newer = Index.of(ORDER, newer);
    older = Index.of(ORDER, older);
  }

  static Memory of(int capacity) {
    return new Memory(capacity, List.of(), List.of(), 0);
  }

  @Nullable Memo find(long key) {
    Memo memo = Index.of(ORDER, newer).find(key);
    return memo != null ? memo : Index.of(ORDER, older).find(key);
  }

  Memory map(UnaryOperator<Outcome> change) {
    UnaryOperator<Memo> each =
        memo -> new Memo(memo.key(), memo.seq(), change.apply(memo.outcome()));
    return new Memory(
        capacity, newer.stream().map(each).toList(), older.stream().map(each).toList(), newerBytes);
  }

  Memory with(long key, long seq, Outcome outcome) {
    return with(key, seq, outcome, 0);
  }

  Memory with(long key, long seq, Outcome outcome, long bytes) {
    List<Memo> grown = Index.of(ORDER, newer).with(new Memo(key, seq, outcome));
    return grown.size() < capacity && newerBytes + bytes < MAX_BYTES
        ? new Memory(capacity, grown, older, newerBytes + bytes)
        : new Memory(capacity, List.of(), grown, 0);
  }
}
