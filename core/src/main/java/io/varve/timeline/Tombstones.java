package io.varve.timeline;

import io.varve.base.Interval;
import io.varve.base.Since;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * The digests of rows that final erasures have taken from a table, by which it knows them again.
 *
 * @param columns the indexes of the columns that were digested
 * @param changed whether the rows live on with other values
 * @param buckets all of the rows lie in these
 * @param digests oldest first
 */
@Since(6)
@SuppressWarnings("ArrayRecordComponent") // It has its own equals.
public record Tombstones(List<Integer> columns, boolean changed, Interval buckets, long[] digests) {
  /** So many fit a command. */
  public static final int MAX_OF_AN_ERASURE = 500_000;

  public boolean isLike(Tombstones other) {
    return changed == other.changed && columns.equals(other.columns);
  }

  public Tombstones followedBy(Tombstones later) {
    long[] both = Arrays.copyOf(digests, digests.length + later.digests.length);
    System.arraycopy(later.digests, 0, both, digests.length, later.digests.length);
    var span =
        new Interval(
            Math.min(buckets.start(), later.buckets.start()),
            Math.max(buckets.end(), later.buckets.end()));
    return new Tombstones(columns, changed, span, both);
  }

  public Tombstones withoutOldest(int count) {
    return new Tombstones(
        columns, changed, buckets, Arrays.copyOfRange(digests, count, digests.length));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Tombstones that
        && isLike(that)
        && buckets.equals(that.buckets)
        && Arrays.equals(digests, that.digests);
  }

  @Override
  public int hashCode() {
    return Objects.hash(columns, changed, buckets, digests.length);
  }

  @Override
  public String toString() {
    return digests.length + " tombstones";
  }

  /**
   * What one erasure leaves.
   *
   * @param omitted how many more rows it took than it has digests for
   */
  public record Left(Tombstones tombstones, long omitted) {}
}
