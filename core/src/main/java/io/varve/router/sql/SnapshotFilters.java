package io.varve.router.sql;

import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.query.sql.parse.Renaming;
import io.varve.schema.Column;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A named snapshot does not know that a column's name has since passed to another, for which a
 * tenant's filter may have been written. Such a filter must fail there as it does now.
 */
final class SnapshotFilters {
  private SnapshotFilters() {}

  static Tenant checked(Tenant tenant, Timeline present) {
    Map<String, String> filters = new HashMap<>(tenant.tables());
    filters.replaceAll((name, filter) -> {
      TableView table = present.table(name);
      return table == null ? filter : checked(filter, table.schema().columns());
    });
    return new Tenant(tenant.name(), filters);
  }

  private static String checked(String filter, List<Column> columns) {
    List<String> passed =
        columns.stream()
            .flatMap(column ->
                Stream.concat(
                    column.names().stream()
                        .filter(name -> name.generation() > 0)
                        .map(name -> name.text()),
                    column.history().inFilters().withheld().stream()))
            .toList();
    try {
      return passed.isEmpty()
          ? filter
          : Renaming.of(filter, name -> passed.contains(name) ? name + "#?" : name);
    } catch (VarveException _) {
      return filter; // Planning refuses it.
    }
  }
}
