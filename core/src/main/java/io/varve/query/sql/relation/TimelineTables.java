package io.varve.query.sql.relation;

import io.varve.base.Interval;
import io.varve.query.exec.Limits;
import io.varve.schema.Column;
import io.varve.schema.TableSchema;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import io.varve.timeline.index.Index;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tables of one snapshot.
 *
 * @param others any tables beside them
 * @param views those that a statement may name. A past snapshot has none of its own
 */
public record TimelineTables(Timeline timeline, Schemas others, Index<String, View> views)
    implements Schemas {
  /** No result holds that many rows, so there is no need to count on. */
  private static final long ENOUGH_ROWS = 10L * Limits.DEFAULT_MAX_ROWS;

  public TimelineTables(Timeline timeline, Schemas others) {
    this(timeline, others, timeline.views());
  }

  @Override
  public @Nullable View view(String name) {
    return views.find(name);
  }

  @Override
  public long idOf(String name) {
    TableView table = timeline.table(name);
    return table == null ? 0 : table.id();
  }

  @Override
  public @Nullable String nameOf(long id, @Nullable String snapshot) {
    TableView table = timeline.tableWithId(id, snapshot);
    return table == null ? null : table.name();
  }

  public @Nullable TableSchema schema(String name) {
    TableView table = timeline.table(name);
    return table == null ? null : table.schema();
  }

  @Override
  public @Nullable List<Column> columns(Source source) {
    if (source instanceof Source.Table(String name)) {
      TableSchema schema = schema(name);
      return schema == null ? null : schema.sqlColumns();
    }
    return others.columns(source);
  }

  @Override
  public boolean isDimension(Source source, int column) {
    TableSchema schema = source instanceof Source.Table(String name) ? schema(name) : null;
    if (schema == null) {
      return false;
    }
    String name = schema.columns().get(column).name();
    return schema.clusterBy().contains(name)
        || schema.projections().stream()
            .anyMatch(projection -> projection.dimensions().contains(name));
  }

  @Override
  public long approximateRows(Source source) {
    long rows = 0;
    if (source instanceof Source.Table(String name)) {
      TableView table = timeline.requireTable(name);
      for (Bucket bucket : table.buckets().reversed()) {
        for (Entry entry : bucket.committed()) {
          rows += entry.stored().summary().rows();
          if (rows >= ENOUGH_ROWS) {
            return ENOUGH_ROWS;
          }
        }
      }
      for (StoredRollup archive : table.rollups().archivesIn(Interval.ALL)) {
        rows += archive.coveredRows();
      }
    }
    return Math.min(rows, ENOUGH_ROWS);
  }
}
