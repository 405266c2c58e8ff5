package io.varve.timeline.catalog;

import io.varve.timeline.Job;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.Tombstones;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** Keeps what final erasures leave, so that writers and workers know the erased rows again. */
record TombstoneRules(State state, TaskRules tasks) {
  /** Of all tables. Every node holds them, in 8 MB, and those that check rows a sorted copy. */
  static final int MAX_TOMBSTONES = 1_000_000;

  /** Takes every {@code CommitReplace}. {@code plain} commits the rows. */
  Outcome commit(Command.CommitReplace command, Supplier<Outcome> plain) {
    ReplaceLock lock = state.locks.find(command.lock());
    Outcome outcome = plain.get();
    Tombstones.Left left = command.erased();
    if (left != null && lock != null && outcome instanceof Outcome.Done) {
      Job job = Objects.requireNonNull(state.jobs.find(lock.job()));
      Job.Erasure erasure = Objects.requireNonNull(job.erasure());
      state.jobs = state.jobs.with(job.with(erasure.lacking(left.omitted())));
      add(state.table(lock.table()), left.tombstones());
      makeRoom();
    }
    return outcome;
  }

  private void add(TableView table, Tombstones more) {
    List<Tombstones> all = new ArrayList<>(table.tombstones());
    Tombstones joined =
        all.stream().filter(more::isLike).findAny().map(old -> old.followedBy(more)).orElse(more);
    all.removeIf(more::isLike);
    all.add(joined);
    put(table, all);
    tasks.giveNotice(table.name());
  }

  /** The table with the most gives way. A dropped one's are counted once it is back. */
  private void makeRoom() {
    long excess = state.tables.stream().mapToLong(TombstoneRules::count).sum() - MAX_TOMBSTONES;
    while (excess > 0) {
      TableView most =
          Collections.max(state.tables, Comparator.comparingLong(TombstoneRules::count));
      List<Tombstones> all = new ArrayList<>(most.tombstones());
      int gone = (int) Math.min(excess, all.getFirst().digests().length);
      all.set(0, all.getFirst().withoutOldest(gone));
      put(most, all);
      excess -= gone;
    }
  }

  private static long count(TableView table) {
    return table.tombstones().stream().mapToLong(each -> each.digests().length).sum();
  }

  Outcome drop(String table) {
    put(state.table(table), List.of());
    tasks.giveNotice(table);
    return state.done();
  }

  private void put(TableView table, List<Tombstones> all) {
    state.put(
        table.withTombstones(all.stream().filter(each -> each.digests().length > 0).toList()));
  }
}
