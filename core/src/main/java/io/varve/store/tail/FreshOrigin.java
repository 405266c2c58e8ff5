package io.varve.store.tail;

import io.varve.timeline.Entry;
import org.jspecify.annotations.Nullable;

/** A copy of one origin in the tail. Only the store's loop changes it. */
public final class FreshOrigin {
  /** How the latest published snapshot counts this copy. */
  public enum Visibility {
    HIDDEN,
    LIVE,
    COMMITTED
  }

  public final long origin;

  /** The task whose chunks fill it, or 0 if it was read whole from its file. */
  final long task;

  /** The rows received so far, counting those in slots that this store does not follow. */
  public long rows;

  public Visibility visibility = Visibility.HIDDEN;

  /** Its entry, once it is known to be committed. */
  public @Nullable Entry committed;

  /** How many rounds of settling have found it committed. */
  public int age;

  /** Set once its file is loaded, to be read in its place. */
  public boolean settled;

  /** Set once no later snapshot can count this copy, so that its rows may be freed. */
  volatile boolean dropped;

  public FreshOrigin(long origin, long task) {
    this.origin = origin;
    this.task = task;
  }
}
