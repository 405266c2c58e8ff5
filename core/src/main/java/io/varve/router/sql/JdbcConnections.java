package io.varve.router.sql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.base.Budget;
import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.http.Grant;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.calcite.avatica.NoSuchConnectionException;
import org.jspecify.annotations.Nullable;

/** What a router remembers of its JDBC clients, all of it bounded, as they may vanish. */
final class JdbcConnections {
  private static final int MAX_CONNECTIONS = 1024;
  private static final int MAX_STATEMENTS = 256;
  private static final Duration MAX_IDLE = Duration.ofMinutes(30);
  private static final long MAX_HELD_BYTES = Budget.JDBC_RESULTS.ofThisProcess();

  /** Of a connection's id, and of each setting that is kept with it. */
  private static final int MAX_CHARS = 1024;

  /** So that one tenant cannot take them all. */
  private static final int MAX_CONNECTIONS_OF_TENANT = MAX_CONNECTIONS / 8;

  private final Cache<Key, Connection> connections;

  private final JdbcStatements<Statement> held;

  private final @Nullable String tenant;

  JdbcConnections() {
    connections = Caffeine.newBuilder().expireAfterAccess(MAX_IDLE).build();
    held = new JdbcStatements<>(MAX_HELD_BYTES, MAX_IDLE, Clock.SYSTEM);
    tenant = null;
  }

  private JdbcConnections(JdbcConnections all, String tenant) {
    connections = all.connections;
    held = all.held;
    this.tenant = tenant;
  }

  /** The connections that a caller can reach. Clients choose ids, so each tenant has its own. */
  JdbcConnections of(@Nullable Tenant caller) {
    return caller == null ? this : new JdbcConnections(this, caller.name());
  }

  private record Key(@Nullable String tenant, String id) {}

  private record Statement(Key connection, int id) {}

  /**
   * The driver sends the settings in its URL only when it opens a connection again. So one that
   * starts as new is reported missing at its first statement, and is ready once it is reopened.
   */
  enum Stage {
    NEW,
    REPORTED_MISSING,
    READY
  }

  private record Connection(QueryContext context, Set<Integer> statements, Stage stage) {}

  /** {@code result} is null once it has all been sent in one frame, or before there is one. */
  record Held(String sql, @Nullable JdbcResult result) {
    long bytes() {
      return 2L * sql.length() + (result == null ? 0 : result.heapBytes());
    }
  }

  /**
   * Of the driver's properties, which include the password, only query settings are kept. Threads
   * that share a connection may each reopen it, so it keeps its statements.
   */
  void open(String id, Map<String, String> properties, Stage first) {
    ContextKeys.checkConnection(properties.keySet());
    Map<String, String> settings = new HashMap<>(properties);
    settings
        .entrySet()
        .removeIf(it -> it.getValue() == null || !ContextKeys.OF_CONNECTION.contains(it.getKey()));
    settings.forEach(JdbcConnections::requireShort);
    requireShort("id", id);
    QueryContext context = new QueryContext(settings);
    Key key = new Key(tenant, id);
    if (connections.getIfPresent(key) == null) {
      requireRoom();
    }
    connections
        .asMap()
        .merge(
            key,
            new Connection(context, ConcurrentHashMap.newKeySet(), first),
            (earlier, _) ->
                new Connection(
                    context,
                    earlier.statements(),
                    earlier.stage() == Stage.NEW ? first : Stage.READY));
  }

  private static void requireShort(String what, String text) {
    if (text.length() > MAX_CHARS) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "A connection's " + what + " may have at most " + MAX_CHARS + " characters");
    }
  }

  private void requireRoom() {
    connections.cleanUp();
    if (connections.estimatedSize() >= MAX_CONNECTIONS) {
      throw tooMany(MAX_CONNECTIONS + " JDBC connections are open on this router");
    }
    if (tenant != null
        && connections.asMap().keySet().stream().filter(key -> tenant.equals(key.tenant)).count()
            >= MAX_CONNECTIONS_OF_TENANT) {
      throw tooMany(MAX_CONNECTIONS_OF_TENANT + " JDBC connections of this tenant are open");
    }
  }

  void close(String id) {
    Connection closed = connections.asMap().remove(new Key(tenant, id));
    if (closed != null) {
      closed.statements().forEach(statement -> held.remove(key(id, statement)));
    }
  }

  QueryContext context(String id) {
    return connection(id).context();
  }

  /** Only a new statement may ask for a reopening: the driver fails at one in any earlier call. */
  void requireReady(String id) {
    Connection connection = connection(id);
    if (connection.stage() != Stage.READY) {
      connections
          .asMap()
          .replace(
              new Key(tenant, id),
              connection,
              new Connection(
                  connection.context(), connection.statements(), Stage.REPORTED_MISSING));
      throw new NoSuchConnectionException(id);
    }
  }

  int createStatement(String id) {
    requireReady(id);
    Set<Integer> statements = connection(id).statements();
    if (statements.size() >= MAX_STATEMENTS) {
      throw tooMany(MAX_STATEMENTS + " statements are open on this connection");
    }
    int statement;
    do {
      statement = newStatementId();
    } while (!statements.add(statement));
    return statement;
  }

  /**
   * Random, since a driver keeps its statements when it reopens a connection, and this router does
   * not know which numbers it or another gave out before.
   */
  static int newStatementId() {
    return ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
  }

  boolean isOpen(String id, int statement) {
    return connection(id).statements().contains(statement);
  }

  void closeStatement(String id, int statement) {
    Connection connection = connections.getIfPresent(new Key(tenant, id));
    if (connection != null && connection.statements().remove(statement)) {
      held.remove(key(id, statement));
    }
  }

  void hold(String id, int statement, Grant caller, Held state) {
    held.put(key(id, statement), caller.name(), state);
  }

  @Nullable Held held(String id, int statement) {
    return isOpen(id, statement) ? held.get(key(id, statement)) : null;
  }

  private Statement key(String id, int statement) {
    return new Statement(new Key(tenant, id), statement);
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
