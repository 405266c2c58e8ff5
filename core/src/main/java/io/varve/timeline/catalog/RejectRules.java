package io.varve.timeline.catalog;

import io.varve.timeline.Arrival;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.FileRef;
import io.varve.timeline.Inbox;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Refill;
import io.varve.timeline.RejectFile;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A rejected record is kept until it is read in again, discarded or erased, and its stream shows
 * that meanwhile.
 *
 * <p>Each commit may add a file, and writers merge them, so that the catalog lists few. At a bound
 * nothing is dropped: the stream is marked, and its tasks stop reading.
 */
final class RejectRules {
  /** The rules before version 6 drop a record after this long. */
  static final long KEPT_MILLIS = Duration.ofDays(7).toMillis();

  /** Merged files reach this only past the largest bound in bytes. */
  static final int FILES_THAT_STALL = 6_000;

  /** Leaves room for the commits that are under way when a stream stalls. */
  private static final int MAX_FILES = 30_000;

  private static final int MAX_BOOKS_A_TABLE = 200;
  private static final int FILES_EXPIRED_A_TICK = 256;

  private final State state;
  private final FileRules files;
  private final PushRules pushes;

  RejectRules(State state, FileRules files, PushRules pushes) {
    this.state = state;
    this.files = files;
    this.pushes = pushes;
  }

  RejectRules(State state, FileRules files) {
    this(state, files, new PushRules(state, files));
  }

  void committed(String table, String stream, Command.CommitAppend command) {
    RejectBook book = RejectBook.of(state, table, stream);
    FileRef file = command.rejectedFile();
    if (file != null) {
      Refusal.limit(book.files().size() + 1, MAX_FILES, "files of rejected records");
      book = book.with(keep(state.commit, state.now, command.rejected(), file));
    }
    long rows = command.segments().stream().mapToLong(each -> each.data().summary().rows()).sum();
    if (rows + command.rejected() > 0) {
      put(book.with(book.recent().plus(rows, command.rejected(), state.now)));
    }
  }

  Outcome rewrite(Command.RewriteRejects command) {
    if (command.filtered() > 0) {
      TableBook counts = state.book(state.table(command.table()).name());
      TableBook.Rejects old = counts.rejects(command.stream());
      var more =
          new TableBook.Rejects(
              old.stream(), old.count(), old.files(), old.filtered() + command.filtered());
      state.put(counts.withRejects(counts.rejectIndex().with(more)));
    }
    String name = command.table();
    long tableId = state.table(name).id();
    RejectBook book = RejectBook.of(state, name, command.stream());
    var _ = without(book, command.inputs());
    if (command.inputs().isEmpty()) {
      throw Refusal.invalid("A rewrite of rejected records needs an input");
    }
    if (!Collections.disjoint(beingReplayed(book), command.inputs())) {
      throw new Refusal(
          Outcome.Reason.NOT_READY,
          "An earlier replay of those records waits to be checked for repeats, and GET /v1/status may say why");
    }
    RejectFile latest =
        Collections.max(command.inputs(), Comparator.comparingLong(RejectFile::commit));
    long at =
        state.rules.since(Rules.V6)
            ? command.inputs().stream().mapToLong(RejectFile::at).min().orElseThrow()
            : latest.at();
    FileRef output = command.output();
    RejectFile rest = output == null ? null : keep(latest.commit(), at, command.records(), output);
    var replay = new Inbox.Replay(command.stream(), command.inputs(), rest);
    if (command.segments().isEmpty()) {
      put(swap(name, replay));
      return state.done();
    }
    if (state.table(name).schema().keyed()) {
      throw Refusal.invalid(
          "A dimension table replays no record, since that could overwrite a later row of its key: send the row again, and discard the record");
    }
    requireRefillsHeeded(book, command);
    var rows = new Command.Batch(null, 0, 0, command.segments(), command.request(), 0);
    Outcome pushed = pushes.push(new Command.Push(command.request(), name, tableId, List.of(rows)));
    if (((Outcome.Each) pushed).outcomes().getFirst() instanceof Outcome.Refused refused) {
      throw new Refusal(refused.reason(), refused.message());
    }
    TableView table = state.table(name);
    if (table.schema().hasIdentity() && state.rules.since(Rules.V5)) {
      // The records stay until the seal, since nobody could send them again.
      state.put(table.with(table.inbox().with(table.inbox().appends().getLast().with(replay))));
    } else {
      replayed(name, replay);
    }
    return state.done();
  }

  /** Call it in the commit that shows a replay's rows. */
  void replayed(String table, Inbox.Replay replay) {
    put(swap(table, replay).with(RejectBook.Recent.NONE));
  }

  private RejectBook swap(String table, Inbox.Replay replay) {
    RejectBook book = drop(RejectBook.of(state, table, replay.stream()), replay.inputs());
    return replay.rest() == null ? book : book.with(replay.rest());
  }

  private Set<RejectFile> beingReplayed(RejectBook book) {
    return state.table(book.table()).inbox().appends().stream()
        .flatMap(append -> replayedBy(append, book).stream())
        .collect(Collectors.toSet());
  }

  private static List<RejectFile> replayedBy(Inbox.Append append, RejectBook book) {
    Inbox.Replay replay = append.replay();
    return replay != null && replay.stream().equals(book.stream()) ? replay.inputs() : List.of();
  }

  /** Drops the records that were rejected from a commit on, and will be read again. */
  void dropSince(String table, long commit) {
    for (RejectBook book : booksOf(table)) {
      List<RejectFile> late =
          book.files().stream().filter(each -> each.commit() >= commit).toList();
      if (!late.isEmpty()) {
        put(drop(book, late));
      }
    }
  }

  /** Stores a book from which a user has taken records. No replay makes rows of them any more. */
  private void putWithdrawn(RejectBook book) {
    put(book);
    var _ =
        new TakeBackRules(state, files)
            .takeBack(
                book.table(),
                append -> !replayedBy(append, book).stream().allMatch(book::holds),
                Refusal.conflict("Those rejected records were discarded meanwhile").outcome());
  }

  private void requireRefillsHeeded(RejectBook book, Command.RewriteRejects command) {
    List<Refill> heeded = command.heeded();
    if (heeded == null || !state.rules.since(Rules.V4)) {
      return;
    }
    for (Refill refill : refills(state, book)) {
      if (!heeded.contains(refill)
          && command.segments().stream()
              .anyMatch(segment -> refill.interval().contains(segment.summary().minTime()))) {
        throw Refusal.conflict("The hours of those rejected records were locked meanwhile");
      }
    }
  }

  /** Those that have committed, and those that have a cut: a replay's rows would be carried. */
  static List<Refill> refills(State state, RejectBook book) {
    if (state.table(book.table()).schema().hasIdentity() && !state.rules.since(Rules.V6)) {
      return List.of(); // Those rules overlook the events that a replace voids or moves.
    }
    Stream<Refill> held =
        state.locks.stream()
            .filter(lock -> lock.table().equals(book.table()) && isFromElsewhere(state, lock))
            .map(lock -> new Refill(lock.interval(), lock.cut()));
    Stream<Refill> waiting =
        StrandingRules.waitingIn(state, state.table(book.table())).stream()
            .map(backfill ->
                new Refill(backfill.interval(), Math.max(backfill.job(), backfill.arrival())));
    Stream<Refill> cuts = new BackfillCuts(state.table(book.table())).all().map(Refill::of);
    return Stream.of(book.refills().stream(), held, waiting, cuts).flatMap(each -> each).toList();
  }

  /** Commits a replace, and notes it if its rows come from outside its table. */
  Outcome noting(long lockId, Supplier<Outcome> commit) {
    ReplaceLock attempt = state.locks.find(lockId);
    boolean refills = attempt != null && state.rules.since(Rules.V4) && leavesRefill(attempt);
    Job job = attempt == null ? null : state.jobs.find(attempt.job());
    ReplaceLock lock =
        job == null || job.spec().replace() == 0 ? attempt : state.locks.find(job.spec().replace());
    Arrival arrival = attempt == null ? null : BackfillCutRules.cutOf(state, attempt);
    Outcome outcome = commit.get();
    if (lock != null && refills && outcome instanceof Outcome.Done) {
      Refill own = new Refill(lock.interval(), lock.cut());
      Refill refill = arrival == null ? own : own.and(Refill.of(arrival));
      booksOf(lock.table()).stream()
          .filter(book -> !book.files().isEmpty())
          .forEach(book -> put(book.with(refill)));
    }
    return outcome;
  }

  /** A replace that keeps unmatched rows voids no event, and its own rows win over replays. */
  private boolean leavesRefill(ReplaceLock attempt) {
    if (!state.rules.since(Rules.V6)) {
      return isFromElsewhere(state, attempt);
    }
    Job job = state.jobs.find(attempt.job());
    return (isFromElsewhere(state, attempt)
            || (job != null && job.spec().kind() == JobSpec.Kind.COMMIT))
        && !CarryRules.keepsUnmatched(state, attempt.table(), attempt.id());
  }

  private static boolean isFromElsewhere(State state, ReplaceLock lock) {
    Job job = state.jobs.find(lock.job());
    return job == null || job.spec().fillsFromElsewhere();
  }

  Outcome discard(Command.DiscardRejects command) {
    RejectBook book = RejectBook.of(state, state.table(command.table()).name(), command.stream());
    List<RejectFile> old =
        book.files().stream().filter(file -> file.commit() <= command.through()).toList();
    book = drop(book, old);
    if (state.rules.since(Rules.V3) && !book.files().isEmpty()) {
      // A merge may have put some of them into the next file, with later ones.
      RejectFile next = book.files().getFirst();
      if (command.through() > next.discardedThrough()) {
        book = book.without(next).with(next.discarding(command.through()));
      }
    }
    putWithdrawn(book.with(RejectBook.Recent.NONE));
    return state.done();
  }

  /** Call it whenever a stream was stored or deleted. */
  void streamChanged(String table, String stream) {
    put(RejectBook.of(state, table, stream));
  }

  /** Deleted streams' records count too, so they bound how many streams a table can go through. */
  void requireRoomFor(String table, String stream) {
    if (!state.rejectBooks.has(RejectBook.key(table, stream))) {
      Refusal.limit(
          booksOf(table).size() + 1,
          MAX_BOOKS_A_TABLE,
          "streams on one table, with the deleted ones whose rejected records are kept");
    }
  }

  void tableDropped(String table) {
    for (RejectBook book : booksOf(table)) {
      if (!book.files().isEmpty()) {
        new CompletenessRules(state).noteLoss(table, book.stream(), "its rejected records");
      }
      putWithdrawn(drop(book, book.files()));
    }
  }

  /** Call it as version 6 of the rules begins. */
  void showAllKept() {
    for (RejectBook book : state.rejectBooks) {
      if (state.tables.has(book.table())) {
        put(book);
      }
    }
  }

  /** Takes over the files that release 0.1.0 listed. */
  void tick(String table) {
    for (TableBook.Rejects old : state.book(table).rejects()) {
      if (!old.files().isEmpty()) {
        adopt(table, old);
      }
    }
    if (!state.rules.since(Rules.V6)) {
      expire(table);
    }
  }

  private void expire(String table) {
    for (RejectBook book : booksOf(table)) {
      List<RejectFile> due =
          book.files().stream()
              .takeWhile(file -> state.now - file.at() > KEPT_MILLIS)
              .takeWhile(file -> file.commit() < TakeBackRules.unsealedSince(state, table))
              .limit(FILES_EXPIRED_A_TICK)
              .toList();
      if (!due.isEmpty() && beingReplayed(book).isEmpty()) {
        put(drop(book, due));
      }
    }
  }

  /** Each came with a commit of its own, so their numbers stay below any later file's. */
  void adopt(String table, TableBook.Rejects old) {
    RejectBook book = RejectBook.of(state, table, old.stream());
    for (int i = 0; i < old.files().size(); i++) {
      book = book.with(new RejectFile(i + 1, state.now, state.nextId++, 0, old.files().get(i)));
    }
    put(book);
    TableBook counts = state.book(table);
    state.put(counts.withRejects(counts.rejectIndex().with(old.withoutFiles())));
  }

  private List<RejectBook> booksOf(String table) {
    return state.rejectBooks.between(RejectBook.key(table, ""), RejectBook.key(table, "\uffff"));
  }

  private RejectFile keep(long commit, long at, long records, FileRef file) {
    files.refer(file);
    return new RejectFile(commit, at, state.nextId++, records, file);
  }

  private RejectBook drop(RejectBook book, List<RejectFile> dropped) {
    files.hideRejects(dropped);
    return without(book, dropped);
  }

  private static RejectBook without(RejectBook book, List<RejectFile> dropped) {
    RejectBook rest = book;
    for (RejectFile file : dropped) {
      if (!rest.holds(file)) {
        throw Refusal.conflict("Those rejected records were rewritten or discarded meanwhile");
      }
      rest = rest.without(file);
    }
    return rest;
  }

  /** Stores a book, and shows in its stream what follows from it. */
  private void put(RejectBook book) {
    TableView table = state.table(book.table());
    StreamView stream = table.stream(book.stream());
    state.rejectBooks =
        stream == null && book.files().isEmpty()
            ? state.rejectBooks.without(RejectBook.key(book.table(), book.stream()))
            : state.rejectBooks.with(book);
    if (stream != null && stream.rejecting() != judge(book, stream.spec())) {
      state.put(
          table.withStreams(table.streamIndex().with(stream.with(judge(book, stream.spec())))));
    }
  }

  /** The share that is used of the nearer of its bounds. */
  static double fullness(RejectBook book, StreamSpec spec) {
    return Math.max(
        (double) book.bytes() / spec.rejectedBytesBound(),
        (double) book.files().size() / FILES_THAT_STALL);
  }

  private StreamView.@Nullable Rejecting judge(RejectBook book, StreamSpec spec) {
    if (fullness(book, spec) >= 1) {
      return StreamView.Rejecting.FULL;
    }
    if (book.files().isEmpty()) {
      return null;
    }
    if (book.recent().rejected() > book.recent().rows()) {
      return StreamView.Rejecting.MOST;
    }
    return state.rules.since(Rules.V6) ? StreamView.Rejecting.SOME : null;
  }
}
