package io.varve.worker.job;

import io.varve.base.Interval;
import io.varve.schema.TableSchema;
import io.varve.timeline.Archives;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import io.varve.worker.env.Run;
import io.varve.worker.env.TaskBuffers;
import io.varve.worker.rewrite.Rewriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a job makes of its input: the difference between a compaction and a SQL REPLACE. */
interface JobSource {
  /** The schema of the table that is read. */
  TableSchema schema();

  /** Whether parts of the input can be processed apart, so by several workers and slot by slot. */
  default boolean divisible() {
    return true;
  }

  /** The column by whose slots the input can be divided, or -1. */
  default int keyColumn() {
    return divisible() ? schema().keyColumn() : -1;
  }

  /** The committed entries to read, one list for each bucket. */
  List<List<Entry>> input();

  /** Whether a list of the input must stay on the early side of its bucket's undo cut. */
  default boolean isEarly(List<Entry> entries) {
    return false;
  }

  /** How many rows it reads. */
  default long rows() {
    return input().stream().mapToLong(Run::rowsOf).sum();
  }

  /** Takes some buckets of the input, and uploads the rows that come of them. */
  CompletableFuture<?> process(
      List<Rewriter.Input> buckets, TaskBuffers buffers, Rewriter.Sink sink);

  /** Uploads the rows that could only be known once all input was seen. */
  default CompletableFuture<?> finish(Rewriter.Sink sink) {
    return CompletableFuture.completedFuture(null);
  }

  /** The committed entries of an interval, one list for each bucket. */
  static List<List<Entry>> committedIn(TableView table, Interval interval) {
    Archives.requireRowsIn(table, interval);
    return entriesIn(table, interval);
  }

  /** The same for a job that needs no row which has gone into an archive. */
  static List<List<Entry>> entriesIn(TableView table, Interval interval) {
    return table.buckets(interval).stream()
        .map(Bucket::committed)
        .filter(entries -> !entries.isEmpty())
        .toList();
  }

  /** The same rows. Its input has a list for each side of a bucket's undo cut. */
  record Compaction(TableView table, List<List<Entry>> input, Rewriter rewriter)
      implements JobSource {
    static Compaction of(TableView table, Interval interval, Rewriter rewriter) {
      return new Compaction(
          table,
          table.buckets(interval).stream().flatMap(bucket -> bucket.sides().stream()).toList(),
          rewriter);
    }

    @Override
    public TableSchema schema() {
      return table.schema();
    }

    @Override
    public boolean isEarly(List<Entry> entries) {
      Bucket bucket = table.bucket(Run.bucketOf(schema(), entries));
      return bucket != null && entries.getFirst().lastCommit() <= bucket.undoCut();
    }

    @Override
    public CompletableFuture<?> process(
        List<Rewriter.Input> buckets, TaskBuffers buffers, Rewriter.Sink sink) {
      return rewriter.rewrite(buckets, buffers, sink);
    }
  }
}
