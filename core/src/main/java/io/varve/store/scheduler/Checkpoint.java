package io.varve.store.scheduler;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a scan tell whoever lent it a thread that it is still running, or about to block. On a
 * thread that nobody lent, these calls do nothing.
 */
public final class Checkpoint {
  /** What a scan's thread does at those points. */
  interface Lender {
    void stillRunning();

    void aboutToBlock();

    default void takingLong() {
      stillRunning();
    }
  }

  private static final ThreadLocal<Lender> CURRENT = new ThreadLocal<>();

  private Checkpoint() {}

  /** To be called every few thousand rows. It may wait while other scans have their turns. */
  public static void reach() {
    Lender lender = CURRENT.get();
    if (lender != null) {
      lender.stillRunning();
    }
  }

  /** The same, in work that is known to outlast a slice. */
  public static void reachInLongWork() {
    Lender lender = CURRENT.get();
    if (lender != null) {
      lender.takingLong();
    }
  }

  /** To be called before a wait for object storage. */
  public static void beforeBlocking() {
    Lender lender = CURRENT.get();
    if (lender != null) {
      lender.aboutToBlock();
    }
  }

  static @Nullable Lender lender() {
    return CURRENT.get();
  }

  static <T> T under(Lender lender, Supplier<T> work) {
    Lender outer = CURRENT.get();
    CURRENT.set(lender);
    try {
      return work.get();
    } finally {
      CURRENT.set(outer);
    }
  }
}
