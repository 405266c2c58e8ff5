package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.schema.Column;
import io.varve.schema.TableSchema;
import io.varve.timeline.Bucket;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.OlderRecords;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Tombstones;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps what final erasures leave, so that writers and workers know the erased rows again. */
record TombstoneRules(State state, TaskRules tasks) {
  /** Sums, of all tables. Every node holds them, in 8 MB, and those that check rows a copy. */
  static final int MAX_TOMBSTONES = 1_000_000;

  private static final String TO_GO_AHEAD =
      "To go ahead, and let erased rows be stored if they are sent again, first DELETE the table's /tombstones";

  /** Takes every {@code CommitReplace}. {@code plain} commits the rows. */
  Outcome commit(Command.CommitReplace command, Supplier<Outcome> plain) {
    ReplaceLock lock = state.locks.find(command.lock());
    boolean isTrial = lock != null && isDryRun(lock);
    List<Integer> restated = command.restated();
    Interval foreign = lock == null || isTrial ? Interval.NONE : foreignTimesOf(lock, restated);
    if (lock != null && (command.erased() == null || !command.erased().acceptsLoss())) {
      requireNoRejectsLost(lock);
    }
    Outcome outcome = plain.get();
    if (lock == null || !(outcome instanceof Outcome.Done)) {
      return outcome;
    }
    noteForeign(state.tables.find(lock.table()), foreign);
    if (command.erased() != null) {
      keep(command.erased(), lock);
    }
    if (restated != null && !isTrial) {
      TableView table = state.table(lock.table());
      TableSchema schema = table.schema().restating(restated::contains);
      if (!schema.equals(table.schema())) {
        state.put(table.withSchema(schema));
      }
    }
    return outcome;
  }

  /** A column may have been dropped, or read otherwise, while the job ran. */
  private void keep(Tombstones.Left left, ReplaceLock lock) {
    Job job = Objects.requireNonNull(state.jobs.find(lock.job()));
    Job.Erasure erasure = Objects.requireNonNull(job.erasure());
    TableSchema schema = state.table(lock.table()).schema();
    boolean strict = state.rules.since(Rules.V7);
    BitSet reread = strict ? restatedSince(lock.schema(), schema) : new BitSet();
    long omitted = left.omitted();
    for (Tombstones each : left.tombstones()) {
      Tombstones.Scope scope = each.form().scope();
      if (strict && isNeedless(each, state.table(lock.table()))) {
        continue;
      }
      if (obstacle(each.form(), schema) == null) {
        boolean isDated = scope.dropsOlder() || (strict && scope == Tombstones.Scope.ROW);
        Tombstones dated =
            isDated
                ? each.with(recordsSoFar(lock.table(), scope, job.spec().awaitsStreams()))
                : each;
        following(fitted(dated, schema), reread, schema)
            .forEach(some -> add(state.table(lock.table()), some));
      } else if (scope == Tombstones.Scope.ROW) {
        omitted += each.rows();
      }
    }
    state.jobs = state.jobs.with(job.with(erasure.lacking(omitted)));
    if (!strict || !left.tombstones().isEmpty()) {
      tasks.giveNotice(lock.table());
    }
    if (left.acceptsLoss() || !strict) {
      new TombstoneRoom(state).make();
    } else {
      requireAllKnown(omitted);
    }
  }

  /** A column is marked as restated for the whole table, though only other times were corrected. */
  private boolean isNeedless(Tombstones some, TableView table) {
    return some.form().scope() == Tombstones.Scope.ANY_INPUT
        && IntStream.of(table.schema().liveIds())
            .filter(id -> table.schema().columns().get(id).history().restated())
            .anyMatch(id -> !some.form().columns().contains(id))
        && !table.schema().hasIdentity()
        && !table.foreignTimes().overlaps(some.buckets())
        && !state.book(table.name()).descent().mayHaveRestated(some.buckets(), state.commit);
  }

  private void requireNoRejectsLost(ReplaceLock lock) {
    Job job = state.jobs.find(lock.job());
    if (state.rules.since(Rules.V7) && job != null && job.spec().mode() == JobSpec.Mode.FINAL) {
      for (RejectBook book : state.rejectBooks) {
        if (book.table().equals(lock.table()) && !book.files().isEmpty()) {
          throw Refusal.conflict(Job.Erasure.wouldDestroyRejectsOf(book.stream()));
        }
      }
    }
  }

  private void requireAllKnown(long omitted) {
    String orAccept = ", or give \"acceptLoss\": true in the context";
    if (omitted > 0) {
      throw Refusal.conflict(
          "Nothing was changed: %d rows would get no tombstone, and could be stored again. Erase fewer at a time%s"
              .formatted(omitted, orAccept));
    }
    new TombstoneRoom(state)
        .require(
            "The oldest would go, and their rows could be stored again. DELETE some table's /tombstones"
                + orAccept);
  }

  private static BitSet restatedSince(TableSchema old, TableSchema schema) {
    BitSet ids = new BitSet();
    IntStream.of(old.liveIds())
        .filter(id -> !old.columns().get(id).history().restated())
        .filter(id -> !schema.isDropped(id) && schema.columns().get(id).history().restated())
        .forEach(ids::set);
    return ids;
  }

  /** Where a lock's output may have rows that are not the table's own. */
  private Interval foreignTimesOf(ReplaceLock lock, @Nullable List<Integer> restated) {
    Job job = state.jobs.find(lock.job());
    if (job == null) {
      return lock.interval();
    }
    return switch (job.spec().kind()) {
      case BACKFILL, COMMIT ->
          Objects.requireNonNullElse(state.locks.find(job.spec().replace()), lock).interval();
      case REPLACE -> restated != null && restated.contains(0) ? lock.interval() : Interval.NONE;
      case COMPACT, DELETE, UPDATE, UNDO, LOAD, EXPORT -> Interval.NONE;
    };
  }

  private void noteForeign(@Nullable TableView table, Interval times) {
    if (table == null || table.replaced() == null || table.buckets(times).isEmpty()) {
      return;
    }
    List<Bucket> filled = table.buckets(times);
    long start = filled.getFirst().start();
    long end = table.schema().segmentGranularity().bucketOf(filled.getLast().start()).end();
    Interval old = table.foreignTimes();
    state.put(
        table.withForeignTimes(
            old.equals(Interval.NONE)
                ? new Interval(start, end)
                : new Interval(Math.min(start, old.start()), Math.max(end, old.end()))));
  }

  /** Rules before version 6 noted neither what jobs did to rows, nor when columns were added. */
  void doubtEarlierRows() {
    for (TableView table : state.tables) {
      state.put(
          table.withForeignTimes(new Interval(Long.MIN_VALUE, TableRules.rowsEnd(state, table))));
    }
  }

  /** Rows that wait to be sealed come after the erasure. */
  private OlderRecords recordsSoFar(String table, Tombstones.Scope scope, boolean waited) {
    Map<String, List<Long>> offsets = new TreeMap<>();
    for (TableBook.Offset offset : TakeBackRules.sealedBook(state, table).offsets()) {
      List<Long> ends =
          offsets.computeIfAbsent(offset.partition().topicId(), _ -> new ArrayList<>());
      ends.addAll(Collections.nCopies(offset.partition().number() - ends.size(), 0L));
      ends.add(Math.max(offset.taken(), offset.committed()));
    }
    Map<String, Long> unread = new TreeMap<>();
    // Other scopes are about one row's event, which the table had read.
    if (state.rules.since(Rules.V7) && scope == Tombstones.Scope.OLDER_RECORDS) {
      offsets.keySet().stream()
          .filter(topicId -> !waited || !keepsUp(state.table(table), topicId))
          .forEach(topicId -> unread.put(topicId, state.wallMillis));
    }
    return new OlderRecords(state.wallMillis, offsets, unread);
  }

  private static boolean keepsUp(TableView table, String topicId) {
    return table.streams().stream()
        .filter(each -> each.state() == StreamView.State.RUNNING && topicId.equals(each.topicId()))
        .filter(each -> each.rejecting() != StreamView.Rejecting.FULL)
        .anyMatch(each ->
            table.tasksOf(each.name()).stream()
                .noneMatch(task -> task.lacksWriter() || task.lagging() || task.error() != null));
  }

  /** Records that take the offsets of those that Kafka has lost are new. */
  void beforeReset(String name, String topicId, int partition) {
    TableBook.Offset offset = state.book(name).offset(topicId, partition);
    Long lostFrom = offset == null || offset.past() == null ? null : offset.past().lostFrom();
    if (lostFrom != null) {
      TableView table = state.table(name);
      state.put(
          table.withTombstones(
              table.tombstones().stream()
                  .map(each ->
                      each.older() == null
                          ? each
                          : each.with(each.older().cutAt(topicId, partition, lostFrom)))
                  .toList()));
    }
  }

  private boolean isDryRun(ReplaceLock lock) {
    Job job = state.jobs.find(lock.job());
    return job != null && job.spec().mode() == JobSpec.Mode.DRY_RUN;
  }

  /**
   * Has a table's tombstones know their events under a new definition too, or refuses it. Gives the
   * definition, with the columns marked that it reads or computes otherwise.
   */
  static TableSchema notingOtherSources(State state, TableView table, TableSchema schema) {
    return state.rules.since(Rules.V7)
        ? noting(state, table.name(), RereadColumns.between(table.schema(), schema), schema)
        : schema.restating(RereadColumns.underVersion6(table.schema(), schema));
  }

  /** The same for renamed, dropped and widened columns. */
  static TableSchema notingAlteration(State state, TableView table, TableSchema schema) {
    state.put(fitted(table, schema));
    return state.rules.since(Rules.V7)
        ? noting(state, table.name(), RereadColumns.afterAlteration(table.schema(), schema), schema)
        : schema;
  }

  private static TableSchema noting(State state, String name, BitSet reread, TableSchema schema) {
    TableView table = state.table(name);
    if (!reread.isEmpty()) {
      state.put(state.book(name).with(state.book(name).descent().withRereadColumns()));
    }
    if (!reread.isEmpty() && !table.tombstones().isEmpty()) {
      List<Tombstones> all = new ArrayList<>();
      for (Tombstones each : table.tombstones()) {
        for (Tombstones some : following(each, reread, schema)) {
          join(all, all.stream().reduce(some, Tombstones::except));
        }
      }
      state.put(withTombstones(table, all));
      new TombstoneRoom(state).require(TO_GO_AHEAD);
    }
    return schema.restating(reread::get);
  }

  /** What is to stand for some tombstones, once some columns are read otherwise. */
  private static List<Tombstones> following(Tombstones some, BitSet reread, TableSchema schema) {
    Tombstones.Form form = some.form();
    List<Integer> columns = form.columns().stream().filter(reread::get).toList();
    boolean isWhole = form.scope() == Tombstones.Scope.ROW;
    if (columns.isEmpty() || !(isWhole || form.scope() == Tombstones.Scope.ANY_INPUT)) {
      return List.of(some);
    }
    if (columns.size() > form.spares() || !Collections.disjoint(columns, form.changed())) {
      throw Refusal.conflict(
          "The tombstones of a final erasure would not know its rows again if %s were read or computed otherwise. %s"
              .formatted(
                  columns.stream().map(id -> schema.columns().get(id).name()).toList(),
                  TO_GO_AHEAD));
    }
    return isWhole ? List.of(some, some.doubting(columns)) : List.of(some.doubting(columns));
  }

  private void add(TableView table, Tombstones more) {
    List<Tombstones> all = new ArrayList<>(table.tombstones());
    join(all, more);
    state.put(withTombstones(table, all));
  }

  private static void join(List<Tombstones> all, Tombstones more) {
    Tombstones old = all.stream().filter(more::canJoin).findAny().orElse(null);
    all.remove(old);
    all.add(old == null ? more : old.followedBy(more));
  }

  /** After a swap each table gets what is sent again to the other, so both need all tombstones. */
  void share(TableView one, TableView other) {
    copy(one, other.name());
    copy(other, one.name());
    new TombstoneRoom(state).require(TO_GO_AHEAD);
  }

  /** The same for a table that gets the name which another has left. */
  void passOn(TableView old, String heir) {
    copy(old, heir);
    new TombstoneRoom(state).require(TO_GO_AHEAD);
  }

  private void copy(TableView from, String to) {
    for (Tombstones each : from.tombstones()) {
      TableView table = state.table(to);
      requireSameColumns(each.form(), from, table);
      BitSet reread =
          state.rules.since(Rules.V7)
              ? RereadColumns.between(from.schema(), table.schema())
              : new BitSet();
      for (Tombstones some : following(each, reread, table.schema())) {
        Tombstones lacked = state.table(to).tombstones().stream().reduce(some, Tombstones::except);
        if (lacked.rows() > 0) {
          add(state.table(to), lacked);
          tasks.giveNotice(to);
        }
      }
    }
  }

  /** A digest has the ids of its columns in it. */
  private static void requireSameColumns(Tombstones.Form form, TableView from, TableView to) {
    for (int id : form.columns()) {
      Column column = from.schema().columns().get(id);
      if (to.schema().indexOf(column.name()) != id
          || !ViewRules.readAlike(column, to.schema().columns().get(id))) {
        throw Refusal.conflict(
            "The tombstones of table %s need its column %s in the same place in table %s. %s"
                .formatted(from.name(), column.name(), to.name(), TO_GO_AHEAD));
      }
    }
  }

  /** Takes the columns that a definition drops out of a table's tombstones, or refuses it. */
  private static TableView fitted(TableView table, TableSchema schema) {
    for (Tombstones each : table.tombstones()) {
      String obstacle = obstacle(each.form(), schema);
      if (obstacle != null) {
        throw Refusal.conflict(obstacle + ". " + TO_GO_AHEAD);
      }
    }
    return withTombstones(
        table, table.tombstones().stream().map(each -> fitted(each, schema)).toList());
  }

  private static Tombstones fitted(Tombstones tombstones, TableSchema schema) {
    if (isMoot(tombstones.form(), schema)) {
      return tombstones.withoutOldest(tombstones.rows());
    }
    Tombstones fitted = tombstones;
    for (int column : tombstones.form().columns()) {
      fitted = schema.isDropped(column) ? fitted.without(column) : fitted;
    }
    return fitted;
  }

  /** What an UPDATE has erased cannot come back once its columns are gone. */
  private static boolean isMoot(Tombstones.Form form, TableSchema schema) {
    return !form.changed().isEmpty() && form.changed().stream().allMatch(schema::isDropped);
  }

  private static @Nullable String obstacle(Tombstones.Form form, TableSchema schema) {
    if (isMoot(form, schema)) {
      return null;
    }
    for (int column : form.deciding()) {
      if (schema.isDropped(column)) {
        return "Column %s cannot be dropped, since a final erasure went by it, and its tombstones need it"
            .formatted(schema.columns().get(column).names().getLast().text());
      }
    }
    return form.columns().stream().filter(schema::isDropped).count() > form.spares()
        ? "That drops more columns than the tombstones of a final erasure allow, which is %d"
            .formatted(form.spares())
        : null;
  }

  Outcome drop(String table) {
    state.put(state.table(table).withTombstones(List.of()));
    tasks.giveNotice(table);
    return state.done();
  }

  static TableView withTombstones(TableView table, List<Tombstones> all) {
    return table.withTombstones(all.stream().filter(each -> each.rows() > 0).toList());
  }
}
