package io.varve.router.postgres;

import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.postgres.types.SqlState;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A session's prepared statements and portals, by name. The unnamed ones have the empty name. */
final class Portals {
  private static final int MAX_STATEMENTS = 4_096;
  private static final int MAX_PORTALS = 256;

  private record Kept(Prepared statement, Holdings.Held memory) {}

  private final Map<String, Kept> statements = new HashMap<>();
  private final Map<String, Portal> portals = new HashMap<>();
  private long made;

  void add(String name, Prepared statement, Supplier<Holdings.Held> memory) {
    if (name.isEmpty()) {
      closeStatement(name);
    } else if (statements.containsKey(name)) {
      throw SqlState.DUPLICATE_STATEMENT.failure("The statement " + name + " already exists");
    } else if (statements.size() >= MAX_STATEMENTS) {
      throw SqlErrors.pastLimit("number of prepared statements", MAX_STATEMENTS);
    }
    statements.put(Session.checkedName(name), new Kept(statement, memory.get()));
  }

  Prepared statement(String name) {
    Kept kept = statements.get(name);
    if (kept == null) {
      throw SqlState.NO_STATEMENT.failure("There is no prepared statement " + name);
    }
    return kept.statement;
  }

  void closeStatement(String name) {
    Kept kept = statements.remove(name);
    if (kept != null) {
      kept.memory.close();
    }
  }

  void closeStatements() {
    List.copyOf(statements.keySet()).forEach(this::closeStatement);
  }

  void add(String name, Portal portal) {
    if (name.isEmpty()) {
      closePortal(name);
    } else if (portals.containsKey(name)) {
      throw SqlState.DUPLICATE_CURSOR.failure("The cursor " + name + " already exists");
    } else if (portals.size() >= MAX_PORTALS) {
      throw SqlErrors.pastLimit("number of cursors", MAX_PORTALS);
    }
    portals.put(Session.checkedName(name), portal);
    portal.number = ++made;
  }

  /** How many portals there have been. */
  long made() {
    return made;
  }

  @Nullable Portal find(String name) {
    return portals.get(name);
  }

  Portal portal(String name) {
    Portal portal = find(name);
    if (portal == null) {
      throw SqlState.NO_CURSOR.failure("There is no cursor " + name);
    }
    return portal;
  }

  void closePortal(String name) {
    Portal portal = portals.remove(name);
    if (portal != null) {
      portal.close();
    }
  }

  void closePortals(Predicate<Portal> chosen) {
    for (Iterator<Portal> all = portals.values().iterator(); all.hasNext(); ) {
      Portal portal = all.next();
      if (chosen.test(portal)) {
        portal.close();
        all.remove();
      }
    }
  }

  boolean holdsRows() {
    return portals.values().stream().anyMatch(it -> it.cursor != null && it.cursor.left() > 0);
  }
}
