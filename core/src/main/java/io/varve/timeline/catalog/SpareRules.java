package io.varve.timeline.catalog;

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

/** Keeps a unique table's repeats for as long as an undo could take the rows that they lost to. */
record SpareRules(State state, FileRules files) {

  /** Keeps rows that lose in this commit, and that came while their bucket had some version. */
  void add(String name, Bucket arrivedIn, List<StoredSegment> losers) {
    if (losers.isEmpty()) {
      return;
    }
    Bucket spares = state.table(name).inbox().sparesOf(arrivedIn.start());
    for (StoredSegment segment : losers) {
      spares = spares.with(new InboxRules(state, files).take(segment, arrivedIn.version()));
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

  /** An undo needs only those that came after its cut. */
  void dropUnneeded(String name, long start) {
    TableView table = state.table(name);
    Bucket spares = table.inbox().sparesOf(start);
    if (spares.isEmpty()) {
      return;
    }
    long cut =
        Stream.ofNullable(state.histories.find(table.id()))
            .flatMap(history -> history.revisions().stream())
            .filter(revision -> Index.of(Bucket.ORDER, revision.before()).has(start))
            .mapToLong(TableHistory.Revision::cut)
            .findFirst()
            .orElse(state.commit);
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
