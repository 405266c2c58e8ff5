package io.varve.timeline.catalog;

import static io.varve.timeline.catalog.TombstoneRules.MAX_TOMBSTONES;

import io.varve.timeline.TableView;
import io.varve.timeline.Tombstones;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Keeps all tables' tombstones within a bound. A dropped table's are counted once it is back. */
record TombstoneRoom(State state) {
  /** Gives up spares, without which every erased row is still known, or refuses. */
  void require(String advice) {
    if (!state.rules.since(Rules.V7)) {
      make();
      return;
    }
    giveUpSpares();
    if (excess() > 0) {
      throw Refusal.conflict(
          "Nothing was changed: the cluster keeps %d tombstones, and this needs %d more. %s"
              .formatted(MAX_TOMBSTONES, excess(), advice));
    }
  }

  /** Spares go first, then what only checks replaces, and then the oldest rows. */
  void make() {
    if (state.rules.since(Rules.V7)) {
      giveUpSpares();
    }
    while (excess() > 0) {
      shrink(TombstoneRoom::sparesOrChecksOfReplaces);
    }
  }

  private void giveUpSpares() {
    while (excess() > 0
        && state.tables.stream().anyMatch(table -> total(table, TombstoneRoom::spares) > 0)) {
      shrink(TombstoneRoom::spares);
    }
  }

  /** Takes from the table that has the most to spare, or else the most tombstones. */
  private void shrink(ToLongFunction<Tombstones> dispensable) {
    TableView most =
        Collections.max(
            state.tables,
            Comparator.<TableView>comparingLong(table -> total(table, dispensable))
                .thenComparingLong(table -> total(table, TombstoneRoom::size)));
    List<Tombstones> all = new ArrayList<>(most.tombstones());
    int at =
        IntStream.range(0, all.size())
            .boxed()
            .max(Comparator.comparingLong(each -> dispensable.applyAsLong(all.get(each))))
            .orElseThrow();
    Tombstones some = all.get(at);
    all.set(
        at,
        some.form().spares() > 0
            ? some.withSpares(some.form().spares() - 1)
            : some.withoutOldest((int) Math.min(excess(), some.rows())));
    state.put(TombstoneRules.withTombstones(most, all));
  }

  private long excess() {
    return state.tables.stream().mapToLong(table -> total(table, TombstoneRoom::size)).sum()
        - MAX_TOMBSTONES;
  }

  private static long total(TableView table, ToLongFunction<Tombstones> measure) {
    return table.tombstones().stream().mapToLong(measure).sum();
  }

  private static long size(Tombstones some) {
    return some.sums().length + (some.older() == null ? 0L : some.older().partitions());
  }

  private static long spares(Tombstones some) {
    return (long) some.rows() * some.form().spares();
  }

  private static long sparesOrChecksOfReplaces(Tombstones some) {
    return some.form().scope() == Tombstones.Scope.REPLACES ? some.rows() : spares(some);
  }
}
