package io.varve.timeline.catalog;

import io.varve.base.Digests;
import io.varve.base.Interval;
import io.varve.schema.Granularity;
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
import org.jspecify.annotations.Nullable;

/** Notes what a table was filled from, and when it was corrected, for a swap to go by. */
record DescentRules(State state) {

  /** Takes every {@code CommitReplace}. {@code plain} commits the rows. */
  Outcome commit(Command.CommitReplace command, Supplier<Outcome> plain) {
    ReplaceLock lock = state.locks.find(command.lock());
    if (lock == null || lock.idle() || !state.rules.since(Rules.V7)) {
      return plain.get();
    }
    Job job = state.jobs.find(lock.job());
    if (job != null && (!job.spec().changesRows() || job.spec().kind() == JobSpec.Kind.EXPORT)) {
      return plain.get();
    }
    List<Descent.Source> sources = job == null ? List.of() : sourcesOf(job.spec(), lock);
    long what =
        job == null || readsFields(job.spec().kind()) ? ofFiles(lock, job) : command.statement();
    Outcome outcome = plain.get();
    if (outcome instanceof Outcome.Done) {
      TableBook book = state.book(lock.table());
      Descent descent = book.descent();
      for (Descent.Source source : sources) {
        descent = descent.with(source);
      }
      if (job == null || job.spec().kind() != JobSpec.Kind.LOAD) {
        boolean erases = job != null && job.spec().mode() == JobSpec.Mode.FINAL;
        descent =
            descent.correctedBy(new Correction(state.commit, what, erases, justChanged(book)));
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

  /** Backfills and replaces from outside count as the same if their intervals are. */
  private long ofFiles(ReplaceLock lock, @Nullable Job job) {
    ReplaceLock filled = job == null ? null : state.locks.find(job.spec().replace());
    return Digests.of(Objects.requireNonNullElse(filled, lock).interval().toString());
  }

  private Interval justChanged(TableBook book) {
    Granularity buckets = state.table(book.name()).schema().segmentGranularity();
    return book.replaced().stream()
        .filter(each -> each.commit() == state.commit)
        .map(each -> buckets.bucketOf(each.bucket()))
        .reduce(Interval.NONE, CopiedPiece::spanOf);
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
  static boolean copies(JobSpec spec) {
    return spec.kind() == JobSpec.Kind.REPLACE
        && spec.sources() != null
        && spec.snapshotsRead().isEmpty();
  }

  private List<Descent.Source> sourcesOf(JobSpec spec, ReplaceLock lock) {
    if (!copies(spec)) {
      return List.of();
    }
    Timeline own = Objects.requireNonNull(state.pinned.find(lock.id()));
    return Objects.requireNonNull(spec.sources()).stream()
        .filter(name -> !name.equals(lock.table()))
        .map(state.tables::find)
        .filter(Objects::nonNull)
        .map(table ->
            withPiece(table, lock, own.table(table.name()) == null ? lock.firstGrant() : lock.id()))
        .toList();
  }

  /** A large table is copied by many jobs, each of which brings only its interval up to date. */
  private Descent.Source withPiece(TableView original, ReplaceLock lock, long readAt) {
    Descent.Source before = state.book(lock.table()).descent().original(original.id());
    var piece = new CopiedPiece(lock.interval(), readAt, readAt);
    return new Descent.Source(
        original.id(), readAt, piece.over(before == null ? List.of() : before.pieces()));
  }

  /** Call it once the buckets from before a commit are back. */
  void undone(String table, long commit) {
    if (state.rules.since(Rules.V7)) {
      TableBook book = state.book(table);
      List<Correction> earlier =
          book.descent().corrections().stream()
              .map(each -> each.commit() == commit ? each.undone() : each)
              .toList();
      var undo = new Correction(state.commit, Correction.UNKNOWN, false, justChanged(book));
      state.put(book.with(book.descent().withCorrections(undo.after(earlier))));
    }
  }

  /** Rules before version 7 noted only that buckets were replaced, by whatever kind of job. */
  void doubtEarlierJobs() {
    for (TableBook book : state.tableBooks) {
      if (!book.replaced().isEmpty()) {
        var any = new Correction(0, Correction.UNKNOWN, false, Interval.ALL);
        state.put(book.with(book.descent().correctedBy(any)));
      }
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
