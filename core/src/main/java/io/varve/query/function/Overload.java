package io.varve.query.function;

import io.varve.query.plan.ScalarFunction;
import io.varve.schema.ColumnType;
import java.util.List;
import java.util.function.Supplier;

/**
 * One signature of a function. The overloads of a name differ in their result types.
 *
 * @param required how many of the parameters a call must give
 * @param repeats whether the last parameter may be given any number of times
 * @param code makes an instance for one thread
 */
public record Overload(
    String name,
    ColumnType result,
    List<ColumnType> parameters,
    int required,
    boolean repeats,
    Supplier<ScalarFunction> code) {

  /** A function that keeps nothing between rows. */
  static Overload of(
      String name, ColumnType result, List<ColumnType> parameters, ScalarFunction code) {
    return stateful(name, result, parameters, () -> code);
  }

  static Overload stateful(
      String name, ColumnType result, List<ColumnType> parameters, Supplier<ScalarFunction> code) {
    return new Overload(name, result, parameters, parameters.size(), false, code);
  }

  Overload requiring(int count) {
    return new Overload(name, result, parameters, count, repeats, code);
  }

  Overload repeating() {
    return new Overload(name, result, parameters, required, true, code);
  }

  /** Has the code called for null arguments too. */
  Overload acceptingNulls() {
    return new Overload(
        name, result, parameters, required, repeats, () -> new NullAware(code.get()));
  }

  public ColumnType parameter(int index) {
    return parameters.get(Math.min(index, parameters.size() - 1));
  }

  private record NullAware(ScalarFunction code) implements ScalarFunction {
    @Override
    public void apply(Arguments arguments, Result result) {
      code.apply(arguments, result);
    }

    @Override
    public boolean acceptsNulls() {
      return true;
    }
  }
}
