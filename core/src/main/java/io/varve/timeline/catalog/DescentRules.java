package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Notes what a table was filled from, and when it was corrected, for a swap to go by. */
record DescentRules(State state) {

  /** Takes every {@code CommitReplace}. {@code plain} commits the rows. */
  Outcome commit(long lockId, Supplier<Outcome> plain) {
    ReplaceLock lock = state.locks.find(lockId);
    if (lock == null || lock.idle() || !state.rules.since(Rules.V7)) {
      return plain.get();
    }
    Job job = state.jobs.find(lock.job());
    if (job != null && (!job.spec().changesRows() || job.spec().kind() == JobSpec.Kind.EXPORT)) {
      return plain.get();
    }
    List<Descent.Source> sources = job == null ? List.of() : sourcesOf(job.spec(), lock);
    Outcome outcome = plain.get();
    if (outcome instanceof Outcome.Done) {
      TableBook book = state.book(lock.table());
      Descent descent = book.descent();
      for (Descent.Source source : sources) {
        descent = descent.with(source);
      }
      if (book.replaced().stream().anyMatch(bucket -> bucket.commit() == state.commit)) {
        descent = descent.correctedIn(state.commit);
      }
      if (job == null || readsFields(job.spec().kind())) {
        descent = descent.withFed(true);
      } else if (readsElsewhere(job.spec())) {
        descent = descent.withRowsBySql();
      }
      if (!descent.equals(book.descent())) {
        state.put(book.with(descent.among(this::exists)));
      }
    }
    return outcome;
  }

  private static boolean readsFields(JobSpec.Kind kind) {
    return kind == JobSpec.Kind.LOAD
        || kind == JobSpec.Kind.BACKFILL
        || kind == JobSpec.Kind.COMMIT;
  }

  private static boolean readsElsewhere(JobSpec spec) {
    return spec.sources() == null
        || !spec.snapshotsRead().isEmpty()
        || spec.sources().stream().anyMatch(name -> !name.equals(spec.table()));
  }

  /** An INSERT goes by the names of columns, and not by their fields. */
  void sent(String table, Command.Batch batch) {
    TableBook book = state.book(table);
    Descent descent = book.descent();
    boolean bySql = Command.Once.isProducer(batch.producer());
    if (state.rules.since(Rules.V7)
        && (bySql ? descent.onlyInput() : !Boolean.TRUE.equals(descent.fed()))) {
      state.put(book.with(bySql ? descent.withRowsBySql() : descent.withFed(true)));
    }
  }

  /** A snapshot is read on purpose without what came since. */
  private List<Descent.Source> sourcesOf(JobSpec spec, ReplaceLock lock) {
    if (spec.kind() != JobSpec.Kind.REPLACE
        || spec.sources() == null
        || !spec.snapshotsRead().isEmpty()) {
      return List.of();
    }
    Timeline own = Objects.requireNonNull(state.pinned.find(lock.id()));
    return spec.sources().stream()
        .filter(name -> !name.equals(lock.table()))
        .map(state.tables::find)
        .filter(Objects::nonNull)
        .map(table ->
            withPiece(table, lock, own.table(table.name()) == null ? lock.firstGrant() : lock.id()))
        .toList();
  }

  /** A large table is copied by many jobs, each of which brings only its interval up to date. */
  private Descent.Source withPiece(TableView original, ReplaceLock lock, long readAt) {
    Descent copy = state.book(lock.table()).descent();
    Descent.Source before = copy.original(original.id());
    Interval piece = lock.interval();
    if (before == null) {
      return new Descent.Source(original.id(), readAt, state.commit, piece, null);
    }
    Interval outdated =
        copy.correctedIn() > before.copiedIn()
            ? null
            : Stream.concat(Stream.ofNullable(before.outdated()), correctedSince(before, original))
                .map(each -> without(each, piece))
                .filter(each -> each.start() < each.end())
                .reduce(DescentRules::spanOf)
                .orElse(null);
    return new Descent.Source(
        original.id(), readAt, state.commit, spanOf(before.filled(), piece), outdated);
  }

  private Stream<Interval> correctedSince(Descent.Source copied, TableView original) {
    TableBook book = state.book(original.name());
    return book.descent().correctedIn() <= copied.readAt()
        ? Stream.empty()
        : book.replaced().stream()
            .filter(each -> each.commit() > copied.readAt())
            .map(each -> original.schema().segmentGranularity().bucketOf(each.bucket()))
            .filter(copied.filled()::overlaps)
            .map(copied.filled()::intersect);
  }

  private static Interval spanOf(Interval one, Interval other) {
    return new Interval(Math.min(one.start(), other.start()), Math.max(one.end(), other.end()));
  }

  /** A piece from the middle leaves the span as it is. */
  private static Interval without(Interval span, Interval piece) {
    return piece.encloses(span)
        ? Interval.NONE
        : new Interval(
            piece.contains(span.start()) ? piece.end() : span.start(),
            piece.contains(span.end() - 1) ? piece.start() : span.end());
  }

  void undone(String table) {
    if (state.rules.since(Rules.V7)) {
      TableBook book = state.book(table);
      state.put(book.with(book.descent().correctedIn(state.commit)));
    }
  }

  /** Whether a table is there, or can come back. */
  boolean exists(long id) {
    return state.histories.has(id)
        || state.tables.stream().mapToLong(TableView::id).anyMatch(each -> each == id);
  }

  /** For a dropped table that is back under another id. */
  void move(long from, long to) {
    for (TableBook book : state.tableBooks) {
      if (book.knownDescent() != null) {
        state.put(moved(book, from, to));
      }
    }
    for (TableHistory history : state.histories) {
      TableHistory.Dropped dropped = history.dropped();
      if (dropped != null && dropped.book().knownDescent() != null) {
        state.histories = state.histories.with(history.withBook(moved(dropped.book(), from, to)));
      }
    }
  }

  private static TableBook moved(TableBook book, long from, long to) {
    return book.with(book.descent().renumbered(id -> id == from ? to : id));
  }
}
