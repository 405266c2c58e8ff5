package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Completeness;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.NamedSnapshot.Origins;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Named snapshots. Taking one copies nothing: its timeline is immutable, and its files stay. */
final class SnapshotRules {
  private static final int MAX_SNAPSHOTS = 256;
  private static final int MAX_OFFSETS = 1_000_000;

  private final State state;
  private final FileRules files;

  SnapshotRules(State state, FileRules files) {
    this.state = state;
    this.files = files;
  }

  /** A name never moves, so a repeat answers with the first commit. */
  Outcome put(Command.PutSnapshot command) {
    String name = command.name();
    List<String> tables = command.tables();
    Interval interval = command.interval();
    Definitions.requireName("snapshot", name);
    NamedSnapshot known = state.snapshots.find(name);
    if (known != null) {
      // Only commands of version 4 name tables.
      if (!Objects.equals(tables, known.tables())) {
        throw Refusal.conflict(
            "Snapshot %s exists already, and keeps %s"
                .formatted(name, Objects.requireNonNullElse(known.tables(), "all tables")));
      }
      if (!Objects.equals(interval, known.interval())
          || (command.complete() != null && !vouchesFor(known, command.complete()))) {
        throw Refusal.conflict(
            "Snapshot "
                + name
                + " exists already, with another interval, completeThrough or accept");
      }
      return new Outcome.Done(known.commit());
    }
    Refusal.limit(state.snapshots.size() + 1, MAX_SNAPSHOTS, "named snapshots");
    List<TableView> whole =
        (tables == null ? state.tables.stream() : tables.stream().map(state::table)).toList();
    Completeness complete =
        command.complete() == null
            ? null
            : new CompletenessRules(state).require(command.complete(), whole, interval);
    List<TableView> kept =
        whole.stream()
            .map(table -> table.erased() == null ? table : table.withTombstones(List.of()))
            .map(table ->
                interval == null || table.schema().keyed() ? table : partOf(table, interval))
            .toList();
    state.snapshots =
        state.snapshots.with(
            new NamedSnapshot(
                name,
                state.commit,
                state.wallMillis,
                tables,
                interval,
                complete,
                originsOf(whole)));
    Refusal.limit(offsetsKept(), MAX_OFFSETS, "offsets in named snapshots");
    state.named = state.named.with(Timeline.ofTables(state.commit, state.nextId, kept));
    files.pin();
    return state.done();
  }

  private static boolean vouchesFor(NamedSnapshot known, Completeness asked) {
    Completeness given = known.complete();
    return given != null
        && given.through() == asked.through()
        && asked.accept().containsAll(given.accept());
  }

  /**
   * A rollup that reaches further stands for rows that it does not keep, unless it is an archive.
   */
  private static TableView partOf(TableView table, Interval interval) {
    List<StoredRollup> inside =
        table.rollups().built().stream()
            .filter(each ->
                each.isArchive() ? interval.overlaps(each.span()) : interval.encloses(each.span()))
            .toList();
    return table
        .withBuckets(List.copyOf(table.buckets(interval)))
        .withRollups(Rollups.NONE.withBuilt(inside));
  }

  private @Nullable Map<String, Origins> originsOf(List<TableView> tables) {
    if (!state.rules.since(Rules.V6)) {
      return null;
    }
    Map<String, Origins> all = new TreeMap<>();
    for (TableView table : tables) {
      // No offset divides the rows of a unique table that has set some aside.
      Map<String, Map<Integer, Long>> offsets =
          AsideRules.whyNoPositions(state, table, Interval.ALL) == null
              ? StreamPositions.of(table, TakeBackRules.sealedBook(state, table.name()))
              : Map.of();
      long retained = LockRules.retainedFrom(state, table.name());
      if (!offsets.isEmpty() || retained != Long.MIN_VALUE) {
        all.put(table.name(), new Origins(offsets, retained == Long.MIN_VALUE ? null : retained));
      }
    }
    return all.isEmpty() ? null : all;
  }

  private long offsetsKept() {
    return state.snapshots.stream()
        .flatMap(snapshot -> snapshot.originsByTable().values().stream())
        .flatMap(origins -> origins.offsets().values().stream())
        .mapToLong(Map::size)
        .sum();
  }

  /** For a job as it is submitted, and as it commits. It must not put erased rows back. */
  static void requireReadable(State state, JobSpec spec) {
    for (String name : spec.snapshotsRead()) {
      if (!state.snapshots.has(name)) {
        throw Refusal.notFound("There is no snapshot named " + name);
      }
      for (Job job : state.jobs) {
        if (job.purging()
            && spec.kind() != JobSpec.Kind.EXPORT
            && job.spec().table().equals(spec.table())
            && holding(state, spec.table(), job.commit()).contains(name)) {
          throw Refusal.conflict(
              "Snapshot %s may hold rows that job %d has erased from %s, so it cannot be used to change that table"
                  .formatted(name, job.id(), spec.table()));
        }
      }
    }
  }

  Outcome drop(String name) {
    NamedSnapshot known = state.snapshots.find(name);
    if (known == null) {
      throw Refusal.notFound("There is no snapshot named " + name);
    }
    for (Job job : state.jobs) {
      if (!job.finished() && job.spec().snapshotsRead().contains(name)) {
        throw Refusal.conflict(
            "Job %d reads snapshot %s. Wait for it, or cancel it".formatted(job.id(), name));
      }
    }
    state.snapshots = state.snapshots.without(name);
    state.named = state.named.without(known.commit());
    files.unpin(known.commit());
    ErasureRules.snapshotDropped(state);
    return state.done();
  }

  /**
   * The names of those from before a commit that may keep rows of a table. Even one that shows none
   * keeps what a replace had staged by then.
   */
  static List<String> holding(State state, String table, long before) {
    return state.snapshots.stream()
        .filter(snapshot -> {
          Timeline timeline = state.named.find(snapshot.commit());
          return snapshot.commit() < before
              && timeline != null
              && RenameRules.namesOf(state, table)
                  .map(timeline::table)
                  .anyMatch(then ->
                      then != null && (state.rules.since(Rules.V3) || !then.buckets().isEmpty()));
        })
        .map(NamedSnapshot::name)
        .toList();
  }
}
