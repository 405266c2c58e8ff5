package io.varve.timeline.catalog;

import io.varve.timeline.Node;
import java.util.stream.Stream;

/** The stores whose disks may hold a cluster's rows, which a restore must not forget. */
public final class KnownStores {
  private KnownStores() {}

  /** A state in which each store of a later one counts as stopped, until it opens a session. */
  public static CatalogImage carriedBack(CatalogImage latest, CatalogImage restored) {
    State copy = restored.thaw();
    Stream.concat(latest.gone().stream(), latest.timeline().nodes().stream())
        .filter(node -> node.role().equals(Node.STORE) && !copy.lost.has(node.name()))
        .forEach(store -> SessionRules.miss(copy, store.asDraining()));
    return new CatalogImage(copy);
  }
}
