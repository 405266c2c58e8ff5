package io.varve.bench.workload;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.ZoneId;
import java.util.List;

/**
 * One dashboard query, over the times from {@code from} up to {@code to}.
 *
 * @param values the code drawn for each of the shape's drawn dimensions
 */
public record Query(QueryShape shape, int[] values, long from, long to, ZoneId zone) {
  /** Its Druid SQL. Result columns are the bucket, the groups, the sum and the count, in order. */
  public String sql(Workload workload) {
    StringBuilder sql = new StringBuilder(384).append("SELECT ");
    Grain bucket = shape.bucket();
    if (bucket != null) {
      sql.append("TIME_FLOOR(__time, '").append(bucket.period()).append('\'');
      if (bucket == Grain.DAY) {
        sql.append(", NULL, '").append(zone.getId()).append('\'');
      }
      sql.append(") AS t, ");
    }
    shape.groups().forEach(group -> sql.append(group.name()).append(", "));
    sql.append("SUM(").append(workload.measure().name()).append(") AS total");
    sql.append(shape.counts() ? ", COUNT(*) AS n" : "");
    sql.append(" FROM ").append(workload.table()).append(" WHERE ").append(conditions());
    sql.append(Sql.during(from, to));
    return sql.append(groupingAndOrder()).toString();
  }

  /** The conditions on dimensions, each followed by {@code AND}. */
  public String conditions() {
    StringBuilder sql = new StringBuilder();
    List<Dimension> drawn = shape.drawn();
    for (int i = 0; i < values.length; i++) {
      sql.append(drawn.get(i).condition(values[i])).append(" AND ");
    }
    if (shape.fixed() != null) {
      sql.append(shape.fixed().sql(HashCommon.murmurHash3(31 * from + to))).append(" AND ");
    }
    return sql.toString();
  }

  /** The clauses after {@code WHERE}. */
  public String groupingAndOrder() {
    StringBuilder sql = new StringBuilder();
    int keys = shape.groups().size() + (shape.bucket() == null ? 0 : 1);
    for (int key = 1; key <= keys; key++) {
      sql.append(key == 1 ? " GROUP BY " : ", ").append(key);
    }
    if (shape.top() > 0) {
      sql.append(" ORDER BY total DESC LIMIT ").append(shape.top());
    } else if (shape.bucket() != null) {
      sql.append(" ORDER BY 1");
    }
    return sql.toString();
  }
}
