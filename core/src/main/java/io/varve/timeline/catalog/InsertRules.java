package io.varve.timeline.catalog;

import io.varve.base.Digests;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;

/**
 * An INSERT is one batch of a producer that stands for its request. That request names no table's
 * id, so it takes effect once in all tables together, whichever of them are renamed or dropped.
 */
record InsertRules(State state) {

  /** Whether its batch was committed for good. One that awaits its seal may yet be taken back. */
  boolean isDone(String producer) {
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
        && (isDone(producer)
            || state.tableBooks.stream().anyMatch(book -> book.producerIndex().has(producer)));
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
      if (Command.Once.isProducer(producer.id())) {
        state.droppedInserts =
            state.droppedInserts.with(Digests.of(producer.id()), 0, state.done());
      }
    }
  }
}
