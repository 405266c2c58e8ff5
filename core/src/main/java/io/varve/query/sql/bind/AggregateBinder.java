package io.varve.query.sql.bind;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Aggregate.Kind;
import io.varve.query.plan.Expr;
import io.varve.query.plan.SortKey;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Decimals;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.TimePredicates;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.jspecify.annotations.Nullable;

/** Binds calls of aggregate functions. */
record AggregateBinder(ExprBinder exprs) {
  /** Druid's further arguments that size a buffer are accepted, and have no effect. */
  private record Signature(Kind kind, int least, int most) {}

  private static final String THETA_COUNT = "APPROX_COUNT_DISTINCT_DS_THETA";
  private static final Map<String, Signature> SIGNATURES = signatures();

  private static Map<String, Signature> signatures() {
    Map<String, Signature> all = new HashMap<>();
    Stream.of(Kind.COUNT, Kind.SUM, Kind.MIN, Kind.MAX, Kind.AVG)
        .forEach(kind -> all.put(kind.name(), new Signature(kind, 1, 1)));
    all.put("ANY_VALUE", new Signature(Kind.MIN, 1, 2));
    Stream.of("", "_BUILTIN", "_DS_HLL")
        .forEach(suffix ->
            all.put(
                "APPROX_COUNT_DISTINCT" + suffix, new Signature(Kind.APPROX_COUNT_DISTINCT, 1, 3)));
    Stream.of("DS_THETA", THETA_COUNT)
        .forEach(name -> all.put(name, new Signature(Kind.THETA, 1, 2)));
    Stream.of("APPROX_QUANTILE", "APPROX_QUANTILE_DS")
        .forEach(name -> all.put(name, new Signature(Kind.APPROX_QUANTILE, 2, 3)));
    for (Kind kind : List.of(Kind.EARLIEST, Kind.LATEST)) {
      all.put(kind.name(), new Signature(kind, 1, 2));
      all.put(kind.name() + "_BY", new Signature(kind, 2, 3));
    }
    Stream.of("VAR_POP", "STDDEV_POP")
        .forEach(name -> all.put(name, new Signature(Kind.VAR_POP, 1, 1)));
    Stream.of("VAR_SAMP", "VARIANCE", "STDDEV_SAMP", "STDDEV")
        .forEach(name -> all.put(name, new Signature(Kind.VAR_SAMP, 1, 1)));
    Stream.of("STRING_AGG", "LISTAGG")
        .forEach(name -> all.put(name, new Signature(Kind.STRING_AGG, 1, 3)));
    return Map.copyOf(all);
  }

  static boolean isAggregate(SqlNode node) {
    return node instanceof SqlCall call
        && (call.getKind() == SqlKind.WITHIN_GROUP
            || SIGNATURES.containsKey(OperatorBinder.nameOf(call)));
  }

  static boolean isDistinct(SqlCall call) {
    SqlLiteral quantifier = call.getFunctionQuantifier();
    return quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT;
  }

  Expr bind(SqlNode node, @Nullable SqlNode filterNode) {
    boolean within = node.getKind() == SqlKind.WITHIN_GROUP;
    SqlNode function = within ? ((SqlCall) node).operand(0) : node;
    Signature signature =
        function instanceof SqlCall any ? SIGNATURES.get(OperatorBinder.nameOf(any)) : null;
    if (signature == null) {
      exprs.bind(function); // Names an unknown aggregate, if that is what it is.
      throw SqlErrors.invalid("FILTER and WITHIN GROUP must follow an aggregate");
    }
    SqlCall call = (SqlCall) function;
    String name = OperatorBinder.nameOf(call);
    Grouping grouping = exprs.grouping();
    if (grouping == null) {
      throw SqlErrors.invalid("The aggregate " + name + " cannot stand in " + exprs.clause());
    }
    List<SqlNode> operands = new ArrayList<>(call.getOperandList());
    List<SqlNode> order = within ? ((SqlCall) node).<SqlNodeList>operand(1) : List.of();
    if (!operands.isEmpty() && operands.getLast() instanceof SqlNodeList keys) {
      order = keys;
      operands.removeLast();
    }
    FunctionBinder.checkArity(name, operands, signature.least(), signature.most());
    Kind kind = signature.kind();
    if (!order.isEmpty() && kind != Kind.STRING_AGG) {
      throw SqlErrors.unsupported("ORDER BY in " + name);
    }
    ExprBinder inside = exprs.insideAggregate();
    boolean distinct =
        isDistinct(call)
            && !EnumSet.of(
                    Kind.MIN,
                    Kind.MAX,
                    Kind.APPROX_COUNT_DISTINCT,
                    Kind.THETA,
                    Kind.EARLIEST,
                    Kind.LATEST)
                .contains(kind);
    Expr argument = argument(inside, operands.getFirst(), kind, distinct);
    Expr filter =
        filterNode == null
            ? null
            : TimePredicates.simplify(
                inside.coercion().condition(inside.bind(filterNode), "FILTER"));
    boolean ofSketches = argument != null && Typed.isSketch(argument);
    if (ofSketches && (distinct || kind == Kind.APPROX_COUNT_DISTINCT)) {
      throw SqlErrors.invalid(name + " cannot count the values in sketches: use " + THETA_COUNT);
    }
    Aggregate plain =
        new Aggregate(
                kind == Kind.THETA && ofSketches ? Kind.THETA_UNION : kind,
                argument,
                distinct,
                filter,
                kind == Kind.APPROX_QUANTILE ? fraction(operands.get(1), name) : 0)
            .sized(new SketchBinder(exprs).sizeOf(name, kind, operands));
    Aggregate aggregate =
        switch (kind) {
          case EARLIEST, LATEST ->
              byTime(
                  plain,
                  name.endsWith("_BY")
                      ? inside.bind(operands.get(1))
                      : inside.input().require(Column.TIME.name()));
          case STRING_AGG -> joining(plain, operands, order);
          case MIN, MAX ->
              argument != null && Decimals.isWide(argument)
                  ? plain.orderedBy(SortKey.of(Decimals.toDouble(argument), false))
                  : plain;
          default -> plain;
        };
    Expr result =
        typed(aggregate, sum -> exprs.coercion().decimals().sum(sum, grouping::add), grouping::add);
    if (name.equals(THETA_COUNT)) {
      Expr estimate = Exprs.call("$THETA_SKETCH_ESTIMATE", ColumnType.DOUBLE, Typed.bare(result));
      return new Expr.Cast(Exprs.call("ROUND", ColumnType.DOUBLE, estimate), ColumnType.LONG);
    }
    Expr value = name.startsWith("STDDEV") ? Exprs.call("SQRT", ColumnType.DOUBLE, result) : result;
    boolean ofExact =
        EnumSet.of(Kind.SUM, Kind.AVG, Kind.VAR_POP, Kind.VAR_SAMP).contains(kind)
            && argument != null
            && Decimals.isExact(argument);
    return ofExact ? exprs.coercion().numbers().exact(value) : value;
  }

  /**
   * An aggregate's result with its SQL type.
   *
   * @param sum computes a SUM of decimals, with its SQL type
   * @param place computes any other aggregate
   */
  static Expr typed(
      Aggregate aggregate, Function<Aggregate, Expr> sum, Function<Aggregate, Expr> place) {
    Expr argument = Objects.requireNonNullElse(aggregate.argument(), Exprs.NULL);
    if (Typed.isQuotient(argument) && EnumSet.of(Kind.SUM, Kind.AVG).contains(aggregate.kind())) {
      Expr filter = aggregate.filter();
      return Decimals.ofQuotients(
          argument,
          part -> typed(new Aggregate(Kind.SUM, part, false, filter, 0), sum, place),
          aggregate.kind() == Kind.SUM
              ? Exprs.of(1)
              : place.apply(
                  new Aggregate(Kind.COUNT, Decimals.toDouble(argument), false, filter, 0)));
    }
    boolean decimal = Typed.isDecimal(argument);
    return switch (aggregate.kind()) {
      case MIN, MAX, EARLIEST, LATEST, THETA_UNION -> Typed.like(argument, place.apply(aggregate));
      case THETA ->
          Typed.sketch(
              place.apply(aggregate),
              Typed.typeOf(argument) + " " + argument.type() + " " + Decimals.scaleOf(argument));
      case SUM -> (decimal ? sum : place).apply(aggregate);
      case AVG ->
          decimal
              ? Decimals.quotient(
                  sum.apply(aggregate.as(Kind.SUM)), place.apply(aggregate.as(Kind.COUNT)))
              : place.apply(aggregate);
      default -> place.apply(aggregate);
    };
  }

  private static @Nullable Expr argument(
      ExprBinder inside, SqlNode node, Kind kind, boolean distinct) {
    boolean plainCount = kind == Kind.COUNT && !distinct;
    if (plainCount && node instanceof SqlIdentifier name && name.isStar()) {
      return inside.countedBy(name);
    }
    Expr argument = inside.bind(node);
    Coercion coercion = inside.coercion();
    return switch (kind) {
      case SUM, AVG -> term(kind, distinct ? Decimals.shown(argument) : argument, coercion);
      case APPROX_QUANTILE, VAR_POP, VAR_SAMP ->
          Decimals.isFractional(argument)
              ? Decimals.toDouble(argument)
              : coercion.number(argument, kind.name());
      case THETA -> coercion.decimals().inOneForm(Decimals.shown(argument));
      case STRING_AGG -> coercion.cast(argument, ColumnType.STRING);
      case COUNT, APPROX_COUNT_DISTINCT ->
          plainCount && argument instanceof Expr.Param ? null : Decimals.shown(argument);
      default -> argument;
    };
  }

  /** The argument of a SUM or an AVG. */
  static Expr term(Kind kind, Expr given, Coercion coercion) {
    Expr number = coercion.number(given, kind.name());
    return kind == Kind.SUM ? coercion.numbers().term(number) : coercion.numbers().numeric(number);
  }

  /** Rows without a time are skipped. */
  private static Aggregate byTime(Aggregate aggregate, Expr given) {
    Expr time = Decimals.narrowed(given);
    if (!Exprs.isLongLike(time.type())) {
      throw SqlErrors.invalid(
          aggregate.kind() + "_BY needs a TIMESTAMP, not a " + Typed.typeName(time));
    }
    Expr timed = new Expr.Not(new Expr.IsNull(time));
    Expr filter =
        aggregate.filter() == null ? timed : Exprs.and(List.of(aggregate.filter(), timed));
    return new Aggregate(
        aggregate.kind(), aggregate.argument(), false, filter, 0, SortKey.of(time, false), "", 0);
  }

  private Aggregate joining(Aggregate aggregate, List<SqlNode> operands, List<SqlNode> order) {
    if (order.size() > 1) {
      throw SqlErrors.unsupported("More than one key in the ORDER BY of STRING_AGG");
    }
    ExprBinder inside = exprs.insideAggregate();
    Expr value = Decimals.shown(inside.bind(operands.getFirst()));
    // Any other type sorts as its text does.
    boolean number = Typed.typeOf(value) == ColumnType.LONG || value.type() == ColumnType.DOUBLE;
    SortKey key =
        !order.isEmpty()
            ? SelectBinder.sortKey(order.getFirst(), inside::bind, exprs.coercion())
            : number ? SortKey.of(value, false) : null;
    if (aggregate.distinct() && key != null && !key.expr().equals(value)) {
      throw SqlErrors.invalid("STRING_AGG with DISTINCT can be ordered only by its own argument");
    }
    String separator =
        operands.size() > 1
            ? exprs.constantText(operands.get(1), "", "The separator of STRING_AGG")
            : "";
    return new Aggregate(
        Kind.STRING_AGG,
        aggregate.argument(),
        aggregate.distinct(),
        aggregate.filter(),
        0,
        key == null ? null : withoutNulls(key),
        separator,
        0);
  }

  /** A key that sorts the same, with null as its type's lowest or highest value. */
  private static SortKey withoutNulls(SortKey key) {
    boolean lowest = key.nullsFirst() != key.descending();
    Expr expr = key.expr();
    Expr sorted =
        switch (expr.type()) {
          case STRING ->
              new Expr.Coalesce(
                  List.of(
                      Exprs.call("CONCAT", expr.type(), Exprs.of("b"), expr),
                      Exprs.of(lowest ? "a" : "c")),
                  expr.type());
          case DOUBLE ->
              new Expr.Coalesce(
                  List.of(
                      expr,
                      new Expr.Literal(
                          Value.ofDouble(lowest ? Double.NEGATIVE_INFINITY : Double.NaN))),
                  expr.type());
          default ->
              new Expr.Coalesce(
                  List.of(
                      new Expr.Cast(expr, ColumnType.LONG),
                      Exprs.of(lowest ? Long.MIN_VALUE : Long.MAX_VALUE)),
                  ColumnType.LONG);
        };
    return SortKey.of(sorted, key.descending());
  }

  private double fraction(SqlNode node, String function) {
    Value rank = exprs.constant(node, Value.ofDouble(0), "The rank of " + function);
    if (rank.missing() || !(rank.asDouble() >= 0 && rank.asDouble() <= 1)) {
      throw SqlErrors.invalid("The rank of " + function + " must be from 0 to 1");
    }
    return rank.asDouble();
  }
}
