package io.varve.query.sql.bind;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Aggregate.Kind;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import io.varve.schema.Nested;
import java.util.List;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Binds the sizes of sketches, and the functions of theta sketches. */
record SketchBinder(ExprBinder exprs) {

  /** Null if the name is another function's. */
  @Nullable Expr bind(String name, List<SqlNode> operands) {
    return switch (name) {
      case "THETA_SKETCH_ESTIMATE" -> {
        FunctionBinder.checkArity(name, operands, 1, 1);
        yield Exprs.call(
            "$" + name, ColumnType.DOUBLE, sketch(name, exprs.bind(operands.getFirst())));
      }
      case "THETA_SKETCH_ESTIMATE_WITH_ERROR_BOUNDS" -> {
        FunctionBinder.checkArity(name, operands, 2, 2);
        yield Typed.nested(
            Exprs.call(
                "$" + name,
                ColumnType.STRING,
                sketch(name, exprs.bind(operands.getFirst())),
                exprs.bind(operands.getLast(), ColumnType.LONG)),
            Nested.JSON);
      }
      case "THETA_SKETCH_UNION", "THETA_SKETCH_INTERSECT", "THETA_SKETCH_NOT" -> {
        FunctionBinder.checkArity(name, operands, 2, Long.SIZE);
        List<Expr> given = exprs.bindAll(operands);
        // Druid takes a size first. Here the result keeps every entry, which is at least as exact.
        List<Expr> sketches =
            given.subList(
                given.getFirst().type() == ColumnType.LONG && Exprs.isConstant(given.getFirst())
                    ? 1
                    : 0,
                given.size());
        List<Expr> texts = Exprs.map(sketches, each -> sketch(name, each));
        yield Typed.like(
            Typed.commonSketch(sketches), new Expr.Call("$" + name, texts, ColumnType.STRING));
      }
      default -> null;
    };
  }

  private static Expr sketch(String function, Expr given) {
    if (!Typed.isSketch(given)) {
      throw SqlErrors.invalid(
          function + " needs a sketch from DS_THETA, not a " + Typed.typeName(given));
    }
    return Typed.bare(given);
  }

  /** An aggregate's {@link Aggregate#size}. */
  int sizeOf(String name, Kind kind, List<SqlNode> operands) {
    int usual = Aggregate.usualSize(kind);
    int place = kind == Kind.APPROX_QUANTILE ? 2 : 1;
    if (usual == 0 || operands.size() <= place) {
      return usual;
    }
    SqlNode given = operands.get(place);
    return switch (kind) {
      case APPROX_COUNT_DISTINCT -> size(name, given, 4, 21);
      case APPROX_QUANTILE -> Math.max(usual, size(name, given, 1, 65_535));
      default -> Integer.SIZE - Integer.numberOfLeadingZeros(size(name, given, 16, 1 << 20) - 1);
    };
  }

  private int size(String function, SqlNode node, int least, int most) {
    Value size = exprs.constant(node, Value.ofLong(least), "The size of " + function);
    if (size.missing() || size.bits() < least || size.bits() > most) {
      throw SqlErrors.invalid(
          "The size of %s must be from %d to %d".formatted(function, least, most));
    }
    return (int) size.bits();
  }
}
