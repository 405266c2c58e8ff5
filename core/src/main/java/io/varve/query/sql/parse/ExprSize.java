package io.varve.query.sql.parse;

import io.varve.query.exec.QueryMemory;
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

  /** A union or a grouping set copies the expressions above it into each of its parts. */
  private static final int MAX_TERMS_OF_PARTS = 40 * MAX_TERMS;

  /** A constant in an IN list is one term, even with the sign and conversion that it may need. */
  private static final int TERMS_OF_A_VALUE = 8;

  /** Lists in lists would otherwise hide any number of terms. */
  private static final int DEPTH_OF_A_VALUE = 3;

  /** A term with its entry in a table by term, while it is bound, and again in each plan. */
  public static final int BYTES_A_TERM = 150;

  private record Size(int terms, int depth, boolean constant) {}

  private final IdentityHashMap<Expr, Size> measured = new IdentityHashMap<>();
  private int work;
  private int nesting;
  private int deepest;
  private final int maxWork;
  private final QueryMemory.Charge charge;

  /** For a check of expressions that are charged for elsewhere. */
  public ExprSize() {
    this(QueryMemory.UNCOUNTED);
  }

  /** It charges for each distinct term that it has seen. */
  public ExprSize(QueryMemory memory) {
    this(MAX_WORK, memory);
  }

  private ExprSize(int maxWork, QueryMemory memory) {
    this.maxWork = maxWork;
    this.charge = memory.charge();
  }

  /** For the stages of all that a statement runs. */
  public static ExprSize ofAllParts(QueryMemory memory) {
    return new ExprSize(MAX_TERMS_OF_PARTS, memory);
  }

  /** Called on the way into a syntax node, before the stack can overflow. */
  public void enter() {
    nesting++;
    reach(0);
  }

  /** Counts something of this height as nested at the present place. */
  public void reach(int height) {
    deepest = Math.max(deepest, nesting + height);
    if (deepest > MAX_DEPTH) {
      throw SqlErrors.pastLimit("nesting of expressions", MAX_DEPTH);
    }
  }

  /** How far some binding nests below the present place. */
  public int heightOf(Runnable binding) {
    int before = deepest;
    deepest = nesting;
    binding.run();
    int height = deepest - nesting;
    deepest = Math.max(deepest, before);
    return height;
  }

  public void leave() {
    nesting--;
  }

  /** Counts an expression against the statement, each time that it is made or used again. */
  public Expr checked(Expr expr) {
    count(measure(expr).terms());
    charge.growTo((long) BYTES_A_TERM * measured.size());
    return expr;
  }

  public void count(int terms) {
    work += terms;
    if (work > maxWork) {
      throw SqlErrors.pastLimit("number of terms", MAX_TERMS);
    }
  }

  /** The terms that it has counted. */
  public int terms() {
    return work;
  }

  private Size measure(Expr expr) {
    Size size = measured.get(expr);
    if (size == null) {
      int terms = checkTerms(expr instanceof Expr.Planned planned ? 1 + planned.innerTerms() : 1);
      int depth = 0;
      boolean constant = terms == 1 && !(expr instanceof Expr.ColumnRef);
      for (Expr child : expr.children()) {
        Size part = measure(child);
        boolean listed =
            expr instanceof Expr.In
                && part.constant()
                && part.depth() <= DEPTH_OF_A_VALUE
                && part.terms() <= TERMS_OF_A_VALUE;
        terms = checkTerms(terms + (listed ? 1 : part.terms()));
        constant &= part.constant();
        depth = Math.max(depth, part.depth());
      }
      if (depth >= MAX_DEPTH) {
        throw SqlErrors.pastLimit("nesting of expressions", MAX_DEPTH);
      }
      size = new Size(terms, depth + 1, constant);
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
