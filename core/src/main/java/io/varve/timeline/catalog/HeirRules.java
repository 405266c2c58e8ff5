package io.varve.timeline.catalog;

import io.varve.schema.TableSchema;
import io.varve.timeline.FilePrints;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Outcome;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A rebuild without a swap: a table gets the name that another has left, before or after it is
 * filled from that one. It then gets what is sent to that name, and must treat it as the other did.
 */
record HeirRules(State state, TaskRules tasks, LockRules locks) {

  /** Before a table gets a name. One that is no copy may be unrelated, and is never refused. */
  void renaming(String table, String to) {
    TableFacts old = state.rules.since(Rules.V7) ? TableFacts.ofFormer(state, to) : null;
    TableFacts heir = TableFacts.of(state, table);
    if (old == null || old.view().id() == heir.view().id()) {
      return;
    }
    CopyGaps gaps = CopyGaps.between(old, heir).orElse(null);
    if (gaps == null) {
      var _ =
          state.attempt(() -> {
            new TombstoneRules(state, tasks).passOn(old.view(), table);
            return state.done();
          });
    } else {
      new Succession(old, heir).requireCorrections(state, gaps, true);
      learnFields(state, old, table);
      inherit(old, table);
    }
  }

  /** Call it for each job that is queued. Producers may come before its commit. */
  static void queued(State state, JobSpec spec) {
    TableView old = originalOf(state, spec);
    if (old != null) {
      learnFields(state, TableFacts.of(state, old.name()), spec.table());
    }
  }

  /** Takes every {@code CommitReplace}. {@code plain} commits the rows. */
  Outcome commit(long lockId, Supplier<Outcome> plain) {
    ReplaceLock lock = state.locks.find(lockId);
    Job job = lock == null || lock.idle() ? null : state.jobs.find(lock.job());
    TableView old = job == null ? null : originalOf(state, job.spec());
    Outcome outcome = plain.get();
    if (job != null && old != null && outcome instanceof Outcome.Done) {
      String table = job.spec().table();
      inherit(TableFacts.of(state, old.name()), table);
      for (Job load : state.jobs) {
        if (load.spec().kind() == JobSpec.Kind.LOAD
            && load.spec().table().equals(table)
            && state.locks.has(load.lock())) {
          locks.restart(load.lock(), "its table got the files of " + old.name());
        }
      }
    }
    return outcome;
  }

  /** Refuses to append files whose rows a job is about to copy from the table's predecessor. */
  static void requireNotBeingCopied(State state, String table, FilePrints files) {
    for (Job job : state.jobs) {
      TableView old =
          !job.finished() && job.spec().table().equals(table)
              ? originalOf(state, job.spec())
              : null;
      if (old != null) {
        LongSet keys = files.keys();
        if (state.takenFiles.stream()
            .anyMatch(each -> TakenFileRules.holds(each, old.id(), keys))) {
          throw Refusal.conflict(
              "Job %d is filling the table from %s, which has taken some of these files. Repeat this once that has ended"
                  .formatted(job.id(), old.name()));
        }
      }
    }
  }

  /** The table whose former name a job's table has, if that job is the first to copy it. */
  private static @Nullable TableView originalOf(State state, JobSpec spec) {
    if (!state.rules.since(Rules.V7) || !DescentRules.copies(spec) || !spec.changesRows()) {
      return null;
    }
    TableView old = state.timeline().tableWithId(new FilterRules(state).lastNamed(spec.table()));
    return old != null
            && !old.name().equals(spec.table())
            && spec.mayRead(old.name())
            && state.book(spec.table()).descent().source(old.id()) == null
        ? old
        : null;
  }

  private static void learnFields(State state, TableFacts old, String table) {
    TableFacts heir = TableFacts.of(state, table);
    TableSchema schema =
        TombstoneRules.notingOtherSources(
            state, heir.view(), new Succession(old, heir).schemaOfACopy());
    state.put(state.table(table).withSchema(schema));
  }

  private void inherit(TableFacts old, String table) {
    new TombstoneRules(state, tasks).passOn(old.view(), table);
    TableFacts heir = TableFacts.of(state, table);
    new TakenFileRules(state).share(old, heir, heir.lastFrom(old, state));
    state.put(heir.book().with(heir.descentAfter(old, state)));
  }
}
