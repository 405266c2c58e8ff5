package io.varve.query.sql.parse;

import io.varve.query.plan.Expr;
import java.util.IdentityHashMap;

/**
 * Bounds a statement's expressions. Short SQL can mean a vast tree, because an alias or a
 * subquery's column is copied to each place that names it.
 */
public final class ExprSize {
  static final int MAX_DEPTH = 128;
  static final int MAX_TERMS = 100_000;

  /** The sizes of all subexpressions added up, which the time to plan follows. */
  private static final int MAX_WORK = 10 * MAX_TERMS;

  private record Size(int terms, int depth) {}

  private final IdentityHashMap<Expr, Size> measured = new IdentityHashMap<>();
  private int work;
  private int nesting;

  /** Called on the way into a syntax node, before the stack can overflow. */
  public void enter() {
    if (++nesting > MAX_DEPTH) {
      throw SqlErrors.pastLimit("nesting of expressions", MAX_DEPTH);
    }
  }

  public void leave() {
    nesting--;
  }

  /** Counts an expression against the statement, each time that it is made or used again. */
  public Expr checked(Expr expr) {
    work += measure(expr).terms();
    if (work > MAX_WORK) {
      throw SqlErrors.pastLimit("number of terms", MAX_TERMS);
    }
    return expr;
  }

  private Size measure(Expr expr) {
    Size size = measured.get(expr);
    if (size == null) {
      int terms = 1;
      int depth = 0;
      for (Expr child : expr.children()) {
        Size part = measure(child);
        terms = checkTerms(terms + part.terms());
        depth = Math.max(depth, part.depth());
      }
      if (depth >= MAX_DEPTH) {
        throw SqlErrors.pastLimit("nesting of expressions", MAX_DEPTH);
      }
      size = new Size(terms, depth + 1);
      measured.put(expr, size);
    }
    return size;
  }

  private static int checkTerms(int terms) {
    if (terms > MAX_TERMS) {
      throw SqlErrors.pastLimit("number of terms", MAX_TERMS);
    }
    return terms;
  }
}
