package io.varve.query.function;

import static java.util.stream.Collectors.groupingBy;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Expr;
import io.varve.query.plan.FunctionLibrary;
import io.varve.query.plan.ScalarFunction;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Every scalar function, by name. A name that starts with {@code $} stands for a piece of syntax,
 * such as a typed literal, and cannot be called from SQL.
 */
public final class Functions {
  public static final FunctionLibrary LIBRARY = Functions::bind;

  private static final Map<String, List<Overload>> BY_NAME =
      Stream.of(
              TimeFunctions.all(),
              StringFunctions.all(),
              Regexes.all(),
              NestedFunctions.all(),
              NumberFunctions.all(),
              ExactNumbers.all(),
              Formula.all(),
              MixedDivision.all(),
              Lookups.all(),
              RangeStarts.all(),
              Shares.all(),
              OnlyMatch.all(),
              NotNull.all(),
              ThetaSketches.all(),
              Failures.all())
          .flatMap(List::stream)
          .collect(groupingBy(Overload::name));

  private static final Set<String> ON_TEXT =
      Stream.of(StringFunctions.all(), Regexes.all(), NestedFunctions.all())
          .flatMap(List::stream)
          .map(Overload::name)
          .collect(Collectors.toSet());

  private Functions() {}

  /** Whether a function builds or searches text, which may take far longer than reading it. */
  public static boolean worksOnText(String name) {
    return ON_TEXT.contains(name);
  }

  /** Whether no values can make a function raise an error. */
  public static boolean neverFails(String name) {
    return NestedFunctions.INFALLIBLE.contains(name);
  }

  /** Whether a call gives null if any of its arguments is null. */
  public static boolean passesNulls(Expr.Call call) {
    return overloads(call.name()).stream()
        .anyMatch(each -> each.result() == call.type() && !each.code().get().acceptsNulls());
  }

  public static Set<String> names() {
    return Set.copyOf(BY_NAME.keySet());
  }

  /** A name's signatures, the narrowest first; none if there is no such function. */
  public static List<Overload> overloads(String name) {
    return BY_NAME.getOrDefault(name, List.of());
  }

  private static ScalarFunction bind(Expr.Call call) {
    for (Overload overload : overloads(call.name())) {
      if (overload.result() == call.type()) {
        return overload.code().get();
      }
    }
    throw new VarveException(
        ErrorCode.SQL_UNSUPPORTED, "This node does not know the function " + call.name());
  }

  static VarveException invalid(String message) {
    return new VarveException(ErrorCode.SQL_INVALID, message);
  }

  static VarveException overflow(String function) {
    return new VarveException(ErrorCode.ARITHMETIC, "The result of " + function + " overflows");
  }
}
