package io.varve.query.sql.expr;

import io.varve.base.Texts;
import io.varve.base.VarveException;
import io.varve.query.exec.kernel.Bindings;
import io.varve.query.function.Failures;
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
  public interface Recipe extends Function<Computation, Value> {}

  private final Map<Expr, Expr> lifted = new HashMap<>();
  private final List<Lifted> parameters = new ArrayList<>();
  private final Computation computation;
  private boolean quick = true;

  /** A parameter of the plan. */
  public record Lifted(Expr.Param param, Recipe recipe) {}

  public Constants(Computation computation) {
    this.computation = computation;
  }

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
      try {
        return new Expr.Literal(recipe.apply(computation));
      } catch (VarveException failure) {
        return Failures.deferred(failure, constant.type());
      }
    }
    quick &= isQuick(constant);
    parameters.add(new Lifted(new Expr.Param(parameters.size(), constant.type()), recipe));
    return parameters.getLast().param();
  }

  public List<Lifted> parameters() {
    return List.copyOf(parameters);
  }

  /** Whether all of the {@link #parameters} are {@link #isQuick}. */
  public boolean quick() {
    return quick;
  }

  /** Whether its time is in proportion to the statement: it neither builds nor searches text. */
  static boolean isQuick(Expr constant) {
    return !Exprs.contains(
        constant,
        part ->
            part instanceof Expr.Like
                || (part instanceof Expr.Call call && Functions.worksOnText(call.name())));
  }

  /** Literals and calls are computed directly, as setting up the engine's kernels costs more. */
  public static Recipe compile(Expr constant) {
    return switch (constant) {
      case Expr.Param param -> run -> run.slots().get(param.index());
      case Expr.Literal literal -> _ -> literal.value();
      case Expr.Cast cast when !Exprs.withoutRelabelling(cast).equals(cast) -> relabel(cast);
      case Expr.Call call -> call(call);
      default ->
          run ->
              run.made(
                  new Bindings(new Params(run.slots()), Functions.LIBRARY)
                      .compute(constant, run::check));
    };
  }

  private static Recipe relabel(Expr.Cast cast) {
    Recipe operand = compile(cast.operand());
    return run -> {
      Value value = operand.apply(run);
      return new Value(cast.type(), value.missing(), value.bits(), null);
    };
  }

  private static Recipe call(Expr.Call call) {
    List<Recipe> operands = call.arguments().stream().map(Constants::compile).toList();
    return run -> {
      ScalarFunction function = Functions.LIBRARY.bind(call);
      Invocation invocation = new Invocation(run, operands.size(), call.type());
      for (int i = 0; i < operands.size(); i++) {
        invocation.arguments[i] = operands.get(i).apply(run);
        if (invocation.isNull(i) && !function.acceptsNulls()) {
          return invocation.result;
        }
      }
      function.apply(invocation, invocation);
      return run.made(invocation.result);
    };
  }

  private static final class Invocation implements ScalarFunction.Arguments, ScalarFunction.Result {
    private final Computation run;
    private final Value[] arguments;
    private Value result;

    Invocation(Computation run, int count, ColumnType type) {
      this.run = run;
      arguments = new Value[count];
      result = Value.nullOf(type);
    }

    @Override
    public void checkIn() {
      run.check(0);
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
