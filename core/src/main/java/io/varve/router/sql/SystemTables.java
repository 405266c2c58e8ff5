package io.varve.router.sql;

import static java.util.stream.Collectors.toMap;

import io.varve.base.Tenant;
import io.varve.query.sql.expr.SqlTypes;
import io.varve.query.sql.relation.Source;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.Node;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** INFORMATION_SCHEMA and sys, with Druid's names for the columns that both systems have. */
final class SystemTables {
  private static final String CATALOG = Source.Table.SCHEMA;
  private static final String INFORMATION = "INFORMATION_SCHEMA";
  private static final String SYS = "sys";
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);

  private static final Map<Source, SystemTable<?>> TABLES =
      Stream.of(
              schemata(),
              tables(),
              columns(),
              segments(),
              servers(),
              tasks(),
              RouterTables.QUERIES,
              RouterTables.COSTS)
          .collect(
              toMap(SystemTable::name, table -> table, (first, _) -> first, LinkedHashMap::new));

  private SystemTables() {}

  static @Nullable List<Column> columns(Source source, @Nullable Tenant tenant) {
    SystemTable<?> table = TABLES.get(source);
    return table == null || !table.isShownTo(tenant) ? null : table.columns();
  }

  /** A system table's rows, or the one row of a SELECT without FROM. */
  static RowBatch rows(Source source, Timeline timeline, @Nullable Tenant tenant) {
    SystemTable<?> table = TABLES.get(source);
    return table == null ? RowBatch.of(1, List.of()) : table.rows(timeline, tenant);
  }

  private record ListedColumn(Listed table, int index) {
    Column column() {
      return table.columns().get(index);
    }
  }

  static Stream<Listed> listed(Timeline timeline) {
    return Stream.of(
            timeline.tables().stream()
                .map(table ->
                    new Listed(
                        CATALOG, table.name(), "TABLE", table.schema().listedColumns(), null)),
            timeline.views().stream()
                .map(view -> new Listed(CATALOG, view.name(), "VIEW", view.columns(), view.sql())),
            TABLES.values().stream()
                .map(table ->
                    new Listed(
                        table.name().schema(),
                        table.name().name(),
                        "SYSTEM_TABLE",
                        table.columns(),
                        null)))
        .flatMap(each -> each);
  }

  private static SystemTable<String> schemata() {
    return new SystemTable<>(
            INFORMATION, "SCHEMATA", _ -> Stream.of(Source.Table.SCHEMA, INFORMATION, SYS))
        .showingTenants((_, _) -> true)
        .text("CATALOG_NAME", _ -> CATALOG)
        .text("SCHEMA_NAME", schema -> schema);
  }

  private static SystemTable<Listed> tables() {
    return new SystemTable<>(INFORMATION, "TABLES", SystemTables::listed)
        .showingTenants(Listed::isShownTo)
        .text("TABLE_CATALOG", _ -> CATALOG)
        .text("TABLE_SCHEMA", Listed::schema)
        .text("TABLE_NAME", Listed::name)
        .text("TABLE_TYPE", Listed::type);
  }

  private static Stream<ListedColumn> listedColumns(Timeline timeline) {
    return listed(timeline)
        .flatMap(table ->
            IntStream.range(0, table.columns().size()).mapToObj(i -> new ListedColumn(table, i)));
  }

  private static SystemTable<ListedColumn> columns() {
    return new SystemTable<>(INFORMATION, "COLUMNS", SystemTables::listedColumns)
        .showingTenants((it, tenant) -> it.table().isShownTo(tenant))
        .text("TABLE_CATALOG", _ -> CATALOG)
        .text("TABLE_SCHEMA", it -> it.table().schema())
        .text("TABLE_NAME", it -> it.table().name())
        .text("COLUMN_NAME", it -> it.column().name())
        .number("ORDINAL_POSITION", it -> it.index() + 1)
        .text("COLUMN_DEFAULT", _ -> "")
        .text(
            "IS_NULLABLE",
            it ->
                it.column().equals(Column.TIME) && it.table().type().equals("TABLE") ? "NO" : "YES")
        .text("DATA_TYPE", it -> SqlTypes.name(it.column()))
        .number("JDBC_TYPE", it -> SqlTypes.jdbc(it.column()).getVendorTypeNumber());
  }

  private record Placed(TableView table, Bucket bucket, Entry entry) {
    long end() {
      return bucket.start() + table.schema().segmentGranularity().millis();
    }

    boolean committed() {
      return entry.data() != null;
    }
  }

  private static Stream<Placed> placed(TableView table) {
    return table.buckets().stream()
        .flatMap(bucket ->
            Stream.concat(bucket.committed().stream(), bucket.pending().stream())
                .map(entry -> new Placed(table, bucket, entry)));
  }

  private static SystemTable<Placed> segments() {
    return new SystemTable<>(
            SYS, "segments", timeline -> timeline.tables().stream().flatMap(SystemTables::placed))
        .text("segment_id", it -> it.bucket().idOf(it.table().name(), it.entry()))
        .text("datasource", it -> it.table().name())
        .text("start", it -> time(it.bucket().start()))
        .text("end", it -> time(it.end()))
        .number("size", it -> it.committed() ? it.entry().stored().file().length() : null)
        .text("version", it -> it.bucket().version())
        .number("partition_num", it -> it.entry().partition())
        .number("num_rows", it -> it.committed() ? it.entry().stored().summary().rows() : null)
        .number("is_active", _ -> true)
        .number("is_published", Placed::committed)
        .number("is_available", _ -> true)
        .number("is_realtime", it -> !it.committed())
        .number("is_overshadowed", _ -> false)
        .text("source", it -> it.entry().source().name().toLowerCase(Locale.ROOT))
        .text("parent", it -> it.bucket().parentOf(it.table().name(), it.entry()));
  }

  private static SystemTable<Node> servers() {
    return new SystemTable<Node>(SYS, "servers", timeline -> timeline.nodes().stream())
        .text("server", Node::name)
        .text("server_type", Node::role)
        .text("address", Node::http)
        .number("is_draining", Node::draining);
  }

  private static SystemTable<Job> tasks() {
    return new SystemTable<Job>(SYS, "tasks", timeline -> timeline.jobs().stream())
        .text("task_id", job -> Long.toString(job.id()))
        .text("type", job -> job.spec().kind().name().toLowerCase(Locale.ROOT))
        .text("datasource", job -> job.spec().table())
        .text("start", job -> time(job.spec().interval().start()))
        .text("end", job -> time(job.spec().interval().end()))
        .text("status", SystemTables::status)
        .text(
            "runner_status",
            job ->
                job.finished() && !job.purging()
                    ? "NONE"
                    : job.state() == Job.State.QUEUED ? "PENDING" : "RUNNING")
        .with("progress", ColumnType.DOUBLE, Job::progress)
        .number("attempts", Job::attempts)
        .number("commit", job -> job.commit() == 0 ? null : job.commit())
        .text("error_msg", Job::error);
  }

  private static String status(Job job) {
    return switch (job.shownState()) {
      case QUEUED, RUNNING -> "RUNNING";
      case SUCCEEDED -> "SUCCESS";
      case FAILED -> "FAILED";
    };
  }

  private static String time(long millis) {
    return TIME.format(Instant.ofEpochMilli(millis));
  }
}
