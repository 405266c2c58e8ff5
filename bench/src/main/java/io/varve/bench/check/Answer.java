package io.varve.bench.check;

import io.varve.bench.workload.Query;
import org.jspecify.annotations.Nullable;

/** A dashboard query and what came back. One that failed or was unreadable has no cells. */
public record Answer(Query query, Receipt receipt, @Nullable Cells cells) {}
