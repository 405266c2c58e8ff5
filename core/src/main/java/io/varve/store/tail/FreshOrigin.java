package io.varve.store.tail;

import io.varve.timeline.Entry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A copy of one origin in the tail. Only the store's loop changes it. */
public final class FreshOrigin {
  /** How the latest published epoch counts this copy. */
  public enum Visibility {
    HIDDEN,
    LIVE,
    COMMITTED
  }

  public final long origin;

  /** The task whose chunks fill it, or 0 if it came whole. */
  final long task;

  /** The rows received so far, counting those outside this store's share. */
  long rows;

  /** Those of them that are in the tail. */
  long heldRows;

  Visibility visibility = Visibility.HIDDEN;

  /** Its entry, once it is known to be committed. */
  @Nullable Entry committed;

  /** Set once no later epoch can count this copy, so that its rows may be freed. */
  volatile boolean dropped;

  private final List<ResidentBlock> blocks = new ArrayList<>(2);

  public FreshOrigin(long origin, long task) {
    this.origin = origin;
    this.task = task;
  }

  /** Notes a block that has rows of this copy, and must hear of its changes. */
  void liesIn(ResidentBlock block) {
    if (blocks.isEmpty() || !blocks.getLast().equals(block)) {
      blocks.removeIf(ResidentBlock::retired);
      blocks.add(block);
    }
  }

  void setVisibility(Visibility next) {
    visibility = next;
    blocks.forEach(ResidentBlock::touch);
  }

  void drop() {
    dropped = true;
    blocks.forEach(ResidentBlock::touch);
  }
}
