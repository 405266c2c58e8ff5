package io.varve.router.scatter;

/**
 * The snapshot that a query reads, as the router knew it when it chose.
 *
 * @param stale whether it could not confirm that the snapshot was current
 * @param afterOutage whether it heard no leader until a moment ago, or hears none
 */
record ChosenSnapshot(Snapshot snapshot, boolean stale, boolean afterOutage) {}
