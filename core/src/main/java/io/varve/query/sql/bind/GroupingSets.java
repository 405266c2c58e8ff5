package io.varve.query.sql.bind;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.PartialAggregates;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.relation.BoundQuery;
import io.varve.query.sql.relation.Evaluation;
import io.varve.query.sql.relation.Shortcut;
import io.varve.query.sql.relation.Step;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/**
 * GROUPING SETS, ROLLUP and CUBE. If one set has every key, and the aggregates can be merged, the
 * table is read once and the router rolls the other sets up. Otherwise it is read for each set.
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
  Step apply(Step step, Evaluation evaluation) {
    Select stage = step.stage();
    if (sets.size() == 1) {
      return new Step(step.from(), Exprs.map(stage, expr -> withGrouping(expr, Exprs.of(0))));
    }
    Select groups = Stages.group(stage.filter(), stage.groupBy(), stage.aggregates());
    int keys = groups.groupBy().size();
    PartialAggregates split = PartialAggregates.of(groups);
    Supplier<RowBatch> apart =
        () -> ofAllSets(set -> new Step(step.from(), alone(groups, set)), evaluation);
    RowBatch rows =
        split != null && sets.stream().anyMatch(set -> set.cardinality() == keys)
            ? Shortcut.orElse(
                () -> rolledUp(new Step(step.from(), groups), split, evaluation), apart)
            : apart.get();
    Expr set = new Expr.ColumnRef(groups.outputs().size(), ColumnType.LONG);
    UnaryOperator<Expr> restate = expr -> withGrouping(expr, set);
    return Step.over(rows, Stages.ending(stage, Exprs.mapIfAny(stage.having(), restate), restate));
  }

  private RowBatch rolledUp(Step groups, PartialAggregates split, Evaluation evaluation) {
    Select stage = groups.stage();
    RowBatch finest =
        evaluation.rows(
            new Step(groups.from(), Stages.group(stage.filter(), stage.groupBy(), split.partials()))
                .query());
    List<Expr> keys = Exprs.references(stage.groupBy());
    return ofAllSets(
        set ->
            Step.over(finest, split.merging(null, keys, sets.get(set), split.after(keys.size()))),
        evaluation);
  }

  /** The groups of every set, each with the set's number last. */
  private RowBatch ofAllSets(IntFunction<Step> ofSet, Evaluation evaluation) {
    List<BoundQuery> parts = new ArrayList<>();
    for (int set = 0; set < sets.size(); set++) {
      Step part = ofSet.apply(set);
      List<Expr> row = new ArrayList<>(part.stage().outputs());
      row.add(Exprs.of(set));
      parts.add(new Step(part.from(), Stages.withOutputs(part.stage(), row)).query());
    }
    return evaluation.union(parts);
  }

  static boolean isGrouping(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(GROUPING);
  }

  /** The groups of one set, with the columns of all. */
  private Select alone(Select groups, int set) {
    BitSet own = sets.get(set);
    Select stage =
        Stages.group(
            groups.filter(),
            own.stream().mapToObj(groups.groupBy()::get).toList(),
            groups.aggregates());
    Iterator<Expr> columns = stage.outputs().iterator();
    List<Expr> row = new ArrayList<>();
    for (Expr key : groups.groupBy()) {
      row.add(own.get(row.size()) ? columns.next() : new Expr.Literal(Value.nullOf(key.type())));
    }
    groups.aggregates().forEach(_ -> row.add(columns.next()));
    return Stages.withOutputs(stage, row);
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
