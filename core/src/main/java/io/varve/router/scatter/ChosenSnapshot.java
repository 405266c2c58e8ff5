package io.varve.router.scatter;

import io.varve.router.freshness.Served;

/**
 * The snapshot that a query reads, as the router knew it when it chose.
 *
 * @param stale whether it could not confirm that the snapshot was current
 */
record ChosenSnapshot(Snapshot snapshot, boolean stale, Served served) {
  ChosenSnapshot(Snapshot snapshot, boolean stale, long currentAtNanos) {
    this(snapshot, stale, new Served(snapshot.timeline(), currentAtNanos));
  }
}
