package io.varve.timeline.catalog;

import java.util.stream.Stream;

/** How a catalog relates to a backup, by the random numbers of the requests that each remembers. */
public enum Kinship {
  SAME_CLUSTER,
  OTHER_CLUSTER,
  UNKNOWN;

  public static Kinship of(CatalogImage catalog, CatalogImage backup) {
    Memory own = catalog.thaw().requests;
    Memory earlier = backup.thaw().requests;
    if (Stream.concat(earlier.newer().stream(), earlier.older().stream())
        .anyMatch(request -> own.find(request.key()) != null)) {
      return SAME_CLUSTER;
    }
    // Each request takes a commit, so it would still remember the backup's latest.
    long since = catalog.timeline().commit() - backup.timeline().commit();
    boolean remembers = own.older().isEmpty() || since < own.capacity();
    boolean hasAny = !earlier.newer().isEmpty() || !earlier.older().isEmpty();
    return remembers && hasAny ? OTHER_CLUSTER : UNKNOWN;
  }
}
