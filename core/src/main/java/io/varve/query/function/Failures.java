package io.varve.query.function;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import java.util.List;
import java.util.stream.Stream;

/**
 * {@code $FAIL(message)} stands for a constant whose arithmetic fails. It raises that error only if
 * a row reaches it, which WHERE, CASE or FILTER may prevent.
 */
public final class Failures {
  private static final String NAME = "$FAIL";

  private Failures() {}

  /** What raises a failure later. Any other than one of arithmetic is thrown at once. */
  public static Expr deferred(VarveException failure, ColumnType type) {
    if (failure.code() != ErrorCode.ARITHMETIC) {
      throw failure;
    }
    return new Expr.Call(
        NAME, List.of(new Expr.Literal(Value.ofString(failure.getMessage()))), type);
  }

  static List<Overload> all() {
    return Stream.of(ColumnType.values())
        .map(type ->
            Overload.of(
                NAME,
                type,
                List.of(),
                (in, _) -> {
                  throw new VarveException(ErrorCode.ARITHMETIC, in.getString(0));
                }))
        .toList();
  }
}
