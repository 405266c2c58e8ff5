package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * An object that holds records which a stream has rejected.
 *
 * @param commit the commit that rejected the latest of them, which orders a stream's files
 * @param at the lease clock at that commit
 * @param origin tells which backups name the object, as a segment's does
 * @param records how many it holds, or 0 if release 0.1.0 wrote it
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record RejectFile(long commit, long at, long origin, long records, FileRef file) {}
