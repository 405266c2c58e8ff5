package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Inbox;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Keeps a unique table's repeats while an undo or a backfill could hide their winners. */
record SpareRules(State state, FileRules files) {

  /**
   * Keeps rows that lose in this commit, and that came while their bucket had some version.
   *
   * @param side the oldest cut that they are early for
   */
  void add(String name, Bucket arrivedIn, List<StoredSegment> losers, long side) {
    if (losers.isEmpty()) {
      return;
    }
    Bucket spares = state.table(name).inbox().sparesOf(arrivedIn.start());
    for (StoredSegment segment : losers) {
      Entry spare = new InboxRules(state, files).take(segment, arrivedIn.version());
      spares =
          spares.with(
              side == BackfillCuts.LATE
                  ? spare
                  : spare.backdatedTo(side, spare.origin(), arrivedIn.version()));
    }
    put(name, spares);
    dropUnneeded(name, arrivedIn.start());
  }

  /** Revisions that end while their table is dropped leave their spares behind. */
  void dropAllUnneeded(String name) {
    if (state.rules.since(Rules.V5)) {
      state.table(name).inbox().spares().forEach(bucket -> dropUnneeded(name, bucket.start()));
    }
  }

  void dropUnneeded(String name, Interval hours) {
    state.table(name).inbox().spares().stream()
        .filter(bucket -> hours.contains(bucket.start()))
        .forEach(bucket -> dropUnneeded(name, bucket.start()));
  }

  /** An undo or a backfill needs only those that came after its cut. */
  void dropUnneeded(String name, long start) {
    TableView table = state.table(name);
    Bucket spares = table.inbox().sparesOf(start);
    if (spares.isEmpty()) {
      return;
    }
    long undoCut =
        Stream.ofNullable(state.histories.find(table.id()))
            .flatMap(history -> history.revisions().stream())
            .filter(revision -> Index.of(Bucket.ORDER, revision.before()).has(start))
            .mapToLong(TableHistory.Revision::cut)
            .findFirst()
            .orElse(state.commit);
    long cut = new BackfillCuts(table).positionsOver(start).reduce(undoCut, Math::min);
    if (!spares.committedThrough(cut).isEmpty()) {
      files.hideUnseen(spares.committedThrough(cut));
      put(name, spares.withEntries(spares.committedAfter(cut), List.of()));
    }
  }

  /**
   * Within one version a bucket only gains identities. So if an undo's cut falls among the spares
   * of one, those before it lose again, and they need not be kept apart.
   */
  Outcome merge(Command.MergeSpares command) {
    Command.Swap swap = command.swap();
    Inbox inbox = state.table(command.table()).inbox();
    if (inbox.carries().stream().anyMatch(carry -> carry.covers(swap.bucket()))) {
      throw Refusal.conflict("A job may be reading those spares");
    }
    Bucket spares = inbox.sparesOf(swap.bucket());
    List<Entry> inputs = new ArrayList<>();
    for (Entry.Key key : swap.inputs()) {
      Entry input = spares.findCommitted(key);
      if (input == null) {
        throw Refusal.conflict("Origin " + key.origin() + " is no longer a spare");
      }
      inputs.add(input);
      spares = spares.without(key);
    }
    if (inputs.stream().map(Entry::firstVersion).distinct().count() != 1) {
      throw Refusal.invalid("Spares merge only with those of the same version");
    }
    BackfillCuts cuts = new BackfillCuts(state.table(command.table()));
    if (inputs.stream().map(each -> cuts.sideOf(swap.bucket(), each)).distinct().count() != 1) {
      throw Refusal.conflict("The merge mixes spares from both sides of a cut");
    }
    Totals.of(inputs)
        .minus(swap.outputs())
        .requireZero(state.table(command.table()).schema(), swap.bucket());
    Entry last = Collections.max(inputs, Comparator.comparingLong(Entry::lastCommit));
    for (StoredSegment output : swap.outputs()) {
      files.refer(output.file());
      spares = spares.with(last.succeededBy(state.nextId++, last.firstVersion(), output));
    }
    put(command.table(), spares);
    files.hideUnseen(inputs);
    return state.done();
  }

  private void put(String name, Bucket spares) {
    TableView table = state.table(name);
    state.put(table.with(table.inbox().withSpares(spares)));
  }
}
