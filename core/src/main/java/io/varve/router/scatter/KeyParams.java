package io.varve.router.scatter;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The parameters that a filter compares with a table's key, which tell whose query it is. */
record KeyParams(List<Integer> indexes) {
  static KeyParams of(@Nullable Expr filter, int keyColumn) {
    List<Integer> indexes = new ArrayList<>();
    if (filter != null) {
      collect(filter, keyColumn, indexes);
    }
    return new KeyParams(indexes);
  }

  private static void collect(Expr term, int keyColumn, List<Integer> into) {
    List<Expr> children = term.children();
    boolean testsKey =
        children.stream()
            .anyMatch(it -> it instanceof Expr.ColumnRef ref && ref.index() == keyColumn);
    for (Expr child : children) {
      if (testsKey && child instanceof Expr.Param param) {
        into.add(param.index());
      } else {
        collect(child, testsKey ? -1 : keyColumn, into);
      }
    }
  }

  /** A hash of their values, or {@code otherwise} if there are none. */
  long hash(Params params, long otherwise) {
    long hash = indexes.isEmpty() ? otherwise : 0;
    for (int index : indexes) {
      Value value = params.get(index);
      hash = 31 * hash + value.bits() + Objects.hashCode(value.text());
    }
    return hash;
  }
}
