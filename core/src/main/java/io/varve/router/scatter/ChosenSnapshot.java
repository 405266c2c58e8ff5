package io.varve.router.scatter;

import java.util.Set;

/**
 * The snapshot that a query reads, as the router knew it when it chose.
 *
 * @param stale whether it could not confirm that the snapshot was current
 * @param afterOutage whether it heard no leader until a moment ago, or hears none
 * @param saidToLag the tables that {@link AskedLags} named
 */
record ChosenSnapshot(
    Snapshot snapshot,
    boolean stale,
    boolean afterOutage,
    Set<String> saidToLag,
    long askedAtNanos) {}
