package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.List;

/** Merges. They take no lock, and lose to a replace that has frozen one of their inputs. */
final class MergeRules {
  private final State state;
  private final FileRules files;

  MergeRules(State state, FileRules files) {
    this.state = state;
    this.files = files;
  }

  Outcome merge(Command.Merge command) {
    List<Outcome> outcomes = new ArrayList<>();
    for (Command.Swap swap : command.swaps()) {
      outcomes.add(state.attempt(() -> swap(command.table(), swap)));
    }
    return new Outcome.Each(outcomes);
  }

  private Outcome swap(String table, Command.Swap swap) {
    Refusal.limit(
        swap.inputs().size(), BucketEditor.MAX_SEGMENTS_A_COMMAND, "segments in one merge");
    BucketEditor buckets = new BucketEditor(state, table);
    Bucket bucket = buckets.open(swap.bucket());
    ReplaceLock lock =
        state.timeline().lockOver(table, new Interval(swap.bucket(), swap.bucket() + 1));
    List<Entry> inputs = new ArrayList<>();
    for (Entry.Key key : swap.inputs()) {
      Entry input = bucket.findCommitted(key);
      if (input == null) {
        throw Refusal.conflict("Origin " + key.origin() + " is no longer visible");
      }
      if (lock != null && lock.freezes(swap.bucket(), input)) {
        throw Refusal.conflict(
            "Origin " + key.origin() + " is in the input of replace " + lock.id());
      }
      inputs.add(input);
      bucket = bucket.without(key);
    }
    Totals.of(inputs).minus(swap.outputs()).requireZero(swap.bucket());
    long first = inputs.stream().mapToLong(Entry::firstCommit).min().orElse(0);
    long last = inputs.stream().mapToLong(Entry::lastCommit).max().orElse(0);
    if (first <= bucket.undoCut() && bucket.undoCut() < last) {
      throw Refusal.conflict(
          "The merge mixes a replace's output with rows that its undo must keep");
    }
    for (StoredSegment output : swap.outputs()) {
      buckets.requireIn(swap.bucket(), output);
      files.refer(output.file());
      bucket =
          bucket.with(
              new Entry(
                  state.nextId++, bucket.version(), Entry.Source.MERGE, 0, output, first, last));
    }
    buckets.put(bucket);
    buckets.save();
    files.hide(inputs);
    // Merges hide most segments, so they pay for sweeping as they go.
    files.sweep(2 * inputs.size());
    return state.done();
  }
}
