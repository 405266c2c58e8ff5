package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.schema.TableSchema;
import io.varve.timeline.Archives;
import io.varve.timeline.Job;
import io.varve.timeline.Reopening;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's closed period. The commit that hides or restores rows is what must have a permit, so it
 * does not matter when its job or its lock began. Appends, merges and the steps of retention never
 * come here.
 */
record ClosingRules(State state) {
  private static final int KEPT_REOPENINGS = 10_000;

  /** Leave for a job, a lock or one command, each of which is known by the commit that began it. */
  record Permit(long id, String askedBy) {}

  Outcome reopen(Command.Reopen command, Supplier<Outcome> change) {
    state.permits = state.permits.with(new Permit(state.commit, command.askedBy()));
    Outcome outcome = change.get();
    for (Permit permit : state.permits) {
      Job job = state.jobs.find(permit.id());
      if ((job == null || job.finished()) && !state.locks.has(permit.id())) {
        state.permits = state.permits.without(permit.id());
      }
    }
    return outcome;
  }

  Outcome close(String name, @Nullable Long before) {
    TableView table = state.table(name);
    TableSchema schema = table.schema();
    if (schema.keyed()) {
      throw Refusal.invalid(
          "A dimension table has no time to close: keep its rows in a named snapshot");
    }
    long end = Objects.requireNonNullElse(before, Long.MIN_VALUE);
    if (end > state.wallMillis) {
      throw Refusal.invalid("A table cannot be closed before a time that is yet to come");
    }
    if (end < endOf(table)) {
      record(table, Reopening.Kind.OPEN, 0, 0, new Interval(end, endOf(table)));
    }
    state.put(table.withSchema(schema.limitedTo(schema.maxFuture(), before)));
    return state.done();
  }

  /** Spares the work of a job or a lock that this commit begins, and that could not commit. */
  void admit(TableView table, Interval interval) {
    if (interval.start() < Math.min(interval.end(), endOf(table))
        && !state.permits.has(state.commit)) {
      throw closed(table);
    }
  }

  /** The same for an erasure, which no bound on its times can keep away from a closed period. */
  void admitErasure(TableView table) {
    if (state.rules.since(Rules.V7)
        && table.schema().closedBefore() != null
        && !state.permits.has(state.commit)) {
      throw Refusal.conflict(
          "Nothing was changed: table %s is closed before %s, and an erasure may rewrite its files and ends its undo at all times. Repeat the request with \"reopen\": true"
              .formatted(table.name(), Instant.ofEpochMilli(endOf(table))));
    }
  }

  /** For a commit that has changed the rows of some buckets, which are sorted. */
  void changed(TableView table, Reopening.Kind kind, long job, long lock, List<Long> starts) {
    List<Long> closed = starts.stream().takeWhile(start -> start < endOf(table)).toList();
    if (!closed.isEmpty()) {
      long end = table.schema().segmentGranularity().bucketOf(closed.getLast()).end();
      record(table, kind, job, lock, new Interval(closed.getFirst(), Math.min(end, endOf(table))));
    }
  }

  /** For a commit that gives a table another definition. */
  void redefined(TableView table, TableSchema next) {
    if (next.droppedIds().length > table.schema().droppedIds().length) {
      loses(table, Reopening.Kind.COLUMNS, Interval.ALL, "the column's values");
    } else if (keepsLess(table.schema(), next)) {
      loses(table, Reopening.Kind.RETENTION, Interval.ALL, "rows or rollups sooner");
    }
  }

  /** For a commit that takes something from some times, other than by a correction. */
  void loses(TableView table, Reopening.Kind kind, Interval times, String what) {
    if (times.start() >= endOf(table)) {
      return;
    }
    if (!state.permits.has(state.commit)) {
      throw Refusal.conflict(
          "Nothing was changed: table %s is closed before %s, and that period would lose %s. Repeat the request with %s"
              .formatted(
                  table.name(),
                  Instant.ofEpochMilli(endOf(table)),
                  what,
                  kind == Reopening.Kind.COLUMNS ? "\"reopen\": true" : "reopen=true in its URL"));
    }
    record(table, kind, 0, 0, new Interval(times.start(), Math.min(times.end(), endOf(table))));
  }

  private static boolean keepsLess(TableSchema old, TableSchema next) {
    Duration before = old.retention();
    Duration after = next.retention();
    Archives archives = new Archives(old);
    return (after != null && (before == null || after.compareTo(before) < 0))
        || archives.shapes().stream()
            .anyMatch(shape ->
                new Archives(next).retentionOf(shape).compareTo(archives.retentionOf(shape)) < 0);
  }

  /** Its successor would be open, so to give up its name would be a way round. */
  void requireOpen(TableView table) {
    if (table.schema().closedBefore() != null) {
      throw Refusal.conflict(
          "Table %s has a closed period. To drop, rename or swap it, first POST {\"before\": null, \"reopen\": true} to its /close"
              .formatted(table.name()));
    }
  }

  /** Those of the table that has a name, and of dropped ones that had it. The newest is first. */
  List<Reopening> of(String name) {
    TableView table = state.tables.find(name);
    List<Long> living = state.tables.stream().map(TableView::id).toList();
    return state.reopenings.reversed().stream()
        .filter(each ->
            (table != null && each.tableId() == table.id())
                || (each.table().equals(name) && !living.contains(each.tableId())))
        .toList();
  }

  private void record(
      TableView table, Reopening.Kind kind, long job, long lock, Interval interval) {
    Permit permit =
        Stream.of(job, lock, state.commit)
            .map(state.permits::find)
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow(() -> closed(table));
    if (state.reopenings.size() >= KEPT_REOPENINGS) {
      state.reopenings = state.reopenings.without(state.reopenings.getFirst().commit());
    }
    state.reopenings =
        state.reopenings.with(
            new Reopening(
                state.commit,
                table.id(),
                table.name(),
                kind,
                job,
                interval,
                state.wallMillis,
                permit.askedBy()));
  }

  private static long endOf(TableView table) {
    return Objects.requireNonNullElse(table.schema().closedBefore(), Long.MIN_VALUE);
  }

  private static Refusal closed(TableView table) {
    return Refusal.conflict(
        "Nothing was changed: table %s is closed before %s. Keep to later times, or repeat the request with \"reopen\": true"
            .formatted(table.name(), Instant.ofEpochMilli(endOf(table))));
  }
}
