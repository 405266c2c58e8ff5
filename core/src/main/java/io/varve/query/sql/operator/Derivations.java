package io.varve.query.sql.operator;

import io.varve.base.Digests;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.query.rows.Window;
import io.varve.query.sql.expr.PendingComparison;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Sets;
import io.varve.query.sql.operator.Operator.Shared;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Union;
import io.varve.query.sql.operator.Operator.Unnest;
import io.varve.query.sql.operator.Operator.Windowed;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Digests how each row and value of a plan comes about, for its {@link Signature}. A reference
 * counts as what it refers to, and not as its place, which shifts with the width of a table.
 */
final class Derivations {
  private final IdentityHashMap<Operator, Derived> known = new IdentityHashMap<>();

  record Derived(long rows, List<Long> columns) {}

  Derived of(Operator operator) {
    Derived derived = known.get(operator);
    if (derived == null) {
      derived =
          switch (operator) {
            case Scan it -> scan(it);
            case Stage it -> stage(it.select(), of(it.input()));
            case Join it -> join(it);
            case Union it -> union(it.branches().stream().map(this::of).toList());
            case Unnest it -> unnest(it, of(it.input()));
            case Windowed it -> windowed(it, of(it.input()));
            case Sets it -> sets(it, stage(it.groups(), of(it.input())));
            case Shared it -> of(it.input());
          };
      known.put(operator, derived);
    }
    return derived;
  }

  private static Derived scan(Scan scan) {
    long rows = digest("scan", scan.source());
    return new Derived(
        rows,
        IntStream.range(0, scan.definition().size()).mapToObj(id -> digest(rows, id)).toList());
  }

  private Derived stage(Select select, Derived input) {
    if (select.filter() == null && select.order().isEmpty() && Stages.onlyProjects(select)) {
      return new Derived(input.rows, values(select.outputs(), input.columns));
    }
    List<Long> keys = values(select.groupBy(), input.columns);
    List<Long> row = new ArrayList<>(select.grouped() ? keys : input.columns);
    select.aggregates().forEach(each -> row.add(aggregate(each, input.columns)));
    long rows =
        digest(
            input.rows,
            value(select.filter(), input.columns),
            select.grouped(),
            keys,
            value(select.having(), row),
            select.order().stream().map(key -> sortKey(key, row)).toList(),
            select.offset(),
            select.limit());
    return new Derived(rows, values(select.outputs(), row));
  }

  private long aggregate(Aggregate it, List<Long> row) {
    return digest(
        it.kind(),
        value(it.argument(), row),
        it.distinct(),
        value(it.filter(), row),
        it.fraction(),
        sortKey(it.order(), row),
        it.separator(),
        it.size());
  }

  private long sortKey(@Nullable SortKey key, List<Long> row) {
    return key == null ? 0 : digest(value(key.expr(), row), key.descending(), key.nullsFirst());
  }

  private Derived join(Join join) {
    Derived left = of(join.left());
    Derived right = of(join.right());
    List<Long> row =
        Stream.concat(
                left.columns.stream().map(column -> digest("left", column)),
                right.columns.stream().map(column -> digest("right", column)))
            .toList();
    long rows =
        digest(
            left.rows,
            right.rows,
            Operators.exprsOf(join).map(expr -> operand(expr, row)).toList(),
            join.keepsLeft(),
            join.keepsRight(),
            join.match());
    return new Derived(rows, row);
  }

  private static Derived union(List<Derived> branches) {
    return new Derived(
        digest("union", branches.stream().map(Derived::rows).toList()),
        IntStream.range(0, branches.getFirst().columns.size())
            .mapToObj(i -> digest(branches.stream().map(each -> each.columns.get(i)).toList()))
            .toList());
  }

  private Derived unnest(Unnest unnest, Derived input) {
    long element = digest("element", value(unnest.array(), input.columns), unnest.element());
    return new Derived(digest(input.rows, element), followedBy(input.columns, Stream.of(element)));
  }

  private static Derived windowed(Windowed windowed, Derived input) {
    Stream<Long> results = windowed.windows().stream().map(each -> window(each, input));
    return new Derived(input.rows, followedBy(input.columns, results));
  }

  private static long window(Window window, Derived input) {
    return digest(
        input.rows,
        window.renumbered(_ -> 0),
        window.columns().mapToObj(input.columns::get).toList());
  }

  private static Derived sets(Sets sets, Derived groups) {
    long rows = digest(groups.rows, sets.sets());
    return new Derived(rows, followedBy(groups.columns, Stream.of(rows)));
  }

  private List<Long> values(List<Expr> exprs, List<Long> row) {
    return exprs.stream().map(expr -> value(expr, row)).toList();
  }

  /** A copy is the same value after a widening. */
  private long value(@Nullable Expr expr, List<Long> row) {
    return switch (expr) {
      case null -> 0;
      case Typed it -> value(it.value(), row);
      case Expr.ColumnRef it -> row.get(it.index());
      default ->
          digest(
              expr.getClass().getSimpleName(),
              expr.type(),
              detailOf(expr),
              expr instanceof Expr.Planned
                  ? expr.children().stream().map(child -> operand(child, row)).toList()
                  : values(expr.children(), row));
    };
  }

  /** For a join or a pending comparison, whose operations are chosen by types as the plan runs. */
  private long operand(Expr expr, List<Long> row) {
    long value = value(expr, row);
    return expr instanceof Typed ? digest(value, Typed.column("", expr).kind()) : value;
  }

  /** All that tells an operation from another of its class, type and operands. */
  private Object detailOf(Expr expr) {
    return switch (expr) {
      case Expr.Literal _, Expr.Param _ -> expr;
      case Expr.Arithmetic it -> it.op();
      case Expr.Compare it -> it.op();
      case PendingComparison it -> it.op();
      case Expr.Like it -> String.valueOf(it.escape());
      case Expr.TimeFloor it -> digest(it.period(), it.origin(), it.zone());
      case Expr.Call it -> it.name();
      case Subquery it -> digest(it.kind(), of(it.rows()));
      case Expr.Planned _ -> throw new IllegalArgumentException("No signature for " + expr);
      case Expr.ColumnRef _,
          Expr.And _,
          Expr.Or _,
          Expr.Not _,
          Expr.IsNull _,
          Expr.In _,
          Expr.Case _,
          Expr.Coalesce _,
          Expr.Cast _ ->
          "";
    };
  }

  private static List<Long> followedBy(List<Long> columns, Stream<Long> more) {
    return Stream.concat(columns.stream(), more).toList();
  }

  private static long digest(@Nullable Object... parts) {
    return Digests.of(Stream.of(parts).map(String::valueOf).toArray(String[]::new));
  }
}
