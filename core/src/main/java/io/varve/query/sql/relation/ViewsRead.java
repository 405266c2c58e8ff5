package io.varve.query.sql.relation;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.sql.parse.Lexed;
import io.varve.schema.Column;
import io.varve.timeline.View;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The views that a plan holds the queries of.
 *
 * @param views the first is one that the statement itself names
 * @param tables the ids of the tables that they read, by the names under which the plan scans those
 * @param onlyThroughViews those of them that the statement does not name itself
 */
public record ViewsRead(List<View> views, Map<String, Long> tables, Set<String> onlyThroughViews) {
  public static final ViewsRead NONE = new ViewsRead(List.of(), Map.of(), Set.of());

  public boolean isEmpty() {
    return views.isEmpty();
  }

  /**
   * Whether binding again would come to a scan of the same columns. A snapshot may have a table
   * under a name that is a view's today.
   */
  public boolean leadsTo(Source scanned, List<Column> columns, Schemas schemas) {
    return columns.equals(schemas.columns(scanned))
        && !(scanned instanceof Source.Table table
            && schemas.view(table.table()) != null
            && !onlyThroughViews.contains(table.name()));
  }

  /** Whether none was replaced, and each name of a table is still that table's. */
  public boolean fit(Schemas schemas) {
    if (isEmpty()) {
      return true;
    }
    for (View view : views) {
      if (!view.equals(schemas.view(view.name()))) {
        return false;
      }
    }
    for (Map.Entry<String, Long> table : tables.entrySet()) {
      if (schemas.idOf(table.getKey()) != table.getValue()) {
        return false;
      }
    }
    return true;
  }

  /** A tenant who could choose the zone or the clock could move a view's bounds. */
  public void requireUnmoved(Lexed statement) {
    if (statement.tenant() == null) {
      return;
    }
    for (View view : views) {
      if (view.readsClock() && statement.query.setsClock()) {
        throw refusal("without sqlCurrentTimestamp");
      }
      if (view.zone() != null && !view.zone().equals(statement.query.zone())) {
        throw refusal("in the sqlTimeZone " + view.zone());
      }
    }
  }

  private static VarveException refusal(String condition) {
    return new VarveException(ErrorCode.FORBIDDEN, "A tenant can read this view only " + condition);
  }

  /** What a tenant is told of a failure, whose text may quote a value that a view hides. */
  public static VarveException withoutValues(VarveException failure) {
    return failure.code().isOfValues() || failure.code() == ErrorCode.BAD_INPUT
        ? new VarveException(
            failure.code(),
            "A value could not be computed. A tenant is not told which, since the query reads a view")
        : failure;
  }
}
