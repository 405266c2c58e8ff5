package io.varve.segment.bytes;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The heap that writing one segment may use. Whatever grows with the rows is taken from it before
 * it is allocated, so the bound holds for any schema and any data. For one thread.
 */
public final class HeapBudget implements AutoCloseable {
  /** The work does not fit, and should be done again in smaller pieces. */
  public static final class Exceeded extends RuntimeException {
    private static final long serialVersionUID = 1;

    Exceeded() {
      super("The segment needs more heap than its budget", null, false, false);
    }
  }

  private final @Nullable HeapBudget parent;
  private final long limit;
  private final LongConsumer onPeak;
  private long taken;
  private long peak;

  public HeapBudget(long limit) {
    this(null, limit, _ -> {});
  }

  private HeapBudget(@Nullable HeapBudget parent, long limit, LongConsumer onPeak) {
    this.onPeak = onPeak;
    this.parent = parent;
    this.limit = limit;
  }

  public static HeapBudget unlimited() {
    return new HeapBudget(Long.MAX_VALUE);
  }

  /** One that asks elsewhere. {@code onPeak} hears each new greatest total, and may throw. */
  public static HeapBudget asking(LongConsumer onPeak) {
    return new HeapBudget(null, Long.MAX_VALUE, onPeak);
  }

  /** A budget that draws on this one, and gives everything back when it is closed. */
  public HeapBudget scope() {
    return new HeapBudget(this, limit, onPeak);
  }

  public long left() {
    return parent == null ? limit - taken : parent.left();
  }

  public void take(long bytes) {
    if (bytes > left()) {
      throw new Exceeded();
    }
    add(bytes);
  }

  void give(long bytes) {
    add(-bytes);
  }

  /** For a scope that covers one growing thing: makes its total this much. */
  public void resize(long bytes) {
    take(bytes - taken);
  }

  private void add(long bytes) {
    taken += bytes;
    if (parent != null) {
      parent.add(bytes);
    } else if (taken > peak) {
      peak = taken;
      onPeak.accept(peak);
    }
  }

  @Override
  public void close() {
    give(taken);
  }
}
