package io.varve.http;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A budget of bytes that callers hold for as long as they please. A caller's share is a part of
 * what the others have left, so some is free however many take theirs. Safe for many threads.
 */
public final class Shares {
  private final long capacity;
  private final Map<Caller, Long> byCaller = new HashMap<>();
  private long used;

  /** The one holding that is too large to count against the others. */
  private @Nullable Holding outside;

  /** All tokens of one name, and the part that they may take. */
  private record Caller(String name, double part) {
    static Caller of(Grant grant) {
      return new Caller(
          grant.name(),
          switch (grant.access()) {
            case OPEN -> 1.0 / 32;
            case TENANT -> 1.0 / 4;
            case READ -> 1.0 / 2;
            case WRITE, ADMIN -> grant.equals(Tokens.ANYBODY) ? 1 : 7.0 / 8;
          });
    }
  }

  public Shares(long capacity) {
    this.capacity = capacity;
  }

  public synchronized long held() {
    return used + (outside == null ? 0 : outside.bytes);
  }

  /** One that holds nothing yet. */
  public Holding open(Grant grant) {
    return new Holding(grant);
  }

  /** One thing that a caller holds. */
  public final class Holding implements AutoCloseable {
    private final Caller caller;
    private final boolean writes;
    private long bytes;

    private Holding(Grant grant) {
      this.caller = Caller.of(grant);
      this.writes = grant.access().includes(Access.WRITE);
    }

    /** The most that {@link #growTo} can ever allow. */
    long most() {
      return writes ? capacity : (long) (caller.part * capacity);
    }

    /** A writer's only holding may pass its share, since one batch can be a whole budget. */
    boolean growTo(long total) {
      return growTo(total, 0);
    }

    /** The same, where the caller is about to give some bytes back. */
    boolean growTo(long total, long leaving) {
      synchronized (Shares.this) {
        long more = total - bytes;
        boolean fits = more - leaving <= (writes && own() == bytes ? capacity - used : room());
        if (fits) {
          add(more);
        }
        return fits;
      }
    }

    /**
     * For something that cannot be made smaller, and so may pass a share that is not yet full. If
     * it would take over half of what is free, it lies outside the budget, and must be the only
     * one.
     */
    public boolean take(long size) {
      synchronized (Shares.this) {
        if (size > room()) {
          if (room() <= 0) {
            return false;
          }
          if (size > (capacity - used) / 2) {
            if (outside != null) {
              return false;
            }
            outside = this;
          }
        }
        add(size);
        return true;
      }
    }

    /** For something that must not be refused. */
    void insist(long size) {
      synchronized (Shares.this) {
        add(size);
      }
    }

    private long own() {
      return byCaller.getOrDefault(caller, 0L);
    }

    private long room() {
      long ownOutside = outside != null && outside.caller.equals(caller) ? outside.bytes : 0;
      return (long) (caller.part * (capacity - used + own() - ownOutside)) - own();
    }

    private void add(long change) {
      bytes += change;
      used += equals(outside) ? 0 : change;
      byCaller.merge(caller, change, (had, more) -> had + more == 0 ? null : had + more);
    }

    @Override
    public void close() {
      if (bytes == 0) {
        return;
      }
      synchronized (Shares.this) {
        add(-bytes);
        outside = equals(outside) ? null : outside;
      }
    }
  }
}
