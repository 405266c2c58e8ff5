package io.varve.timeline.catalog;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.schema.TableSchema;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Inbox;
import io.varve.timeline.Receipt;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A unique table's appends, from their commit to the seal that shows those which are new. */
record InboxRules(State state, FileRules files) {
  static final int REMEMBERED_RECEIPTS = 65_536;

  /** Some seconds of work for the sealer. Past this, writers wait. */
  private static final long MAX_ROWS = 4_000_000;

  private static final int MAX_ENTRIES = 30_000;

  /** Each keeps the streams' offsets, which every seal goes through. Only streams add to them. */
  private static final int MAX_PARTS_ASIDE = 10_000;

  /** Less than an append waits, so that the status has the cause by the time that it fails. */
  private static final long STALL_MILLIS = 20_000;

  /** A batch is sealed whole, and its winners and spares must fit one command. */
  private static final long MAX_SEGMENT_COLUMNS = 500_000;

  private static final String SET_ASIDE =
      "A bucket has lost a file, so the streams' rows are set aside while the request waits for them";

  private static final String OTHER_CUTS = "Backfills have other cuts than the seal has seen";

  void addRead(String table, Task task, Command.CommitAppend command) {
    if (command.segments().isEmpty()) {
      return;
    }
    StreamView stream = Objects.requireNonNull(state.table(table).stream(task.stream()));
    Map<Integer, Long> from = new TreeMap<>();
    command.advances().forEach(advance -> from.put(advance.partition(), advance.from()));
    add(
        table,
        command.segments().stream().map(Command.Sealed::data).toList(),
        new Inbox.Read(stream.name(), Objects.requireNonNull(stream.topicId()), from),
        null);
  }

  void addSent(String table, Command.Batch batch) {
    if ((long) batch.segments().size() * state.table(table).schema().columns().size()
        > MAX_SEGMENT_COLUMNS) {
      throw Refusal.invalid("The batch has too many buckets for its width: split it by time");
    }
    long ticket = Receipt.ticketOf(table, batch.producer(), batch.seq(), batch.sending());
    if (batch.segments().isEmpty()) {
      state.receipts = state.receipts.with(ticket, 0, state.done());
    } else {
      add(table, batch.segments(), null, new Inbox.Sent(batch.producer(), batch.seq(), ticket));
    }
  }

  private void add(
      String name,
      List<StoredSegment> segments,
      Inbox.@Nullable Read read,
      Inbox.@Nullable Sent sent) {
    TableView table = state.table(name);
    List<Inbox.Append> waiting = table.inbox().waiting();
    if (waiting.stream().mapToLong(Inbox.Append::rows).sum() >= MAX_ROWS
        || waiting.stream().mapToInt(append -> append.entries().size()).sum() >= MAX_ENTRIES
        || (read != null && table.inbox().asides().size() >= MAX_PARTS_ASIDE)) {
      throw new Refusal(
          read == null ? Outcome.Reason.LIMIT : Outcome.Reason.NOT_READY,
          "Too many rows of table " + name + " wait to be checked for repeats: retry shortly");
    }
    BucketEditor buckets = new BucketEditor(state, name);
    List<Entry> entries = new ArrayList<>();
    for (StoredSegment segment : segments) {
      var _ = buckets.bucketOf(segment);
      requireIdentities(table.schema(), segment);
      ArchiveRules.requireComparable(table, segment);
      entries.add(take(segment, 0));
    }
    Inbox inbox =
        table.inbox().with(new Inbox.Append(state.commit, entries, read, sent, null, null, null));
    state.put(table.with(inbox.stallsAt() == 0 ? moved(inbox) : inbox));
  }

  static void requireIdentities(TableSchema schema, StoredSegment segment) {
    if (schema.keyed() && (segment.summary().minTime() != 0 || segment.summary().maxTime() != 0)) {
      throw Refusal.invalid("The rows of a dimension table have no time");
    }
    Totals totals = Totals.ofSegments(List.of(segment));
    for (int column : schema.identityColumns()) {
      if (totals.countOf(column) != segment.summary().rows()) {
        throw Refusal.invalid(
            "A row has no value in %s, which is part of a unique table's identity"
                .formatted(schema.columns().get(column).name()));
      }
    }
  }

  /** A new entry of this commit, which refers to its file. */
  Entry take(StoredSegment segment, long version) {
    files.refer(segment.file());
    return new Entry(
        state.nextId++, version, Entry.Source.SEAL, 0, segment, state.commit, state.commit);
  }

  Outcome seal(Command.Seal command) {
    TableView table = state.table(command.table());
    long probedAt = command.probedAt();
    List<Inbox.Append> appends = takenBy(command, table);
    // The appends through a commit only ever get fewer.
    boolean sameAppends = appends.size() == command.repeated().size();
    boolean changed = probedAt < table.inbox().changedAt();
    if (probedAt < Math.max(table.id(), state.restoredAt)
        || probedAt < RenameRules.takenAt(state, table.name())
        || (changed && !(sameAppends && state.rules.since(Rules.V5)))) {
      throw Refusal.conflict("The table's rows have changed since commit " + probedAt);
    }
    if (!sameAppends) {
      throw Refusal.invalid("A seal must count the repeats of each append");
    }
    List<Entry> inputs = appends.stream().flatMap(append -> append.entries().stream()).toList();
    Map<Long, Command.Closed> closed =
        Objects.requireNonNullElse(command.closed(), List.<Command.Closed>of()).stream()
            .collect(toMap(Command.Closed::bucket, each -> each));
    if (state.rules.since(Rules.V5)) {
      NavigableSet<Long> starts = new TreeSet<>();
      inputs.forEach(entry -> starts.add(BucketEditor.bucketOf(table.schema(), entry.stored())));
      starts.removeAll(closed.keySet());
      for (long start : starts) {
        if (command.reopened() == null && !table.inbox().asidesOf(start).isEmpty()) {
          throw Refusal.conflict(
              "Earlier rows of " + Instant.ofEpochMilli(start) + " are set aside");
        }
        if (table.holdsSealsOut(start, state.timeline())
            || (changed && hasChanged(table, start, probedAt))) {
          return reserve(table, starts, start);
        }
      }
    }
    if ((!closed.isEmpty() || !table.inbox().asides().isEmpty())
        && new BackfillRules(state).endFilling(table.name(), _ -> true, SET_ASIDE)) {
      // Returned and not thrown, because those cuts must stay ended.
      return Refusal.conflict(OTHER_CUTS).outcome();
    }
    if (table.schema().keyed()) {
      new DimensionRules(state, files).show(table, inputs, command);
    } else if (show(table, appends, command, closed)
        != command.repeated().stream().mapToLong(Long::longValue).sum()) {
      throw new Refusal(Outcome.Reason.MISMATCH, "The seal drops other rows than it counts");
    }
    for (int i = 0; i < appends.size(); i++) {
      if (command.repeated().get(i) > 0) {
        new LateCutRules(state).noteRepeats(table, appends.get(i));
      }
      new AsideRules(state, files).holdBack(table.name(), appends.get(i));
      acknowledge(table.name(), appends.get(i), command.repeated().get(i), state.done());
      Inbox.Replay replay = appends.get(i).replay();
      if (replay != null) {
        new RejectRules(state, files).replayed(table.name(), replay);
      }
    }
    publishOffsets(table.name());
    files.sweep(2 * inputs.size());
    return state.done();
  }

  private static List<Inbox.Append> takenBy(Command.Seal command, TableView table) {
    List<Command.Reopened> reopened = command.reopened();
    return reopened == null
        ? table.inbox().waiting().stream()
            .takeWhile(append -> append.commit() <= command.through())
            .toList()
        : reopened.stream()
            .map(part -> AsideRules.reopened(table, part, command.probedAt()))
            .toList();
  }

  private boolean hasChanged(TableView table, long start, long since) {
    Bucket bucket = table.bucket(start);
    return state.book(table.name()).replacedSince(start, since)
        || (bucket != null && !bucket.committedAfter(since).isEmpty());
  }

  /**
   * Lets the next try go before any job that has yet to start. The refusal is returned and not
   * thrown, because that must stay.
   */
  private Outcome reserve(TableView table, NavigableSet<Long> starts, long contested) {
    state.put(table.with(table.inbox().reserving(new Interval(starts.first(), starts.last() + 1))));
    return Refusal.conflict("A job has overtaken the seal in " + Instant.ofEpochMilli(contested))
        .outcome();
  }

  /** They are in the timeline, so that a router knows the offsets of the rows that it serves. */
  void publishOffsets(String name) {
    TableView table = state.table(name);
    if (!state.rules.since(Rules.V5)
        || !table.schema().hasIdentity()
        || table.streams().isEmpty()) {
      return;
    }
    TableBook book = TakeBackRules.sealedBook(state, name);
    Map<String, Map<Integer, Long>> offsets = new TreeMap<>();
    for (StreamView stream : table.streams()) {
      if (stream.topicId() != null) {
        offsets.put(stream.topicId(), book.offsets(stream));
      }
    }
    state.put(table.with(table.inbox().withSealed(offsets)));
  }

  /**
   * Adds the winners to their buckets or sets them aside, and gives the number of the other rows.
   */
  private long show(
      TableView table,
      List<Inbox.Append> appends,
      Command.Seal command,
      Map<Long, Command.Closed> closed) {
    BucketEditor buckets = new BucketEditor(state, table.name());
    BackfillCuts cuts = new BackfillCuts(table);
    Map<Long, Map<Long, List<Entry>>> byBucket = new TreeMap<>();
    for (Inbox.Append append : appends) {
      for (Entry entry : append.entries()) {
        long start = buckets.bucketOf(entry.stored());
        byBucket
            .computeIfAbsent(start, _ -> new TreeMap<>())
            .computeIfAbsent(cuts.sideOf(start, append), _ -> new ArrayList<>())
            .add(entry);
      }
    }
    Map<Long, Map<Long, Command.Sifted>> sifted =
        command.rewritten().stream()
            .collect(groupingBy(Command.Sifted::bucket, toMap(Command.Sifted::side, each -> each)));
    long lost = 0;
    for (Map.Entry<Long, Map<Long, List<Entry>>> each : byBucket.entrySet()) {
      long start = each.getKey();
      Command.Closed closure = closed.get(start);
      if (closure == null && table.inbox().isHeld(start)) {
        throw Refusal.conflict("A job is about to commit " + Instant.ofEpochMilli(start));
      }
      Map<Long, Command.Sifted> written = sifted.getOrDefault(start, Map.of());
      if (cuts.over(start).anyMatch(cut -> cut.id() > command.probedAt())
          || !(written.isEmpty() || written.keySet().equals(each.getValue().keySet()))) {
        throw Refusal.conflict(OTHER_CUTS);
      }
      for (Map.Entry<Long, List<Entry>> side : each.getValue().entrySet()) {
        List<StoredSegment> own = side.getValue().stream().map(Entry::stored).toList();
        Command.Sifted rows =
            written.getOrDefault(
                side.getKey(), new Command.Sifted(start, own, List.of(), side.getKey()));
        if (closure == null) {
          lost += requireAccounted(buckets, side.getValue(), rows, cuts.needSpares(start));
          admit(table.name(), buckets, rows);
        } else {
          List<Entry> read = new ArrayList<>(AsideRules.merged(table, closure, command.probedAt()));
          read.addAll(side.getValue());
          // A loser needs no spare, since the row that it lost to is sealed later.
          lost += requireAccounted(buckets, read, rows, false);
          new AsideRules(state, files).add(table.name(), appends, closure, rows.winners());
        }
      }
    }
    buckets.save();
    return lost;
  }

  private void admit(String name, BucketEditor buckets, Command.Sifted rows) {
    Bucket bucket = buckets.open(rows.bucket());
    for (StoredSegment winners : rows.winners()) {
      bucket = bucket.with(buckets.onSide(rows.side(), bucket, take(winners, bucket.version())));
    }
    buckets.put(bucket);
    new SpareRules(state, files).add(name, bucket, rows.spares(), rows.side());
  }

  /** Holds winners and spares to their input's totals, and gives the number of rows that lost. */
  static long requireAccounted(
      BucketEditor buckets, List<Entry> inputs, Command.Sifted rows, boolean needsSpares) {
    rows.winners().forEach(segment -> buckets.requireIn(rows.bucket(), segment));
    rows.spares().forEach(segment -> buckets.requireIn(rows.bucket(), segment));
    Totals losers = Totals.of(inputs).minus(rows.winners());
    long lost = losers.figures().getFirst();
    if (lost <= 0 || needsSpares || !rows.spares().isEmpty()) {
      losers.minus(rows.spares()).requireZero(buckets.schema(), rows.bucket());
    }
    return lost;
  }

  /** Takes an append out of the inbox, and answers whoever waits for it. */
  void acknowledge(String name, Inbox.Append append, long repeated, Outcome outcome) {
    TableView table = state.table(name);
    Inbox inbox = moved(table.inbox().without(append).changedIn(state.commit));
    Inbox.Read read = append.read();
    if (read != null && repeated > 0 && table.stream(read.stream()) != null) {
      inbox = inbox.withRepeated(read.stream(), inbox.repeatedOf(read.stream()) + repeated);
    }
    if (append.sent() != null) {
      state.receipts = state.receipts.with(append.sent().ticket(), repeated, outcome);
      if (outcome instanceof Outcome.Done) {
        new InsertRules(state).stored(append.sent().producer(), append.rows());
      }
    }
    state.put(table.with(inbox));
    files.hideUnseen(append.entries());
  }

  Outcome report(Command.ReportSeal command) {
    TableView table = state.table(command.table());
    if (table.inbox().appends().stream().anyMatch(append -> append.commit() == command.append())) {
      String problem = TaskRules.shorten(state.rules, command.problem());
      // Jobs do not wait for a seal that fails. One of them may be the remedy.
      state.put(table.with(table.inbox().withProblem(problem).reserving(null)));
    }
    return state.done();
  }

  /** Whatever the cause, and whether or not a worker knows of it. */
  void noticeStall(String name) {
    TableView table = state.table(name);
    Inbox inbox = table.inbox();
    if (inbox.problem() == null && inbox.stallsAt() != 0 && state.now >= inbox.stallsAt()) {
      String problem =
          "No new row has been checked for repeats in %d s. That takes a worker and a store, and their logs may say more."
              .formatted(STALL_MILLIS / 1_000);
      state.put(table.with(inbox.withProblem(problem)));
    }
  }

  private Inbox moved(Inbox inbox) {
    boolean waits = state.rules.since(Rules.V5) && !inbox.waiting().isEmpty();
    return inbox.stallingAt(waits ? state.now + STALL_MILLIS : 0);
  }

  static Receipt receipt(State state, Receipt.Request request) {
    Receipt receipt = findReceipt(state, request);
    // A writer of release 0.4.0 would take a refusal for a batch that still waits.
    return state.rules.since(Rules.V5) ? receipt : receipt.orThrow();
  }

  private static Receipt findReceipt(State state, Receipt.Request request) {
    if (request.readAt() < state.restoredAt) {
      return expired("Metadata was restored during the append: send it again");
    }
    Memory.Memo memo = state.receipts.find(request.ticket());
    if (memo != null
        && memo.outcome() instanceof Outcome.Done(long at)
        && at > request.pushedAt()) {
      return new Receipt(at, memo.seq());
    }
    TableView table = state.timeline().tableOnceNamed(request.table(), request.tableId());
    if (table == null) {
      return expired("Table " + request.table() + " was dropped during the append");
    }
    List<Inbox.Append> waiting = table.inbox().waiting();
    if (!waiting.isEmpty()
        && waiting.getFirst().commit() <= request.pushedAt()
        && (memo == null
            || !(memo.outcome() instanceof Outcome.Done)
            || followsOneOf(waiting, state, request))) {
      return Receipt.WAITING;
    }
    if (memo == null) {
      return new Receipt(state.commit, 0);
    }
    return memo.outcome() instanceof Outcome.Refused refusal
        ? Receipt.failing(refusal.toException())
        : new Receipt(memo.outcome().expect(Outcome.Done.class).commit(), memo.seq());
  }

  /** A batch without rows needs no seal, but it falls with any earlier one of its producer. */
  private static boolean followsOneOf(
      List<Inbox.Append> waiting, State state, Receipt.Request request) {
    Set<String> seen = new HashSet<>();
    for (Inbox.Append append : waiting) {
      Inbox.Sent sent = append.sent();
      if (sent == null || append.commit() > request.pushedAt()) {
        continue;
      }
      if (sent.ticket() == request.ticket()) {
        return true;
      }
      String id = sent.producer();
      TableBook.Producer producer =
          id != null && seen.add(id) ? state.book(request.table()).producerIndex().find(id) : null;
      if (producer != null
          && LongStream.range(sent.seq(), producer.nextSeq())
              .anyMatch(seq -> Receipt.ticketOf(request.table(), id, seq, 0) == request.ticket())) {
        return true;
      }
    }
    return false;
  }

  private static Receipt expired(String why) {
    return Receipt.failing(new VarveException(ErrorCode.UNAVAILABLE, why));
  }
}
