package io.varve.query.sql;

import static io.varve.schema.ColumnType.BOOLEAN;
import static io.varve.schema.ColumnType.DOUBLE;
import static io.varve.schema.ColumnType.LONG;
import static io.varve.schema.ColumnType.STRING;
import static io.varve.schema.ColumnType.TIMESTAMP;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Adds the casts that SQL leaves implicit. Text and times convert in the query's zone. */
record Coercion(String zone) {
  Expr cast(Expr expr, ColumnType type) {
    if (Exprs.isNull(expr)) {
      return new Expr.Literal(Value.nullOf(type));
    }
    Expr operand =
        expr.type() != type && Exprs.isLongLike(type) ? Exprs.withoutRelabelling(expr) : expr;
    ColumnType from = operand.type();
    if (from == type) {
      return operand;
    }
    if (from == STRING && type == TIMESTAMP) {
      String function = Exprs.isConstant(operand) ? "$TIMESTAMP" : "$PARSE_TIME";
      return Exprs.call(function, TIMESTAMP, operand, Exprs.of(zone));
    }
    if (from == TIMESTAMP && type == STRING) {
      return Exprs.call(
          "TIME_FORMAT", STRING, operand, Exprs.of("yyyy-MM-dd HH:mm:ss"), Exprs.of(zone));
    }
    return new Expr.Cast(operand, type);
  }

  /** Brings the operands of a comparison to one type. Constants give way to columns if they can. */
  List<Expr> comparable(List<Expr> operands) {
    Set<ColumnType> types = typesOf(operands);
    ColumnType widest = widest(types);
    ColumnType type = widest == LONG && hasStringColumn(operands) ? DOUBLE : widest;
    return Exprs.map(
        operands,
        operand ->
            type == LONG && operand.type() == STRING && !Exprs.isNull(operand)
                ? Exprs.call("$WHOLE", LONG, operand)
                : cast(operand, type));
  }

  /** Brings the values that one expression may yield to one type. */
  List<Expr> alternatives(List<Expr> values) {
    Set<ColumnType> types = typesOf(values);
    boolean text =
        types.contains(STRING) && (!types.contains(TIMESTAMP) || hasStringColumn(values));
    return Exprs.map(values, value -> cast(value, text ? STRING : widest(types)));
  }

  /** A number for arithmetic: text is read as a double, and a boolean as 0 or 1. */
  Expr number(Expr expr, String use) {
    if (Exprs.isNull(expr)) {
      return cast(expr, expr.type() == DOUBLE ? DOUBLE : LONG);
    }
    return switch (expr.type()) {
      case LONG, DOUBLE -> expr;
      case BOOLEAN -> cast(expr, LONG);
      case STRING -> cast(expr, DOUBLE);
      case TIMESTAMP ->
          throw SqlErrors.invalid(
              use
                  + " needs a number, not a TIMESTAMP: use an INTERVAL, TIMESTAMPDIFF or TIMESTAMP_TO_MILLIS");
    };
  }

  Expr arithmetic(Expr.Arithmetic.Op op, Expr left, Expr right) {
    List<Expr> sides =
        alternatives(List.of(number(left, "Arithmetic"), number(right, "Arithmetic")));
    ColumnType type = sides.getFirst().type() == DOUBLE ? DOUBLE : LONG;
    return new Expr.Arithmetic(op, cast(sides.getFirst(), type), cast(sides.getLast(), type), type);
  }

  Expr compare(Expr.Compare.Op op, Expr left, Expr right) {
    List<Expr> sides = comparable(List.of(left, right));
    return new Expr.Compare(op, sides.getFirst(), sides.getLast());
  }

  Expr condition(Expr expr, String use) {
    if (expr.type() != BOOLEAN && !Exprs.isNull(expr)) {
      throw SqlErrors.invalid(use + " needs a condition, not a " + SqlTypes.name(expr.type()));
    }
    return cast(expr, BOOLEAN);
  }

  private static Set<ColumnType> typesOf(List<Expr> exprs) {
    Set<ColumnType> types = EnumSet.noneOf(ColumnType.class);
    exprs.stream().filter(expr -> !Exprs.isNull(expr)).forEach(expr -> types.add(expr.type()));
    return types.isEmpty() ? EnumSet.of(exprs.getFirst().type()) : types;
  }

  private static boolean hasStringColumn(List<Expr> exprs) {
    return exprs.stream().anyMatch(expr -> expr.type() == STRING && !Exprs.isConstant(expr));
  }

  private static ColumnType widest(Set<ColumnType> types) {
    return List.of(DOUBLE, TIMESTAMP, LONG, BOOLEAN).stream()
        .filter(types::contains)
        .findFirst()
        .orElse(STRING);
  }
}
