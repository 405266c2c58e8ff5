package io.varve.timeline.catalog;

import io.varve.timeline.Closures;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.List;
import java.util.function.UnaryOperator;

/** Keeps a unique table's {@link Closures}, so that a lost file stops only its own bucket. */
record ClosureRules(State state) {
  Outcome report(Command.ReportFile command, TakeBackRules takeBacks, StreamRules streams) {
    String name = command.table();
    Closures.Closure closure = command.closure();
    if (!command.lost()) {
      change(name, all -> all.without(closure::equals));
    } else if (closure.entryIn(state.table(name)) != null) {
      change(name, all -> all.with(closure));
      var _ =
          takeBacks.takeBack(
              name, each -> closure.stops(each.entries()), refusalBy(closure).outcome());
      // Each may hold rows of the bucket, and a successor knows that it is closed.
      streams.replaceTasks(name);
    }
    return state.done();
  }

  static void requireOpen(TableView table, List<Entry> entries) {
    for (Closures.Closure closure : table.inbox().closures().buckets()) {
      if (closure.stops(entries)) {
        throw refusalBy(closure);
      }
    }
  }

  private static Refusal refusalBy(Closures.Closure closure) {
    return new Refusal(Outcome.Reason.NOT_READY, closure.advice());
  }

  /** Opens the buckets whose lost files a replace or retention has taken away. */
  void openReplaced(String name) {
    change(name, all -> all.without(closure -> closure.entryIn(state.table(name)) == null));
  }

  void rejected(String name, String stream) {
    change(name, all -> all.rejectedBy(stream, state.commit));
  }

  void discarding(Command.DiscardRejects command) {
    change(
        command.table(),
        all ->
            all.settledIf((stream, through) ->
                stream.equals(command.stream()) && through <= command.through()));
  }

  /** Whether a table may have rejected records that are sound, and so must not expire. */
  boolean keepsRejects(String name) {
    return !state.table(name).inbox().closures().rejectedThrough().isEmpty();
  }

  void forgetReplayed(String name) {
    change(
        name,
        all -> all.settledIf((stream, _) -> RejectBook.of(state, name, stream).files().isEmpty()));
  }

  private void change(String name, UnaryOperator<Closures> step) {
    TableView table = state.table(name);
    Closures after = step.apply(table.inbox().closures());
    if (!after.equals(table.inbox().closures())) {
      state.put(table.with(table.inbox().with(after)));
    }
  }
}
