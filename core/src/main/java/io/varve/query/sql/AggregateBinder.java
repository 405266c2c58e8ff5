package io.varve.query.sql;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Aggregate.Kind;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.jspecify.annotations.Nullable;

/** Binds calls of aggregate functions. */
record AggregateBinder(ExprBinder exprs) {
  private static final Map<String, Kind> KINDS =
      Map.ofEntries(
          Map.entry("COUNT", Kind.COUNT),
          Map.entry("SUM", Kind.SUM),
          Map.entry("MIN", Kind.MIN),
          Map.entry("MAX", Kind.MAX),
          Map.entry("AVG", Kind.AVG),
          Map.entry("ANY_VALUE", Kind.MIN),
          Map.entry("APPROX_COUNT_DISTINCT", Kind.APPROX_COUNT_DISTINCT),
          Map.entry("APPROX_COUNT_DISTINCT_BUILTIN", Kind.APPROX_COUNT_DISTINCT),
          Map.entry("APPROX_COUNT_DISTINCT_DS_HLL", Kind.APPROX_COUNT_DISTINCT),
          Map.entry("APPROX_COUNT_DISTINCT_DS_THETA", Kind.APPROX_COUNT_DISTINCT),
          Map.entry("APPROX_QUANTILE", Kind.APPROX_QUANTILE),
          Map.entry("APPROX_QUANTILE_DS", Kind.APPROX_QUANTILE));

  static boolean isAggregate(SqlNode node) {
    return node instanceof SqlCall call && KINDS.containsKey(OperatorBinder.nameOf(call));
  }

  Expr bind(SqlNode node, @Nullable SqlNode filter) {
    if (!isAggregate(node)) {
      exprs.bind(node); // Names an unknown aggregate, if that is what it is.
      throw SqlErrors.invalid("FILTER must follow an aggregate");
    }
    SqlCall call = (SqlCall) node;
    String name = OperatorBinder.nameOf(call);
    Grouping grouping = exprs.grouping();
    if (grouping == null) {
      throw SqlErrors.invalid("The aggregate " + name + " cannot stand in " + exprs.clause());
    }
    Kind kind = Objects.requireNonNull(KINDS.get(name));
    checkArity(call, name, kind);
    SqlLiteral quantifier = call.getFunctionQuantifier();
    boolean distinct = quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT;
    ExprBinder inside = exprs.insideAggregate();
    Expr argument = argument(inside, call, kind, distinct);
    Aggregate aggregate =
        new Aggregate(
            kind,
            argument,
            distinct && kind != Kind.MIN && kind != Kind.MAX && kind != Kind.APPROX_COUNT_DISTINCT,
            filter == null
                ? null
                : TimePredicates.simplify(
                    inside.coercion().condition(inside.bind(filter), "FILTER")),
            kind == Kind.APPROX_QUANTILE ? fraction(call.operand(1), name) : 0);
    return typed(aggregate, grouping::add);
  }

  /** An aggregate's result with its label. {@code place} computes an aggregate somewhere. */
  static Expr typed(Aggregate aggregate, Function<Aggregate, Expr> place) {
    Expr argument = aggregate.argument();
    if (argument == null || aggregate.kind() == Kind.MIN || aggregate.kind() == Kind.MAX) {
      return argument == null
          ? place.apply(aggregate)
          : Labels.like(argument, place.apply(aggregate));
    }
    if (Labels.isDecimal(argument) && aggregate.kind() == Kind.AVG) {
      return Decimals.arithmetic(
          Expr.Arithmetic.Op.DIVIDE,
          typed(aggregate.as(Kind.SUM), place),
          place.apply(aggregate.as(Kind.COUNT)));
    }
    return Labels.isDecimal(argument) && aggregate.kind() == Kind.SUM
        ? Labels.decimal(place.apply(aggregate), Decimal.ofScale(Decimals.scaleOf(argument)))
        : place.apply(aggregate);
  }

  /** Druid's arguments that size a sketch or a buffer are accepted, and have no effect. */
  private static void checkArity(SqlCall call, String name, Kind kind) {
    int least = kind == Kind.APPROX_QUANTILE ? 2 : 1;
    int most = name.startsWith("APPROX_") ? 3 : name.equals("ANY_VALUE") ? 2 : 1;
    FunctionBinder.checkArity(name, call.getOperandList(), least, most);
  }

  private static @Nullable Expr argument(
      ExprBinder inside, SqlCall call, Kind kind, boolean distinct) {
    boolean plainCount = kind == Kind.COUNT && !distinct;
    if (plainCount && call.operand(0) instanceof SqlIdentifier name && name.isStar()) {
      return null;
    }
    Expr argument = inside.bind(call.operand(0));
    return switch (kind) {
      case SUM, AVG -> inside.coercion().number(argument, kind.name());
      case APPROX_QUANTILE ->
          Labels.isDecimal(argument)
              ? Decimals.toDouble(argument)
              : inside.coercion().number(argument, kind.name());
      default -> plainCount && argument instanceof Expr.Param ? null : argument;
    };
  }

  private double fraction(SqlNode node, String function) {
    Value rank = exprs.constant(node, ColumnType.DOUBLE, "The rank of " + function);
    if (rank.missing() || !(rank.asDouble() >= 0 && rank.asDouble() <= 1)) {
      throw SqlErrors.invalid("The rank of " + function + " must be from 0 to 1");
    }
    return rank.asDouble();
  }
}
