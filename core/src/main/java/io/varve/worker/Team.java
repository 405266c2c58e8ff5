package io.varve.worker;

import io.varve.cluster.Placement;
import io.varve.cluster.StoreApi;
import io.varve.timeline.Entry;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * The workers that take new work, as one of them sees it. Each works out by itself whose a merge
 * is. While their timelines differ, a merge is late or done twice, and nothing worse.
 *
 * @param workers in the order of their sessions
 */
record Team(List<Node> workers, long self, int stores) {
  /** A smaller append is not worth a merge apart from its bucket's other appends. */
  private static final int SMALL_APPENDS_PER_OUTPUT = 1_000;

  static Team of(Timeline timeline, long self) {
    List<Node> workers =
        timeline.nodes().stream()
            .filter(node -> node.role().equals(Node.WORKER) && !node.draining())
            .toList();
    return new Team(workers, self, StoreApi.stores(timeline).size());
  }

  List<Node> others() {
    return workers.stream().filter(worker -> worker.session() != self).toList();
  }

  /** Whether segments of one slot pay: workers can share them out, or stores can skip most. */
  boolean gainsFromSlots() {
    return workers.size() > 1 || stores >= 2 * Placement.COPIES;
  }

  /** Each bucket goes to the worker that hashes highest with it. */
  boolean ownsBucket(long table, long bucket) {
    long salt = HashCommon.murmurHash3(bucket + table);
    Node owner = null;
    for (Node worker : workers) {
      if (owner == null
          || HashCommon.murmurHash3(salt + worker.session())
              > HashCommon.murmurHash3(salt + owner.session())) {
        owner = worker;
      }
    }
    return owner != null && owner.session() == self;
  }

  /**
   * Whether this worker merges an entry of a bucket that all share. Large appends are dealt out by
   * hash, and segments of one slot by that slot. The bucket's owner gathers the rest.
   */
  boolean ownsShared(Entry entry, int outputRows, boolean ownsBucket) {
    if (MergePolicy.isNew(entry)) {
      boolean large = Run.rowsOf(entry) >= outputRows / SMALL_APPENDS_PER_OUTPUT;
      return large ? isTurn(HashCommon.murmurHash3(entry.origin())) : ownsBucket;
    }
    return Run.hasOneSlot(entry)
        ? isTurn(Long.numberOfTrailingZeros(entry.stored().summary().slots()))
        : ownsBucket;
  }

  private boolean isTurn(long number) {
    return !workers.isEmpty()
        && workers.get(Math.floorMod(number, workers.size())).session() == self;
  }
}
