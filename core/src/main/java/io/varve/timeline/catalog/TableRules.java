package io.varve.timeline.catalog;

import io.varve.base.Digests;
import io.varve.base.Interval;
import io.varve.schema.TableSchema;
import io.varve.timeline.Change;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Creating, altering and dropping tables, and retention. */
final class TableRules {
  private static final int MAX_TABLES = 10_000;
  private static final long MAX_DEFINITION_BYTES = 64 << 20;
  private static final int BUCKETS_EXPIRED_A_TICK = 256;

  private final State state;
  private final StreamRules streams;
  private final JobRules jobs;
  private final HistoryRules history;
  private final RollupRules rollups;

  TableRules(
      State state, StreamRules streams, JobRules jobs, HistoryRules history, RollupRules rollups) {
    this.rollups = rollups;
    this.state = state;
    this.streams = streams;
    this.jobs = jobs;
    this.history = history;
  }

  /** Changes a table's or a stream's definition, unless that makes them too large together. */
  Outcome define(Supplier<Outcome> change) {
    Index<String, TableView> before = state.tables;
    Outcome outcome = change.get();
    long bytes = bytesOf(state.tables);
    if (state.rules.since(Rules.V2) && bytes > MAX_DEFINITION_BYTES && bytes > bytesOf(before)) {
      Refusal.limit(bytes, MAX_DEFINITION_BYTES, "bytes in all tables' and streams' definitions");
    }
    return outcome;
  }

  /** A change that has been overtaken may still find that there is nothing to do. */
  Outcome unlessOvertaken(Command.Define command, Supplier<Outcome> change) {
    long key = Digests.of(command.table());
    Memory.Memo latest = state.definitions.find(key);
    TableView table = state.tables.find(command.table());
    TableBook book = state.tableBooks.find(command.table());
    View view = state.views.find(command.table());
    Outcome outcome = change.get();
    if (latest != null
        && latest.seq() > command.seen()
        && !(Objects.equals(table, state.tables.find(command.table()))
            && Objects.equals(view, state.views.find(command.table()))
            && Objects.equals(book, state.tableBooks.find(command.table())))) {
      throw new Refusal(
          Outcome.Reason.FENCED, "Table " + command.table() + " was changed meanwhile: try again");
    }
    state.definitions = state.definitions.with(key, state.commit, outcome);
    return outcome;
  }

  Outcome unlessRecreated(Map<String, Long> ids, Supplier<Outcome> change) {
    new TreeMap<>(ids)
        .forEach((name, id) -> {
          TableView table = state.tables.find(name);
          if (table != null && table.id() != id) {
            throw Refusal.conflict(
                "Table " + name + " was dropped and created again during the request");
          }
        });
    return change.get();
  }

  private static long bytesOf(List<TableView> tables) {
    return tables.stream().mapToLong(Sizes::of).sum();
  }

  /** A table that has a column without a field keeps it, and so does one that is revived. */
  Outcome put(String name, TableSchema wanted) {
    TableView old = state.tables.find(name);
    if (state.rules.since(Rules.V3)
        && Definitions.hidesColumn(wanted)
        && (old == null || !Definitions.hidesColumn(old.schema()))) {
      throw Refusal.invalid(
          "Column %s is named like the time field, which is read into __time only: leave it out, or give it a path"
              .formatted(wanted.time().field()));
    }
    if (wanted.keyed() && !state.rules.since(Rules.V6)) {
      throw Refusal.conflict("A table can have a key only once the upgrade is finalized");
    }
    if (wanted.hasIdentity() && !state.rules.since(Rules.V4)) {
      throw Refusal.conflict("A table can be unique only once the upgrade is finalized");
    }
    if (old == null && wanted.closedBefore() != null && state.rules.since(Rules.V7)) {
      throw Refusal.invalid(
          "A new table cannot have a closedBefore: leave it out, and POST to the table's /close once it is filled");
    }
    Outcome stored = store(name, wanted);
    if (old == null) {
      new FilterRules(state).created(state.table(name));
    }
    return stored;
  }

  private Outcome store(String name, TableSchema wanted) {
    Definitions.requireName("table", name);
    Definitions.requireValid(wanted);
    TableView old = state.tables.find(name);
    if (old == null) {
      new ViewRules(state).requireNoneNamed(name);
      Refusal.limit(state.tables.size() + 1, MAX_TABLES, "tables");
      state.put(
          new TableView(state.commit, name, wanted, List.of())
              .withForeignTimes(state.rules.since(Rules.V6) ? Interval.NONE : null));
      TableBook book = TableBook.empty(name);
      state.put(state.rules.since(Rules.V7) ? book.with(Descent.OF_A_NEW_TABLE) : book);
    } else {
      TableSchema schema =
          Definitions.alter(old.schema(), wanted, state.rules, rowsEnd(state, old));
      if (state.rules.since(Rules.V6)) {
        schema = TombstoneRules.notingOtherSources(state, old, schema);
        ArchiveRules.requireFit(old, schema);
        schema = new ArchiveRules(state).refusingRepeats(old, schema);
        new ClosingRules(state).redefined(old, schema);
      }
      if (mayChangeShownRows(old.schema(), schema)) {
        endTasks(old, state.rules.since(Rules.V5) && schema.keepsValuesOf(old.schema()));
      }
      redefine(old, schema);
    }
    return state.done();
  }

  /** Rows that are on their way, or that an undo may bring back, are taken to lie before now. */
  static long rowsEnd(State state, TableView table) {
    long last = table.buckets().isEmpty() ? Long.MIN_VALUE : table.buckets().getLast().start();
    return table.schema().segmentGranularity().bucketOf(Math.max(last, state.wallMillis)).end();
  }

  /** For a definition under which a record may give another row. */
  void endTasks(TableView old, boolean keepsValues) {
    String name = old.name();
    streams.replaceTasks(name);
    // Rows that a running task can still commit must not become a debt, which marks answers.
    boolean onlyAdds =
        keepsValues && old.buckets().stream().allMatch(bucket -> bucket.pending().isEmpty());
    if (!onlyAdds || !new ShownRules(state).keepColumns(name, old.schema().columns().size())) {
      requireNothingOwed(state.table(name));
    }
  }

  void redefine(TableView old, TableSchema schema) {
    String name = old.name();
    if (!schema.equals(old.schema())) {
      state.put(state.table(name).withSchema(schema));
    }
    if (schema.keyColumn() != old.schema().keyColumn()) {
      rollups.dropOver(name, Interval.ALL);
    }
    if (state.rules.since(Rules.V3) && !readAlike(old.schema(), schema)) {
      streams.readingChanged(name);
    }
  }

  private boolean mayChangeShownRows(TableSchema old, TableSchema schema) {
    return state.rules.since(Rules.V5)
        ? !schema.keepsRowsOf(old)
        : state.rules.since(Rules.V4) && !schema.keepsValuesOf(old);
  }

  /**
   * Rows that were shown would be read again by the new definition. Call it once the old tasks have
   * ended, since that may be what leaves rows owed.
   */
  private void requireNothingOwed(TableView table) {
    String change =
        state.rules.since(Rules.V5) ? "The new definition" : "A new path or required column";
    for (Task task : table.tasks()) {
      // The lost history may have shown a held stream's rows by this very definition.
      if (task.inherits() && !Objects.requireNonNull(table.stream(task.stream())).held()) {
        throw new Refusal(
            Outcome.Reason.NOT_READY,
            change
                + " would change rows that are to be read again. Repeat this once they are committed, or delete the stream. "
                + task.whyUnflushed());
      }
    }
  }

  /** Whether every record gives the same row, or is rejected, under both. */
  private static boolean readAlike(TableSchema one, TableSchema other) {
    return one.time().equals(other.time())
        && one.columns().equals(other.columns())
        && Objects.equals(one.retention(), other.retention())
        && Objects.equals(one.maxFuture(), other.maxFuture())
        && Objects.equals(one.archivedBefore(), other.archivedBefore());
  }

  Outcome drop(String name) {
    TableView table = state.table(name);
    new ViewRules(state).requireUnread(table);
    new FilterRules(state).leaving(table);
    new ClosingRules(state).requireOpen(table);
    new InsertRules(state).tableDropped(name);
    streams.tableDropped(name);
    jobs.tableDropped(name);
    rollups.dropOver(name, Interval.ALL);
    TableFacts facts = TableFacts.of(state, name);
    history.recordDrop(table, facts);
    facts.forgetRejects(state);
    state.tables = state.tables.without(name);
    state.tableBooks = state.tableBooks.without(name);
    return state.done();
  }

  /** Creates a dropped table again, without rows. Its streams go on from where they were. */
  void revive(TableHistory.Dropped dropped) {
    String name = dropped.table().name();
    store(name, dropped.table().schema());
    TableFacts.of(state, name).revived(dropped, state).enter(state);
    new TakenFileRules(state).move(dropped.table().id(), state.commit);
    new DescentRules(state).move(dropped.table().id(), state.commit);
    dropped.table().streams().forEach(stream -> streams.revive(name, stream));
  }

  /**
   * A snapshot from while a table was dropped lacks its archives, and must not keep their files.
   */
  void renewArchives(String name, long droppedIn, FileRules files) {
    TableView table = state.table(name);
    List<StoredRollup> renewed = new ArrayList<>();
    for (StoredRollup old : table.rollups().built()) {
      old.files().forEach(each -> files.refer(each.file()));
      files.hideUndoable(old, droppedIn);
      renewed.add(old.withOrigin(state.nextId++));
    }
    state.put(table.withRollups(table.rollups().withBuilt(renewed)));
  }

  /** Ends the archives that a commit made, for its undo. */
  void unarchive(String name, long commit) {
    ArchiveRules archives = new ArchiveRules(state);
    archives.undo(name, commit);
    TableView table = state.table(name);
    if (table.schema().archivedBefore() != null) {
      redefine(table, archives.refusingRepeats(table, table.schema()));
    }
  }

  /**
   * Replaces with nothing the unlocked buckets that lie wholly behind the horizon. Those of a day
   * that is to have an archive go together, as it is made. Says whether more may be due.
   */
  boolean applyRetention(TableView table) {
    ArchiveRules archives = new ArchiveRules(state);
    if (archives.blocksATask(state.table(table.name()))) {
      streams.replaceTasks(table.name());
    }
    archives.expire(table);
    Duration retention = table.schema().retention();
    if (retention == null) {
      return false;
    }
    long horizon =
        table.schema().segmentGranularity().floor(state.retentionMillis() - retention.toMillis());
    Timeline timeline = state.timeline();
    long unwantedEnd = Math.min(horizon, archives.firstWantedDay(table.schema()));
    List<Long> starts = new ArrayList<>();
    table.bucketIndex().between(Long.MIN_VALUE, unwantedEnd).stream()
        .filter(bucket -> !bucket.committed().isEmpty())
        .filter(bucket ->
            timeline.lockOver(table.name(), new Interval(bucket.start(), bucket.start() + 1))
                == null)
        .limit(BUCKETS_EXPIRED_A_TICK)
        .forEach(bucket -> starts.add(bucket.start()));
    starts.addAll(archives.archive(table.name(), horizon, BUCKETS_EXPIRED_A_TICK - starts.size()));
    if (!starts.isEmpty()) {
      BucketEditor buckets = new BucketEditor(state, table.name());
      starts.forEach(start -> buckets.replace(start, state.commit, state.commit, List.of()));
      buckets.save();
      history.record(table, Change.Kind.RETENTION, 0, state.commit, starts);
      if (state.rules.since(Rules.V5)) {
        // A bucket with a pending segment stays, but its rows are lost all the same.
        var last = new TableBook.Replaced(starts.getLast(), state.commit, state.commit);
        state.put(state.book(table.name()).withExpired(last));
      }
    }
    if (state.rules.since(Rules.V2)) {
      forgetReplaces(table.name(), horizon);
    }
    return starts.size() >= BUCKETS_EXPIRED_A_TICK;
  }

  /** Keeps one record for all the buckets that retention has emptied, however many. */
  private void forgetReplaces(String name, long horizon) {
    TableView table = state.table(name);
    state.book(name).replacedIndex().between(Long.MIN_VALUE, horizon).stream()
        .limit(BUCKETS_EXPIRED_A_TICK)
        .filter(replaced -> table.bucket(replaced.bucket()) == null)
        .forEach(replaced -> {
          TableBook book = state.book(name).withoutReplaced(replaced.bucket());
          state.put(state.rules.since(Rules.V3) ? book.withExpired(replaced) : book);
        });
  }

  Outcome setWidth(Command.SetWidth command) {
    TableView table = state.table(command.table());
    if (!table.width().equals(command.from())) {
      throw Refusal.conflict("The width of table " + table.name() + " has changed");
    }
    state.put(table.withWidth(command.to()));
    return state.done();
  }
}
