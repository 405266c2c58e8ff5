package io.varve.router.sql;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Lookup;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Finds the columns of a result that tell its groups apart. */
final class GroupingKeys {
  /**
   * What a column is computed from.
   *
   * @param keys those of the grouping. It reads nothing else.
   * @param plain whether it is one of them, unchanged
   */
  private record Source(BitSet keys, boolean plain) {}

  private GroupingKeys() {}

  /**
   * Those that are computed from the keys of the last stage that groups, and from nothing else. A
   * number that only follows from keys beside it is a measure, such as a total that a join looks
   * up.
   */
  static BitSet of(List<Select> stages) {
    Map<Integer, Source> columns = Map.of();
    BitSet all = new BitSet();
    for (Select stage : stages) {
      if (stage.grouped()) {
        columns = sourcesOf(stage.groupBy(), columns);
        // A DISTINCT over all the keys merges no groups.
        if (!stage.aggregates().isEmpty() || all.isEmpty() || !plainIn(columns).equals(all)) {
          columns = keysOf(stage);
          all = plainIn(columns);
        }
      }
      columns = sourcesOf(stage.outputs(), columns);
    }
    BitSet shown = plainIn(columns);
    BitSet keys = new BitSet();
    columns.forEach((column, source) -> {
      ColumnType type = stages.getLast().outputs().get(column).type();
      boolean number = type == ColumnType.LONG || type == ColumnType.DOUBLE;
      keys.set(column, source.plain() || !number || !source.keys().stream().allMatch(shown::get));
    });
    return keys;
  }

  /** A plan's stages with their constants in place, since {@link #of} reads lookups' tables. */
  static List<Select> stagesOf(PlannedQuery plan) {
    return plan.stages().stream()
        .map(stage -> Exprs.map(stage, expr -> filled(expr, plan.params())))
        .toList();
  }

  private static Expr filled(Expr expr, Params params) {
    return expr instanceof Expr.Param param
        ? new Expr.Literal(params.get(param.index()))
        : Exprs.mapChildren(expr, child -> filled(child, params));
  }

  private static Map<Integer, Source> keysOf(Select stage) {
    Map<Integer, Source> keys = new HashMap<>();
    for (int key = 0; key < stage.groupBy().size(); key++) {
      BitSet own = new BitSet();
      own.set(key, !Exprs.columnsOf(stage.groupBy().get(key)).isEmpty());
      keys.put(key, new Source(own, !own.isEmpty()));
    }
    return keys;
  }

  private static Map<Integer, Source> sourcesOf(List<Expr> exprs, Map<Integer, Source> input) {
    Map<Integer, Source> sources = new HashMap<>();
    for (int index = 0; index < exprs.size(); index++) {
      Expr expr = withoutEcho(exprs.get(index));
      BitSet read = Exprs.columnsOf(expr);
      List<Source> parts =
          read.stream().boxed().filter(input::containsKey).map(input::get).toList();
      if (!parts.isEmpty() && parts.size() == read.cardinality()) {
        BitSet keys = new BitSet();
        parts.forEach(part -> keys.or(part.keys()));
        boolean plain = expr instanceof Expr.ColumnRef && parts.getFirst().plain();
        sources.put(index, new Source(keys, plain));
      }
    }
    return sources;
  }

  /** A join looks up its right side's key by the left's, and that gives the same value back. */
  private static Expr withoutEcho(Expr expr) {
    if (!Lookup.isCall(expr)) {
      return expr;
    }
    RowBatch rows = Lookup.tableOf(expr).rows();
    List<Expr> keys = Lookup.keysOf(expr);
    return IntStream.range(0, rows.width() > keys.size() ? keys.size() : 0)
        .filter(key ->
            IntStream.range(0, rows.rows())
                .allMatch(row ->
                    Lookup.literal(rows, key, row).equals(Lookup.literal(rows, keys.size(), row))))
        .mapToObj(keys::get)
        .findFirst()
        .orElse(expr);
  }

  private static BitSet plainIn(Map<Integer, Source> columns) {
    BitSet keys = new BitSet();
    columns.values().stream().filter(Source::plain).forEach(source -> keys.or(source.keys()));
    return keys;
  }
}
