package io.varve.timeline.catalog;

import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A dimension table's seals, each of which writes its one bucket anew, and what such a table cannot
 * do because of them.
 */
record DimensionRules(State state, FileRules files) {
  private static final long BUCKET = 0;

  /**
   * The seal is for the appends, and the bucket has not been replaced or sealed since its probe.
   */
  void show(TableView table, List<Entry> inputs, Command.Seal command) {
    BucketEditor buckets = new BucketEditor(state, table.name());
    List<Entry> old = buckets.open(BUCKET).committed();
    if (command.rewritten().size() != 1) {
      throw Refusal.conflict("The job that the seal meant to follow has ended");
    }
    List<Entry> output = new ArrayList<>();
    for (StoredSegment segment : command.rewritten().getFirst().winners()) {
      buckets.requireIn(BUCKET, segment);
      InboxRules.requireIdentities(table.schema(), segment);
      files.refer(segment.file());
      output.add(
          new Entry(
              state.nextId++,
              state.commit,
              Entry.Source.REPLACE,
              0,
              segment,
              state.commit,
              state.commit));
    }
    long added = rowsOf(output) - rowsOf(old);
    if (output.isEmpty() || added < 0 || added > rowsOf(inputs)) {
      throw new Refusal(Outcome.Reason.MISMATCH, "The seal loses keys, or makes some up");
    }
    buckets.edit(BUCKET, state.commit, old, output);
    buckets.save();
    files.hide(old);
  }

  private static long rowsOf(List<Entry> entries) {
    return entries.stream().mapToLong(entry -> entry.stored().summary().rows()).sum();
  }

  /** Rows from elsewhere have no place in the order of a table's appends. */
  static void refuseOutsideRows(TableView table) {
    if (table.schema().keyed()) {
      throw Refusal.invalid(
          "%s is a dimension table, which takes no backfill, lake load or external replace. Load its rows, or fill another table and SWAP the two or MERGE it in"
              .formatted(table.name()));
    }
  }

  /** Later rows are mixed with the revision's output, so an undo could not keep them. */
  static Optional<String> whyNoUndo(TableView table, long commit) {
    Bucket bucket = table.bucket(BUCKET);
    return table.schema().keyed() && bucket != null && !bucket.committedAfter(commit).isEmpty()
        ? Optional.of(
            "The dimension table has taken rows since, which an undo would lose: correct it with an UPDATE or a MERGE")
        : Optional.empty();
  }
}
