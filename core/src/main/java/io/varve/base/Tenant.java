package io.varve.base;

import java.util.Map;

/**
 * A customer whose tokens may only query, and only some rows of some tables.
 *
 * @param tables for each table that it may read, the SQL condition that its rows meet
 */
public record Tenant(String name, Map<String, String> tables) {
  public Tenant {
    tables = Map.copyOf(tables);
  }
}
