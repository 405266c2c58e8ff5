package io.varve.timeline.catalog;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import io.varve.timeline.FilePrints;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Remembers which files each table has taken. A job's files are noted by the commit that shows
 * their rows, so a failure or a restore cannot part the two.
 */
record TakenFileRules(State state) {
  /** Of all tables. They take 12 MB. */
  static final int MAX_FILES = 500_000;

  /** A job's record takes as much room as so many files, which also bounds the searches. */
  static final int FILES_A_JOB = 10;

  /** Takes every {@code CommitReplace}. {@code plain} commits the rows. */
  Outcome commit(Command.CommitReplace command, LockRules locks, Supplier<Outcome> plain) {
    TakenFiles.Claim claim = command.files();
    ReplaceLock lock = state.locks.find(command.lock());
    Job job = lock == null || lock.idle() ? null : state.jobs.find(lock.job());
    if (claim == null || job == null) {
      return plain.get();
    }
    long table = state.table(job.spec().table()).id();
    if (claim.exclusive() && isOvertaken(claim.files(), table, command.lock())) {
      locks.restart(command.lock(), "another job took some of its files first");
      return Objects.requireNonNull(state.endedLocks.find(command.lock())).outcome();
    }
    Outcome outcome = plain.get();
    if (outcome instanceof Outcome.Done) {
      Job done = Objects.requireNonNull(state.jobs.find(job.id()));
      state.jobs = state.jobs.with(done.skipping(claim.skipped()));
      if (job.spec().mode() != JobSpec.Mode.DRY_RUN) {
        remember(claim, job.id(), table);
      }
    }
    return outcome;
  }

  private boolean isOvertaken(FilePrints files, long table, long lock) {
    List<TakenFiles> since = state.takenFiles.between(lock, Long.MAX_VALUE);
    long[] keys = files.stream().flatMapToLong(FilePrints.Print::keys).toArray();
    return !find(since, new TakenFiles.Search(table, keys)).jobs().isEmpty();
  }

  static TakenFiles.Found find(List<TakenFiles> among, TakenFiles.Search search) {
    LongSet keys = new LongOpenHashSet(search.keys());
    return new TakenFiles.Found(
        among.stream()
            .filter(taken -> taken.table() == search.table())
            .map(taken -> taken.with(taken.files().matching(keys)))
            .filter(taken -> taken.files().size() > 0)
            .toList());
  }

  private void remember(TakenFiles.Claim claim, long job, long table) {
    for (long commit : claim.used()) {
      TakenFiles used = state.takenFiles.find(commit);
      if (used != null) {
        put(used.usedAgainIn(state.commit));
      }
    }
    if (claim.files().size() > 0) {
      put(new TakenFiles(state.commit, job, table, state.commit, claim.files()));
      makeRoom();
    }
  }

  /** The table with the most files gives way, so a busy one cannot make the others forget. */
  private void makeRoom() {
    Map<Long, Long> sizes =
        state.takenFiles.stream()
            .collect(
                groupingBy(TakenFiles::table, TreeMap::new, summingLong(TakenFileRules::size)));
    for (long table : List.copyOf(sizes.keySet())) {
      if (!state.histories.has(table) && state.tables.stream().noneMatch(it -> it.id() == table)) {
        of(table).forEach(taken -> forget(taken.commit()));
        sizes.remove(table);
      }
    }
    long excess = sizes.values().stream().mapToLong(Long::longValue).sum() - MAX_FILES;
    if (excess <= 0) {
      return;
    }
    Map<Long, List<TakenFiles>> byUse =
        state.takenFiles.stream()
            .sorted(Comparator.comparingLong(TakenFiles::usedIn).reversed())
            .collect(groupingBy(TakenFiles::table));
    while (excess > 0) {
      long largest = Collections.max(sizes.entrySet(), Map.Entry.comparingByValue()).getKey();
      TakenFiles idlest = Objects.requireNonNull(byUse.get(largest)).removeLast();
      forget(idlest.commit());
      sizes.merge(largest, -size(idlest), Long::sum);
      excess -= size(idlest);
    }
  }

  private static long size(TakenFiles taken) {
    return (long) FILES_A_JOB + taken.files().size();
  }

  /** Forgets the files of a commit, if it took any. */
  void forget(long commit) {
    state.takenFiles = state.takenFiles.without(commit);
  }

  /** For a dropped table that is back under another id. */
  void move(long from, long to) {
    of(from).forEach(taken -> put(taken.movedTo(to)));
  }

  private List<TakenFiles> of(long table) {
    return state.takenFiles.stream().filter(taken -> taken.table() == table).toList();
  }

  private void put(TakenFiles taken) {
    state.takenFiles = state.takenFiles.with(taken);
  }
}
