package io.varve.query.exec.read;

import io.varve.query.exec.kernel.Bindings;
import io.varve.query.plan.Expr;
import io.varve.query.plan.TimeBuckets;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The instants at which a row's time starts to matter differently: the boundaries of each floor,
 * and the constants that time is compared with. Between two cuts, any time stands for any other.
 */
final class TimeCuts {
  private final List<TimeBuckets> floors;
  private final LongArrayList instants = new LongArrayList(0);
  private final boolean everywhere;
  private long knownFrom;
  private long knownCut;

  /** How some expressions use time. */
  static final class Uses {
    private final Set<Expr.TimeFloor> floors = new LinkedHashSet<>();
    private final List<Expr.Compare> comparisons = new ArrayList<>();
    private final List<TimeBuckets> buckets;
    private boolean exact;

    Uses(List<Expr> exprs) {
      exprs.forEach(this::visit);
      buckets = floors.stream().map(TimeBuckets::of).toList();
    }

    private void visit(Expr expr) {
      Expr.Compare compare = ExprShapes.againstConstant(expr);
      if (expr instanceof Expr.TimeFloor floor && ExprShapes.isTime(floor.time())) {
        floors.add(floor);
      } else if (compare != null
          && ExprShapes.isTime(compare.left())
          && cannotFail(compare.right())) {
        comparisons.add(compare);
      } else if (ExprShapes.isTime(expr)) {
        exact = true;
      } else {
        expr.children().forEach(this::visit);
      }
    }

    /** The constant is evaluated even if CASE keeps every row from it. */
    private static boolean cannotFail(Expr constant) {
      return constant instanceof Expr.Cast cast
          ? cast.operand().type() != ColumnType.DOUBLE && cannotFail(cast.operand())
          : constant instanceof Expr.Literal || constant instanceof Expr.Param;
    }

    List<TimeBuckets> buckets() {
      return buckets;
    }

    /** Whether something reads the time itself, so that every millisecond is a cut. */
    boolean exact() {
      return exact;
    }
  }

  TimeCuts(Uses uses, Bindings bindings) {
    floors = uses.buckets;
    everywhere = uses.exact;
    for (Expr.Compare comparison : uses.comparisons) {
      Value bound = bindings.valueOf(comparison.right());
      switch (comparison.op()) {
        case LT, GE -> instants.add(bound.bits());
        case LE, GT -> instants.add(bound.bits() + 1);
        case EQ, NE -> instants.addAll(LongArrayList.of(bound.bits(), bound.bits() + 1));
      }
    }
  }

  /** Whether every cut is known to be a multiple of a grain. */
  boolean lieOnGrid(long grain) {
    boolean all = !everywhere && instants.isEmpty();
    for (int i = 0; all && i < floors.size(); i++) {
      all = floors.get(i).liesOnGrid(grain);
    }
    return all;
  }

  /** The first cut after a time, or the greatest long. */
  long after(long time) {
    if (everywhere) {
      return time + 1;
    }
    if (time < knownFrom || time >= knownCut) {
      long cut = Long.MAX_VALUE;
      for (int i = 0; i < floors.size(); i++) {
        cut = Math.min(cut, floors.get(i).next(time));
      }
      for (int i = 0; i < instants.size(); i++) {
        cut = instants.getLong(i) > time ? Math.min(cut, instants.getLong(i)) : cut;
      }
      knownFrom = time;
      knownCut = cut;
    }
    return knownCut;
  }
}
