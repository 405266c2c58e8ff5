package io.varve.timeline.command;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * Offsets of a partition that have been read, and a time that none of their records was later than.
 * Compaction only takes records away. So a later record among them shows that the log has regrown,
 * or that damage has lowered a batch's offset.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record ReadSpan(long from, long to, long latestMillis) {}
