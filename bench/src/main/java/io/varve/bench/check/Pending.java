package io.varve.bench.check;

import io.varve.bench.workload.Query;

/**
 * An answer that is being checked, with its <i>marks</i>. It is late if it lacks an event below
 * {@code fresh}, and wrong if it lacks one below {@code firm} or has one from {@code upper} on.
 *
 * @param filter as {@link SeriesCodes} numbers it
 */
record Pending(
    Query query, Receipt receipt, Cells cells, int firm, int fresh, int upper, long filter) {}
