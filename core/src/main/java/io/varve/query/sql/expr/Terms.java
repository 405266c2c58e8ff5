package io.varve.query.sql.expr;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A condition in two: the terms that are applied elsewhere, and what is left of it, if anything.
 */
public record Terms(List<Expr> moved, @Nullable Expr left) {
  public static Terms of(@Nullable Expr condition, Predicate<Expr> moves) {
    List<Expr> moved = new ArrayList<>();
    List<Expr> kept = new ArrayList<>();
    Exprs.termsOf(condition).forEach(term -> (moves.test(term) ? moved : kept).add(term));
    return new Terms(moved, Exprs.andIfAny(kept));
  }

  /** The stage whose filter was divided, with what is left of that. */
  public Select leftIn(Select stage) {
    return Stages.withFilter(stage, left);
  }
}
