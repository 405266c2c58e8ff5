package io.varve.query.function;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.ScalarFunction.Arguments;
import io.varve.query.plan.ScalarFunction.Result;
import io.varve.schema.ColumnType;
import java.util.List;

/**
 * {@code $ONLY_MATCH(rows...)}: the one that is not null, if any. Several fail the query. Only
 * routers of protocol 5 send it.
 */
public final class OnlyMatch {
  public static final String NAME = "$ONLY_MATCH";

  private OnlyMatch() {}

  static List<Overload> all() {
    return List.of(Overload.of(NAME, ColumnType.LONG, List.of(), OnlyMatch::pick).acceptingNulls());
  }

  private static void pick(Arguments in, Result out) {
    boolean found = false;
    for (int i = 0; i < in.count(); i++) {
      if (in.isNull(i)) {
        continue;
      }
      if (found) {
        throw new VarveException(
            ErrorCode.TOO_LARGE,
            "A join is too large for the router, and some row has several matches: join ON columns"
                + " that are unique in the smaller table, or narrow the filter");
      }
      found = true;
      out.setLong(in.getLong(i));
    }
  }
}
