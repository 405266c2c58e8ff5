package io.varve.timeline.catalog;

import io.varve.base.Digests;
import io.varve.timeline.catalog.RequestBook.Request;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.RequestKey;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT is one batch of a producer that stands for its request. That request names no table's
 * id, so it takes effect once in all tables together, whichever of them are renamed or dropped. Its
 * batch gives the request its outcome. Under version 6, the producer is the only record.
 */
record InsertRules(State state) {

  /** Whether its batch was committed for good. One that awaits its seal may yet be taken back. */
  boolean isDone(String producer) {
    Request request = requestOf(producer);
    if (request != null) {
      return request.outcome() != null;
    }
    return state.droppedInserts.find(Digests.of(producer)) != null
        || state.tableBooks.stream()
            .filter(book -> book.producerIndex().has(producer))
            .map(book -> TakeBackRules.sealedBook(state, book.name()))
            .anyMatch(sealed -> sealed.producerIndex().has(producer));
  }

  /** Whether a producer that is new to a table is an INSERT's, whose batch another table took. */
  boolean wentElsewhere(String producer) {
    return state.rules.since(Rules.V6)
        && Command.Once.isProducer(producer)
        && (isDone(producer) || isInSomeTable(producer));
  }

  private boolean isInSomeTable(String producer) {
    return state.tableBooks.stream().anyMatch(book -> book.producerIndex().has(producer));
  }

  /** Whether its batch must come by itself, so that its rows can be counted. */
  boolean commitsAlone(String producer) {
    return wentElsewhere(producer) || requestOf(producer) != null;
  }

  /** Whether a try from before version 7 has committed a request's batch. */
  boolean wasDoneBy(RequestKey key) {
    String producer = Command.Once.producerOf(key.contents());
    if (isDone(producer)) {
      return true;
    }
    requireFirst(producer);
    return false;
  }

  /** A batch that awaits its seal will decide its request's outcome. */
  void requireNoneUnsealed(RequestKey key) {
    if (key.kind() == RequestKey.Kind.INSERT) {
      requireFirst(Command.Once.producerOf(key.id()));
    }
  }

  /** Call it for every batch, once that is committed for good. */
  void stored(@Nullable String producer, long rows) {
    Request request = requestOf(producer);
    if (request != null) {
      var outcome = new Outcome.Recalled(state.commit, rows, null);
      new RequestRules(state).put(RequestKey.Kind.INSERT, request.ended(0, outcome));
    }
  }

  private @Nullable Request requestOf(@Nullable String producer) {
    return producer != null && state.rules.since(Rules.V7) && Command.Once.isProducer(producer)
        ? new RequestRules(state).find(RequestKey.Kind.INSERT, Command.Once.idOf(producer))
        : null;
  }

  void requireFirst(String producer) {
    if (wentElsewhere(producer)) {
      throw isDone(producer)
          ? Refusal.conflict("This INSERT has taken effect before")
          : new Refusal(
              Outcome.Reason.NOT_READY,
              "This INSERT's rows are being checked for repeats: try again");
    }
  }

  /** An undo of the drop must not bring back a batch that its repeat has put elsewhere since. */
  void tableDropped(String table) {
    if (!state.rules.since(Rules.V6)) {
      return;
    }
    new TakeBackRules(state, new FileRules(state))
        .takeBack(
            table,
            append -> append.sent() != null && Command.Once.isProducer(append.sent().producer()),
            new Outcome.Refused(
                Outcome.Reason.EXPIRED, "Table " + table + " was dropped during the INSERT"));
    for (TableBook.Producer producer : state.book(table).producers()) {
      if (Command.Once.isProducer(producer.id()) && requestOf(producer.id()) == null) {
        state.droppedInserts =
            state.droppedInserts.with(Digests.of(producer.id()), 0, state.done());
      }
    }
  }
}
