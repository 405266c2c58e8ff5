package io.varve.query.function;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import java.time.DateTimeException;
import java.util.List;
import java.util.stream.Stream;

/**
 * {@code $FAIL(message, code)} stands for a constant that cannot be computed. It raises that error
 * only if a row reaches it, which WHERE, CASE or FILTER may prevent.
 */
public final class Failures {
  private static final String NAME = "$FAIL";

  private Failures() {}

  /** A time that is spelled wrongly fails the statement, whatever rows there are. */
  static VarveException mistypedTime(String message) {
    return new VarveException(ErrorCode.SQL_INVALID, message, new DateTimeException(message));
  }

  public static boolean mayBeDeferred(VarveException failure) {
    return failure.code().isOfValues() && !(failure.getCause() instanceof DateTimeException);
  }

  /** What raises a failure later, if it {@link #mayBeDeferred}. Any other is thrown at once. */
  public static Expr deferred(VarveException failure, ColumnType type) {
    if (!mayBeDeferred(failure)) {
      throw failure;
    }
    return new Expr.Call(
        NAME,
        Stream.of(failure.getMessage(), failure.code().name())
            .<Expr>map(text -> new Expr.Literal(Value.ofString(text)))
            .toList(),
        type);
  }

  /** Raises the error of a bad value in each row that reaches it. */
  public static Expr withMessage(Expr message, ColumnType type) {
    Expr code = new Expr.Literal(Value.ofString(ErrorCode.ARITHMETIC.name()));
    return new Expr.Call(NAME, List.of(message, code), type);
  }

  static List<Overload> all() {
    return Stream.of(ColumnType.values())
        .map(type ->
            Overload.of(
                NAME,
                type,
                List.of(),
                (in, _) -> {
                  throw new VarveException(ErrorCode.valueOf(in.getString(1)), in.getString(0));
                }))
        .toList();
  }
}
