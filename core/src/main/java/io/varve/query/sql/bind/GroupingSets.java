package io.varve.query.sql.bind;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Sets;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/**
 * GROUPING SETS, ROLLUP and CUBE.
 *
 * @param sets the indexes of each set's keys
 */
record GroupingSets(List<BitSet> sets) {
  static final int MAX_SETS = 64;

  private static final Set<SqlKind> KINDS =
      EnumSet.of(SqlKind.GROUPING_SETS, SqlKind.ROLLUP, SqlKind.CUBE);

  /** Stands for GROUPING(keys) until the sets are known. */
  static final String GROUPING = "$GROUPING";

  /** {@code key} binds one key, and gives its index. */
  static GroupingSets of(SqlNodeList clause, ToIntFunction<SqlNode> key) {
    return new GroupingSets(product(clause.stream().map(item -> setsOf(item, key)).toList()));
  }

  /** Whether a clause, or a part of one, has ROLLUP, CUBE or GROUPING SETS. */
  static boolean areIn(@Nullable SqlNode node) {
    return switch (node) {
      case SqlNodeList list -> list.stream().anyMatch(GroupingSets::areIn);
      case SqlCall row when row.getKind() == SqlKind.ROW ->
          row.getOperandList().stream().anyMatch(GroupingSets::areIn);
      case null, default -> node != null && node.isA(KINDS);
    };
  }

  private static List<BitSet> setsOf(SqlNode node, ToIntFunction<SqlNode> key) {
    if (node instanceof SqlNodeList list) {
      return of(list, key).sets;
    }
    SqlKind kind = node.getKind();
    if (kind != SqlKind.ROW && !KINDS.contains(kind)) {
      BitSet one = new BitSet();
      one.set(key.applyAsInt(node));
      return List.of(one);
    }
    List<List<BitSet>> parts =
        ((SqlCall) node).getOperandList().stream().map(part -> setsOf(part, key)).toList();
    return switch (kind) {
      case GROUPING_SETS -> parts.stream().flatMap(List::stream).toList();
      case ROLLUP ->
          IntStream.rangeClosed(0, parts.size())
              .boxed()
              .flatMap(left -> product(parts.subList(0, parts.size() - left)).stream())
              .toList();
      case CUBE ->
          product(parts.stream().map(part -> List.of(part.getFirst(), new BitSet())).toList());
      default -> product(parts);
    };
  }

  /** Every union of one set from each part. */
  private static List<BitSet> product(List<List<BitSet>> parts) {
    List<BitSet> sets = List.of(new BitSet());
    for (List<BitSet> part : parts) {
      if (sets.size() * part.size() > MAX_SETS) {
        throw SqlErrors.pastLimit("number of grouping sets", MAX_SETS);
      }
      sets = sets.stream().flatMap(set -> part.stream().map(more -> union(set, more))).toList();
    }
    return sets;
  }

  private static BitSet union(BitSet one, BitSet other) {
    BitSet both = (BitSet) one.clone();
    both.or(other);
    return both;
  }

  /** Takes a stage that groups by the keys of all the sets. */
  Stage apply(Operator input, Select stage) {
    if (sets.size() == 1) {
      return new Stage(input, Exprs.map(stage, expr -> withGrouping(expr, Exprs.of(0))));
    }
    Sets groups =
        new Sets(input, Stages.group(stage.filter(), stage.groupBy(), stage.aggregates()), sets);
    Expr set = groups.columns().getLast();
    UnaryOperator<Expr> restate = expr -> withGrouping(expr, set);
    return new Stage(
        groups, Stages.ending(stage, Exprs.mapIfAny(stage.having(), restate), restate));
  }

  static boolean isGrouping(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(GROUPING);
  }

  /**
   * GROUPING gives a bit for each of its keys, the first highest, that is 1 if the set lacks it.
   */
  private Expr withGrouping(Expr expr, Expr set) {
    if (!isGrouping(expr)) {
      return Exprs.mapChildren(expr, child -> withGrouping(child, set));
    }
    List<Expr> conditions = new ArrayList<>();
    List<Expr> results = new ArrayList<>();
    for (BitSet keys : sets) {
      long bits = 0;
      for (Expr argument : expr.children()) {
        if (!(argument instanceof Expr.ColumnRef key)
            || sets.stream().noneMatch(any -> any.get(key.index()))) {
          throw SqlErrors.invalid("GROUPING takes only keys of GROUP BY");
        }
        bits = bits << 1 | (keys.get(key.index()) ? 0 : 1);
      }
      conditions.add(new Expr.Compare(Expr.Compare.Op.EQ, set, Exprs.of(conditions.size())));
      results.add(Exprs.of(bits));
    }
    return new Expr.Case(conditions, results, Exprs.of(0), ColumnType.LONG);
  }
}
