package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import io.varve.schema.TableSchema;
import java.util.Collections;
import java.util.List;

/**
 * How far a job has compared its output with a unique table's rows, so that its commit leaves one
 * row for each identity.
 *
 * @param lock of the job's attempt
 * @param buckets the starts of those that the output may add identities to, ascending
 * @param cut the commit hides the entries through this, unless it keeps those that are unmatched
 * @param since the commit of its round 0, or of a load's round 1
 * @param through the commit of its latest round after that. No merge takes the entries through it.
 * @param holdsUntil on the lease clock, how long seals wait for its commit, or 0 if they do not
 * @param revives whether it is a backfill's, which brings back late spares as an undo does
 */
public record Carry(
    long lock,
    List<Long> buckets,
    long cut,
    boolean keepsUnmatched,
    long since,
    int round,
    long through,
    long holdsUntil,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean revives) {

  /**
   * Whether a job's output may have an identity that its input lacks, or one identity twice. No
   * other job needs a carry.
   */
  public static boolean isNeededBy(JobSpec job, TableSchema schema) {
    Footprint footprint = job.footprint();
    return schema.hasIdentity()
        && switch (job.kind()) {
          case COMPACT, DELETE, UPDATE, EXPORT -> false;
          case REPLACE ->
              footprint == null || footprint.sets().stream().anyMatch(schema::isInIdentity);
          case UNDO, BACKFILL, LOAD, COMMIT -> true;
        };
  }

  public boolean covers(long bucket) {
    return Collections.binarySearch(buckets, bucket) >= 0;
  }

  /** The table's entries after this commit stay beside the output. */
  public long keptAfter() {
    return keepsUnmatched ? -1 : cut;
  }

  public Carry advancedTo(long commit) {
    return new Carry(
        lock, buckets, cut, keepsUnmatched, since, round + 1, commit, holdsUntil, revives);
  }

  public Carry begunAt(long commit) {
    return new Carry(
        lock, buckets, cut, keepsUnmatched, commit, round, through, holdsUntil, revives);
  }

  public Carry holdingUntil(long time) {
    return new Carry(lock, buckets, cut, keepsUnmatched, since, round, through, time, revives);
  }
}
