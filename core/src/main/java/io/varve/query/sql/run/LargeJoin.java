package io.varve.query.sql.run;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.function.Shares;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.rows.Match;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Union;
import io.varve.query.sql.operator.Operators;
import io.varve.query.sql.operator.Sharing;
import io.varve.query.sql.relation.Source;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Lowers a join of which neither side is small. A worker carries it out as it is. A router divides
 * it by a hash of the keys, into joins whose smaller side fits, and unites their results.
 */
record LargeJoin(Executor executor, Join join, Select stage) {
  /** Each share reads the larger side again. */
  private static final int MAX_SHARES = 16;

  /**
   * The smaller side of a share has this part of the rows that fit, so that stores can be sent it.
   */
  private static final int SHARES_A_RESULT = 4;

  /** Without keys, each row would be tried with all the others. */
  boolean runsWhole() {
    return executor.joinsLargeSides() && (!join.keys().isEmpty() || join.match() == Match.NEAREST);
  }

  Stage whole() {
    JoinSides sides = JoinSides.of(executor, join, stage, false);
    Source joined =
        new Source.Joined(
            sides.shape(),
            executor.planned(sides.left()),
            executor.planned(sides.right()),
            executor.test(sides.shape(), sides.condition()));
    return new Stage(new Scan(joined, Stages.unnamed(sides.shape().columns())), sides.stage());
  }

  /** Whether a side has no more rows than a share would give it. */
  boolean isFew(Operator side) {
    return executor.count(side) <= executor.limits().maxRows() / SHARES_A_RESULT;
  }

  /** Fails as {@code TOO_LARGE} if it cannot help. */
  Stage inShares() {
    JoinSides sides = JoinSides.of(executor, join, stage, false);
    List<Expr> lefts = hashable(sides.keysOf(sides.left()));
    if (lefts.isEmpty() || isShare(join.left())) {
      throw tooLarge();
    }
    Operator left = Sharing.throughout(join.left());
    Operator right = Sharing.throughout(join.right());
    long smaller = Math.min(executor.count(left), executor.count(right));
    long shares =
        Math.max(
            SHARES_A_RESULT, Math.ceilDiv(SHARES_A_RESULT * smaller, executor.limits().maxRows()));
    if (shares > MAX_SHARES) {
      throw tooLarge();
    }
    List<Expr> rights = hashable(sides.keysOf(sides.right()));
    List<Operator> branches =
        LongStream.range(0, shares)
            .<Operator>mapToObj(
                nth -> join.of(share(left, lefts, nth, shares), share(right, rights, nth, shares)))
            .toList();
    return new Unions(executor).lowered(new Union(branches), stage);
  }

  /** A double's two zeros are equal, so its bits are of no use. */
  private static List<Expr> hashable(List<Expr> keys) {
    return keys.stream()
        .filter(key -> key.type() != ColumnType.DOUBLE)
        .map(key ->
            key.type() == ColumnType.STRING
                ? Exprs.call(Shares.TEXT_HASH, ColumnType.LONG, key)
                : key)
        .toList();
  }

  private static Stage share(Operator side, List<Expr> keys, long nth, long shares) {
    List<Expr> arguments = new ArrayList<>(List.of(Exprs.of(shares)));
    arguments.addAll(keys);
    Expr share =
        new Expr.Coalesce(
            List.of(new Expr.Call(Shares.NAME, arguments, ColumnType.LONG), Exprs.of(0)),
            ColumnType.LONG);
    return Stage.projecting(
        side, new Expr.Compare(Expr.Compare.Op.EQ, share, Exprs.of(nth)), side.columns());
  }

  private static boolean isShare(Operator side) {
    return Operators.exprsOf(side)
        .anyMatch(expr ->
            Exprs.contains(
                expr, part -> part instanceof Expr.Call call && call.name().equals(Shares.NAME)));
  }

  private static VarveException tooLarge() {
    return new VarveException(ErrorCode.TOO_LARGE, "Both sides of a join are too large");
  }
}
