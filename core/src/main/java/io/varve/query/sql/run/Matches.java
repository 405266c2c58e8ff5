package io.varve.query.sql.run;

import io.varve.query.function.OnlyMatch;
import io.varve.query.plan.Expr;
import io.varve.query.rows.KeyIndex;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.operator.Subquery;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Lowers a {@link Subquery.Kind#MATCH} to lookups: one for the first row of each key, one for the
 * second, and so on.
 */
final class Matches {
  /** Each costs every row of the table a lookup. */
  private static final int MAX_CANDIDATES = 256;

  private final Executor executor;

  /** Each column that a statement sets has a copy of the match. */
  private final IdentityHashMap<RowBatch, List<RowBatch>> layers = new IdentityHashMap<>();

  Matches(Executor executor) {
    this.executor = executor;
  }

  Expr numberOf(Subquery match, RowBatch rows) {
    List<Expr> keys = match.operands().subList(0, rows.width() - 1);
    Expr test = match.operands().getLast();
    List<Expr> found = new ArrayList<>();
    for (RowBatch layer :
        layers.computeIfAbsent(rows, _ -> layersOf(rows, test.equals(Exprs.TRUE)))) {
      Expr number = executor.matching(layer, keys).value(keys.size());
      Expr present = new Expr.Not(new Expr.IsNull(number));
      found.add(
          test.equals(Exprs.TRUE)
              ? number
              : Exprs.onlyIf(present, Exprs.onlyIf(testing(test, number), number)));
    }
    return switch (found.size()) {
      case 0 -> Exprs.nullOf(ColumnType.LONG);
      case 1 -> found.getFirst();
      default -> new Expr.Call(OnlyMatch.OF_EDIT, List.copyOf(found), ColumnType.LONG);
    };
  }

  /** If equal keys make a match, a second row is an error already, and no third is needed. */
  private static List<RowBatch> layersOf(RowBatch rows, boolean byKeysAlone) {
    int[] earlier = new KeyIndex(rows, rows.width() - 1).repeats();
    int count = IntStream.of(earlier).max().orElse(-1) + 1;
    if (!byKeysAlone && count > MAX_CANDIDATES) {
      throw SqlErrors.invalid(
          "The source has %d rows that equalities do not tell apart, and the limit is %d: match on more columns with ="
              .formatted(count, MAX_CANDIDATES));
    }
    return IntStream.range(0, byKeysAlone ? Math.min(count, 2) : count)
        .mapToObj(layer ->
            rows.take(
                IntStream.range(0, rows.rows()).filter(row -> earlier[row] == layer).toArray()))
        .toList();
  }

  private static Expr testing(Expr test, Expr number) {
    return test instanceof Subquery
        ? number
        : Exprs.mapChildren(test, part -> testing(part, number));
  }
}
