package io.varve.router.sql;

import io.varve.base.Tenant;
import io.varve.query.sql.relation.Source;
import io.varve.schema.Column;
import io.varve.timeline.Timeline;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table or a view, as catalogs list it.
 *
 * @param query a view's text, unless that is hidden
 */
public record Listed(
    String schema, String name, String type, List<Column> columns, @Nullable String query) {

  boolean isShownTo(Tenant tenant) {
    return schema.equals(Source.Table.SCHEMA)
        ? tenant.tables().containsKey(name)
        : SystemTables.columns(new Source.SystemTable(schema, name), tenant) != null;
  }

  /** Those that a caller may know of. */
  public static List<Listed> in(Timeline timeline, @Nullable Tenant tenant) {
    Stream<Listed> all = SystemTables.listed(timeline);
    return tenant == null
        ? all.toList()
        : all.filter(each -> each.isShownTo(tenant))
            .map(each -> new Listed(each.schema, each.name, each.type, each.columns, null))
            .toList();
  }
}
