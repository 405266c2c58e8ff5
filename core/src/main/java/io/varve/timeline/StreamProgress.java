package io.varve.timeline;

import java.util.List;
import java.util.Map;

/**
 * What a stream has committed.
 *
 * @param committed for each partition, the next offset; negative while a reset is unresolved
 * @param rejected how many bad records it has skipped
 * @param rejectedFiles those that are still kept, oldest first
 * @param refills the replaces since, committed or not, that may add some of those
 * @param repeated how many of its rows lost to others in a unique table
 */
public record StreamProgress(
    Map<Integer, Long> committed,
    long rejected,
    long filtered,
    List<RejectFile> rejectedFiles,
    List<Refill> refills,
    long repeated) {}
