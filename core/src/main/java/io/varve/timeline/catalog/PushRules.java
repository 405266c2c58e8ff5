package io.varve.timeline.catalog;

import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Inbox;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.TableBook.Producer;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Pushed batches. They have no pending stage, so they are visible only once their commit wins. */
final class PushRules {
  static final long IDLE_MILLIS = Duration.ofDays(7).toMillis();

  private static final int MAX_PRODUCERS_A_TABLE = 250_000;

  /** Of all tables. Each takes about a kilobyte, once it has sent a hundred batches. */
  static final int MAX_PRODUCERS = 250_000;

  private static final int EARLIER_HASHES_KEPT = 100;
  private static final int MAX_PRODUCER_CHARS = 200;
  private static final int PRODUCERS_CHECKED_A_TICK = 16;

  private final State state;
  private final FileRules files;

  PushRules(State state, FileRules files) {
    this.state = state;
    this.files = files;
  }

  Outcome push(Command.Push command) {
    requireSameTable(command.table(), command.tableId());
    // A batch without a producer has only its object to tell it from a very late copy of itself.
    for (Command.Batch batch : command.batches()) {
      if (batch.producer() == null) {
        requireUnknown(batch.segments());
      }
    }
    List<Outcome> outcomes = new ArrayList<>();
    for (Command.Batch batch : command.batches()) {
      outcomes.add(state.attempt(() -> pushSent(command.table(), batch)));
    }
    return new Outcome.Each(outcomes);
  }

  Outcome pushShared(Command.PushShared command) {
    String table = command.table();
    requireSameTable(table, command.tableId());
    if (state.table(table).schema().hasIdentity()) {
      throw Refusal.invalid("A unique table counts each batch's repeats, so none share segments");
    }
    requireUnknown(command.segments());
    List<Integer> outOfTurn = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    for (int i = 0; i < command.batches().size(); i++) {
      Command.Batch batch = command.batches().get(i);
      String id = batch.producer();
      Producer known = id == null ? null : state.book(table).producerIndex().find(id);
      if (id != null
          && (batch.seq() != (known == null ? 0 : known.nextSeq())
              || !seen.add(id)
              || new InsertRules(state).commitsAlone(id))) {
        outOfTurn.add(i);
      }
    }
    if (!outOfTurn.isEmpty()) {
      return new Outcome.OutOfTurn(outOfTurn);
    }
    command.batches().forEach(batch -> pushSent(table, batch));
    push(table, new Command.Batch(null, 0, 0, command.segments()));
    return state.done();
  }

  private void requireSameTable(String table, long id) {
    TableView now = state.timeline().tableOnceNamed(table, id);
    if (now != null && !now.name().equals(table)) {
      // Its router then sends it to the table that has the name, if there is one.
      throw Refusal.notFound("Table " + table + " was renamed during the append");
    }
    if (state.table(table).id() != id) {
      throw Refusal.conflict("Table " + table + " was dropped and created again during the append");
    }
  }

  private void requireUnknown(List<StoredSegment> segments) {
    if (segments.stream().anyMatch(segment -> files.known(segment.file()))) {
      throw new Refusal(
          Outcome.Reason.FORGOTTEN, "An earlier command already named this batch's object");
    }
  }

  private Outcome pushSent(String table, Command.Batch batch) {
    new DescentRules(state).sent(table, batch);
    return push(table, batch);
  }

  private Outcome push(String table, Command.Batch batch) {
    Refusal.limit(
        batch.segments().size(), BucketEditor.MAX_SEGMENTS_A_COMMAND, "buckets in one batch");
    // A restore keeps the table's id, but may take columns away.
    if (batch.readAt() != 0 && batch.readAt() < state.restoredAt) {
      throw new Refusal(
          Outcome.Reason.EXPIRED, "Metadata was restored during the append: send it again");
    }
    long rows = batch.segments().stream().mapToLong(segment -> segment.summary().rows()).sum();
    String id = batch.producer();
    if (id != null) {
      Producer known = state.book(table).producerIndex().find(id);
      if (known != null && hasUsed(known, batch.seq())) {
        requireSameContents(known, batch.seq(), batch.hash());
        boolean own = batch.sending() != 0 && batch.sending() == known.lastSending();
        return new Outcome.Pushed(known.lastCommit(), rows, !own);
      }
      new InsertRules(state).requireFirst(id);
      advance(table, id, known, batch);
    }
    boolean unique = state.table(table).schema().hasIdentity();
    if (!unique || batch.segments().isEmpty()) {
      new InsertRules(state).stored(id, rows);
    }
    if (unique) {
      new InboxRules(state, files).addSent(table, batch);
      return new Outcome.Pushed(state.commit, rows, false);
    }
    BucketEditor buckets = new BucketEditor(state, table);
    for (StoredSegment segment : batch.segments()) {
      files.refer(segment.file());
      Bucket bucket = buckets.open(buckets.bucketOf(segment));
      buckets.put(
          bucket.with(
              new Entry(
                  state.nextId++,
                  bucket.version(),
                  Entry.Source.PUSH,
                  0,
                  segment,
                  state.commit,
                  state.commit)));
    }
    buckets.save();
    return new Outcome.Pushed(state.commit, rows, false);
  }

  Outcome recall(Command.RecallBatch batch) {
    Producer known =
        state.book(state.table(batch.table()).name()).producerIndex().find(batch.producer());
    if (known == null || !hasUsed(known, batch.seq())) {
      throw Refusal.notFound("That batch is new");
    }
    requireSameContents(known, batch.seq(), batch.hash());
    return new Outcome.Done(known.lastCommit());
  }

  private static boolean hasUsed(Producer producer, long seq) {
    return seq >= 0 && seq < producer.nextSeq();
  }

  private void requireSameContents(Producer producer, long seq, long sent) {
    Long hash = producer.hashOf(seq);
    // The first rules took a batch whose hash they had not kept for a late copy.
    if (hash == null ? state.rules.since(Rules.V2) : hash != sent) {
      throw Refusal.conflict(
          "Producer "
              + producer.id()
              + " already sent batch "
              + seq
              + (hash == null ? ", too long ago to compare its contents" : " with other contents")
              + ": the expected seq is "
              + producer.nextSeq());
    }
  }

  private void advance(String table, String id, @Nullable Producer known, Command.Batch batch) {
    if (id.isEmpty() || id.length() > MAX_PRODUCER_CHARS || batch.seq() < 0) {
      throw Refusal.invalid(
          "A producer's id has 1 to "
              + MAX_PRODUCER_CHARS
              + " characters, and its seq starts at 0");
    }
    long expected = known == null ? 0 : known.nextSeq();
    if (batch.seq() != expected) {
      throw Refusal.conflict(
          "Producer "
              + id
              + " sent batch "
              + batch.seq()
              + ", but the expected seq is "
              + expected);
    }
    long firstHash = known == null ? batch.hash() : known.firstHash();
    boolean remembers = state.rules.since(Rules.V2);
    if (known == null && remembers) {
      long all = state.tableBooks.stream().mapToLong(each -> each.producers().size()).sum();
      Refusal.limit(all + 1, MAX_PRODUCERS, "producers in 7 days");
    }
    long[] earlier =
        known != null && remembers ? known.hashes(hashesKept(table, known)) : Producer.NO_HASHES;
    TableBook book = state.book(table);
    List<Producer> producers =
        book.producerIndex()
            .with(
                new Producer(
                    id,
                    expected + 1,
                    firstHash,
                    batch.hash(),
                    state.commit,
                    state.now,
                    earlier,
                    batch.sending()));
    Refusal.limit(producers.size(), MAX_PRODUCERS_A_TABLE, "producers on one table in 7 days");
    state.put(book.withProducers(producers));
  }

  /** Unsealed batches may be taken back, so they displace no earlier one's hash. */
  private int hashesKept(String table, Producer producer) {
    if (state.rules.since(Rules.V5)) {
      for (Inbox.Append append : state.table(table).inbox().appends()) {
        if (append.sent() != null && producer.id().equals(append.sent().producer())) {
          return Math.toIntExact(EARLIER_HASHES_KEPT + producer.nextSeq() - append.sent().seq());
        }
      }
    }
    return EARLIER_HASHES_KEPT;
  }

  /** Looks at the next few producers in turn. */
  void forgetIdle(String table) {
    TableBook book = state.book(table);
    int count = book.producers().size();
    for (int i = 0; i < Math.min(count, PRODUCERS_CHECKED_A_TICK); i++) {
      Producer producer =
          book.producers().get(Math.floorMod(state.ticks * PRODUCERS_CHECKED_A_TICK + i, count));
      if (state.now - producer.seenAt() > IDLE_MILLIS) {
        TableBook current = state.book(table);
        state.put(current.withProducers(current.producerIndex().without(producer.id())));
      }
    }
  }
}
