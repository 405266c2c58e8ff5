package io.varve.query.sql.expr;

import io.varve.base.Texts;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.function.Functions;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.ScalarFunction;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * Lifts a plan's constant expressions out of it, and computes them for each query. So stores see
 * {@code __time >= ?} however the bound was spelled, and can prune by it.
 */
public final class Constants {
  /** Longer text, such as a lookup table, is kept out of the plans that stores cache. */
  private static final int MAX_INLINE_LENGTH = 64;

  /** Computes one constant from a query's slots. */
  public interface Recipe extends Function<List<Value>, Value> {}

  private final Map<Expr, Expr> lifted = new HashMap<>();
  private final List<Recipe> recipes = new ArrayList<>();

  /** Replaces each largest constant part with a parameter of the plan. */
  public Expr lift(Expr expr) {
    if (!Exprs.isConstant(expr)) {
      return Exprs.mapChildren(expr, this::lift);
    }
    return lifted.computeIfAbsent(expr, this::replacement);
  }

  private Expr replacement(Expr constant) {
    Recipe recipe = compile(constant);
    boolean large =
        constant instanceof Expr.Literal(Value value)
            && value.text() != null
            && value.text().length() > MAX_INLINE_LENGTH;
    if (!large && !Exprs.contains(constant, Expr.Param.class::isInstance)) {
      return new Expr.Literal(recipe.apply(List.of()));
    }
    recipes.add(recipe);
    return new Expr.Param(recipes.size() - 1, constant.type());
  }

  public List<Recipe> recipes() {
    return List.copyOf(recipes);
  }

  /** Literals and calls are computed directly, as setting up the engine's kernels costs more. */
  public static Recipe compile(Expr constant) {
    return switch (constant) {
      case Expr.Param param -> slots -> slots.get(param.index());
      case Expr.Literal literal -> _ -> literal.value();
      case Expr.Cast cast when !Exprs.withoutRelabelling(cast).equals(cast) -> relabel(cast);
      case Expr.Call call -> call(call);
      default -> slots -> CompiledSelect.evaluate(constant, new Params(slots), Functions.LIBRARY);
    };
  }

  private static Recipe relabel(Expr.Cast cast) {
    Recipe operand = compile(cast.operand());
    return slots -> {
      Value value = operand.apply(slots);
      return new Value(cast.type(), value.missing(), value.bits(), null);
    };
  }

  private static Recipe call(Expr.Call call) {
    List<Recipe> operands = call.arguments().stream().map(Constants::compile).toList();
    return slots -> {
      ScalarFunction function = Functions.LIBRARY.bind(call);
      Invocation invocation = new Invocation(operands.size(), call.type());
      for (int i = 0; i < operands.size(); i++) {
        invocation.arguments[i] = operands.get(i).apply(slots);
        if (invocation.isNull(i) && !function.acceptsNulls()) {
          return invocation.result;
        }
      }
      function.apply(invocation, invocation);
      return invocation.result;
    };
  }

  private static final class Invocation implements ScalarFunction.Arguments, ScalarFunction.Result {
    private final Value[] arguments;
    private Value result;

    Invocation(int count, ColumnType type) {
      arguments = new Value[count];
      result = Value.nullOf(type);
    }

    @Override
    public int count() {
      return arguments.length;
    }

    @Override
    public boolean isNull(int index) {
      return arguments[index].missing();
    }

    @Override
    public long getLong(int index) {
      return arguments[index].bits();
    }

    @Override
    public double getDouble(int index) {
      return arguments[index].asDouble();
    }

    @Override
    public String getString(int index) {
      return Objects.requireNonNull(arguments[index].text());
    }

    @Override
    public void setLong(long value) {
      result = new Value(result.type(), false, value, null);
    }

    @Override
    public void setDouble(double value) {
      result = Value.ofDouble(value);
    }

    @Override
    public void setBoolean(boolean value) {
      result = Value.ofBoolean(value);
    }

    @Override
    public void setString(String value) {
      result = Value.ofString(Texts.storable(value));
    }
  }
}
