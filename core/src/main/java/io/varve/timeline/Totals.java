package io.varve.timeline;

import io.varve.segment.SegmentSummary;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;

/**
 * What a rewrite must preserve: the row count, then each column's count of values and its sum
 * modulo 2^64. Outputs are subtracted from inputs, and every figure must come to zero.
 */
record Totals(List<Long> figures) {
  static Totals of(List<Entry> entries) {
    return new Totals(List.of()).add(1, entries.stream().map(Entry::stored).toList());
  }

  Totals minus(List<StoredSegment> segments) {
    return add(-1, segments);
  }

  private Totals add(int sign, List<StoredSegment> segments) {
    long[] sum = figures.stream().mapToLong(Long::longValue).toArray();
    for (StoredSegment segment : segments) {
      SegmentSummary summary = segment.summary();
      long[] columns = summary.totals();
      if (sum.length < 1 + columns.length) {
        sum = Arrays.copyOf(sum, 1 + columns.length);
      }
      sum[0] += sign * summary.rows();
      for (int i = 0; i < columns.length; i++) {
        sum[1 + i] += sign * columns[i];
      }
    }
    return new Totals(Arrays.stream(sum).boxed().toList());
  }

  void requireZero(long bucket) {
    for (int i = 0; i < figures.size(); i++) {
      if (figures.get(i) != 0) {
        String figure =
            i == 0 ? "row count" : (i % 2 == 1 ? "count" : "sum") + " of column " + (i - 1) / 2;
        throw new Refusal(
            Outcome.Reason.MISMATCH,
            "The rewrite of "
                + Instant.ofEpochMilli(bucket)
                + " changes the "
                + figure
                + " by "
                + -figures.get(i));
      }
    }
  }
}
