package io.varve.timeline.catalog;

import static io.varve.timeline.command.Command.CommitReplace.ALL_SENT;

import io.varve.base.Interval;
import io.varve.schema.Granularity;
import io.varve.timeline.Arrival;
import io.varve.timeline.Bucket;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The life of a replace lock: its grant, which freezes the input, its lease, and its end. */
final class LockRules {
  private static final int MAX_LOCKS = 256;
  private static final int KEPT_POSITIONS = 256;

  /** Producers and partitions, in all the locks' positions together. */
  private static final int MAX_POSITIONS = 1_000_000;

  private static final int MAX_JOB_ATTEMPTS = 10;
  private static final Duration MAX_LEASE = Duration.ofDays(7);

  /** As long as a request's body may take. A lock is not silent while a part arrives. */
  private static final Duration MAX_ARRIVAL = Duration.ofMinutes(10);

  /** In place of a table's id, for a lock that reads all tables as of an earlier commit. */
  private static final long EVERY_TABLE = -1;

  private final State state;
  private final FileRules files;
  private final JobRecords jobs;

  LockRules(State state, FileRules files, JobRecords jobs) {
    this.state = state;
    this.files = files;
    this.jobs = jobs;
  }

  /** An end of an interval may also be unbounded. */
  static void requireWholeBuckets(TableView table, Interval interval) {
    Granularity granularity = table.schema().segmentGranularity();
    if (interval.start() >= interval.end()) {
      throw Refusal.invalid("The interval " + interval + " is empty");
    }
    if ((interval.start() != Long.MIN_VALUE
            && granularity.floor(interval.start()) != interval.start())
        || (interval.end() != Long.MAX_VALUE
            && granularity.floor(interval.end()) != interval.end())) {
      throw Refusal.invalid(
          "The interval "
              + interval
              + " does not cover whole buckets: the segment granularity of "
              + table.name()
              + " is "
              + granularity.name().toLowerCase(Locale.ROOT));
    }
  }

  Outcome lock(Command.LockReplace command) {
    DimensionRules.refuseOutsideRows(state.table(command.table()));
    if (command.lease().compareTo(MAX_LEASE) > 0 || !command.lease().isPositive()) {
      throw Refusal.invalid(
          "A lease must be positive, and at most " + MAX_LEASE.toSeconds() + " seconds");
    }
    if (state.rules.since(Rules.V3)) {
      StreamPositions.requireKnown(state.table(command.table()), state.book(command.table()));
    }
    Memory.Memo failedFlush = state.failedFlushes.find(command.flush());
    if (failedFlush != null) {
      return failedFlush.outcome();
    }
    Arrival first = state.table(command.table()).arrivalIndex().find(command.arrival());
    if (first != null && first.cut() != null && first.cut().lock() != 0) {
      // An earlier try of this request was granted, and its answer may never have come.
      return new Outcome.Done(use(first.cut().lock()).id());
    }
    new ClosingRules(state).admit(state.table(command.table()), command.interval());
    ArchiveRules.admit(state.table(command.table()), command.interval());
    long leaseMillis = Math.max(1, command.lease().toMillis());
    Outcome granted = grant(command, leaseMillis);
    if (command.keepsUnmatched()) {
      if (!state.table(command.table()).schema().hasIdentity()) {
        throw Refusal.invalid("'keep' needs a unique table, whose rows have identities to match");
      }
      state.locks = state.locks.with(use(state.commit).keepingUnmatched());
    }
    return granted;
  }

  private Outcome grant(Command.LockReplace command, long leaseMillis) {
    if (command.arrival() == 0) {
      return grant(command.table(), command.interval(), command.exportedAt(), 0, leaseMillis);
    }
    BackfillCutRules backfills = new BackfillCutRules(state, jobs);
    return backfills.applyTo(state.table(command.table()), command.arrival())
        ? backfills.lock(command, leaseMillis, this)
        : new StrandingRules(state, jobs).lock(command, leaseMillis, this);
  }

  /** Keeps the cut of a request that was refused for its repeat, if another lock is in its way. */
  void awaitRival(Command.LockReplace command) {
    TableView table = state.tables.find(command.table());
    Arrival arrival = table == null ? null : table.arrivalIndex().find(command.arrival());
    if (table != null
        && arrival != null
        && arrival.fills()
        && state.lockPositions.has(arrival.id())
        && state.failedFlushes.find(command.flush()) == null
        && state.timeline().lockOver(table.name(), command.interval()) != null) {
      var _ =
          state.attempt(() -> {
            new BackfillCutRules(state, jobs).fill(table, arrival, this);
            return state.done();
          });
    }
  }

  /** Grants a lock from outside at a cut that is filled. */
  Outcome grantAt(
      long cut, LockPositions positions, TableView table, Interval interval, long leaseMillis) {
    state.backdatedLocks =
        state.backdatedLocks.with(state.commit, table.id(), new Outcome.Done(cut));
    add(table, interval, cut, 0, leaseMillis);
    keep(positions.filedUnder(state.commit));
    pinTables();
    return state.done();
  }

  void requireFree(TableView table, Interval interval) {
    ReplaceLock rival = state.timeline().lockOver(table.name(), interval);
    if (rival != null) {
      throw Refusal.conflict(
          "Replace " + rival.id() + " holds " + rival.interval() + " of table " + table.name());
    }
    Refusal.limit(state.locks.size() + 1, MAX_LOCKS, "running replaces");
  }

  Outcome grant(
      String name, Interval interval, @Nullable Long exportedAt, long job, long leaseMillis) {
    TableView table = state.table(name);
    if (job == 0 || !interval.equals(Interval.NONE)) {
      requireWholeBuckets(table, interval);
    }
    requireFree(table, interval);
    if (exportedAt != null) {
      requireCleanCut(table, interval, exportedAt);
      if (state.rules.since(Rules.V3)) {
        state.backdatedLocks =
            state.backdatedLocks.with(state.commit, table.id(), new Outcome.Done(exportedAt));
      }
    }
    String misplaced =
        AsideRules.whyNoPositions(
            state, table, interval.equals(Interval.NONE) ? Interval.ALL : interval);
    if (misplaced != null && job == 0) {
      throw Refusal.conflict(misplaced);
    }
    long id = state.commit;
    add(table, interval, exportedAt == null ? id : exportedAt, job, leaseMillis);
    keepPositions(table, misplaced == null, job);
    pinTables();
    return state.done();
  }

  /** For the lock that this commit grants. */
  void pinTables() {
    state.pinned = state.pinned.with(Timeline.ofTables(state.commit, state.nextId, state.tables));
  }

  /** Records those of this commit. */
  void keepPositions(TableView table, boolean ofStreamsToo, long job) {
    String name = table.name();
    var positions =
        LockPositions.of(state.rules, state.commit, table, TakeBackRules.sealedBook(state, name));
    keep((ofStreamsToo ? positions : positions.withoutStreams()).reading(retainedFor(job)));
  }

  /** Gives a job its first lock as if it had held an idle one since a commit. */
  Outcome grantAsOf(long cut, Job job) {
    Timeline first = Timeline.ofTables(cut, state.nextId, state.tables);
    state.pinned = state.pinned.with(first);
    return lockAfter(first, job.spec().table(), job.spec().interval(), job.id());
  }

  /** The same, as of the commit that made its table. It reads the other tables as they are now. */
  Outcome grantAtCreation(TableView table, Job job) {
    var empty = new TableView(table.id(), table.name(), table.schema(), List.of());
    keep(
        LockPositions.of(state.rules, table.id(), empty, TableBook.empty(table.name()))
            .reading(retainedFor(job.id())));
    return grantAsOf(table.id(), job);
  }

  private @Nullable Map<String, Long> retainedFor(long id) {
    Job job = state.rules.since(Rules.V5) ? state.jobs.find(id) : null;
    List<String> sources = job == null ? null : job.spec().sources();
    Map<String, Long> retained = new TreeMap<>();
    for (String name : Objects.requireNonNullElse(sources, List.<String>of())) {
      long from = retainedFrom(state, name);
      if (from != Long.MIN_VALUE) {
        retained.put(name, from);
      }
    }
    return retained.isEmpty() ? null : retained;
  }

  /** Retention has dropped no row of today's table from this time on. */
  static long retainedFrom(State state, String name) {
    TableView table = state.tables.find(name);
    long end = table == null ? Long.MIN_VALUE : state.book(name).lostEnd();
    return table == null || end == Long.MIN_VALUE
        ? Long.MIN_VALUE
        : table.schema().segmentGranularity().bucketOf(end - 1).end();
  }

  /**
   * Swaps an idle lock for the next attempt's, which has the same cut and reads the same tables. It
   * pins only those that an erasure has taken from the first lock.
   */
  Outcome handOn(ReplaceLock idle) {
    Timeline first = Objects.requireNonNull(state.pinned.find(idle.cut()));
    remove(idle);
    state.pinned = state.pinned.with(withMergedInput(first, idle));
    return lockAfter(first, idle.table(), idle.interval(), idle.job());
  }

  private Outcome lockAfter(Timeline first, String name, Interval interval, long job) {
    List<TableView> others =
        state.tables.stream().filter(table -> first.table(table.name()) == null).toList();
    state.pinned = state.pinned.with(Timeline.ofTables(state.commit, state.nextId, others));
    TableView table = Objects.requireNonNullElse(first.table(name), state.table(name));
    long backdated = state.rules.since(Rules.V5) ? EVERY_TABLE : table.id();
    state.backdatedLocks =
        state.backdatedLocks.with(state.commit, backdated, new Outcome.Done(first.commit()));
    add(table, interval, first.commit(), job, 0);
    return state.done();
  }

  /** The input's rows, in today's files. A restore may have lost those that merges have hidden. */
  private Timeline withMergedInput(Timeline first, ReplaceLock lock) {
    TableView then = first.table(lock.table());
    if (then == null) {
      return first;
    }
    Index<Long, Bucket> buckets = then.bucketIndex();
    for (Bucket bucket : state.table(lock.table()).buckets(lock.interval())) {
      Bucket input = bucket.through(lock.cut());
      buckets = input.isEmpty() ? buckets : buckets.with(input);
    }
    return Timeline.ofTables(
        first.commit(),
        state.nextId,
        Index.of(TableView.ORDER, first.tables())
            .with(
                then.withBuckets(buckets)
                    .withRollups(then.rollups().onlyArchivesIn(Interval.ALL))));
  }

  private void add(TableView table, Interval interval, long cut, long job, long leaseMillis) {
    new BackfillRules(state).makeWay(table.name(), interval::overlaps, cut);
    Job holder = state.jobs.find(job);
    if (holder == null || holder.spec().mode() != JobSpec.Mode.DRY_RUN) {
      new StrandingRules(state, jobs).overtake(table, interval);
    }
    long id = state.commit;
    state.locks =
        state.locks.with(
            new ReplaceLock(
                id, table.name(), table.schema(), interval, cut, job, List.of(), false));
    put(LockBook.empty(id, leaseMillis, state.now));
  }

  private void keep(LockPositions positions) {
    if (!state.rules.since(Rules.V2)) {
      state.lockPositions = state.lockPositions.with(positions);
      return;
    }
    state.lockPositions = state.lockPositions.with(positions.lean());
    long size = state.lockPositions.stream().mapToLong(LockPositions::size).sum();
    for (LockPositions oldest : state.lockPositions) {
      // The new ones are needed too, though their lock is not yet pinned.
      boolean isNew = state.rules.since(Rules.V7) && oldest.lock() == positions.lock();
      if (size > MAX_POSITIONS && !isNew && !isNeeded(oldest)) {
        state.lockPositions = state.lockPositions.without(oldest.lock());
        size -= oldest.size();
      }
    }
    Refusal.limit(
        size - positions.size(), MAX_POSITIONS, "producers and partitions in running replaces");
  }

  private boolean isNeeded(LockPositions positions) {
    return state.pinned.has(positions.lock())
        || new BackfillRules(state).needsPositions(positions.lock());
  }

  /** Requires that the rows committed through a position can still be told from the later ones. */
  private void requireCleanCut(TableView table, Interval interval, long cut) {
    if (cut < 0 || cut >= state.commit) {
      throw Refusal.invalid("exportedAt is " + cut + ", but there has been no such commit");
    }
    Memory.Memo backdated = state.backdatedLocks.find(cut);
    if (backdated != null && (backdated.seq() == table.id() || backdated.seq() == EVERY_TABLE)) {
      throw Refusal.conflict(
          "A query of replace %d names that commit, but has only the rows through commit %d: take the lock first, then export again"
              .formatted(cut, backdated.outcome().expect(Outcome.Done.class).commit()));
    }
    String advice = " since commit " + cut + ": take the lock first, then export again";
    if (cut < table.id() || cut < state.restoredAt) {
      throw Refusal.conflict("Table " + table.name() + " was created or restored" + advice);
    }
    TableBook.Expired expired = state.book(table.name()).expired();
    if (expired != null && expired.commit() > cut && expired.span().overlaps(interval)) {
      throw Refusal.conflict("Retention has emptied buckets of " + expired.span() + advice);
    }
    for (TableBook.Replaced replaced :
        state.book(table.name()).replacedIndex().between(interval.start(), interval.end())) {
      if (replaced.commit() > cut) {
        throw Refusal.conflict(
            Instant.ofEpochMilli(replaced.bucket()) + " has been replaced" + advice);
      }
    }
    for (Bucket bucket : table.buckets(interval)) {
      if (bucket.committedAfter(cut).stream().anyMatch(entry -> entry.firstCommit() <= cut)) {
        throw Refusal.conflict(
            "Rows of "
                + Instant.ofEpochMilli(bucket.start())
                + " have been merged with rows appended"
                + advice);
      }
    }
  }

  /** The lock, with its lease renewed. */
  ReplaceLock use(long id) {
    ReplaceLock lock = state.locks.find(id);
    if (lock == null || lock.idle()) {
      throw ended(id);
    }
    put(book(id).renewed(state.now, false));
    return lock;
  }

  private Refusal ended(long id) {
    Memory.Memo ending = state.endedLocks.find(id);
    if (ending == null) {
      return Refusal.notFound("There is no replace " + id);
    }
    return new Refusal(
        Outcome.Reason.FENCED,
        ending.outcome() instanceof Outcome.Refused refused
            ? refused.message()
            : "Replace " + id + " is already committed");
  }

  LockBook book(long id) {
    return Objects.requireNonNull(state.lockBooks.find(id));
  }

  /** The parts whose routers still run. */
  List<LockBook.Arrival> arriving(LockBook book) {
    return book.arrivals().stream().filter(arrival -> state.nodes.has(arrival.session())).toList();
  }

  void requireAllParts(LockBook book, @Nullable Integer expected) {
    List<LockBook.Arrival> arriving = arriving(book);
    if (!arriving.isEmpty()) {
      throw Refusal.conflict("Part " + arriving.getFirst().part() + " is still arriving");
    }
    if (expected != null && expected == ALL_SENT && state.rules.since(Rules.V7)) {
      if (!book.arrivals().isEmpty()) {
        throw Refusal.conflict(
            "Part %d was refused or broken off. Send it again, or give the number of 'parts' to commit without it"
                .formatted(
                    book.arrivals().stream()
                        .mapToLong(LockBook.Arrival::part)
                        .min()
                        .orElseThrow()));
      }
      if (book.parts().isEmpty()) {
        throw Refusal.conflict("No part has come. To empty the interval, give \"parts\": 0");
      }
    } else if (expected != null && expected != book.parts().size()) {
      throw Refusal.conflict("The replace has " + book.parts().size() + " parts, not " + expected);
    }
  }

  void put(LockBook book) {
    state.lockBooks = state.lockBooks.with(book);
  }

  Outcome renew(long id) {
    use(id);
    return state.done();
  }

  Outcome abandon(long request) {
    Memory.Memo answered = state.requests.find(request);
    if (answered == null) {
      state.requests =
          state.requests.with(request, 0, Refusal.conflict("The request was given up").outcome());
    } else if (answered.outcome() instanceof Outcome.Done done && state.locks.has(done.commit())) {
      new BackfillCutRules(state, jobs)
          .reopen(Objects.requireNonNull(state.locks.find(done.commit())));
      abort(done.commit(), "its client never learned of it", false);
    }
    return state.done();
  }

  /**
   * Only the first disturbance in a holder's silence gives it a whole lease. Further ones excuse
   * the time since the last tick, or no lease would end while elections keep coming.
   */
  Outcome renewAll() {
    for (LockBook book : state.lockBooks) {
      if (book.silentMillis() != null) {
        put(book.withSilence(state.now, book.silentMillis()));
      } else {
        LockBook fresh = book.renewed(state.now, false);
        put(
            state.rules.since(Rules.V5) && book.leaseMillis() > 0
                ? fresh.withSilence(state.now, 0)
                : fresh);
      }
    }
    return state.done();
  }

  /** Only once for each silence of a holder, or no lease would end while every commit is slow. */
  void renewAfterGap() {
    for (LockBook book : state.lockBooks) {
      if (!book.spared()) {
        LockBook fresh = book.renewed(state.now, state.rules.since(Rules.V4));
        put(book.silentMillis() == null ? fresh : fresh.withSilence(state.now, 0));
      }
    }
  }

  void expire() {
    for (LockBook book : state.lockBooks) {
      boolean receiving = !arriving(book).isEmpty() && state.rules.since(Rules.V3);
      if (new LakeRules(state).fillerOf(book.id()) != null) {
        put(book.renewed(state.now, false));
      } else if (book.expired(state.now - (receiving ? MAX_ARRIVAL.toMillis() : 0))) {
        abort(book.id(), "its lease expired", false);
      } else if (book.silentMillis() != null) {
        put(book.withSilence(state.now, state.now - book.renewedAt()));
      }
    }
  }

  Outcome abort(long id, String reason, boolean retry) {
    return abort(id, reason, job -> retry && job.attempts() < MAX_JOB_ATTEMPTS);
  }

  /** Ends an attempt that was at no fault, so its job runs again however often it has. */
  void restart(long id, String reason) {
    abort(id, reason, _ -> true);
  }

  private Outcome abort(long id, String reason, Predicate<Job> again) {
    Memory.Memo ending = state.endedLocks.find(id);
    ReplaceLock held = state.locks.find(id);
    if ((ending != null && ending.outcome() instanceof Outcome.Refused)
        || (held != null && held.idle())) {
      return state.done();
    }
    ReplaceLock lock = use(id);
    String why = TaskRules.shorten(state.rules, reason);
    var fenced = new Outcome.Refused(Outcome.Reason.FENCED, "Replace " + id + " has ended: " + why);
    discardOutput(lock);
    Job job = state.jobs.find(lock.job());
    if (job != null && again.test(job) && job.spec().keepsCut() && keepsCuts()) {
      CarryRules.end(state, files, lock);
      state.locks = state.locks.with(lock.idled());
      put(LockBook.empty(id, 0, state.now));
      state.endedLocks = state.endedLocks.with(id, 0, fenced);
    } else {
      release(lock, fenced);
    }
    if (job != null) {
      jobs.put(job.stopped(again.test(job) ? Job.State.QUEUED : Job.State.FAILED, why));
    }
    return state.done();
  }

  /** A restore is no log entry, and only this release's rules follow it. */
  private boolean keepsCuts() {
    return state.rules.since(Rules.V4) || state.commit == state.restoredAt;
  }

  /** Hides what a lock has staged, and gives back the references that its edits took. */
  void discardOutput(ReplaceLock lock) {
    lock.staged().forEach(bucket -> files.hideInBulk(bucket.committed()));
    for (Bucket edited : book(lock.id()).edited()) {
      Bucket bucket = Objects.requireNonNull(state.table(lock.table()).bucket(edited.start()));
      files.hideInBulk(bucket.committedThrough(lock.cut()));
    }
  }

  /** Call it before a lock lets go of its input, which a restore may run its job on again. */
  void leaveInputToBackups(ReplaceLock lock) {
    Job job = state.jobs.find(lock.job());
    if (job != null && state.rules.since(Rules.V5) && NeededFile.rereadsItsInput(job.spec())) {
      Stream.of(lock.firstGrant(), lock.id())
          .map(state.pinned::find)
          .filter(Objects::nonNull)
          .forEach(files::outlastBackups);
    }
  }

  void remove(ReplaceLock lock) {
    leaveInputToBackups(lock);
    CarryRules.end(state, files, lock);
    state.locks = state.locks.without(lock.id());
    state.lockBooks = state.lockBooks.without(lock.id());
    state.pinned = state.pinned.without(lock.id()).without(lock.firstGrant());
  }

  /** Ends a lock, and remembers what to answer a later commit of it. */
  void release(ReplaceLock lock, Outcome ending) {
    remove(lock);
    new BackfillRules(state).forgetCutOf(lock.table(), lock.id(), 0);
    state.endedLocks = state.endedLocks.with(lock.id(), 0, ending);
    for (LockPositions oldest : state.lockPositions) {
      if (state.lockPositions.size() <= state.locks.size() + KEPT_POSITIONS) {
        break;
      }
      if (!isNeeded(oldest)) {
        state.lockPositions = state.lockPositions.without(oldest.lock());
      }
    }
  }
}
