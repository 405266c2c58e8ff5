package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * An object that holds records which a stream has rejected.
 *
 * @param commit the commit that rejected the latest of them, which orders a stream's files
 * @param at the lease clock when one of them was rejected, within an hour of the first
 * @param origin tells which backups name the object, as a segment's does
 * @param records how many it holds, or 0 if that is not known
 * @param discardedThrough any that were rejected up to this commit count as gone, or 0
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record RejectFile(
    long commit, long at, long origin, long records, FileRef file, long discardedThrough) {
  public RejectFile(long commit, long at, long origin, long records, FileRef file) {
    this(commit, at, origin, records, file, 0);
  }

  public RejectFile discarding(long through) {
    return new RejectFile(commit, at, origin, 0, file, through);
  }
}
