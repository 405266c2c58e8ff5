package io.varve.store.tail;

import io.varve.segment.column.RowBatch;

/** A chunk as it came. With the task 0, {@code seq} is the commit of some rows that came whole. */
public record Arrival(long task, long seq, RowBatch rows) {}
