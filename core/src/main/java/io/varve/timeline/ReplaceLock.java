package io.varve.timeline;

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
 * @param cut the input is what was committed through this position: the id, or {@code exportedAt}
 * @param job the job that it is an attempt of, or 0 for a replace from outside
 * @param staged the output so far, which no query sees
 */
public record ReplaceLock(
    long id,
    String table,
    TableSchema schema,
    Interval interval,
    long cut,
    long job,
    List<Bucket> staged) {
  public static final Order<Long, ReplaceLock> ORDER = Order.byLong(ReplaceLock::id);

  public ReplaceLock {
    staged = Index.of(Bucket.ORDER, staged);
  }

  /** Whether a committed entry of the table is in the input, so that no merge may take it. */
  public boolean freezes(long bucket, Entry entry) {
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
    return new ReplaceLock(id, table, schema, interval, cut, job, others);
  }
}
