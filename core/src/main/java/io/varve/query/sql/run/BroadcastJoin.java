package io.varve.query.sql.run;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.rows.Match;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Lookup;
import io.varve.query.sql.expr.Positions;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A join whose smaller side is at hand. Its columns are the larger side's, and then the smaller
 * side's. If no row can have two matches, those become lookups, and the join costs a scan no more
 * than a function call does. Otherwise it is a {@link RouterJoin} or a {@link RepeatingJoin}.
 *
 * @param keys of the larger side
 * @param small the smaller side's keys, and then its columns
 * @param condition what a match must meet besides equal keys
 * @param match ALL, or ANY one of the smaller side's rows
 */
record BroadcastJoin(
    Executor executor,
    Operator large,
    List<Expr> keys,
    RowBatch small,
    @Nullable Expr condition,
    boolean keepsLarge,
    boolean keepsSmall,
    Match match) {
  Stage lowered(Select stage) {
    if (isLookup()) {
      return lookingUp(stage);
    }
    BroadcastJoin safe = withKeysFrom(terms(stage), false);
    BroadcastJoin eager = safe.withFailingKeysFrom(terms(stage));
    // The last scan cannot start again when a key fails, so it gets those only for want of others.
    BroadcastJoin sent = safe.keys.isEmpty() ? eager : safe;
    return sent.isLookup()
        ? sent.lookingUp(stage)
        : Shortcut.orElse(
            () -> eager.run(stage, true, List.of(sent, eager)),
            () -> safe.run(stage, false, List.of(safe)));
  }

  private boolean isLookup() {
    Lookup lookup = executor.matching(small, keys);
    return !keepsSmall && lookup.unique() && lookup.portable(Lookup.MAX_BYTES_A_JOIN);
  }

  private Stage lookingUp(Select stage) {
    Lookup lookup = executor.matching(small, keys);
    List<Expr> row = row(column -> lookup.value(keys.size() + column));
    Expr matches =
        Exprs.and(Stream.concat(Stream.of(lookup.matches()), conditionOf(row).stream()).toList());
    List<Expr> columns =
        keepsLarge && condition != null
            ? row(column -> Exprs.onlyIf(matches, lookup.value(keys.size() + column)))
            : row;
    return executor.lowered(
        Stage.projecting(large, keepsLarge ? null : matches, columns).fusedWith(stage));
  }

  /** The router needs only groups of the larger side, so it is tried first. */
  private Stage run(Select stage, boolean eager, List<BroadcastJoin> forScans) {
    try {
      return new RouterJoin(this, eager).lowered(stage);
    } catch (VarveException failure) {
      if (failure.code() != ErrorCode.TOO_LARGE) {
        throw failure;
      }
      return forScans.stream()
          .flatMap(join -> Stream.ofNullable(RepeatingJoin.of(join)))
          .findFirst()
          .orElseThrow(() -> failure)
          .lowered(stage);
    }
  }

  /** The join's columns, given each of the smaller side's. */
  List<Expr> row(IntFunction<Expr> ofSmall) {
    List<Expr> row = new ArrayList<>(large.columns());
    IntStream.range(0, small.width() - keys.size()).mapToObj(ofSmall).forEach(row::add);
    return row;
  }

  /** The condition's terms for a {@link #row}. */
  List<Expr> conditionOf(List<Expr> row) {
    return Exprs.map(Exprs.termsOf(condition), term -> Exprs.substitute(term, row::get));
  }

  /** What every match that counts must meet. In an inner join, WHERE says that as ON does. */
  private List<Expr> terms(Select stage) {
    return Stream.of(
            condition, keepsLarge || keepsSmall || match != Match.ALL ? null : stage.filter())
        .flatMap(all -> Exprs.termsOf(all).stream())
        .filter(term -> !Positions.areIn(term))
        .toList();
  }

  private BroadcastJoin withFailingKeysFrom(List<Expr> terms) {
    return Shortcut.orElse(() -> withKeysFrom(terms, true), () -> this);
  }

  /**
   * Equalities and ranges give further keys. {@code failing} chooses them by whether they may fail.
   */
  private BroadcastJoin withKeysFrom(List<Expr> terms, boolean failing) {
    List<Expr.Compare> equalities =
        terms.stream()
            .filter(term -> Exprs.mayFail(term) == failing)
            .flatMap(term -> Stream.ofNullable(largeAgainstSmall(term)))
            .filter(compare -> compare.op() == Expr.Compare.Op.EQ)
            .toList();
    BroadcastJoin equal =
        equalities.isEmpty()
            ? this
            : with(
                Stream.concat(keys.stream(), equalities.stream().map(Expr.Compare::left)).toList(),
                smallWithKeys(equalities.stream().map(Expr.Compare::right).toList()));
    return RangeKey.added(equal, terms, failing);
  }

  BroadcastJoin with(List<Expr> otherKeys, RowBatch otherSmall) {
    return new BroadcastJoin(
        executor, large, otherKeys, otherSmall, condition, keepsLarge, keepsSmall, match);
  }

  /** The smaller side, with expressions over the join's columns after its keys. */
  RowBatch smallWithKeys(List<Expr> more) {
    int shift = keys.size() - largeColumns();
    List<Expr> read = new ArrayList<>(Scan.of(small).columns());
    read.addAll(
        keys.size(), Exprs.map(more, expr -> Exprs.renumbered(expr, column -> column + shift)));
    return executor.rows(small, Stages.project(null, read));
  }

  /** A term as a comparison of the larger side with the smaller, if it is one. */
  Expr.@Nullable Compare largeAgainstSmall(Expr term) {
    if (!(term instanceof Expr.Compare(var op, Expr one, Expr other))) {
      return null;
    }
    Join.Key sides = Join.Key.of(one, other, largeColumns());
    return sides == null
        ? null
        : new Expr.Compare(
            sides.left().equals(one) ? op : op.mirrored(), sides.left(), sides.right());
  }

  int largeColumns() {
    return large.columns().size();
  }
}
