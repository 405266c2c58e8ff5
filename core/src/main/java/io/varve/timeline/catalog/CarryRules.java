package io.varve.timeline.catalog;

import io.varve.timeline.Arrival;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.Bucket;
import io.varve.timeline.Carry;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.CarryBook.Change;
import io.varve.timeline.catalog.CarryBook.Place;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commit of a job that may add identities to a unique table. Its worker compares the output
 * with the table's rows in rounds, and the commit is refused while any row has come since the last.
 */
record CarryRules(
    State state,
    FileRules files,
    LockRules locks,
    ReplaceRules replaces,
    JobRules jobs,
    UndoRules undos) {

  Outcome advance(Command.AdvanceCarry command) {
    return replaces.under(
        command.lock(),
        (lock, _) -> {
          Carry carry = state.table(lock.table()).inbox().carry(lock.id());
          if (carry == null) {
            carry = open(lock, command.keepsUnmatched());
          } else if (command.round() == carry.round() + 1) {
            makeWayFor(lock.table(), carry);
            long until = command.holdMillis() == 0 ? 0 : state.now + command.holdMillis();
            if (comparesNothingYet(carry)) {
              carry = carry.begunAt(state.commit);
            }
            carry = carry.advancedTo(state.commit).holdingUntil(until);
          }
          if (command.round() != carry.round()) {
            throw Refusal.conflict("The carry is in round " + carry.round());
          }
          requireSameVersions(lock.table(), carry);
          put(lock.table(), carry);
          return new Outcome.Done(Math.max(carry.since(), carry.through()));
        });
  }

  private Carry open(ReplaceLock lock, boolean keepsUnmatched) {
    Job job = state.jobs.find(lock.job());
    if (job == null || !Carry.isNeededBy(job.spec(), lock.schema())) {
      throw Refusal.invalid("Replace " + lock.id() + " takes no carry");
    }
    long cut = new LakeRules(state).target(lock).cut();
    ReplaceLock filled = state.locks.find(job.spec().replace());
    List<Bucket> output = lock.staged();
    if (job.spec().kind() == JobSpec.Kind.UNDO) {
      TableHistory.Revision revision = undos.revisionOf(job);
      cut = revision.cut();
      output = adopt(lock, revision.before());
    } else if (job.spec().kind() == JobSpec.Kind.COMMIT) {
      output = adopt(lock, Objects.requireNonNull(filled).staged());
    }
    state.carryBooks = state.carryBooks.with(new CarryBook(lock.id(), List.of()));
    boolean keeps = keepsUnmatched || (filled != null && filled.keepsUnmatched());
    Arrival arrival = keeps ? null : BackfillCutRules.cutOf(state, lock);
    List<Long> starts =
        Stream.concat(output.stream(), arrival == null ? Stream.of() : presentIn(arrival, lock))
            .map(Bucket::start)
            .distinct()
            .sorted()
            .toList();
    return new Carry(lock.id(), starts, cut, keeps, state.commit, 0, 0, 0, arrival != null);
  }

  /** Any of these buckets may have a late spare whose winner the backfill hides. */
  private Stream<Bucket> presentIn(Arrival arrival, ReplaceLock lock) {
    TableView table = state.table(lock.table());
    return Stream.concat(
        table.buckets(arrival.interval()).stream(),
        table.inbox().spares().stream().filter(each -> arrival.interval().contains(each.start())));
  }

  /** A round would miss the rows that later take an earlier commit than its own. */
  private void makeWayFor(String table, Carry carry) {
    new BackfillRules(state)
        .makeWay(table, hours -> carry.buckets().stream().anyMatch(hours::contains), state.commit);
  }

  /** Stages entries that exist already as an attempt's output. */
  private List<Bucket> adopt(ReplaceLock lock, List<Bucket> output) {
    Bucket.committedOf(output).forEach(entry -> files.refer(entry.stored().file()));
    List<Bucket> staged =
        output.stream()
            .filter(bucket -> !bucket.committed().isEmpty())
            .map(each -> Bucket.empty(each.start(), 0).withEntries(each.committed(), List.of()))
            .toList();
    state.locks = state.locks.with(lock.withStaged(staged));
    return output;
  }

  /**
   * A load locks no hours, so another job may replace the rows that it was compared with. Nor has
   * it kept its repeats for a backfill that has come since.
   */
  private void requireSameVersions(String table, Carry carry) {
    if (state.rules.since(Rules.V6) && !isOfLoad(carry)) {
      return;
    }
    TableBook book = state.book(table);
    BackfillCuts cuts = new BackfillCuts(state.table(table));
    for (long start : comparesNothingYet(carry) ? List.<Long>of() : carry.buckets()) {
      if (book.replacedSince(start, carry.since())
          || cuts.over(start).anyMatch(cut -> cut.id() > carry.since())) {
        throw new Refusal(
            Outcome.Reason.EXPIRED,
            Instant.ofEpochMilli(start) + " was replaced while the job looked for repeats");
      }
    }
  }

  /** In round 0 a load looks only at its own output. */
  private boolean comparesNothingYet(Carry carry) {
    return state.rules.since(Rules.V5) && carry.round() == 0 && isOfLoad(carry);
  }

  private boolean isOfLoad(Carry carry) {
    return replaces.kindOf(Objects.requireNonNull(state.locks.find(carry.lock())))
        == JobSpec.Kind.LOAD;
  }

  Outcome stage(Command.StageCarry command) {
    return replaces.once(
        command.lock(),
        command.part(),
        0,
        0,
        List.of(),
        (lock, book) -> {
          command.sifts().forEach(sift -> stage(locks.use(lock.id()), sift));
          return book;
        });
  }

  private void stage(ReplaceLock lock, Command.Sift sift) {
    Carry carry = carryOf(lock);
    requireSameVersions(lock.table(), carry);
    long start = sift.rows().bucket();
    BucketEditor buckets = new BucketEditor(state, lock.table());
    Bucket output = Bucket.empty(start, 0).withEntries(lock.output(start), List.of());
    Bucket spares = state.table(lock.table()).inbox().sparesOf(start);
    Place place =
        output.findCommitted(sift.input()) != null
            ? Place.OUTPUT
            : spares.findCommitted(sift.input()) != null ? Place.SPARES : Place.TABLE;
    Entry input =
        switch (place) {
          case OUTPUT -> output.findCommitted(sift.input());
          case SPARES -> spares.findCommitted(sift.input());
          case TABLE -> buckets.open(start).findCommitted(sift.input());
        };
    CarryBook book = bookOf(lock);
    if (input == null
        || book.changes(input.origin())
        || !carry.covers(start)
        || (place != Place.OUTPUT && input.lastCommit() > carry.through())) {
      throw Refusal.invalid("Origin " + sift.input().origin() + " is not there to be carried");
    }
    boolean needsSpares =
        switch (place) {
          case OUTPUT ->
              replaces.kindOf(lock) == JobSpec.Kind.LOAD
                  && carry.round() > 0
                  && new BackfillCuts(state.table(lock.table())).needSpares(start);
          case TABLE -> input.lastCommit() > carry.cut();
          case SPARES -> false;
        };
    InboxRules.requireAccounted(buckets, List.of(input), sift.rows(), needsSpares);
    List<Entry> winners = successors(input, sift.rows().winners());
    if (place == Place.OUTPUT) {
      restage(lock, output.without(input.key()), winners);
      winners = List.of();
    }
    var change = new Change(start, place, input, winners, successors(input, sift.rows().spares()));
    state.carryBooks = state.carryBooks.with(book.with(change));
  }

  private void restage(ReplaceLock lock, Bucket rest, List<Entry> winners) {
    Bucket output = rest;
    for (Entry entry : winners) {
      output = output.with(entry);
    }
    Index<Long, Bucket> all = lock.stagedIndex();
    state.locks =
        state.locks.with(
            lock.withStaged(output.isEmpty() ? all.without(output.start()) : all.with(output)));
  }

  private List<Entry> successors(Entry input, List<StoredSegment> segments) {
    segments.forEach(segment -> files.refer(segment.file()));
    return segments.stream()
        .map(segment -> input.succeededBy(state.nextId++, input.firstVersion(), segment))
        .toList();
  }

  /** Takes every {@code CommitReplace}. {@code plain} commits as on a table that is not unique. */
  Outcome commit(Command.CommitReplace command, Supplier<Outcome> plain) {
    ReplaceLock lock = state.locks.find(command.lock());
    if (lock == null || lock.idle() || !lock.schema().hasIdentity()) {
      return plain.get();
    }
    Job job = state.jobs.find(lock.job());
    if (job == null) {
      return replaces.under(lock.id(), (_, book) -> handToAJob(lock, book, command.parts()));
    }
    if (!Carry.isNeededBy(job.spec(), lock.schema()) || job.spec().mode() == JobSpec.Mode.DRY_RUN) {
      return plain.get();
    }
    TableView before = state.table(lock.table());
    requireSameVersions(lock.table(), carryOf(lock));
    if (command.round() != carryOf(lock).round()) {
      throw Refusal.conflict("The carry has begun another round");
    }
    requireAllCompared(before, carryOf(lock));
    CarryBook book = bookOf(lock);
    Outcome outcome =
        job.spec().kind() == JobSpec.Kind.UNDO ? undos.finish(job, lock) : plain.get();
    if (outcome instanceof Outcome.Done) {
      apply(before, book);
    }
    return outcome;
  }

  /** The refusal is returned and not thrown, because the job must stay. */
  private Outcome handToAJob(ReplaceLock lock, LockBook book, @Nullable Integer parts) {
    LakeRules lake = new LakeRules(state);
    Job filler = lake.fillerOf(lock.id());
    if (filler == null || filler.spec().kind() != JobSpec.Kind.COMMIT) {
      lake.requireNoFiller(lock);
      locks.requireAllParts(book, parts);
      var spec =
          new JobSpec(
              lock.table(),
              lock.interval(),
              null,
              null,
              JobSpec.Kind.COMMIT,
              JobSpec.Mode.COMMIT,
              null,
              "COMMIT " + lock.id(),
              null,
              List.of(),
              null,
              lock.id());
      jobs.queue(spec);
    }
    return new Outcome.Refused(
        Outcome.Reason.NOT_READY,
        "Job %d is checking the replace for repeats, and will commit it: ask again for the result"
            .formatted(filler == null ? state.commit : filler.id()));
  }

  private static void requireAllCompared(TableView table, Carry carry) {
    for (long start : carry.buckets()) {
      Bucket bucket = Objects.requireNonNullElse(table.bucket(start), Bucket.empty(start, 0));
      if (!bucket.committedAfter(carry.through()).isEmpty()
          || !table.inbox().sparesOf(start).committedAfter(carry.through()).isEmpty()) {
        throw new Refusal(Outcome.Reason.NOT_READY, "Rows have come since the carry's last round");
      }
    }
  }

  private void apply(TableView before, CarryBook book) {
    String name = before.name();
    BucketEditor buckets = new BucketEditor(state, name);
    for (Change change : book.changes()) {
      long start = change.bucket();
      long version = buckets.open(start).version();
      // Rows that lose or come back stay on their side of any cut that is yet to be replaced.
      long side =
          change.place() == Place.OUTPUT
              ? BackfillCuts.LATE
              : new BackfillCuts(state.table(name)).sideOf(start, change.input());
      List<Entry> winners = new ArrayList<>();
      for (Entry staged : change.winners()) {
        Entry fresh = new InboxRules(state, files).take(staged.stored(), version);
        winners.add(
            change.place() == Place.SPARES
                ? buckets.onSide(side, buckets.open(start), fresh)
                : staged.succeededBy(fresh.origin(), version, staged.stored()));
      }
      List<Entry> hidden = change.place() == Place.TABLE ? List.of(change.input()) : List.of();
      buckets.swap(start, hidden, winners);
      files.hide(hidden);
      new SpareRules(state, files)
          .add(
              name,
              Objects.requireNonNullElse(before.bucket(start), buckets.open(start)),
              change.spares().stream().map(Entry::stored).toList(),
              side);
    }
    buckets.save();
    TableView table = state.table(name);
    state.put(table.with(table.inbox().changedIn(state.commit)));
  }

  /** Lets seals go on once a round has had its time. */
  void expireHolds(TableView table) {
    for (Carry carry : table.inbox().carries()) {
      if (carry.holdsUntil() != 0 && carry.holdsUntil() <= state.now) {
        put(table.name(), carry.holdingUntil(0));
      }
    }
  }

  /** Call it when an attempt ends, in whatever way. */
  static void end(State state, FileRules files, ReplaceLock lock) {
    CarryBook book = state.carryBooks.find(lock.id());
    if (book != null) {
      files.hideUnseen(book.changes().stream().flatMap(Change::held).toList());
      state.carryBooks = state.carryBooks.without(lock.id());
      TableView table = state.table(lock.table());
      state.put(table.with(table.inbox().withoutCarry(lock.id())));
    }
  }

  static boolean keepsUnmatched(State state, String table, long attempt) {
    Carry carry = state.table(table).inbox().carry(attempt);
    return carry != null && carry.keepsUnmatched();
  }

  /** The rows of a replace's input that will stay beside its output. */
  static List<Entry> unmatchedInput(State state, ReplaceLock replace, long attempt) {
    if (!keepsUnmatched(state, replace.table(), attempt)) {
      return List.of();
    }
    CarryBook book = Objects.requireNonNull(state.carryBooks.find(attempt));
    return Stream.concat(
            Bucket.committedOf(state.table(replace.table()).buckets(replace.interval())).stream()
                .filter(entry -> !book.changes(entry.origin())),
            book.changes().stream().flatMap(change -> change.winners().stream()))
        .filter(entry -> entry.lastCommit() <= replace.cut())
        .toList();
  }

  private Carry carryOf(ReplaceLock lock) {
    Carry carry = state.table(lock.table()).inbox().carry(lock.id());
    if (carry == null) {
      throw Refusal.invalid("Replace " + lock.id() + " has not been checked for repeats");
    }
    return carry;
  }

  private CarryBook bookOf(ReplaceLock lock) {
    return Objects.requireNonNull(state.carryBooks.find(lock.id()));
  }

  private void put(String name, Carry carry) {
    TableView table = state.table(name);
    state.put(table.with(table.inbox().with(carry)));
  }
}
