package io.varve.query.exec.kernel;

import io.varve.query.plan.Expr;
import io.varve.query.plan.FunctionLibrary;
import io.varve.query.plan.Params;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import java.util.function.LongConsumer;

/** What gives one run of a plan its meaning, apart from the rows. */
public record Bindings(Params params, FunctionLibrary functions) {
  /** The value of an expression that reads no column. */
  public Value valueOf(Expr expr) {
    return switch (expr) {
      case Expr.Literal literal -> literal.value();
      case Expr.Param param -> lookUp(param);
      case Expr.Cast cast when Casts.isFree(cast.operand().type(), cast.type()) -> {
        Value value = valueOf(cast.operand());
        yield new Value(cast.type(), value.missing(), value.bits(), value.text());
      }
      default -> compute(expr, _ -> {});
    };
  }

  private Value lookUp(Expr.Param param) {
    Value value = params.get(param.index());
    if (!value.missing() && !Casts.isFree(value.type(), param.type())) {
      throw new IllegalArgumentException(param + " cannot take " + value);
    }
    return new Value(param.type(), value.missing(), value.bits(), value.text());
  }

  /**
   * The same, by the kernels. {@code checkIn} is told now and then how many bytes of text they
   * hold.
   */
  public Value compute(Expr expr, LongConsumer checkIn) {
    StringPool strings = new StringPool();
    Kernels kernels =
        new Kernels(
            new Workspace(
                this,
                strings,
                new KeyStrings(),
                Scratch.forOneRow(),
                () -> checkIn.accept(strings.allBytes()),
                SharedValues.NONE,
                Meter.forOneRow()),
            new Cells[0]);
    Cells result = kernels.build(expr).evaluate(1, null);
    if (result.isNull(0)) {
      return Value.nullOf(expr.type());
    }
    return expr.type() == ColumnType.STRING
        ? Value.ofString(strings.text(result.values[0]))
        : new Value(expr.type(), false, result.values[0], null);
  }
}
