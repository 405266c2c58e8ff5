package io.varve.timeline.catalog;

import io.varve.timeline.Bucket;
import io.varve.timeline.Change;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Reopening;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.catalog.TableHistory.Revision;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Takes a revision back in one step, and moves no data: in each of its buckets, the entries through
 * its cut give way to those that it kept.
 */
final class UndoRules {
  private static final String VERB = "UNDO ";

  private final State state;
  private final HistoryRules history;
  private final TableRules tables;
  private final LockRules locks;
  private final JobRules jobs;
  private final FileRules files;

  UndoRules(
      State state,
      HistoryRules history,
      TableRules tables,
      LockRules locks,
      JobRules jobs,
      FileRules files) {
    this.state = state;
    this.history = history;
    this.tables = tables;
    this.locks = locks;
    this.jobs = jobs;
    this.files = files;
  }

  Outcome undo(Command.Undo command) {
    String statement = VERB + command.commit();
    for (Job job : state.jobs) {
      if (job.spec().kind() == JobSpec.Kind.UNDO
          && job.state() != Job.State.FAILED
          && job.spec().table().equals(command.table())
          && statement.equals(job.spec().statement())) {
        return new Outcome.Done(job.id());
      }
    }
    TableHistory past = historyWith(command.table(), command.commit());
    Revision revision = Objects.requireNonNull(past.revisionIndex().find(command.commit()));
    requireLatest(past, revision);
    past = past.without(revision);
    TableHistory.Dropped dropped = past.dropped();
    if (dropped != null && !command.mayCreateTable()) {
      throw new Refusal(Outcome.Reason.FORBIDDEN, "Undoing a drop needs ADMIN access");
    }
    if (dropped == null) {
      new ClosingRules(state).admit(state.table(past.name()), revision.change().interval());
    }
    var obstacles = new UndoObstacles(state);
    obstacles
        .of(past, revision)
        .ifPresent(why -> {
          throw Refusal.conflict(why);
        });
    var spec =
        new JobSpec(
            past.name(),
            revision.change().interval(),
            command.acceptsLoss() ? JobSpec.ACCEPT_LOSS : null,
            null,
            JobSpec.Kind.UNDO,
            JobSpec.Mode.COMMIT,
            null,
            statement,
            command.askedBy(),
            null);
    if (dropped == null && state.table(past.name()).schema().hasIdentity()) {
      jobs.queue(spec);
      return state.done();
    }
    long revived = dropped != null && state.rules.since(Rules.V5) ? past.table() : 0;
    if (dropped == null) {
      // These change no row, and start again afterwards.
      obstacles
          .locksOn(past.name(), revision)
          .forEach(lock -> locks.abort(lock.id(), "an undo changed its input", true));
    } else {
      tables.revive(dropped);
      state.histories = state.histories.without(past.table());
      if (state.rules.since(Rules.V7)) {
        tables.renewArchives(past.name(), revision.commit(), files);
      }
      past = past.revivedAs(state.commit);
    }
    jobs.recordDone(spec, revived, takeBack(state.commit, past, revision, revision.before()));
    new SpareRules(state, files).dropAllUnneeded(past.name());
    return state.done();
  }

  private Job.Figures takeBack(
      long job, TableHistory rest, Revision revision, List<Bucket> wanted) {
    new ClosingRules(state)
        .changed(
            state.table(rest.name()),
            Reopening.Kind.UNDO,
            job,
            0,
            wanted.stream().map(Bucket::start).toList());
    tables.unarchive(rest.name(), revision.commit());
    history.put(regain(rest, revision));
    Job.Figures figures = restore(rest, revision, wanted);
    history.release(revision);
    if (revision.change().kind() == Change.Kind.REPLACE) {
      new DescentRules(state).undone(rest.name(), revision.commit());
    }
    new TakenFileRules(state).forget(revision.commit(), rest.table());
    return figures;
  }

  /** What a unique table's undo takes back. It is a job, so much may have happened since. */
  Revision revisionOf(Job job) {
    long commit =
        Long.parseLong(Objects.requireNonNull(job.spec().statement()).substring(VERB.length()));
    TableHistory past = historyWith(job.spec().table(), commit);
    Revision revision = Objects.requireNonNull(past.revisionIndex().find(commit));
    requireLatest(past, revision);
    new UndoObstacles(state)
        .ofRows(state.table(past.name()), revision)
        .ifPresent(why -> {
          throw Refusal.conflict(why);
        });
    return revision;
  }

  /** Commits such a job. Its output is the revision, less any lost files that it has given up. */
  Outcome finish(Job job, ReplaceLock lock) {
    Revision revision = revisionOf(job);
    TableHistory rest = historyWith(lock.table(), revision.commit()).without(revision);
    locks.discardOutput(lock);
    locks.release(lock, state.done());
    List<Bucket> readable =
        revision.before().stream()
            .map(bucket -> bucket.withEntries(lock.output(bucket.start()), List.of()))
            .toList();
    jobs.succeed(job, takeBack(job.id(), rest, revision, readable));
    SpareRules spares = new SpareRules(state, files);
    revision.before().forEach(bucket -> spares.dropUnneeded(lock.table(), bucket.start()));
    return state.done();
  }

  /** Notes that a retention step's rows are back, in the next such step if there is one. */
  private TableHistory regain(TableHistory rest, Revision undone) {
    Long lostEnd = undone.lostEnd();
    if (lostEnd == null) {
      return rest;
    }
    long end = lostEnd;
    for (Revision step : rest.revisions()) {
      if (step.change().kind() == Change.Kind.RETENTION) {
        if (step.commit() > undone.commit()) {
          return rest.without(step).with(step.withLostEnd(end));
        }
        // The book may have learnt of that step's buckets only after the undone one.
        end = Math.max(end, step.change().interval().end());
      }
    }
    state.put(state.book(rest.name()).withLostEnd(end));
    return rest;
  }

  private TableHistory historyWith(String table, long commit) {
    for (TableHistory past : state.histories) {
      Revision revision = past.name().equals(table) ? past.revisionIndex().find(commit) : null;
      if (revision != null && !history.isDue(past, revision)) {
        return past;
      }
    }
    throw Refusal.conflict(
        "Commit "
            + commit
            + " of table "
            + table
            + " cannot be undone: its undoFor has passed,"
            + (state.rules.since(Rules.V5) ? " it changed no rows," : "")
            + " or it was no replace, retention step or"
            + " drop. The table's history lists those that can");
  }

  private static void requireLatest(TableHistory past, Revision revision) {
    for (Revision later :
        past.revisionIndex().between(revision.commit() + 1, Long.MAX_VALUE).reversed()) {
      if (later.change().kind() == Change.Kind.DROP || later.overlaps(revision)) {
        throw Refusal.conflict(
            "Commit " + later.commit() + " has changed those hours since: undo it first");
      }
    }
  }

  private Job.Figures restore(TableHistory rest, Revision revision, List<Bucket> wanted) {
    Set<Long> undoable = rest.revisions().stream().map(Revision::cut).collect(Collectors.toSet());
    List<Entry> hidden = new ArrayList<>();
    List<Entry> restored = new ArrayList<>();
    BucketEditor buckets = new BucketEditor(state, rest.name());
    for (Bucket before : wanted) {
      long start = before.start();
      Bucket now = buckets.open(start).through(revision.cut());
      List<Entry> gone = lacking(before, now);
      List<Entry> back = lacking(now, before).stream().map(this::again).toList();
      buckets.edit(start, state.commit, gone, back);
      long cut = undoable.contains(before.undoCut()) ? before.undoCut() : 0;
      buckets.put(buckets.open(start).withUndoCut(cut));
      hidden.addAll(gone);
      restored.addAll(back);
    }
    buckets.save();
    files.hide(hidden);
    return Totals.compare(
        state.table(rest.name()).schema(),
        Totals.NONE.plusShown(hidden, state.rules),
        Totals.NONE.plusShown(restored, state.rules));
  }

  /** The entries of one bucket that another lacks. */
  private static List<Entry> lacking(Bucket other, Bucket one) {
    return one.committed().stream()
        .filter(each -> other.findCommitted(each.key()) == null)
        .toList();
  }

  /** An origin never returns, but its file may. */
  private Entry again(Entry old) {
    files.refer(old.stored().file());
    return old.succeededBy(state.nextId++, state.commit, old.stored());
  }
}
