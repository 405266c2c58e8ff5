package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Bucket;
import io.varve.timeline.Cuts;
import io.varve.timeline.Entry;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Merges. They take no lock, and keep to their bucket's {@link Cuts}. */
final class MergeRules {
  private final State state;
  private final FileRules files;

  MergeRules(State state, FileRules files) {
    this.state = state;
    this.files = files;
  }

  Outcome merge(Command.Merge command) {
    List<Command.Swap> swaps = command.swaps();
    Map<Integer, Outcome> outcomes = new TreeMap<>();
    for (List<Integer> group : groups(swaps)) {
      Map<Integer, Outcome> refused = new HashMap<>();
      Outcome together =
          state.attempt(() -> {
            for (int i : group) {
              Outcome outcome = state.attempt(() -> swap(command.table(), swaps.get(i)));
              if (outcome instanceof Outcome.Refused) {
                refused.put(i, outcome);
              }
            }
            if (!refused.isEmpty()) {
              throw Refusal.conflict(Command.Merge.FELL_WITH_ANOTHER.message());
            }
            return state.done();
          });
      group.forEach(i -> outcomes.put(i, refused.getOrDefault(i, together)));
    }
    return new Outcome.Each(List.copyOf(outcomes.values()));
  }

  /**
   * Swaps that share an object stand or fall together. Otherwise one would keep alive the other's
   * copy of rows that an erasure has hidden since.
   */
  private List<List<Integer>> groups(List<Command.Swap> swaps) {
    Map<String, Integer> firstUsers = new HashMap<>();
    NavigableSet<Integer> starts = new TreeSet<>();
    for (int i = 0; i < swaps.size(); i++) {
      starts.add(i);
      for (StoredSegment output : swaps.get(i).outputs()) {
        Integer first = firstUsers.putIfAbsent(output.file().key(), i);
        if (first != null && state.rules.since(Rules.V3)) {
          starts.tailSet(first, false).clear();
        }
      }
    }
    return starts.stream()
        .map(start ->
            IntStream.range(start, Objects.requireNonNullElse(starts.higher(start), swaps.size()))
                .boxed()
                .toList())
        .toList();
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
      if (!state.rules.since(Rules.V4) && lock != null && lock.hasInInput(swap.bucket(), input)) {
        throw Refusal.conflict(
            "Origin " + key.origin() + " is in the input of replace " + lock.id());
      }
      inputs.add(input);
      bucket = bucket.without(key);
    }
    Totals.of(inputs).minus(swap.outputs()).requireZero(state.table(table).schema(), swap.bucket());
    long first = inputs.stream().mapToLong(Entry::firstCommit).min().orElse(0);
    long last = inputs.stream().mapToLong(Entry::lastCommit).max().orElse(0);
    if (state.rules.since(Rules.V4)) {
      Cuts cuts = Cuts.of(state.timeline(), state.table(table), bucket);
      if (inputs.stream().anyMatch(cuts::freezes)) {
        throw Refusal.conflict("The merge takes the input of an edit or an erasure");
      }
      if (cuts.separate(first, last)) {
        throw Refusal.conflict("The merge mixes rows from both sides of a cut");
      }
    } else if (first <= bucket.undoCut() && bucket.undoCut() < last) {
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
