package io.varve.query.sql.expr;

import io.varve.query.function.Functions;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds, inspects and rewrites expressions. */
public final class Exprs {
  /** SQL's NULL has no type. Coercion gives this one whatever type its place needs. */
  public static final Expr NULL = new Typed(nullOf(ColumnType.STRING), new SqlType.Untyped());

  public static final Expr TRUE = new Expr.Literal(Value.ofBoolean(true));
  public static final Expr FALSE = new Expr.Literal(Value.ofBoolean(false));

  private Exprs() {}

  public static Expr of(long value) {
    return new Expr.Literal(Value.ofLong(value));
  }

  public static Expr of(String value) {
    return new Expr.Literal(Value.ofString(value));
  }

  public static Expr nullOf(ColumnType type) {
    return new Expr.Literal(Value.nullOf(type));
  }

  public static Expr call(String name, ColumnType type, Expr... arguments) {
    return new Expr.Call(name, List.of(arguments), type);
  }

  /** A conjunction with no other directly inside it. */
  public static Expr and(List<Expr> terms) {
    List<Expr> flat = new ArrayList<>();
    terms.forEach(term -> flat.addAll(conjuncts(term)));
    return flat.size() == 1 ? flat.getFirst() : new Expr.And(List.copyOf(flat));
  }

  /**
   * Whether a row passes a filter. It is never null, and excludes rows from later terms as WHERE
   * does.
   */
  public static Expr passes(Expr filter) {
    return new Expr.Case(List.of(filter), List.of(TRUE), FALSE, ColumnType.BOOLEAN);
  }

  /** A value where a condition is true, and otherwise null. */
  public static Expr onlyIf(Expr condition, Expr value) {
    return new Expr.Case(List.of(condition), List.of(value), nullOf(value.type()), value.type());
  }

  /** A value, or null where {@code tested} is. */
  public static Expr unlessNull(Expr tested, Expr value) {
    return Typed.like(
        value,
        new Expr.Case(
            List.of(new Expr.IsNull(tested)),
            List.of(nullOf(value.type())),
            Typed.bare(value),
            value.type()));
  }

  public static @Nullable Expr andIfAny(List<Expr> terms) {
    return terms.isEmpty() ? null : and(terms);
  }

  /** Puts other expressions in the place of columns. A column's own SQL type stays. */
  public static Expr substitute(Expr expr, IntFunction<Expr> columns) {
    return expr instanceof Expr.ColumnRef column
        ? Typed.bare(columns.apply(column.index()))
        : mapChildren(expr, child -> substitute(child, columns));
  }

  public static BitSet columnsOf(Expr expr) {
    BitSet columns = new BitSet();
    if (expr instanceof Expr.ColumnRef column) {
      columns.set(column.index());
    }
    expr.children().forEach(child -> columns.or(columnsOf(child)));
    return columns;
  }

  public static List<Expr> conjuncts(Expr condition) {
    return condition instanceof Expr.And(List<Expr> terms) ? terms : List.of(condition);
  }

  /** References to a stage's outputs, as the next stage sees them. */
  public static List<Expr> references(List<Expr> outputs) {
    List<Expr> references = new ArrayList<>();
    outputs.forEach(output ->
        references.add(Typed.like(output, new Expr.ColumnRef(references.size(), output.type()))));
    return references;
  }

  /** Whether this is known to be null, with a type or without. */
  public static boolean isNull(Expr expr) {
    return Typed.isUntyped(expr) || (expr instanceof Expr.Literal(Value value) && value.missing());
  }

  /** Whether its value follows from the statement alone. */
  public static boolean isConstant(Expr expr) {
    return !contains(expr, part -> isOfRow(part) || isSubquery(part));
  }

  /** Whether its value may differ from row to row. */
  public static boolean readsRow(Expr expr) {
    return contains(expr, Exprs::isOfRow);
  }

  private static boolean isOfRow(Expr part) {
    return part instanceof Expr.ColumnRef || Positions.isOne(part);
  }

  static boolean isSubquery(Expr part) {
    return part instanceof Expr.Planned planned && planned.readsRows();
  }

  /** Whether it reads some of the columns in a range, and no other. */
  public static boolean readsOnly(Expr expr, int from, int to) {
    BitSet columns = columnsOf(expr);
    return columns.nextSetBit(0) >= from && columns.length() <= to;
  }

  /** The index of the column that an expression is, or -1. */
  public static int columnOf(Expr expr) {
    return Typed.bare(expr) instanceof Expr.ColumnRef column ? column.index() : -1;
  }

  public static Expr renumbered(Expr expr, IntUnaryOperator place) {
    return expr instanceof Expr.ColumnRef(int column, ColumnType type)
        ? new Expr.ColumnRef(place.applyAsInt(column), type)
        : mapChildren(expr, child -> renumbered(child, place));
  }

  /** The terms that a row must all meet. There are none without a condition. */
  public static List<Expr> termsOf(@Nullable Expr condition) {
    return condition == null ? List.of() : conjuncts(condition);
  }

  /** Whether the statement itself gives a value. A table of one row gives constants too. */
  public static boolean isOwnConstant(Expr expr) {
    return isConstant(expr)
        && contains(expr, Expr.Param.class::isInstance)
        && !contains(expr, Lookup::isOnlyText);
  }

  public static boolean contains(Expr expr, Predicate<Expr> test) {
    if (test.test(expr)) {
      return true;
    }
    for (Expr child : expr.children()) {
      if (contains(child, test)) {
        return true;
      }
    }
    return false;
  }

  /** Whether some row's values could make an expression raise an error. */
  public static boolean mayFail(Expr expr) {
    return contains(
        expr,
        part ->
            switch (part) {
              case Expr.Call _, Expr.Arithmetic _ ->
                  !Lookup.isCall(part)
                      && !(part instanceof Expr.Call call && Functions.neverFails(call.name()))
                      && readsRow(part);
              case Expr.Like like -> readsRow(like.pattern());
              case Expr.Cast(Expr operand, _) ->
                  (operand.type() == ColumnType.STRING || operand.type() == ColumnType.DOUBLE)
                      && readsRow(part);
              default -> false;
            });
  }

  public static boolean isLongLike(ColumnType type) {
    return type == ColumnType.LONG || type == ColumnType.TIMESTAMP;
  }

  /** Takes off a cast between a long and a timestamp, which changes no bit. */
  public static Expr withoutRelabelling(Expr expr) {
    return expr instanceof Expr.Cast(Expr operand, ColumnType type)
            && isLongLike(type)
            && isLongLike(operand.type())
        ? operand
        : expr;
  }

  public static Expr mapChildren(Expr expr, UnaryOperator<Expr> f) {
    return switch (expr) {
      case Expr.ColumnRef _, Expr.Literal _, Expr.Param _ -> expr;
      case Expr.Arithmetic e ->
          new Expr.Arithmetic(e.op(), f.apply(e.left()), f.apply(e.right()), e.type());
      case Expr.Compare e -> new Expr.Compare(e.op(), f.apply(e.left()), f.apply(e.right()));
      case Expr.And e -> and(map(e.terms(), f));
      case Expr.Or e -> new Expr.Or(map(e.terms(), f));
      case Expr.Not e -> new Expr.Not(f.apply(e.operand()));
      case Expr.IsNull e -> new Expr.IsNull(f.apply(e.operand()));
      case Expr.In e -> new Expr.In(f.apply(e.operand()), map(e.candidates(), f));
      case Expr.Like e -> new Expr.Like(f.apply(e.operand()), f.apply(e.pattern()), e.escape());
      case Expr.Case e ->
          new Expr.Case(
              map(e.conditions(), f), map(e.results(), f), f.apply(e.otherwise()), e.type());
      case Expr.Coalesce e -> new Expr.Coalesce(map(e.choices(), f), e.type());
      case Expr.Cast e -> new Expr.Cast(f.apply(e.operand()), e.type());
      case Expr.TimeFloor e ->
          new Expr.TimeFloor(f.apply(e.time()), e.period(), e.origin(), e.zone());
      case Expr.Call e -> new Expr.Call(e.name(), map(e.arguments(), f), e.type());
      case Expr.Planned e -> e.withOperands(map(e.operands(), f));
    };
  }

  /** Rewrites each expression of a stage. */
  public static Select map(Select select, UnaryOperator<Expr> f) {
    return new Select(
        mapIfAny(select.filter(), f),
        map(select.groupBy(), f),
        select.aggregates().stream().map(aggregate -> map(aggregate, f)).toList(),
        mapIfAny(select.having(), f),
        map(select.outputs(), f),
        mapOrder(select.order(), f),
        select.offset(),
        select.limit());
  }

  private static Aggregate map(Aggregate a, UnaryOperator<Expr> f) {
    return new Aggregate(
        a.kind(),
        mapIfAny(a.argument(), f),
        a.distinct(),
        mapIfAny(a.filter(), f),
        a.fraction(),
        a.order() == null ? null : mapOrder(List.of(a.order()), f).getFirst(),
        a.separator(),
        a.size());
  }

  public static List<Expr> map(List<Expr> exprs, UnaryOperator<Expr> f) {
    return exprs.stream().map(f).toList();
  }

  public static List<SortKey> mapOrder(List<SortKey> order, UnaryOperator<Expr> f) {
    return order.stream()
        .map(key -> new SortKey(f.apply(key.expr()), key.descending(), key.nullsFirst()))
        .toList();
  }

  public static @Nullable Expr mapIfAny(@Nullable Expr expr, UnaryOperator<Expr> f) {
    return expr == null ? null : f.apply(expr);
  }
}
