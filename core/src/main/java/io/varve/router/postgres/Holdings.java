package io.varve.router.postgres;

import io.varve.base.ErrorCode;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.query.exec.MemoryPool;
import io.varve.query.exec.QueryMemory;
import io.varve.router.postgres.types.SqlState;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Counts what connections hold between queries: long messages, prepared statements and unread rows.
 * That comes out of the router's memory for queries, but clients decide how long it stays. So it
 * may take only a part, and one tenant a quarter of that.
 */
final class Holdings {
  /** Most connections stay below this, and so touch nothing that is shared. */
  private static final int FREE_BYTES = 16 << 10;

  private final MemoryPool pool;
  private final long capacity;
  private final int connectionsOfTenant;
  private final Share all = new Share();
  private final Map<String, Share> tenants = new ConcurrentHashMap<>();

  private static final class Share {
    final AtomicLong bytes = new AtomicLong();
    final AtomicInteger connections = new AtomicInteger();
  }

  Holdings(MemoryPool pool, long capacity, int connectionsOfTenant) {
    this.pool = pool;
    this.capacity = capacity;
    this.connectionsOfTenant = connectionsOfTenant;
  }

  long bytes() {
    return all.bytes.get();
  }

  Account open(@Nullable Tenant tenant) {
    Share share =
        tenant == null ? new Share() : tenants.computeIfAbsent(tenant.name(), _ -> new Share());
    if (share.connections.incrementAndGet() > connectionsOfTenant) {
      share.connections.decrementAndGet();
      throw SqlState.TOO_MANY_CONNECTIONS.failure(
          connectionsOfTenant + " connections of this tenant are open, which is the limit");
    }
    return new Account(share);
  }

  /** One connection's. Used only on its loop. */
  final class Account implements AutoCloseable {
    private final Share share;

    /** The pool does not count the others. */
    private final Set<Held> large = Collections.newSetFromMap(new IdentityHashMap<>());

    private long bytes;
    private boolean closed;

    private Account(Share share) {
      this.share = share;
    }

    /** Something of any size may be added while the bounds have not been reached. */
    Held hold(long more) {
      if (closed) {
        throw new VarveException(ErrorCode.CANCELLED, "The connection has ended");
      }
      if (bytes + more > FREE_BYTES
          && (all.bytes.get() >= capacity || share.bytes.get() >= capacity / 4)) {
        throw new VarveException(
            ErrorCode.OVERLOADED,
            "Connections hold too many unread rows and prepared statements: close some cursors");
      }
      var held = new Held(this, more, more > FREE_BYTES ? pool.open() : null);
      if (held.memory != null) {
        held.memory.hold(more);
        large.add(held);
      }
      count(more);
      return held;
    }

    private void count(long change) {
      long counted = Math.max(FREE_BYTES, bytes + change) - Math.max(FREE_BYTES, bytes);
      bytes += change;
      if (counted != 0) {
        all.bytes.addAndGet(counted);
        share.bytes.addAndGet(counted);
      }
    }

    @Override
    public void close() {
      List.copyOf(large).forEach(Held::close);
      count(-bytes);
      closed = true;
      share.connections.decrementAndGet();
    }
  }

  static final class Held implements AutoCloseable {
    private final Account account;
    private final long bytes;
    private final @Nullable QueryMemory memory;
    private boolean closed;

    private Held(Account account, long bytes, @Nullable QueryMemory memory) {
      this.account = account;
      this.bytes = bytes;
      this.memory = memory;
    }

    @Override
    public void close() {
      if (closed || account.closed) {
        return;
      }
      closed = true;
      account.count(-bytes);
      if (memory != null) {
        memory.close();
        account.large.remove(this);
      }
    }
  }
}
