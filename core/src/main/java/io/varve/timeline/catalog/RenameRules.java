package io.varve.timeline.catalog;

import io.varve.base.Digests;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Renaming and swapping tables. Either one exchanges two names in all that the catalog files by
 * name, and {@link TableFacts} says what stays with the table.
 */
record RenameRules(State state, LockRules locks, RollupRules rollups, TaskRules tasks) {

  /** The names under which named snapshots may hold a table's rows, beside its own. */
  record FormerNames(String table, List<String> names) {}

  static Stream<String> namesOf(State state, String table) {
    return Stream.concat(
        Stream.of(table),
        Stream.ofNullable(state.formerNames.find(table)).flatMap(former -> former.names.stream()));
  }

  /** The commit from which a name has been its table's, if a recent rename made it so, or 0. */
  static long takenAt(State state, String name) {
    Memory.Memo memo = state.definitions.find(keyOf(name));
    return memo == null ? 0 : memo.seq();
  }

  private static long keyOf(String name) {
    return Digests.of("renamed", name);
  }

  Outcome rename(Command.RenameTable command) {
    String from = command.table();
    String to = command.to();
    Definitions.requireName("table", to);
    new ViewRules(state).requireNoneNamed(to);
    if (from.equals(to) || (!command.swap() && state.tables.has(to))) {
      throw Refusal.conflict("There is a table named " + to + " already");
    }
    List<String> moved = command.swap() ? List.of(from, to) : List.of(from);
    moved.forEach(name -> new ClosingRules(state).requireOpen(state.table(name)));
    moved.forEach(name -> quiet(state.table(name)));
    if (command.swap()) {
      leaveToNames(state.table(from), state.table(to));
      new FilterRules(state).swapping(state.table(from), state.table(to));
    } else {
      new ViewRules(state).renamed(state.table(from), to);
      new HeirRules(state, tasks, locks).renaming(from, to);
      new FilterRules(state).renaming(state.table(from), to);
    }
    UnaryOperator<String> names = name -> name.equals(from) ? to : name.equals(to) ? from : name;
    moveTables(moved, names);
    moveJobs(moved, names);
    return state.done();
  }

  /** Starts again the work that knows a table by its name. A job keeps its place and its cut. */
  private void quiet(TableView table) {
    for (ReplaceLock lock : state.locks) {
      Job job = state.jobs.find(lock.job());
      if (job == null && lock.table().equals(table.name())) {
        throw Refusal.conflict(
            "Replace %d holds a lock on table %s from outside: repeat this once it has ended"
                .formatted(lock.id(), table.name()));
      }
      if (job != null && job.spec().mayRead(table.name())) {
        locks.restart(lock.id(), "table " + table.name() + " was renamed");
      }
    }
    rollups.tableRenamed(table.name());
  }

  /** Views and producers go on using a name, whichever table has it. */
  private void leaveToNames(TableView one, TableView other) {
    for (TableView table : List.of(one, other)) {
      // Taking such a batch back would have to rewind its producer.
      if (table.inbox().appends().stream()
          .anyMatch(append -> append.sent() != null && append.sent().producer() != null)) {
        throw new Refusal(
            Outcome.Reason.NOT_READY,
            "Batches of table " + table.name() + " are being checked for repeats: try again");
      }
    }
    new ViewRules(state).swap(one, other);
    if (state.rules.since(Rules.V7)) {
      // Tombstones must be fitted to the definitions that the tables will have.
      prepare(one.name(), other.name());
      prepare(other.name(), one.name());
    }
    new TombstoneRules(state, tasks).share(state.table(one.name()), state.table(other.name()));
    TableFacts first = TableFacts.of(state, one.name());
    TableFacts second = TableFacts.of(state, other.name());
    // Both go by the files that each has before the swap.
    TableFacts newFirst = first.inPlaceOf(second, state);
    TableFacts newSecond = second.inPlaceOf(first, state);
    if (state.rules.since(Rules.V7)) {
      long fromSecond = first.lastFrom(second, state);
      new TakenFileRules(state).share(first, second, second.lastFrom(first, state));
      new TakenFileRules(state).share(second, first, fromSecond);
    }
    newSecond.enter(state);
    newFirst.enter(state);
  }

  private void prepare(String old, String heir) {
    var succession = new Succession(TableFacts.of(state, old), TableFacts.of(state, heir));
    succession.check(state);
    state.put(state.table(heir).withSchema(succession.schema()));
  }

  private void moveTables(List<String> moved, UnaryOperator<String> names) {
    List<TableFacts> tables = moved.stream().map(name -> TableFacts.of(state, name)).toList();
    tables.forEach(table -> table.leave(state));
    for (TableFacts table : tables) {
      String name = names.apply(table.name());
      table.renamed(name, state).enter(state);
      state.definitions = state.definitions.with(keyOf(name), state.commit, state.done());
    }
  }

  private void moveJobs(List<String> moved, UnaryOperator<String> names) {
    for (Job job : state.jobs) {
      JobSpec spec = job.spec();
      if (!job.finished() && spec.sources() == null && spec.kind().hasStatement()) {
        throw Refusal.conflict(
            "Job "
                + job.id()
                + " does not say which tables it reads: repeat this once it has ended");
      }
      if (moved.stream()
          .anyMatch(
              name -> spec.mayRead(name) || (!job.finished() && spec.mayRead(names.apply(name))))) {
        state.jobs = state.jobs.with(job.with(spec.renamed(names)));
      }
    }
    for (ReplaceLock lock : state.locks) {
      if (moved.contains(lock.table())) {
        state.locks = state.locks.with(lock.of(names.apply(lock.table())));
      }
    }
    for (Timeline pinned : state.pinned) {
      state.pinned = state.pinned.with(pinned.renamed(names));
    }
    for (LockPositions positions : state.lockPositions) {
      if (positions.retainedFrom() != null) {
        Map<String, Long> retained = new TreeMap<>();
        positions.retainedFrom().forEach((name, from) -> retained.put(names.apply(name), from));
        state.lockPositions = state.lockPositions.with(positions.reading(retained));
      }
    }
  }
}
