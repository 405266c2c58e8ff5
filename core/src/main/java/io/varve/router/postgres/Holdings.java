package io.varve.router.postgres;

import io.varve.base.ErrorCode;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.http.Grant;
import io.varve.http.Shares;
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

/**
 * Counts what connections hold between queries: long messages, prepared statements and unread rows.
 * That comes out of the router's memory for queries, but clients decide how long it stays. So it
 * may take only a part, in which each caller has a share.
 */
final class Holdings {
  /** Most connections stay below this, and so touch nothing that is shared. */
  private static final int FREE_BYTES = 16 << 10;

  private final MemoryPool pool;
  private final Shares shares;
  private final int connectionsOfTenant;
  private final Map<String, AtomicInteger> connections = new ConcurrentHashMap<>();

  Holdings(MemoryPool pool, long capacity, int connectionsOfTenant) {
    this.pool = pool;
    this.shares = new Shares(capacity);
    this.connectionsOfTenant = connectionsOfTenant;
  }

  long bytes() {
    return shares.held();
  }

  Account open(Grant grant) {
    Tenant tenant = grant.tenant();
    AtomicInteger open =
        tenant == null
            ? new AtomicInteger()
            : connections.computeIfAbsent(tenant.name(), _ -> new AtomicInteger());
    if (open.incrementAndGet() > connectionsOfTenant) {
      open.decrementAndGet();
      throw SqlState.TOO_MANY_CONNECTIONS.failure(
          connectionsOfTenant + " connections of this tenant are open, which is the limit");
    }
    return new Account(grant, open);
  }

  /** Something that a connection holds. It may be closed more than once. */
  interface Held extends AutoCloseable {
    @Override
    void close();
  }

  /** One connection's. Used only on its loop. */
  final class Account implements AutoCloseable {
    private final Grant grant;
    private final AtomicInteger open;
    private final Set<Held> counted = Collections.newSetFromMap(new IdentityHashMap<>());
    private long freeBytes;
    private boolean closed;

    private Account(Grant grant, AtomicInteger open) {
      this.grant = grant;
      this.open = open;
    }

    Held hold(long bytes) {
      if (closed) {
        throw new VarveException(ErrorCode.CANCELLED, "The connection has ended");
      }
      return freeBytes + bytes <= FREE_BYTES ? new Free(bytes) : new Counted(bytes);
    }

    @Override
    public void close() {
      List.copyOf(counted).forEach(Held::close);
      closed = true;
      open.decrementAndGet();
    }

    private final class Free implements Held {
      private long bytes;

      Free(long bytes) {
        this.bytes = bytes;
        freeBytes += bytes;
      }

      @Override
      public void close() {
        freeBytes -= bytes;
        bytes = 0;
      }
    }

    private final class Counted implements Held {
      private final Shares.Holding share = shares.open(grant);
      private final QueryMemory memory = pool.open();

      Counted(long bytes) {
        if (!share.take(bytes)) {
          throw new VarveException(
              ErrorCode.OVERLOADED,
              "Connections hold too many unread rows and prepared statements: close some cursors");
        }
        try {
          memory.hold(bytes);
        } catch (VarveException refusal) {
          share.close();
          throw refusal;
        }
        counted.add(this);
      }

      @Override
      public void close() {
        share.close();
        memory.close();
        counted.remove(this);
      }
    }
  }
}
