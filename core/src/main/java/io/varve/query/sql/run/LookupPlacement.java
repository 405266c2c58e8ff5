package io.varve.query.sql.run;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.function.Lookups;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Lookup;
import io.varve.query.sql.expr.PartialAggregates;
import io.varve.query.sql.expr.Positions;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Spares stores a stage's lookups where it can. A filter on the key cuts their tables down to a few
 * rows. And if stores can group by the key instead, from projections too, the router looks up each
 * group once: {@code SUM(spend * rate)} is then each advertiser's {@code SUM(spend)} times its
 * rate.
 */
record LookupPlacement(Executor executor) {
  /** Grouping by a key of so few values, beside other keys, seldom makes too many groups. */
  private static final int FEW_KEYS = 256;

  Stage apply(Scan scan, Select given) {
    Select stage = narrowed(given);
    Stage step = new Stage(scan, stage);
    List<Expr> calls = new ArrayList<>();
    Select _ =
        Stages.mapInput(
            stage,
            expr -> {
              Lookup.callsIn(expr).forEach(calls::add);
              return expr;
            });
    List<Expr> keys =
        calls.stream().flatMap(call -> Lookup.keysOf(call).stream()).distinct().toList();
    List<Expr> others = stage.groupBy().stream().filter(key -> !looksUp(key)).toList();
    PartialAggregates split = PartialAggregates.of(stage);
    boolean bounded =
        keys.containsAll(others)
            || others.containsAll(keys)
            || calls.stream().allMatch(call -> Lookup.tableOf(call).size() <= FEW_KEYS);
    if (split == null
        || keys.isEmpty()
        || !bounded
        || !Positions.of(stage).isEmpty()
        || !keys.stream().allMatch(key -> isDimension(key, scan))) {
      return step;
    }
    try {
      return Objects.requireNonNullElse(afterGrouping(step, split, keys, others), step);
    } catch (VarveException failure) {
      // Keys that the table lacks may be many. Stores would put them all in one group.
      if (failure.code() != ErrorCode.TOO_LARGE && !failure.code().isOfValues()) {
        throw failure;
      }
      return step;
    }
  }

  private Select narrowed(Select stage) {
    Map<Expr, List<Expr>> allowed = new HashMap<>();
    for (Expr term : Exprs.termsOf(stage.filter())) {
      boolean lists =
          term instanceof Expr.In
              || (term instanceof Expr.Compare compare && compare.op() == Expr.Compare.Op.EQ);
      List<Expr> values = lists ? term.children().subList(1, term.children().size()) : List.of();
      if (lists && values.stream().allMatch(Exprs::isConstant)) {
        allowed.merge(
            term.children().getFirst(),
            values,
            (one, other) -> one.size() <= other.size() ? one : other);
      }
    }
    return allowed.isEmpty() ? stage : Stages.mapInput(stage, expr -> narrowed(expr, allowed));
  }

  private Expr narrowed(Expr expr, Map<Expr, List<Expr>> allowed) {
    List<Expr> keys = Lookup.isCall(expr) ? Lookup.keysOf(expr) : List.of();
    List<Expr> values = keys.size() == 1 ? allowed.get(keys.getFirst()) : null;
    if (values == null || values.size() >= Lookup.tableOf(expr).size()) {
      return Exprs.mapChildren(expr, child -> narrowed(child, allowed));
    }
    String table =
        Lookup.tableOf(expr)
            .restrictedTo(values.stream().map(executor.coercion().literals()::pin).toList());
    return Exprs.call(Lookups.NAME, expr.type(), Exprs.of(table), keys.getFirst());
  }

  private boolean isDimension(Expr key, Scan from) {
    return key instanceof Expr.ColumnRef column
        && executor.schemas().isDimension(from.source(), column.index());
  }

  /** Null if something reads both a lookup and a column that stores would group away. */
  private @Nullable Stage afterGrouping(
      Stage step, PartialAggregates split, List<Expr> keys, List<Expr> others) {
    Select stage = step.select();
    List<Expr> finer = Stream.concat(keys.stream(), others.stream()).distinct().toList();
    List<Expr> terms = Exprs.termsOf(stage.filter());
    List<Expr> later = terms.stream().filter(LookupPlacement::looksUp).toList();
    List<Weighted> parts = split.partials().stream().map(Weighted::of).toList();
    boolean possible =
        Stream.of(
                    later.stream(),
                    stage.groupBy().stream(),
                    parts.stream().flatMap(part -> Stream.ofNullable(part.weight)))
                .flatMap(exprs -> exprs)
                .allMatch(expr -> followsFrom(expr, finer))
            && parts.stream()
                .flatMap(part -> part.plain.exprs().stream())
                .noneMatch(LookupPlacement::looksUp);
    if (!possible) {
      return null;
    }
    Select first =
        Stages.group(
            Exprs.andIfAny(terms.stream().filter(term -> !looksUp(term)).toList()),
            finer,
            parts.stream().map(Weighted::plain).toList());
    RowBatch groups = executor.rows(new Stage(step.input(), first));
    UnaryOperator<Expr> restate = expr -> restated(expr, finer);
    Function<Aggregate, Expr> column =
        partial -> {
          Expr sum = split.after(finer.size()).apply(partial);
          Expr weight = Weighted.of(partial).weight;
          return weight == null
              ? sum
              : new Expr.Arithmetic(
                  Expr.Arithmetic.Op.MULTIPLY, sum, restate.apply(weight), sum.type());
        };
    return executor.merged(
        groups,
        split.merging(
            Exprs.mapIfAny(Exprs.andIfAny(later), restate),
            Exprs.map(stage.groupBy(), restate),
            column));
  }

  /** An aggregate, with any looked-up factor taken out of a sum. */
  private record Weighted(Aggregate plain, @Nullable Expr weight) {
    static Weighted of(Aggregate aggregate) {
      if (aggregate.kind() == Aggregate.Kind.SUM
          && aggregate.argument() != null
          && Typed.bare(aggregate.argument())
              instanceof Expr.Arithmetic(var op, Expr left, Expr right, _)
          && op == Expr.Arithmetic.Op.MULTIPLY
          && looksUp(left) != looksUp(right)) {
        return new Weighted(
            new Aggregate(
                Aggregate.Kind.SUM, looksUp(left) ? right : left, false, aggregate.filter(), 0),
            looksUp(left) ? left : right);
      }
      return new Weighted(aggregate, null);
    }
  }

  private static boolean looksUp(Expr expr) {
    return Exprs.contains(expr, Lookup::isCall);
  }

  private static boolean followsFrom(Expr expr, List<Expr> keys) {
    return keys.contains(expr)
        || (!(expr instanceof Expr.ColumnRef)
            && expr.children().stream().allMatch(child -> followsFrom(child, keys)));
  }

  private static Expr restated(Expr expr, List<Expr> keys) {
    return keys.contains(expr) && !Exprs.isConstant(expr)
        ? new Expr.ColumnRef(keys.indexOf(expr), expr.type())
        : Exprs.mapChildren(expr, child -> restated(child, keys));
  }
}
