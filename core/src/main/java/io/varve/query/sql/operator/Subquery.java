package io.varve.query.sql.operator;

import io.varve.query.plan.Expr;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.parse.ExprSize;
import io.varve.schema.ColumnType;
import java.util.List;

/** A value that another query's rows decide. That query reads only its operands of this one. */
public record Subquery(
    Kind kind, Operator rows, List<Expr> operands, ColumnType type, int innerTerms)
    implements Expr.Planned {
  public enum Kind {
    /** The only column of the only row, or null if there is none. */
    SCALAR,
    EXISTS,
    /**
     * An EXISTS that reads the query around it. The rows are one stage over a join of {@link
     * Match#ANY}, whose left side stands for the operands, and that stage gives the value.
     */
    CORRELATED,
    /**
     * The rows have distinct keys, each with a count of the nulls among its values. The first
     * operand is in the form of those keys, and the last is null if the tested value is.
     */
    IN,
    /** The value of the row whose key is the operand. */
    LOOKUP,
    /**
     * The rows have some keys and a number. It is the number of the one row whose keys are the
     * first operands, and for which the last operand is true. Two such rows are an error.
     */
    MATCH,
    /** In that last operand, the number of the row that is tested. */
    CANDIDATE
  }

  /** Each copy of it counts with all its terms, since copies of copies stand for a vast tree. */
  public Subquery(Kind kind, Operator rows, List<Expr> operands, ColumnType type) {
    this(kind, rows, operands, type, counted(rows, new ExprSize()).terms());
  }

  private static ExprSize counted(Operator operator, ExprSize size) {
    Operators.exprsOf(operator).forEach(size::checked);
    Operators.inputsOf(operator).forEach(input -> counted(input, size));
    return size;
  }

  public static boolean isIn(Expr expr) {
    return Exprs.contains(expr, Subquery.class::isInstance);
  }

  @Override
  public Subquery withOperands(List<Expr> others) {
    return new Subquery(kind, rows, others, type, innerTerms);
  }

  @Override
  public boolean readsRows() {
    return true;
  }
}
