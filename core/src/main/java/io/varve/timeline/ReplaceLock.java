package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Interval;
import io.varve.schema.TableSchema;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import java.util.List;

/**
 * A running replace.
 *
 * @param id the commit that granted it, and the version that it will make
 * @param schema the table's schema at the grant
 * @param cut the input is what was committed through this position: the id, {@code exportedAt}, or
 *     the id of its job's first lock
 * @param job the job that it is an attempt of, or 0 for a replace from outside
 * @param staged the output so far, which no query sees
 * @param idle whether its attempt has ended, and it only keeps the cut for its job's next one
 * @param keepsUnmatched whether the input's rows stay, unless the output has their identities
 */
public record ReplaceLock(
    long id,
    String table,
    TableSchema schema,
    Interval interval,
    long cut,
    long job,
    List<Bucket> staged,
    boolean idle,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepsUnmatched) {
  public static final Order<Long, ReplaceLock> ORDER = Order.byLong(ReplaceLock::id);

  public ReplaceLock {
    staged = Index.of(Bucket.ORDER, staged);
  }

  public ReplaceLock(
      long id,
      String table,
      TableSchema schema,
      Interval interval,
      long cut,
      long job,
      List<Bucket> staged,
      boolean idle) {
    this(id, table, schema, interval, cut, job, staged, idle, false);
  }

  /** The commit whose tables and positions it reads: its own, or that of its job's first lock. */
  public long firstGrant() {
    return job == 0 ? id : cut;
  }

  /** Whether the rows of a committed entry of the table are in the input. */
  public boolean hasInInput(long bucket, Entry entry) {
    return interval.contains(bucket) && entry.lastCommit() <= cut;
  }

  /** What has been staged for a bucket. */
  public List<Entry> output(long start) {
    Bucket bucket = stagedIndex().find(start);
    return bucket == null ? List.of() : bucket.committed();
  }

  public Index<Long, Bucket> stagedIndex() {
    return Index.of(Bucket.ORDER, staged);
  }

  public ReplaceLock withStaged(List<Bucket> others) {
    return new ReplaceLock(id, table, schema, interval, cut, job, others, idle, keepsUnmatched);
  }

  public ReplaceLock of(String renamed) {
    return new ReplaceLock(id, renamed, schema, interval, cut, job, staged, idle, keepsUnmatched);
  }

  public ReplaceLock idled() {
    return new ReplaceLock(id, table, schema, interval, cut, job, List.of(), true, keepsUnmatched);
  }

  public ReplaceLock keepingUnmatched() {
    return new ReplaceLock(id, table, schema, interval, cut, job, staged, idle, true);
  }
}
