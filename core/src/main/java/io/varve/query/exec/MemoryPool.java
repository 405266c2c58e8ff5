package io.varve.query.exec;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The memory that all queries of a process share.
 *
 * <p>A query may hold at most twice what it leaves free. So the fuller the pool, the smaller the
 * queries that are refused, and the largest always go first. One that is alone gets two thirds.
 */
public final class MemoryPool {
  private static final int HELD_PER_FREE = 2;

  private final long capacity;
  private final AtomicLong used = new AtomicLong();
  private final Map<Object, SharedValue> shares = new ConcurrentHashMap<>();

  /** What several queries use at once. It is charged for once, until the last of them leaves. */
  private record SharedValue(Object value, long bytes, int users) {}

  public MemoryPool(long capacity) {
    this.capacity = capacity;
  }

  public QueryMemory open() {
    return new QueryMemory(this);
  }

  public long capacity() {
    return capacity;
  }

  public long usedBytes() {
    return used.get();
  }

  /** Lets a query have {@code more}, so that it holds {@code total}, or throws. */
  void take(long more, long total) {
    long needed = total / HELD_PER_FREE + more;
    if (total + total / HELD_PER_FREE > capacity) {
      throw Limits.tooMuchMemory(capacity / (HELD_PER_FREE + 1) * HELD_PER_FREE);
    }
    if (capacity - used.getAndUpdate(now -> capacity - now < needed ? now : now + more) < needed) {
      throw new VarveException(
          ErrorCode.OVERLOADED,
          "Other large queries hold the memory that this one needs. Try again shortly.");
    }
  }

  /** The value that queries share under a key just now, if any. */
  @Nullable Object sharedAs(Object key) {
    SharedValue share = shares.get(key);
    return share == null ? null : share.value;
  }

  /** Lets a query that has {@code held} use a value too, or throws. It gives the one to use. */
  Object join(Object key, Object value, long bytes, long held) {
    return shares.compute(
            key,
            (_, known) -> {
              take(known == null ? bytes : 0, held + bytes);
              return known == null
                  ? new SharedValue(value, bytes, 1)
                  : new SharedValue(known.value, known.bytes, known.users + 1);
            })
        .value;
  }

  void leave(Object key) {
    shares.computeIfPresent(
        key,
        (_, share) -> {
          if (share.users > 1) {
            return new SharedValue(share.value, share.bytes, share.users - 1);
          }
          give(share.bytes);
          return null;
        });
  }

  void give(long bytes) {
    used.addAndGet(-bytes);
  }
}
