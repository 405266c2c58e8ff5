package io.varve.timeline.catalog;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import io.varve.timeline.FilePrints;
import io.varve.timeline.FilePrints.Print;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which files each table has taken, whichever way their rows came. The files of a job or
 * a replace are noted by the commit that shows their rows, so a failure or a restore cannot part
 * the two. {@link UploadRules} has those that clients read.
 */
record TakenFileRules(State state) {
  /** Of all tables. They take 12 MB, and twice that if they have two prints. */
  static final int MAX_FILES = 500_000;

  /** A job's record takes as much room as so many files, which also bounds the searches. */
  static final int FILES_A_JOB = 10;

  /** Takes every {@code CommitReplace}. {@code plain} commits the rows. */
  Outcome commit(Command.CommitReplace command, LockRules locks, Supplier<Outcome> plain) {
    ReplaceLock lock = state.locks.find(command.lock());
    if (lock == null || lock.idle()) {
      return plain.get();
    }
    Job job = state.jobs.find(lock.job());
    TakenFiles.Claim claim = command.files();
    if (job == null || job.spec().kind() == JobSpec.Kind.COMMIT) {
      return commitUploaded(job == null ? lock.id() : job.spec().replace(), plain);
    }
    if (claim == null) {
      return plain.get();
    }
    long table = state.table(job.spec().table()).id();
    if (claim.exclusive() && isOvertaken(claim, table, command.lock())) {
      locks.restart(command.lock(), "another job took some of its files first");
      return Objects.requireNonNull(state.endedLocks.find(command.lock())).outcome();
    }
    if (job.spec().kind() == JobSpec.Kind.LOAD && claim.exclusive()) {
      HeirRules.requireNotBeingCopied(state, job.spec().table(), claim.files());
    }
    boolean replaces = state.rules.since(Rules.V7) && job.spec().kind() == JobSpec.Kind.BACKFILL;
    if (replaces) {
      requireNoneCarried(new LakeRules(state).target(lock), claim.files());
    }
    Outcome outcome = plain.get();
    if (outcome instanceof Outcome.Done) {
      Job done = Objects.requireNonNull(state.jobs.find(job.id()));
      state.jobs = state.jobs.with(done.skipping(claim.skipped()));
      if (job.spec().mode() != JobSpec.Mode.DRY_RUN) {
        remember(noteSkipped(claim), job.id(), table, null, replaces);
      }
    }
    return outcome;
  }

  private Outcome commitUploaded(long lockId, Supplier<Outcome> plain) {
    ReplaceLock lock = state.locks.find(lockId);
    List<TakenFiles> parts = since(lockId).filter(each -> each.lock() == lockId).toList();
    if (lock == null || parts.isEmpty()) {
      return plain.get();
    }
    var files =
        FilePrints.of(parts.stream().flatMap(each -> each.files().stream()).distinct().toList());
    requireNoneCarried(lock, files);
    Outcome outcome = plain.get();
    if (outcome instanceof Outcome.Done) {
      parts.forEach(each -> forget(each.commit()));
      remember(files, 0, state.table(lock.table()).id(), null, true);
    }
    return outcome;
  }

  /** Whether an append would choose its files otherwise by now. */
  private boolean isOvertaken(TakenFiles.Claim claim, long table, long lock) {
    LongSet keys = claim.files().keys();
    return since(lock).anyMatch(taken -> holds(taken, table, keys))
        || (state.rules.since(Rules.V7)
            && claim.used().stream()
                .map(state.takenFiles::find)
                .anyMatch(used -> used == null || !used.belongsTo(table)));
  }

  /** A replace keeps the rows that came after its cut, which a unique table then compares. */
  private void requireNoneCarried(ReplaceLock lock, FilePrints files) {
    TableView table = state.table(lock.table());
    if (table.schema().hasIdentity()
        || table.buckets(lock.interval()).stream()
            .allMatch(bucket -> bucket.committedAfter(lock.cut()).isEmpty())) {
      return;
    }
    LongSet contents = files.contents();
    for (TakenFiles taken : state.takenFiles) {
      if (!taken.replaced()
          && holds(taken, table.id(), contents)
          && new UploadRules(state).lastRowsOf(taken, table) > lock.cut()) {
        throw Refusal.conflict(
            "Nothing was replaced: %s appended one of these files after the backfill began, so its rows would count twice. Start a new backfill, which replaces them too"
                .formatted(taken.taker()));
      }
    }
  }

  private Stream<TakenFiles> since(long commit) {
    return state.takenFiles.between(commit, Long.MAX_VALUE).stream();
  }

  static boolean holds(TakenFiles taken, long table, LongSet keys) {
    return taken.belongsTo(table) && taken.lock() == 0 && taken.files().hasAnyOf(keys);
  }

  static TakenFiles.Found find(List<TakenFiles> among, TakenFiles.Search search) {
    LongSet keys = new LongOpenHashSet(search.keys());
    return new TakenFiles.Found(
        among.stream()
            .filter(taken -> holds(taken, search.table(), keys))
            .map(taken -> taken.with(taken.files().matching(keys)))
            .toList());
  }

  /** Gives the other files. A copy goes with its original, so that an undo forgets both. */
  private FilePrints noteSkipped(TakenFiles.Claim claim) {
    Map<Long, List<Print>> rest = claim.files().stream().collect(groupingBy(Print::contents));
    for (long commit : claim.used()) {
      TakenFiles used = state.takenFiles.find(commit);
      if (used != null) {
        List<Print> all = new ArrayList<>();
        for (Print print : used.files().stream().toList()) {
          all.add(print);
          if (state.rules.since(Rules.V7) && rest.containsKey(print.contents())) {
            all.addAll(rest.remove(print.contents()));
          }
        }
        put(used.with(FilePrints.of(all)).usedAgainIn(state.commit));
      }
    }
    return FilePrints.of(
        claim.files().stream().filter(print -> rest.containsKey(print.contents())).toList());
  }

  void remember(
      FilePrints files,
      long job,
      long table,
      TakenFiles.@Nullable Upload upload,
      boolean replaced) {
    if (files.size() > 0) {
      put(new TakenFiles(state.commit, job, table, state.commit, files, null, upload, replaced));
    }
    if (files.size() > 0 || state.rules.since(Rules.V7)) {
      makeRoom();
    }
  }

  private void forgetUnowned() {
    LongSet living = LongOpenHashSet.toSet(state.tables.stream().mapToLong(TableView::id));
    for (TakenFiles taken : state.takenFiles) {
      if (taken.lock() != 0 && !state.locks.has(taken.lock())) {
        forget(taken.commit());
      } else if (taken.heirs() != null || !living.contains(taken.table())) {
        leaveTo(
            taken,
            taken.tables().filter(id -> living.contains((long) id) || state.histories.has(id)));
      }
    }
  }

  /** The table with the most files gives way, so a busy one cannot make the others forget. */
  private void makeRoom() {
    forgetUnowned();
    Map<Long, Long> sizes =
        state.takenFiles.stream()
            .collect(
                groupingBy(TakenFiles::table, TreeMap::new, summingLong(TakenFileRules::size)));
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
    return FILES_A_JOB + taken.files().files();
  }

  void forget(long commit) {
    state.takenFiles = state.takenFiles.without(commit);
  }

  /** One table forgets the files of a commit, if it took any. */
  void forget(long commit, long table) {
    TakenFiles taken = state.takenFiles.find(commit);
    if (taken != null) {
      leaveTo(taken, taken.tables().filter(id -> id != table));
    }
  }

  /** For a dropped table that is back under another id. */
  void move(long from, long to) {
    of(from).forEach(taken -> leaveTo(taken, taken.tables().map(id -> id == from ? to : id)));
  }

  /**
   * Gives a table the files that another had taken up to a commit, unless it is a copy that lacks
   * them.
   */
  void share(TableFacts from, TableFacts heir, long through) {
    long to = heir.view().id();
    Predicate<TakenFiles> copied =
        CopyGaps.between(from, heir).map(CopyGaps::copiedFiles).orElse(_ -> true);
    of(from.view().id()).stream()
        .filter(taken -> taken.commit() <= through && taken.lock() == 0 && !taken.belongsTo(to))
        .filter(copied)
        .forEach(taken -> leaveTo(taken, Stream.concat(taken.tables(), Stream.of(to)).distinct()));
  }

  /** Whether a table has taken files, and another knows each of them by its path or its bytes. */
  boolean hasOnlyFilesOf(long table, long other) {
    LongSet known = new LongOpenHashSet();
    of(other).forEach(taken -> known.addAll(taken.files().keys()));
    List<Print> own = of(table).stream().flatMap(taken -> taken.files().stream()).toList();
    return !own.isEmpty() && own.stream().allMatch(print -> print.keys().anyMatch(known::contains));
  }

  List<TakenFiles> of(long table) {
    return state.takenFiles.stream().filter(taken -> taken.belongsTo(table)).toList();
  }

  private void leaveTo(TakenFiles taken, Stream<Long> tables) {
    List<Long> ids = tables.toList();
    if (ids.isEmpty()) {
      forget(taken.commit());
    } else if (!ids.equals(taken.tables().toList())) {
      put(taken.of(ids));
    }
  }

  void put(TakenFiles taken) {
    state.takenFiles = state.takenFiles.with(taken);
  }
}
