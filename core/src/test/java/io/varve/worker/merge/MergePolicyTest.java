package io.varve.worker.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.Timeline;
import io.varve.timeline.Width;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.Grouping;
import io.varve.worker.env.Run;
import io.varve.worker.env.Team;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The policy at full size, on segments that are only row counts. */
class MergePolicyTest {
  private static final TableSchema SCHEMA =
      SampleRows.schema(
          List.of("key"), new Projection(Granularity.MINUTE, List.of("key"), List.of("amount")));

  private final MergePolicy policy =
      new MergePolicy(
          new Grouping(SCHEMA, Width.FULL, Capacity.STANDARD, Team.of(Timeline.EMPTY, 0)),
          this::ageOf);
  private final List<Entry> bucket = new ArrayList<>();
  private long nextId = 1;
  private long written;

  /** The second at which each commit was made. */
  private final List<Integer> seconds = new ArrayList<>(List.of(0));

  private int now;

  @Test
  void aBucketWhoseRunsAreTooLargeToMergeIsAtRest() {
    Entry full = entry(Entry.Source.MERGE, 200_000_000);

    assertThat(policy.isAtRest(List.of(full, entry(Entry.Source.MERGE, 60_000_000)))).isTrue();
    assertThat(policy.isAtRest(List.of(full, entry(Entry.Source.MERGE, 50_000_000)))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"300000, 27, 4", "3000, 11, 6", "4, 4, 200"})
  void anHourOfAppendsKeepsFewRunsAtABoundedCost(int rowsASecond, int maxRuns, int maxRewrites) {
    int mostRuns = 0;
    long runs = 0;
    for (; now < 3600; now++) {
      int writers = Math.ceilDiv(rowsASecond, 6_250);
      for (int writer = 0; writer < writers; writer++) {
        bucket.add(entry(Entry.Source.STREAM, rowsASecond / writers));
      }
      policy.prompt(bucket).forEach(this::merge);
      merge(policy.background(bucket, Duration.ZERO, false));
      mostRuns = Math.max(mostRuns, bucket.size());
      runs += bucket.size();
    }
    double rewrites = written / (3600.0 * rowsASecond);
    System.out.printf(
        "%d rows a second: %.1f runs, at most %d; a row is written %.1f times%n",
        rowsASecond, runs / 3600.0, mostRuns, rewrites);
    assertThat(mostRuns).isLessThanOrEqualTo(maxRuns);
    assertThat(rewrites).isLessThanOrEqualTo(maxRewrites);
  }

  @ParameterizedTest
  @CsvSource({
    "20, 250000, 2.1, 40",
    "10, 500000, 2.1, 40",
    "30, 95000, 3.1, 36",
    "1, 300000, 3.1, 36"
  })
  void aBulkLoadIsRewrittenFewTimes(
      int batchesASecond, int batchRows, double maxRewrites, int maxRuns) {
    long rows = 0;
    int mostRuns = 0;
    while (rows < 1_080_000_000) {
      for (int batch = 0; batch < batchesASecond; batch++) {
        bucket.add(entry(Entry.Source.PUSH, batchRows));
        rows += batchRows;
      }
      assertThat(policy.prompt(bucket)).isEmpty();
      merge(policy.background(bucket, Duration.ZERO, true));
      mostRuns = Math.max(mostRuns, bucket.size());
    }
    long whileLoading = written;
    for (int second = 0; second < 180; second++) {
      merge(policy.background(bucket, Duration.ofSeconds(second), true));
    }
    System.out.printf(
        "%d batches a second: at most %d runs; a row is written %.1f times, and %.1f afterwards%n",
        batchesASecond,
        mostRuns,
        (double) whileLoading / rows,
        (double) (written - whileLoading) / rows);
    assertThat((double) whileLoading / rows).isLessThanOrEqualTo(maxRewrites);
    assertThat(written - whileLoading).as("rewritten once the load has ended").isLessThan(rows / 2);
    assertThat(mostRuns).isLessThanOrEqualTo(maxRuns);
  }

  @Test
  void aFewLateRowsAreNotWorthRewritingADenseHourUntilItHasLongBeenQuiet() {
    bucket.addAll(List.of(entry(Entry.Source.MERGE, 200_000_000), entry(Entry.Source.MERGE, 2000)));
    assertThat(policy.background(bucket, Duration.ofHours(1), false)).isEmpty();
    assertThat(policy.background(bucket, Duration.ofDays(2), false)).hasSize(2);
  }

  private void merge(List<Entry> inputs) {
    if (!inputs.isEmpty()) {
      written += Run.rowsOf(inputs);
      long last = inputs.stream().mapToLong(Entry::lastCommit).max().orElseThrow();
      bucket.add(entry(Entry.Source.MERGE, Run.rowsOf(inputs)));
      seconds.set(seconds.size() - 1, seconds.get((int) last));
      bucket.removeAll(inputs);
    }
  }

  private Duration ageOf(long commit) {
    return Duration.ofSeconds(now - seconds.get((int) commit));
  }

  private Entry entry(Entry.Source source, long rows) {
    SegmentSummary summary =
        new SegmentSummary(
            rows, 0, 0, 2, Slots.ALL, SegmentSummary.layoutOf(SCHEMA), new long[0], new long[0]);
    long id = nextId++;
    seconds.add(now);
    return new Entry(id, 0, source, 0, new StoredSegment(new FileRef("", 0, 0), summary), id, id);
  }
}
