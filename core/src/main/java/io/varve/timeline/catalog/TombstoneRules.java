package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.schema.Column;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.timeline.Bucket;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.OlderRecords;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.Tombstones;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps what final erasures leave, so that writers and workers know the erased rows again. */
record TombstoneRules(State state, TaskRules tasks) {
  /** Sums, of all tables. Every node holds them, in 8 MB, and those that check rows a copy. */
  static final int MAX_TOMBSTONES = 1_000_000;

  /** Takes every {@code CommitReplace}. {@code plain} commits the rows. */
  Outcome commit(Command.CommitReplace command, Supplier<Outcome> plain) {
    ReplaceLock lock = state.locks.find(command.lock());
    boolean isTrial = lock != null && isDryRun(lock);
    List<Integer> restated = command.restated();
    Interval foreign = lock == null || isTrial ? Interval.NONE : foreignTimesOf(lock, restated);
    Outcome outcome = plain.get();
    if (lock != null && outcome instanceof Outcome.Done) {
      noteForeign(state.tables.find(lock.table()), foreign);
    }
    if (restated != null && lock != null && !isTrial && outcome instanceof Outcome.Done) {
      TableView table = state.table(lock.table());
      TableSchema schema = table.schema().restating(restated::contains);
      if (!schema.equals(table.schema())) {
        state.put(table.withSchema(schema));
      }
    }
    Tombstones.Left left = command.erased();
    if (left != null && lock != null && outcome instanceof Outcome.Done) {
      Job job = Objects.requireNonNull(state.jobs.find(lock.job()));
      Job.Erasure erasure = Objects.requireNonNull(job.erasure());
      TableSchema schema = state.table(lock.table()).schema();
      long omitted = left.omitted();
      // A column may have been dropped while the job ran.
      for (Tombstones each : left.tombstones()) {
        if (obstacle(each.form(), schema) == null) {
          Tombstones dated =
              each.form().scope().dropsOlder() ? each.with(recordsSoFar(lock.table())) : each;
          add(state.table(lock.table()), fitted(dated, schema));
        } else if (each.form().scope() == Tombstones.Scope.ROW) {
          omitted += each.rows();
        }
      }
      state.jobs = state.jobs.with(job.with(erasure.lacking(omitted)));
      tasks.giveNotice(lock.table());
      makeRoom();
    }
    return outcome;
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
  private OlderRecords recordsSoFar(String table) {
    Map<String, List<Long>> offsets = new TreeMap<>();
    for (TableBook.Offset offset : TakeBackRules.sealedBook(state, table).offsets()) {
      List<Long> ends =
          offsets.computeIfAbsent(offset.partition().topicId(), _ -> new ArrayList<>());
      ends.addAll(Collections.nCopies(offset.partition().number() - ends.size(), 0L));
      ends.add(Math.max(offset.taken(), offset.committed()));
    }
    return new OlderRecords(state.wallMillis, offsets);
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

  /** Marks the old columns that a new definition reads or computes otherwise. */
  static TableSchema notingOtherSources(TableSchema old, TableSchema schema) {
    Transform was = Objects.requireNonNullElse(old.transform(), Transform.NONE);
    Transform now = Objects.requireNonNullElse(schema.transform(), Transform.NONE);
    IntPredicate changed =
        id -> {
          String name = old.columns().get(id).name();
          InputField before = InputField.of(old, id);
          InputField after = InputField.of(schema, id);
          return !Objects.equals(before.path(), after.path())
              || !Objects.equals(before.field(), after.field())
              || !Objects.equals(was.sqlOf(name), now.sqlOf(name));
        };
    int width = old.columns().size();
    boolean operandsChanged =
        !now.unstored().containsAll(was.unstored()) || IntStream.range(0, width).anyMatch(changed);
    return schema.restating(id ->
        id < width
            && (changed.test(id)
                || (operandsChanged && now.sqlOf(old.columns().get(id).name()) != null)));
  }

  private void add(TableView table, Tombstones more) {
    List<Tombstones> all = new ArrayList<>(table.tombstones());
    Tombstones old = all.stream().filter(more::canJoin).findAny().orElse(null);
    all.remove(old);
    all.add(old == null ? more : old.followedBy(more));
    state.put(withTombstones(table, all));
  }

  /** After a swap each table gets what is sent again to the other, so both need all tombstones. */
  void share(TableView one, TableView other) {
    copy(one, other.name());
    copy(other, one.name());
    makeRoom();
  }

  private void copy(TableView from, String to) {
    for (Tombstones each : from.tombstones()) {
      TableView table = state.table(to);
      requireSameColumns(each.form(), from, table);
      Tombstones lacked = table.tombstones().stream().reduce(each, Tombstones::except);
      if (lacked.rows() > 0) {
        add(table, lacked);
        tasks.giveNotice(to);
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
            "The tombstones of table %s need its column %s in the same place in table %s. To go ahead, and let erased rows be stored if they are sent again, first DELETE the table's /tombstones"
                .formatted(from.name(), column.name(), to.name()));
      }
    }
  }

  /** Takes the columns that a definition drops out of a table's tombstones, or refuses it. */
  static TableView fitted(TableView table, TableSchema schema) {
    for (Tombstones each : table.tombstones()) {
      String obstacle = obstacle(each.form(), schema);
      if (obstacle != null) {
        throw Refusal.conflict(
            obstacle
                + ". To go ahead, and let erased rows be stored if they are sent again, first DELETE the table's /tombstones");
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

  /**
   * Spares and what only checks replaces give way first, and then the oldest rows, each in the
   * table that has the most. A dropped table's are counted once it is back.
   */
  private void makeRoom() {
    while (state.tables.stream().mapToLong(TombstoneRules::sums).sum() > MAX_TOMBSTONES) {
      TableView most =
          Collections.max(
              state.tables,
              Comparator.comparingLong(TombstoneRules::allSpares)
                  .thenComparingLong(TombstoneRules::sums));
      long excess = state.tables.stream().mapToLong(TombstoneRules::sums).sum() - MAX_TOMBSTONES;
      List<Tombstones> all = new ArrayList<>(most.tombstones());
      int at =
          IntStream.range(0, all.size())
              .boxed()
              .max(Comparator.comparingLong(each -> spares(all.get(each))))
              .orElseThrow();
      Tombstones some = all.get(at);
      all.set(
          at,
          some.form().spares() > 0
              ? some.withSpares(some.form().spares() - 1)
              : some.withoutOldest((int) Math.min(excess, some.rows())));
      state.put(withTombstones(most, all));
    }
  }

  private static long sums(TableView table) {
    return table.tombstones().stream()
        .mapToLong(
            each -> each.sums().length + (each.older() == null ? 0L : each.older().partitions()))
        .sum();
  }

  private static long allSpares(TableView table) {
    return table.tombstones().stream().mapToLong(TombstoneRules::spares).sum();
  }

  private static long spares(Tombstones tombstones) {
    return tombstones.form().scope() == Tombstones.Scope.REPLACES
        ? tombstones.rows()
        : (long) tombstones.rows() * tombstones.form().spares();
  }

  Outcome drop(String table) {
    state.put(state.table(table).withTombstones(List.of()));
    tasks.giveNotice(table);
    return state.done();
  }

  private static TableView withTombstones(TableView table, List<Tombstones> all) {
    return table.withTombstones(all.stream().filter(each -> each.rows() > 0).toList());
  }
}
