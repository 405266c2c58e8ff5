package io.varve.router.console;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.varve.base.Interval;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One frame of the timeline page. Its size does not grow with the table.
 *
 * @param created the commit that created the table, which is its id
 * @param step the width of a bucket, in milliseconds
 * @param window the time that {@code buckets} covers
 * @param focus the part of it that {@code columns} covers
 * @param earlier the nearest bucket before the window, if there is one
 * @param later likewise after it
 * @param replaces the running ones, then the latest that have committed
 */
record TimelineFrame(
    long commit,
    long created,
    long step,
    Interval window,
    Interval focus,
    @Nullable Long earlier,
    @Nullable Long later,
    List<Summary> buckets,
    List<Column> columns,
    List<Lock> locks,
    List<Lineage> replaces) {

  /** A bucket, in a few numbers. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Summary(long start, long version, int segments, long rows, long bytes, int pending) {}

  /** A bucket's latest segments, oldest first. */
  record Column(long start, long parentVersion, List<Layer> committed, List<Layer> pending) {}

  /** A running replace. */
  record Lock(long id, long start, long end, long cut) {}
}
