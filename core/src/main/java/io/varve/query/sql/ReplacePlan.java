package io.varve.query.sql;

import io.varve.base.Interval;

/**
 * A REPLACE statement.
 *
 * @param interval whole buckets of the target, or {@link Interval#ALL}
 * @param query gives exactly the target's columns, in its order and with its types
 */
public record ReplacePlan(String target, Interval interval, PlannedQuery query) {}
