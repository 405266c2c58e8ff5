package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Reopening;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that the catalog files under one table, and what becomes of it in a rename, a swap, a drop
 * and the undo of a drop. Its taken files, which tables may share, are in {@link TakenFileRules}.
 * {@code TableFatesTest} fails for a fact whose fate nobody has chosen.
 *
 * @param formerNames those under which named snapshots may hold its rows, beside its own
 */
record TableFacts(
    TableView view,
    TableBook book,
    @Nullable TableHistory history,
    List<RejectBook> rejects,
    List<TaskBook> tasks,
    List<String> formerNames,
    List<Reopening> reopenings) {

  static TableFacts of(State state, String name) {
    TableView view = state.table(name);
    return new TableFacts(
        view,
        state.book(name),
        state.histories.find(view.id()),
        state.rejectBooks.stream().filter(each -> each.table().equals(name)).toList(),
        state.taskBooks.stream().filter(each -> each.table().equals(name)).toList(),
        RenameRules.namesOf(state, name).skip(1).toList(),
        state.reopenings.stream().filter(each -> each.tableId() == view.id()).toList());
  }

  /** Of the table that has recently left a name, unless it is gone for good. */
  static @Nullable TableFacts ofFormer(State state, String name) {
    long id = new FilterRules(state).lastNamed(name);
    TableHistory history = state.histories.find(id);
    TableHistory.Dropped dropped = history == null ? null : history.dropped();
    if (dropped != null) {
      return new TableFacts(
          dropped.table(), dropped.book(), history, List.of(), List.of(), List.of(), List.of());
    }
    TableView table = id == 0 ? null : state.timeline().tableWithId(id);
    return table == null ? null : of(state, table.name());
  }

  String name() {
    return view.name();
  }

  /** Frees its name. What is filed by a number stays until {@link #enter} overwrites it. */
  void leave(State state) {
    state.tables = state.tables.without(name());
    state.tableBooks = state.tableBooks.without(name());
    state.formerNames = state.formerNames.without(name());
    forgetRejects(state);
  }

  void forgetRejects(State state) {
    for (RejectBook each : rejects) {
      state.rejectBooks = state.rejectBooks.without(RejectBook.key(name(), each.stream()));
    }
  }

  void enter(State state) {
    state.put(view);
    state.put(book);
    if (history != null) {
      state.histories = state.histories.with(history);
    }
    rejects.forEach(each -> state.rejectBooks = state.rejectBooks.with(each));
    tasks.forEach(each -> state.taskBooks = state.taskBooks.with(each));
    if (!formerNames.isEmpty()) {
      state.formerNames = state.formerNames.with(new RenameRules.FormerNames(name(), formerNames));
    }
    reopenings.forEach(each -> state.reopenings = state.reopenings.with(each));
  }

  /** Everything goes along. An erasure must wait for the snapshots that have an earlier name. */
  TableFacts renamed(String to, State state) {
    return new TableFacts(
        view.named(to),
        book.named(to),
        history == null ? null : history.named(to),
        rejects.stream().map(each -> each.of(to)).toList(),
        tasks.stream().map(each -> each.of(to)).toList(),
        Stream.concat(Stream.of(name()), formerNames.stream())
            .distinct()
            .filter(name -> state.named.stream().anyMatch(then -> then.table(name) != null))
            .toList(),
        state.rules.since(Rules.V7)
            ? reopenings.stream().map(each -> each.of(view.id(), to)).toList()
            : reopenings);
  }

  /**
   * What it takes over from a table whose name it is about to get. Producers go on using a name,
   * and either table may hold rows of the other.
   */
  TableFacts inPlaceOf(TableFacts other, State state) {
    TableBook own = book.withProducers(other.book.producers()).lackingAsMuchAs(other.book);
    if (!state.rules.since(Rules.V7)) {
      return new TableFacts(view, own, history, rejects, tasks, formerNames, reopenings);
    }
    return new TableFacts(
        view,
        own.with(descentAfter(other, state)),
        history,
        rejects,
        tasks,
        Stream.concat(formerNames.stream(), other.formerNames.stream()).distinct().toList(),
        reopenings);
  }

  /** Once it has another table's name. */
  Descent descentAfter(TableFacts other, State state) {
    long id = other.view.id();
    long last = Math.min(lastFrom(other, state), state.commit);
    return book.descent()
        .with(new Descent.Source(id, last, List.of()))
        .withFed(other.isFed(this))
        .withKin(id, other.book.descent())
        .among(each -> each != view.id() && new DescentRules(state).exists(each));
  }

  /** Whether it may have producers. Those of an older table have left no trace but their rows. */
  boolean isFed(TableFacts other) {
    boolean hasRows = !view.buckets().isEmpty() || !view.inbox().appends().isEmpty();
    return Objects.requireNonNullElse(
        book.descent().fed(), hasRows && book.descent().original(other.view.id()) == null);
  }

  /** The last commit of another table whose rows this one may have got, in whatever way. */
  long lastFrom(TableFacts other, State state) {
    Descent.Source source = book.descent().source(other.view.id());
    if (source == null) {
      boolean rebuiltFromFiles =
          book.descent().onlyInput()
              && new TakenFileRules(state).hasOnlyFilesOf(view.id(), other.view.id());
      return rebuiltFromFiles || other.book.descent().original(view.id()) != null
          ? 0
          : Long.MAX_VALUE;
    }
    long lastInsert =
        source.pieces().isEmpty() ? 0 : book.lastCommitOfProducers(Command.Once.PRODUCERS);
    return Math.max(source.readAt(), lastInsert);
  }

  /**
   * What an undo needs beside the buckets, of the facts as they are once its work has ended.
   *
   * @param before the table with its streams
   */
  TableHistory.Dropped dropped(TableView before, Rules rules) {
    TableView bare =
        before
            .withBuckets(List.of())
            .withRollups(before.rollups().onlyArchivesIn(Interval.ALL))
            .withTasks(List.of())
            .withFlushes(List.of())
            // The positions count what the inbox holds, so an undo needs that too.
            .with(view.inbox());
    return rules.since(Rules.V7)
        ? new TableHistory.Dropped(bare, book, rejects, formerNames)
        : new TableHistory.Dropped(bare, book, null, null);
  }

  /** Those of a table that has just been created again, with what the dropped one has left. */
  TableFacts revived(TableHistory.Dropped dropped, State state) {
    TableView old = dropped.table();
    TableView again =
        view.with(old.inbox()).withRollups(old.rollups()).withTombstones(old.tombstones());
    if (!state.rules.since(Rules.V7)) {
      return new TableFacts(again, dropped.book(), null, rejects, tasks, formerNames, reopenings);
    }
    List<String> names = Objects.requireNonNullElse(dropped.formerNames(), List.of());
    return new TableFacts(
        again.withForeignTimes(old.replaced()),
        dropped.book(),
        null,
        dropped.keptRejects(),
        tasks,
        Stream.concat(formerNames.stream(), names.stream()).distinct().toList(),
        state.reopenings.stream()
            .filter(each -> each.tableId() == old.id())
            .map(each -> each.of(view.id(), name()))
            .toList());
  }
}
