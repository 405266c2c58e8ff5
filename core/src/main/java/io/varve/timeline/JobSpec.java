package io.varve.timeline;

import io.varve.base.Interval;
import org.jspecify.annotations.Nullable;

/**
 * What a job is to do.
 *
 * @param sql the REPLACE request as the worker needs it, or null for a compaction
 * @param requestId a second job with the same one is the same job
 */
public record JobSpec(
    String table, Interval interval, @Nullable String sql, @Nullable String requestId) {
  public boolean compaction() {
    return sql == null;
  }
}
