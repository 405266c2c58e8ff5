package io.varve.query.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A typed expression over one row, with SQL's null logic.
 *
 * <p>Operands that meet (the sides of an operator, the results of a CASE) must have one type, so
 * the planner adds the casts. Only LONG and TIMESTAMP mix freely, as both are longs.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Expr {
  ColumnType type();

  /** The direct operands. */
  default List<Expr> children() {
    return switch (this) {
      case ColumnRef _, Literal _, Param _ -> List.of();
      case Arithmetic e -> List.of(e.left(), e.right());
      case Compare e -> List.of(e.left(), e.right());
      case And e -> e.terms();
      case Or e -> e.terms();
      case Not e -> List.of(e.operand());
      case IsNull e -> List.of(e.operand());
      case In e -> join(List.of(e.operand()), e.candidates());
      case Like e -> List.of(e.operand(), e.pattern());
      case Case e -> join(join(e.conditions(), e.results()), List.of(e.otherwise()));
      case Coalesce e -> e.choices();
      case Cast e -> List.of(e.operand());
      case TimeFloor e -> List.of(e.time());
      case Call e -> e.arguments();
      case Planned e -> e.operands();
    };
  }

  private static List<Expr> join(List<Expr> first, List<Expr> second) {
    List<Expr> all = new ArrayList<>(first);
    all.addAll(second);
    return all;
  }

  /** An expression that is true, false or null. */
  sealed interface Condition extends Expr {
    @Override
    default ColumnType type() {
      return ColumnType.BOOLEAN;
    }
  }

  /** A node that only the planner knows. It is replaced before a stage is compiled or sent. */
  non-sealed interface Planned extends Expr {
    List<Expr> operands();

    Expr withOperands(List<Expr> others);

    /** Whether its value may be unknown though those of its operands are known. */
    default boolean readsRows() {
      return false;
    }

    /** The terms that it holds besides its operands. */
    default int innerTerms() {
      return 0;
    }
  }

  record ColumnRef(int index, ColumnType type) implements Expr {}

  record Literal(Value value) implements Expr {
    @Override
    public ColumnType type() {
      return value.type();
    }
  }

  /** The constant at an index of the query's {@link Params}. */
  record Param(int index, ColumnType type) implements Expr {}

  /** With longs, division truncates, and overflow or a zero divisor is an error. */
  record Arithmetic(Arithmetic.Op op, Expr left, Expr right, ColumnType type) implements Expr {
    public enum Op {
      ADD,
      SUBTRACT,
      MULTIPLY,
      DIVIDE,
      MODULO
    }
  }

  /** Among doubles, the two zeros are equal, and NaN equals itself and exceeds all others. */
  record Compare(Compare.Op op, Expr left, Expr right) implements Condition {
    public enum Op {
      EQ,
      NE,
      LT,
      LE,
      GT,
      GE;

      /** The operator that gives the same answer once the operands change places. */
      public Compare.Op mirrored() {
        return switch (this) {
          case EQ, NE -> this;
          case LT -> GT;
          case LE -> GE;
          case GT -> LT;
          case GE -> LE;
        };
      }
    }
  }

  record And(List<Expr> terms) implements Condition {}

  record Or(List<Expr> terms) implements Condition {}

  record Not(Expr operand) implements Condition {}

  record IsNull(Expr operand) implements Condition {}

  record In(Expr operand, List<Expr> candidates) implements Condition {}

  /** A match against a pattern of {@code %} and {@code _}, with an optional escape character. */
  record Like(Expr operand, Expr pattern, @Nullable String escape) implements Condition {}

  /** The result of the first true condition. Other results are not evaluated, so cannot fail. */
  record Case(List<Expr> conditions, List<Expr> results, Expr otherwise, ColumnType type)
      implements Expr {}

  record Coalesce(List<Expr> choices, ColumnType type) implements Expr {}

  /** Text that does not parse becomes null. Timestamps convert to and from text in UTC. */
  record Cast(Expr operand, ColumnType type) implements Expr {}

  /**
   * The start of the period that holds a time.
   *
   * @param period an ISO 8601 period, such as {@code PT15M} or {@code P1D}
   * @param origin an instant at which a period starts, or null for the calendar's own boundaries
   */
  record TimeFloor(Expr time, String period, @Nullable Long origin, String zone) implements Expr {
    @Override
    public ColumnType type() {
      return ColumnType.TIMESTAMP;
    }
  }

  /** A call of a {@link FunctionLibrary}'s function. */
  record Call(String name, List<Expr> arguments, ColumnType type) implements Expr {}
}
