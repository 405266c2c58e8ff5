package io.varve.sim;

import io.varve.schema.TableSchema;
import org.jspecify.annotations.Nullable;

/**
 * How a simulated cluster is built.
 *
 * @param cramped whether caches, tails, fetches and writers' memory are so small that they fill,
 *     and scans are slow
 * @param serializes whether commands and deltas pass through their encoding, which is slower
 * @param zones among how many each role's nodes are dealt out, or 0 for none
 */
record Shape(
    int stores,
    int writers,
    int workers,
    int partitions,
    int tasks,
    TableSchema schema,
    boolean cramped,
    boolean serializes,
    int zones) {
  static final int ROUTERS = 2;

  /** For scripts: one partition, read by one of two writers. */
  static Shape withStores(int stores) {
    return inZones(stores, 0);
  }

  static Shape inZones(int stores, int zones) {
    return new Shape(stores, 2, 1, 1, 1, Table.SCHEMA, false, true, zones);
  }

  static Shape random(World world, boolean mayBeCramped) {
    int partitions = world.between(1, 3);
    return new Shape(
        world.between(1, 5),
        world.between(1, 3),
        world.between(1, 2),
        partitions,
        world.between(1, partitions),
        schemaOf(world),
        mayBeCramped && world.chance(0.25),
        world.chance(0.125),
        Math.floorMod(world.seed, 4));
  }

  private static TableSchema schemaOf(World world) {
    TableSchema schema =
        Repeats.areIn(world)
            ? Table.unique(world)
            : Table.schemaFor(world, world.oneOf(Table.SORT_ORDERS), world.chance(0.5), false);
    return ColumnUser.isIn(world) ? ColumnUser.withFirstColumns(schema) : schema;
  }

  @Nullable String zoneOf(String node) {
    int number = Integer.parseInt(node.substring(node.lastIndexOf('-') + 1));
    return zones == 0 ? null : "zone-" + ((number - 1) % zones + 1);
  }
}
