package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Outcomes kept for retries. It has two generations, and drops the older when the newer is full, so
 * an outcome lasts until at least {@code capacity} others have followed it.
 */
record Memory(int capacity, List<Memo> newer, List<Memo> older) {
  private static final Order<Long, Memo> ORDER = Order.byLong(Memo::key);

  /** An outcome, and the sequence number that it answered if its command has one. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Memo(long key, long seq, Outcome outcome) {}

  Memory {
    newer = Index.of(ORDER, newer);
    older = Index.of(ORDER, older);
  }

  static Memory of(int capacity) {
    return new Memory(capacity, List.of(), List.of());
  }

  @Nullable Memo find(long key) {
    Memo memo = Index.of(ORDER, newer).find(key);
    return memo != null ? memo : Index.of(ORDER, older).find(key);
  }

  Memory with(long key, long seq, Outcome outcome) {
    List<Memo> grown = Index.of(ORDER, newer).with(new Memo(key, seq, outcome));
    return grown.size() < capacity
        ? new Memory(capacity, grown, older)
        : new Memory(capacity, List.of(), grown);
  }
}
