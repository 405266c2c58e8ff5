package io.varve.query.sql.expr;

import io.varve.query.plan.Expr;
import io.varve.schema.ColumnType;
import java.util.List;
import java.util.stream.Stream;

/**
 * A choice among numbers takes the type that its place needs, and so does each of those numbers.
 */
public final class Outcomes {
  private Outcomes() {}

  /** The numbers of which one is an expression's value. Anything but a choice is its own. */
  public static List<Expr> of(Expr value) {
    ColumnType type = Typed.typeOf(value);
    List<Expr> choices =
        type == ColumnType.LONG || type == ColumnType.DOUBLE
            ? choicesOf(Typed.bare(value))
            : List.of();
    return choices.isEmpty()
        ? List.of(value)
        : choices.stream().flatMap(choice -> of(Typed.like(value, choice)).stream()).toList();
  }

  private static List<Expr> choicesOf(Expr value) {
    return switch (value) {
      case Expr.Coalesce e -> e.choices();
      case Expr.Case e -> Stream.concat(e.results().stream(), Stream.of(e.otherwise())).toList();
      case Expr.Call e when e.name().equals("GREATEST") || e.name().equals("LEAST") ->
          e.arguments();
      case Expr.Cast(Expr number, _)
          when number.type() == ColumnType.LONG || number.type() == ColumnType.DOUBLE ->
          List.of(number);
      default -> List.of();
    };
  }
}
