package io.varve.meta;

import io.varve.cluster.api.ErasureApi;
import io.varve.meta.log.Peers;
import io.varve.timeline.Job;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.CatalogImage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The caches of stores and the logs of replicas, which an erasure must reach too.
 *
 * @param toStores calls a store by its address
 */
record NodeDisks(List<String> replicas, Peers toReplicas, Peers toStores) {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** The nodes that have not said that they are clear of an erasure's rows. It blocks. */
  List<String> mayHold(Job erasure, CatalogImage image) {
    TableView table = image.timeline().table(erasure.spec().table());
    var erased = new ErasureApi.Erased(table == null ? 0 : table.id(), erasure.commit());
    Map<String, CompletableFuture<Boolean>> clear = new TreeMap<>();
    storesAmong(image.gone())
        .forEach(store -> clear.put(store.name(), CompletableFuture.completedFuture(false)));
    if (image.protocol() >= 5) {
      replicas.forEach(name -> clear.put(name, ask(toReplicas, name, erased)));
      storesAmong(image.timeline().nodes())
          .forEach(store -> clear.put(store.name(), ask(toStores, store.rpc(), erased)));
    }
    clear.values().removeIf(CompletableFuture::join);
    return List.copyOf(clear.keySet());
  }

  private static CompletableFuture<Boolean> ask(
      Peers peers, String whom, ErasureApi.Erased erased) {
    return peers.call(whom, ErasureApi.CLEAR, erased, PATIENCE).exceptionally(_ -> false);
  }

  private static Stream<Node> storesAmong(List<Node> nodes) {
    return nodes.stream().filter(node -> node.role().equals(Node.STORE));
  }
}
