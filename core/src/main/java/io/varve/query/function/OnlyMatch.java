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

  /** The same for an UPDATE or a MERGE, whose user is at fault. */
  public static final String OF_EDIT = "$ONE_SOURCE_ROW";

  private OnlyMatch() {}

  static List<Overload> all() {
    return List.of(
        picking(
            NAME,
            ErrorCode.TOO_LARGE,
            "A join is too large for the router, and some row has several matches: join ON columns that are unique in the smaller table, or narrow the filter"),
        picking(
            OF_EDIT,
            ErrorCode.SQL_INVALID,
            "A row of the table matches several rows of the source, so nothing was changed: make the source's rows unique, or match on more columns"));
  }

  private static Overload picking(String name, ErrorCode code, String complaint) {
    return Overload.of(
            name, ColumnType.LONG, List.of(), (in, out) -> pick(in, out, code, complaint))
        .acceptingNulls();
  }

  private static void pick(Arguments in, Result out, ErrorCode code, String complaint) {
    boolean found = false;
    for (int i = 0; i < in.count(); i++) {
      if (in.isNull(i)) {
        continue;
      }
      if (found) {
        throw new VarveException(code, complaint);
      }
      found = true;
      out.setLong(in.getLong(i));
    }
  }
}
