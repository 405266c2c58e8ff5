package io.varve.worker;

import io.varve.base.Interval;
import io.varve.segment.Segment;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a job makes of its input: the difference between a compaction and a SQL REPLACE. */
interface JobSource {
  /** The committed entries to read, one list for each bucket. */
  List<List<Entry>> input();

  /** Turns some of the input into output rows, as one list of segments for each target bucket. */
  CompletableFuture<Collection<List<Segment>>> transform(
      List<List<Segment>> buckets, Workspace workspace);

  /** The rows that could only be known once all input was seen. */
  default CompletableFuture<Collection<List<Segment>>> remainder(Workspace workspace) {
    return CompletableFuture.completedFuture(List.of());
  }

  /** The committed entries of an interval, one list for each bucket. */
  static List<List<Entry>> committedIn(TableView table, Interval interval) {
    return table.buckets(interval).stream()
        .map(Bucket::committed)
        .filter(entries -> !entries.isEmpty())
        .toList();
  }

  /** A compaction: the same rows. */
  record Unchanged(List<List<Entry>> input) implements JobSource {
    @Override
    public CompletableFuture<Collection<List<Segment>>> transform(
        List<List<Segment>> buckets, Workspace workspace) {
      return CompletableFuture.completedFuture(buckets);
    }
  }
}
