package io.varve.query.sql.run;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.PartialAggregates;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Sets;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Sharing;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/**
 * Runs grouping sets. If one set has every key, and the aggregates can be merged, the input is read
 * once and the other sets are rolled up from that one. Otherwise it is read for each set.
 */
record GroupsOfSets(Executor executor, Sets operator) {
  RowBatch rows() {
    Select groups = operator.groups();
    PartialAggregates split = PartialAggregates.of(groups);
    return split != null
            && operator.sets().stream()
                .anyMatch(set -> set.cardinality() == groups.groupBy().size())
        ? Shortcut.orElse(() -> rolledUp(split), this::apart)
        : apart();
  }

  private RowBatch rolledUp(PartialAggregates split) {
    Select groups = operator.groups();
    RowBatch finest =
        executor.rows(
            new Stage(
                operator.input(),
                Stages.group(groups.filter(), groups.groupBy(), split.partials())));
    List<Expr> keys = Exprs.references(groups.groupBy());
    return ofAllSets(
        Scan.of(finest), set -> split.merging(null, keys, set, split.after(keys.size())));
  }

  private RowBatch apart() {
    return ofAllSets(Sharing.throughout(operator.input()), this::alone);
  }

  private RowBatch ofAllSets(Operator input, Function<BitSet, Select> ofSet) {
    List<Stage> parts = new ArrayList<>();
    for (BitSet set : operator.sets()) {
      Select part = ofSet.apply(set);
      List<Expr> row = new ArrayList<>(part.outputs());
      row.add(Exprs.of(parts.size()));
      parts.add(new Stage(input, Stages.withOutputs(part, row)));
    }
    return executor.union(parts);
  }

  /** The groups of one set, with the columns of all. */
  private Select alone(BitSet set) {
    Select groups = operator.groups();
    Select stage =
        Stages.group(
            groups.filter(),
            set.stream().mapToObj(groups.groupBy()::get).toList(),
            groups.aggregates());
    Iterator<Expr> columns = stage.outputs().iterator();
    List<Expr> row = new ArrayList<>();
    for (Expr key : groups.groupBy()) {
      row.add(set.get(row.size()) ? columns.next() : Exprs.nullOf(key.type()));
    }
    groups.aggregates().forEach(_ -> row.add(columns.next()));
    return Stages.withOutputs(stage, row);
  }
}
