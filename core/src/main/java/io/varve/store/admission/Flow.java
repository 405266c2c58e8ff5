package io.varve.store.admission;

import java.util.List;

/**
 * Whose share of a store a scan takes. Tenants share it equally, then each tenant's tables, and so
 * on. So a flood on one key, or of one query over many keys, delays only itself.
 *
 * @param shape a hash of the query without its parameters, and of its window's age
 * @param key a hash of the keys that it names
 */
public record Flow(String tenant, long table, long shape, long key) {
  List<?> path() {
    return List.of(tenant, table, shape, key);
  }

  List<?> pathToShape() {
    return List.of(tenant, table, shape);
  }
}
