package io.varve.timeline.catalog;

import static java.util.Objects.requireNonNull;

import io.varve.timeline.Entry;
import io.varve.timeline.Inbox;
import io.varve.timeline.Receipt;
import io.varve.timeline.RejectFile;
import io.varve.timeline.Rewind;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Nothing that an unsealed append's commit did is acknowledged. So users are not told of it, and
 * all of it is undone if the append is taken back.
 */
record TakeBackRules(State state, FileRules files) {
  private static final Outcome.Refused LOST =
      new Outcome.Refused(
          Outcome.Reason.EXPIRED, "Object storage lost the batch's file: send it again");

  private static final Outcome.Refused TOO_LARGE =
      new Outcome.Refused(
          Outcome.Reason.INVALID,
          "This batch, or an earlier one of its producer, has too many buckets for its width: split it by time");

  /** What a stream's commit is about to change, or null under the rules that kept no record. */
  @Nullable Rewind before(String table, Task task, Command.CommitAppend command) {
    TableView view = state.table(table);
    if (!view.schema().hasIdentity() || !state.rules.since(Rules.V5)) {
      return null;
    }
    TableBook book = state.book(table);
    String topicId = requireNonNull(view.stream(task.stream())).topicId();
    List<Rewind.Position> positions = new ArrayList<>();
    for (Command.Advance advance : command.advances()) {
      LogPosition next = topicId == null ? null : book.position(topicId, advance.partition());
      if (topicId != null && next != null) {
        Long latest = requireNonNull(book.offset(topicId, advance.partition())).latest();
        positions.add(pack(topicId, advance.partition(), next, latest));
      }
    }
    TableBook.Rejects skipped = book.rejects(task.stream());
    var counts = new Rewind.Counts(task.stream(), skipped.count(), skipped.filtered());
    return new Rewind(state.commit, positions, List.of(counts));
  }

  /** A stream's commit stands or falls with the streams' latest append, which may be its own. */
  void note(String name, Rewind rewind) {
    TableView table = state.table(name);
    for (Inbox.Append append : table.inbox().appends().reversed()) {
      if (append.read() != null) {
        Rewind all = append.commit() == state.commit ? rewind : rewindOf(append).and(rewind);
        state.put(table.with(table.inbox().with(append.with(all))));
        return;
      }
    }
  }

  /** The rules before version 5 kept only the offsets. */
  static Rewind rewindOf(Inbox.Append append) {
    if (append.rewind() != null) {
      return append.rewind();
    }
    List<Rewind.Position> positions = new ArrayList<>();
    if (append.read() instanceof Inbox.Read(_, String topicId, Map<Integer, Long> from)) {
      new TreeMap<>(from)
          .forEach((partition, offset) ->
              positions.add(pack(topicId, partition, LogPosition.at(offset), null)));
    }
    return new Rewind(Long.MAX_VALUE, positions, List.of());
  }

  private static Rewind.Position pack(
      String topicId, int partition, LogPosition next, @Nullable Long latest) {
    LogPosition.Trace trace = next.trace();
    return new Rewind.Position(
        topicId,
        partition,
        next.offset(),
        next.epoch(),
        trace == null ? null : trace.epochStart(),
        next.print(),
        false,
        latest);
  }

  private static TableBook rewound(TableBook book, Rewind.Position to) {
    return book.withPosition(to.topicId(), to.partition(), unpack(to))
        .withLatest(to.topicId(), to.partition(), to.latest());
  }

  private static LogPosition unpack(Rewind.Position kept) {
    Long start = kept.epochStart();
    return new LogPosition(
        kept.offset(),
        kept.epoch(),
        start == null ? null : new LogPosition.Trace(start, kept.print()));
  }

  /** A stream that is created again counts from zero. */
  void streamRemoved(String name, String stream) {
    for (Inbox.Append append : state.table(name).inbox().appends()) {
      if (append.rewind() != null) {
        TableView table = state.table(name);
        state.put(
            table.with(table.inbox().with(append.with(append.rewind().withoutCountsOf(stream)))));
      }
    }
  }

  Outcome discard(Command.DiscardAppend command, StreamRules streams) {
    for (Inbox.Append aside : state.table(command.table()).inbox().asides()) {
      for (Entry entry : aside.entries()) {
        if (entry.origin() == command.origin()) {
          new AsideRules(state, files).noteLoss(command.table(), aside, entry);
          return discarded(command.table());
        }
      }
    }
    Predicate<Inbox.Append> lost =
        each -> each.entries().stream().anyMatch(entry -> entry.origin() == command.origin());
    List<Inbox.Append> undone = takeBack(command.table(), lost, answerTo(command));
    if (undone.isEmpty()) {
      throw Refusal.conflict("That append has left the inbox");
    }
    if (undone.getFirst().read() != null) {
      streams.replaceTasks(command.table());
    }
    return discarded(command.table());
  }

  /** Those rows may have been all that kept a reset's offsets from counting as sealed. */
  private Outcome discarded(String table) {
    if (state.rules.since(Rules.V6)) {
      new InboxRules(state, files).publishOffsets(table);
    }
    return state.done();
  }

  private static Outcome.Refused answerTo(Command.DiscardAppend command) {
    if (command.unchecked() == null) {
      return command.tooLarge() ? TOO_LARGE : LOST;
    }
    return new Outcome.Refused(
        Outcome.Reason.NOT_READY,
        "This batch, or an earlier one of its producer, can't be checked for repeats, because object %s is missing or damaged. Put that back or replace its bucket, and send the batch again"
            .formatted(command.unchecked()));
  }

  /** A reset outranks every earlier append. Their rows stay, since Kafka may have them no more. */
  void noteReset(String name, String topicId, Set<Integer> partitions) {
    for (Inbox.Append append : state.table(name).inbox().appends()) {
      if (append.read() != null && state.rules.since(Rules.V5)) {
        TableView table = state.table(name);
        Rewind rewind = rewindOf(append).afterResetOf(topicId, partitions);
        state.put(table.with(table.inbox().with(append.with(rewind))));
      }
    }
    new AsideRules(state, files).noteReset(name, topicId, partitions);
  }

  /**
   * Takes back some appends, and those that follow one from its producer or from the table's
   * streams. If it gives any of a stream, the caller must replace the table's tasks.
   *
   * @param answer for whoever waits for one of the batches
   */
  List<Inbox.Append> takeBack(String name, Predicate<Inbox.Append> chosen, Outcome.Refused answer) {
    List<Inbox.Append> undone = withFollowers(state.table(name).inbox().appends(), chosen);
    if (undone.isEmpty()) {
      return undone;
    }
    InboxRules inbox = new InboxRules(state, files);
    for (Inbox.Append append : undone) {
      inbox.acknowledge(name, append, 0, answer);
      if (append.replay() != null && append.replay().rest() != null) {
        files.hideRejects(List.of(append.replay().rest()));
      }
    }
    if (state.rules.since(Rules.V5)) {
      refuseEmptyBatches(name, undone, answer);
      new RejectRules(state, files).dropSince(name, firstCommitOf(undone));
    }
    state.put(bookBefore(state, name, undone));
    return undone;
  }

  private static List<Inbox.Append> withFollowers(
      List<Inbox.Append> waiting, Predicate<Inbox.Append> chosen) {
    List<Inbox.Append> all = new ArrayList<>();
    Set<String> producers = new HashSet<>();
    boolean streams = false;
    for (Inbox.Append append : waiting) {
      String producer = append.sent() == null ? null : append.sent().producer();
      if ((append.read() != null ? streams : producers.contains(producer)) || chosen.test(append)) {
        all.add(append);
        streams |= append.read() != null;
        if (producer != null) {
          producers.add(producer);
        }
      }
    }
    return all;
  }

  /** A batch without rows takes its number, but makes no append. */
  private void refuseEmptyBatches(String name, List<Inbox.Append> undone, Outcome answer) {
    Set<String> seen = new HashSet<>();
    for (Inbox.Append append : undone) {
      Inbox.Sent sent = append.sent();
      if (sent != null && sent.producer() != null && seen.add(sent.producer())) {
        TableBook.Producer producer = state.book(name).producerIndex().find(sent.producer());
        for (long seq = sent.seq() + 1; producer != null && seq < producer.nextSeq(); seq++) {
          long ticket = Receipt.ticketOf(name, sent.producer(), seq, 0);
          state.receipts = state.receipts.with(ticket, 0, answer);
        }
      }
    }
  }

  /** The positions and counts that users are told of, which leave out what is not sealed. */
  static TableBook sealedBook(State state, String table) {
    List<Inbox.Append> unsealed = state.table(table).inbox().appends();
    TableBook book = bookBefore(state, table, unsealed);
    for (Inbox.Append append : unsealed) {
      for (Rewind.Position start : rewindOf(append).positions()) {
        book = start.outranked() ? notPast(start, book) : book;
      }
    }
    return book;
  }

  /** A reset forwards shows only once the rows that it has passed are sealed. */
  private static TableBook notPast(Rewind.Position start, TableBook book) {
    TableBook.Offset now = requireNonNull(book.offset(start.topicId(), start.partition()));
    if (now.committed() <= start.offset()) {
      return book;
    }
    // An end of the log that no writer has found yet must still show as that.
    return now.reached() == null
        ? rewound(book, start)
        : book.with(
            new TableBook.Offset(
                now.partition(), now.next(), start.offset(), null, null, null, null, null));
  }

  /** The files that users are told of. So no replay takes the others. */
  static List<RejectFile> sealedFiles(State state, RejectBook book) {
    long unsealed = unsealedSince(state, book.table());
    return book.files().stream().takeWhile(file -> file.commit() < unsealed).toList();
  }

  /** The next files, which only wait for rows that are set aside. Nothing takes these back. */
  static List<RejectFile> heldFiles(State state, RejectBook book) {
    long unsealed = unsealedSince(state, book.table());
    long waiting = firstCommitOf(state.table(book.table()).inbox().waiting());
    return book.files().stream()
        .filter(file -> file.commit() >= unsealed && file.commit() < waiting)
        .toList();
  }

  /** The first commit of the table's streams that users are not told of. */
  static long unsealedSince(State state, String table) {
    return firstCommitOf(state.table(table).inbox().appends());
  }

  private static long firstCommitOf(List<Inbox.Append> appends) {
    return appends.stream().mapToLong(each -> rewindOf(each).since()).min().orElse(Long.MAX_VALUE);
  }

  private static TableBook bookBefore(State state, String table, List<Inbox.Append> appends) {
    TableBook book = state.book(table);
    for (Inbox.Append append : appends.reversed()) {
      Rewind rewind = rewindOf(append);
      for (Rewind.Position then : rewind.positions()) {
        if (!then.outranked()) {
          book = rewound(book, then);
        }
      }
      for (Rewind.Counts then : rewind.counts()) {
        var counts =
            new TableBook.Rejects(then.stream(), then.rejected(), List.of(), then.filtered());
        book = book.withRejects(book.rejectIndex().with(counts));
      }
      Inbox.Sent sent = append.sent();
      if (sent != null && sent.producer() != null) {
        book = book.before(sent.producer(), sent.seq(), state.rules.since(Rules.V5));
      }
    }
    return book;
  }
}
