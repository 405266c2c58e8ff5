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

  /** For a copy, which keeps the names of the nodes that are gone, but must never call them. */
  public static CatalogImage withoutAddresses(CatalogImage state) {
    State copy = state.thaw();
    for (Node node : state.gone()) {
      copy.lost =
          copy.lost.with(
              new Node(
                  node.session(),
                  node.name(),
                  node.role(),
                  "",
                  "",
                  node.draining(),
                  node.zone(),
                  node.version(),
                  node.protocol()));
    }
    return new CatalogImage(copy);
  }
}
