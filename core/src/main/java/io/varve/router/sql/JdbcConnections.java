package io.varve.router.sql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.base.ErrorCode;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.calcite.avatica.NoSuchConnectionException;
import org.jspecify.annotations.Nullable;

/** What a router remembers of its JDBC clients, all of it bounded, as they may vanish. */
final class JdbcConnections {
  private static final int MAX_CONNECTIONS = 1024;
  private static final int MAX_STATEMENTS = 256;
  private static final Duration MAX_IDLE = Duration.ofMinutes(30);
  private static final long MAX_HELD_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** So that one tenant cannot take them all. */
  private static final int MAX_CONNECTIONS_OF_TENANT = MAX_CONNECTIONS / 8;

  private final AtomicInteger lastStatement;
  private final Cache<Key, Connection> connections;

  /** Prepared SQL and results that are being fetched, by statement. */
  private final Cache<Integer, Held> held;

  private final @Nullable String tenant;

  JdbcConnections() {
    lastStatement = new AtomicInteger();
    connections = Caffeine.newBuilder().expireAfterAccess(MAX_IDLE).build();
    held =
        Caffeine.newBuilder()
            .expireAfterAccess(MAX_IDLE)
            .maximumWeight(MAX_HELD_BYTES)
            .<Integer, Held>weigher((_, it) -> Math.clamp(it.bytes(), 0, Integer.MAX_VALUE))
            .build();
    tenant = null;
  }

  private JdbcConnections(JdbcConnections all, String tenant) {
    lastStatement = all.lastStatement;
    connections = all.connections;
    held = all.held;
    this.tenant = tenant;
  }

  /** The connections that a caller can reach. Clients choose ids, so each tenant has its own. */
  JdbcConnections of(@Nullable Tenant caller) {
    return caller == null ? this : new JdbcConnections(this, caller.name());
  }

  private record Key(@Nullable String tenant, String id) {}

  private record Connection(QueryContext context, Set<Integer> statements) {}

  /** {@code result} is null once it has all been sent in one frame, or before there is one. */
  record Held(String sql, @Nullable JdbcResult result) {
    long bytes() {
      return 2L * sql.length() + (result == null ? 0 : result.heapBytes());
    }
  }

  /** Of the driver's properties, which include the password, only query settings are kept. */
  void open(String id, Map<String, String> properties) {
    connections.cleanUp();
    if (connections.estimatedSize() >= MAX_CONNECTIONS) {
      throw tooMany(MAX_CONNECTIONS + " JDBC connections are open on this router");
    }
    if (tenant != null
        && connections.asMap().keySet().stream().filter(key -> tenant.equals(key.tenant)).count()
            >= MAX_CONNECTIONS_OF_TENANT) {
      throw tooMany(MAX_CONNECTIONS_OF_TENANT + " JDBC connections of this tenant are open");
    }
    ContextKeys.checkQuery(properties.keySet());
    Map<String, String> settings = new HashMap<>(properties);
    settings
        .keySet()
        .removeIf(key -> !ContextKeys.OF_QUERY.contains(key) && !key.equals(JdbcMeta.REFUSE_STALE));
    connections.put(
        new Key(tenant, id),
        new Connection(new QueryContext(settings), ConcurrentHashMap.newKeySet()));
  }

  void close(String id) {
    Connection closed = connections.asMap().remove(new Key(tenant, id));
    if (closed != null) {
      held.invalidateAll(closed.statements());
    }
  }

  QueryContext context(String id) {
    return connection(id).context();
  }

  int createStatement(String id) {
    Connection connection = connection(id);
    if (connection.statements().size() >= MAX_STATEMENTS) {
      throw tooMany(MAX_STATEMENTS + " statements are open on this connection");
    }
    int statement = unusedStatementId();
    connection.statements().add(statement);
    return statement;
  }

  int unusedStatementId() {
    return lastStatement.incrementAndGet();
  }

  boolean isOpen(String id, int statement) {
    return connection(id).statements().contains(statement);
  }

  void closeStatement(String id, int statement) {
    Connection connection = connections.getIfPresent(new Key(tenant, id));
    if (connection != null && connection.statements().remove(statement)) {
      held.invalidate(statement);
    }
  }

  void hold(int statement, Held state) {
    held.put(statement, state);
  }

  @Nullable Held held(String id, int statement) {
    return isOpen(id, statement) ? held.getIfPresent(statement) : null;
  }

  private Connection connection(String id) {
    Connection connection = connections.getIfPresent(new Key(tenant, id));
    if (connection == null) {
      throw new NoSuchConnectionException(id);
    }
    return connection;
  }

  private static VarveException tooMany(String what) {
    return new VarveException(ErrorCode.OVERLOADED, what + ", which is the limit: close some");
  }
}
