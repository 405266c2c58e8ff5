package io.varve.bench.check;

import io.varve.bench.workload.Query;

/** A dashboard query and how it went. Its rows are kept only until they are checked. */
public record Answer(Query query, Receipt receipt) {}
