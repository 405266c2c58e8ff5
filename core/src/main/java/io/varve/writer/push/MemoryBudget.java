package io.varve.writer.push;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;

/** The memory that pushed batches share, from their arrival to their answer. */
final class MemoryBudget {
  private final long capacity;
  private long used;

  MemoryBudget(long capacity) {
    this.capacity = capacity;
  }

  /** What one batch holds. */
  final class Share {
    private long held;

    /** Throws {@code OVERLOADED} if waiting would help, and {@code TOO_LARGE} if it wouldn't. */
    void grow(long bytes) {
      synchronized (MemoryBudget.this) {
        if (held + bytes > capacity) {
          throw new VarveException(
              ErrorCode.TOO_LARGE,
              "This batch needs more than the writer's %d MiB for appends: split it"
                  .formatted(capacity >> 20));
        }
        if (used + bytes > capacity) {
          // At once, so that batches which grow side by side don't all fail.
          release();
          throw new VarveException(
              ErrorCode.OVERLOADED, "The writer's memory is full of other batches: retry shortly");
        }
        held += bytes;
        used += bytes;
      }
    }

    /** As {@link #grow}, if it holds less than this. */
    void growTo(long bytes) {
      synchronized (MemoryBudget.this) {
        grow(Math.max(0, bytes - held));
      }
    }

    long held() {
      synchronized (MemoryBudget.this) {
        return held;
      }
    }

    void shrinkTo(long bytes) {
      synchronized (MemoryBudget.this) {
        long freed = Math.max(0, held - bytes);
        held -= freed;
        used -= freed;
      }
    }

    void release() {
      shrinkTo(0);
    }
  }

  long capacity() {
    return capacity;
  }

  Share newShare() {
    return new Share();
  }

  synchronized long used() {
    return used;
  }
}
