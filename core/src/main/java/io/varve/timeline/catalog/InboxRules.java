package io.varve.timeline.catalog;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.schema.TableSchema;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Inbox;
import io.varve.timeline.Receipt;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.Outcome;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A unique table's appends, from their commit to the seal that shows those which are new. */
record InboxRules(State state, FileRules files) {
  static final int REMEMBERED_RECEIPTS = 65_536;

  /** Some seconds of work for the sealer. Past this, writers wait. */
  private static final long MAX_ROWS = 4_000_000;

  private static final int MAX_ENTRIES = 30_000;

  /** A batch is sealed whole, and its winners and spares must fit one command. */
  private static final long MAX_SEGMENT_COLUMNS = 500_000;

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
    List<Inbox.Append> waiting = table.inbox().appends();
    if (waiting.stream().mapToLong(Inbox.Append::rows).sum() >= MAX_ROWS
        || waiting.stream().mapToInt(append -> append.entries().size()).sum() >= MAX_ENTRIES) {
      throw new Refusal(
          read == null ? Outcome.Reason.LIMIT : Outcome.Reason.NOT_READY,
          "Too many rows of table " + name + " wait to be checked for repeats: retry shortly");
    }
    BucketEditor buckets = new BucketEditor(state, name);
    List<Entry> entries = new ArrayList<>();
    for (StoredSegment segment : segments) {
      var _ = buckets.bucketOf(segment);
      requireIdentities(table.schema(), segment);
      entries.add(take(segment, 0));
    }
    state.put(table.with(table.inbox().with(new Inbox.Append(state.commit, entries, read, sent))));
  }

  static void requireIdentities(TableSchema schema, StoredSegment segment) {
    for (int column : schema.identityColumns()) {
      if (Totals.ofSegments(List.of(segment)).countOf(column) != segment.summary().rows()) {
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
    long changedAt = Math.max(table.inbox().changedAt(), Math.max(table.id(), state.restoredAt));
    if (command.probedAt() < changedAt) {
      throw Refusal.conflict("The table's rows have changed since commit " + command.probedAt());
    }
    List<Inbox.Append> appends =
        table.inbox().appends().stream()
            .takeWhile(append -> append.commit() <= command.through())
            .toList();
    if (appends.size() != command.repeated().size()) {
      throw Refusal.invalid("A seal must count the repeats of each append");
    }
    List<Entry> inputs = appends.stream().flatMap(append -> append.entries().stream()).toList();
    long lost = show(table, inputs, command.rewritten());
    if (lost != command.repeated().stream().mapToLong(Long::longValue).sum()) {
      throw new Refusal(Outcome.Reason.MISMATCH, "The seal drops other rows than it counts");
    }
    for (int i = 0; i < appends.size(); i++) {
      acknowledge(table.name(), appends.get(i), command.repeated().get(i), state.done());
    }
    files.sweep(2 * inputs.size());
    return state.done();
  }

  /** Adds the winners to their buckets, and gives the number of the other rows. */
  private long show(TableView table, List<Entry> inputs, List<Command.Sifted> rewritten) {
    BucketEditor buckets = new BucketEditor(state, table.name());
    Map<Long, List<Entry>> byBucket =
        inputs.stream()
            .collect(groupingBy(entry -> buckets.bucketOf(entry.stored()), TreeMap::new, toList()));
    Map<Long, Command.Sifted> sifted =
        rewritten.stream().collect(toMap(Command.Sifted::bucket, each -> each));
    long lost = 0;
    for (Map.Entry<Long, List<Entry>> each : byBucket.entrySet()) {
      long start = each.getKey();
      if (table.inbox().isHeld(start)) {
        throw Refusal.conflict("A job is about to commit " + Instant.ofEpochMilli(start));
      }
      List<StoredSegment> own = each.getValue().stream().map(Entry::stored).toList();
      Command.Sifted rows = sifted.getOrDefault(start, new Command.Sifted(start, own, List.of()));
      Bucket bucket = buckets.open(start);
      lost += requireAccounted(buckets, each.getValue(), rows, bucket.undoCut() != 0);
      for (StoredSegment winners : rows.winners()) {
        bucket = bucket.with(take(winners, bucket.version()));
      }
      buckets.put(bucket);
      new SpareRules(state, files).add(table.name(), bucket, rows.spares());
    }
    buckets.save();
    return lost;
  }

  /** Holds winners and spares to their input's totals, and gives the number of rows that lost. */
  static long requireAccounted(
      BucketEditor buckets, List<Entry> inputs, Command.Sifted rows, boolean needsSpares) {
    rows.winners().forEach(segment -> buckets.requireIn(rows.bucket(), segment));
    rows.spares().forEach(segment -> buckets.requireIn(rows.bucket(), segment));
    Totals losers = Totals.of(inputs).minus(rows.winners());
    long lost = losers.figures().getFirst();
    if (lost <= 0 || needsSpares || !rows.spares().isEmpty()) {
      losers.minus(rows.spares()).requireZero(rows.bucket());
    }
    return lost;
  }

  private void acknowledge(String name, Inbox.Append append, long repeated, Outcome outcome) {
    TableView table = state.table(name);
    Inbox inbox = table.inbox().without(append).changedIn(state.commit);
    Inbox.Read read = append.read();
    if (read != null && repeated > 0 && table.stream(read.stream()) != null) {
      inbox = inbox.withRepeated(read.stream(), inbox.repeatedOf(read.stream()) + repeated);
    }
    if (append.sent() != null) {
      state.receipts = state.receipts.with(append.sent().ticket(), repeated, outcome);
    }
    state.put(table.with(inbox));
    files.hideUnseen(append.entries());
  }

  Outcome report(Command.ReportSeal command) {
    TableView table = state.table(command.table());
    if (table.inbox().appends().stream().anyMatch(append -> append.commit() == command.append())) {
      String problem = TaskRules.shorten(state.rules, command.problem());
      state.put(table.with(table.inbox().withProblem(problem)));
    }
    return state.done();
  }

  /**
   * None of these rows was acknowledged. So streams go back to the sealed offsets, and producers
   * are told to send their batches again.
   */
  Outcome discard(Command.DiscardAppend command, StreamRules streams) {
    String name = command.table();
    List<Inbox.Append> waiting = state.table(name).inbox().appends();
    Inbox.Append lost =
        waiting.stream()
            .filter(each -> each.entries().stream().anyMatch(it -> it.origin() == command.origin()))
            .findFirst()
            .orElseThrow(() -> Refusal.conflict("That append has left the inbox"));
    List<Inbox.Append> undone =
        waiting.stream()
            .filter(each -> each.firstOrigin() == lost.firstOrigin() || follows(each, lost))
            .toList();
    var refusal =
        new Outcome.Refused(
            Outcome.Reason.EXPIRED, "Object storage lost the batch's file: send it again");
    undone.forEach(append -> acknowledge(name, append, 0, refusal));
    state.put(before(undone, state.book(name)));
    if (lost.read() != null) {
      streams.replaceTasks(name);
    }
    return state.done();
  }

  private static boolean follows(Inbox.Append later, Inbox.Append earlier) {
    String producer = earlier.sent() == null ? null : earlier.sent().producer();
    return later.firstOrigin() > earlier.firstOrigin()
        && (later.sent() == null
            ? earlier.sent() == null
            : producer != null && producer.equals(later.sent().producer()));
  }

  /** The positions that users are told of, which leave out what is not sealed. */
  static TableBook sealedBook(State state, String table) {
    return before(state.table(table).inbox().appends(), state.book(table));
  }

  private static TableBook before(List<Inbox.Append> appends, TableBook now) {
    TableBook book = now;
    for (Inbox.Append append : appends.reversed()) {
      if (append.read() instanceof Inbox.Read(_, String topicId, Map<Integer, Long> from)) {
        for (Map.Entry<Integer, Long> start : from.entrySet()) {
          book = book.withPosition(topicId, start.getKey(), LogPosition.at(start.getValue()));
        }
      }
      Inbox.Sent sent = append.sent();
      if (sent != null && sent.producer() != null) {
        book = book.before(sent.producer(), sent.seq());
      }
    }
    return book;
  }

  static Receipt receipt(State state, Receipt.Request request) {
    if (request.readAt() < state.restoredAt) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "Metadata was restored during the append: send it again");
    }
    Memory.Memo memo = state.receipts.find(request.ticket());
    if (memo != null
        && memo.outcome() instanceof Outcome.Done(long at)
        && at >= request.pushedAt()) {
      return new Receipt(at, memo.seq());
    }
    TableView table = state.tables.find(request.table());
    if (table == null || table.id() != request.tableId()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "Table " + request.table() + " was dropped during the append");
    }
    Inbox inbox = table.inbox();
    if (inbox.appends().isEmpty() || inbox.appends().getFirst().commit() > request.pushedAt()) {
      return memo == null
          ? new Receipt(state.commit, 0)
          : new Receipt(memo.outcome().expect(Outcome.Done.class).commit(), memo.seq());
    }
    return Receipt.WAITING;
  }
}
