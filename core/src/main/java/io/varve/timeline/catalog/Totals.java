package io.varve.timeline.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.command.Outcome;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a rewrite must preserve: the row count, then each column's count of values and its sum
 * modulo 2^64. Outputs are subtracted from inputs, and every figure must come to zero.
 *
 * @param carries for each column, how many times 2^64 the true sum is greater. Only the totals that
 *     users are shown have them.
 */
record Totals(
    List<Long> figures, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> carries) {
  static final Totals NONE = new Totals(List.of(), null);

  static Totals of(List<Entry> entries) {
    return NONE.plus(entries);
  }

  Totals plus(List<Entry> entries) {
    return add(1, entries.stream().map(Entry::stored).toList());
  }

  Totals plus(Totals other) {
    int size = Math.max(figures.size(), other.figures.size());
    return new Totals(
        IntStream.range(0, size).mapToObj(i -> figure(i) + other.figure(i)).toList(), null);
  }

  static Totals ofSegments(List<StoredSegment> segments) {
    return NONE.add(1, segments);
  }

  long countOf(int column) {
    return figure(1 + 2 * column);
  }

  long sumOf(int column) {
    return figure(2 + 2 * column);
  }

  /** As {@link #plus}, for totals that users are shown. */
  Totals plusShown(List<Entry> entries, Rules rules) {
    Totals sum = plus(entries);
    if (!rules.since(Rules.V4)) {
      return sum;
    }
    long[] low = new long[sum.figures.size() / 2];
    long[] high = new long[low.length];
    Arrays.setAll(low, this::sumOf);
    Arrays.setAll(high, this::carry);
    for (Entry entry : entries) {
      long[] columns = entry.stored().summary().totals();
      long[] own = entry.stored().summary().carries();
      for (int column = 0; column < own.length; column++) {
        long term = columns[2 * column + 1];
        long next = low[column] + term;
        boolean wrapped = ((low[column] ^ next) & (term ^ next)) < 0;
        high[column] += own[column] + (wrapped ? Long.signum(term) : 0);
        low[column] = next;
      }
    }
    return new Totals(sum.figures, Arrays.stream(high).boxed().toList());
  }

  Totals plusCarries(List<Long> more) {
    return new Totals(
        figures,
        IntStream.range(0, figures.size() / 2)
            .mapToObj(column -> carry(column) + (column < more.size() ? more.get(column) : 0))
            .toList());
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
    return new Totals(Arrays.stream(sum).boxed().toList(), null);
  }

  /** What users are shown of a change from some entries to others. */
  static Job.Figures compare(TableSchema schema, Totals before, Totals after) {
    List<Column> columns = schema.columns();
    List<Integer> summed =
        IntStream.of(schema.liveIds())
            .filter(i -> columns.get(i).type() == ColumnType.LONG)
            .boxed()
            .toList();
    return new Job.Figures(
        summed.stream().map(id -> columns.get(id).ofGeneration(0)).toList(),
        before.tally(summed),
        after.tally(summed));
  }

  private Job.Tally tally(List<Integer> columns) {
    List<Long> carried = columns.stream().map(this::carry).toList();
    return new Job.Tally(
        figure(0),
        columns.stream().map(this::sumOf).toList(),
        carried.stream().allMatch(carry -> carry == 0) ? null : carried);
  }

  private long carry(int column) {
    return carries != null && column < carries.size() ? carries.get(column) : 0;
  }

  private long figure(int index) {
    return index < figures.size() ? figures.get(index) : 0;
  }

  /** A rewrite empties the columns that it knows to be dropped. */
  void requireZero(TableSchema schema, long bucket) {
    for (int i = 0; i < figures.size(); i++) {
      if (figures.get(i) != 0 && (i == 0 || !schema.isDropped((i - 1) / 2))) {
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
