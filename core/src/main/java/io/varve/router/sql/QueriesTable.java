package io.varve.router.sql;

import io.varve.router.sql.QueryLog.Outcome;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code sys.queries}, one of the {@link RouterTables}. */
final class QueriesTable {
  /** An entry as it was at one moment. The rows that stores read may include other tenants'. */
  record Row(QueryLog.Entry query, @Nullable Outcome outcome, long nanos, boolean showsRowsRead) {
    @Nullable Object answer(Function<Outcome, Object> figure) {
      return outcome == null || outcome.failure() != null ? null : figure.apply(outcome);
    }
  }

  static final SystemTable<Row> TABLE =
      new SystemTable<Row>("sys", "queries", _ -> Stream.empty())
          .showingTenants((row, tenant) -> row.query.tenant.equals(tenant.name()))
          .text("query_id", row -> row.query.caller.queryId())
          .with("started", ColumnType.TIMESTAMP, row -> row.query.startMillis)
          .with("duration_ms", ColumnType.DOUBLE, row -> RouterTables.millis(row.nanos))
          .text(
              "status",
              row ->
                  row.outcome == null
                      ? "RUNNING"
                      : row.outcome.failure() == null ? "SUCCESS" : "FAILED")
          .text("query", row -> row.query.sql)
          .text("asked_by", row -> row.query.caller.askedBy())
          .text("tenant", row -> row.query.tenant.isEmpty() ? null : row.query.tenant)
          .number("commit", row -> row.answer(Outcome::commit))
          .number("result_rows", row -> row.answer(Outcome::rows))
          .number("rows_read", row -> row.showsRowsRead ? row.answer(Outcome::rowsRead) : null)
          .number("is_stale", row -> row.answer(Outcome::stale))
          .number("is_partial", row -> row.answer(Outcome::partial))
          .number("is_lagging", row -> row.answer(Outcome::lagging))
          .text("error", row -> row.outcome == null ? null : row.outcome.failure())
          .text(
              "error_msg",
              row -> row.outcome == null || row.query.sql == null ? null : row.outcome.message());

  private QueriesTable() {}

  static RowBatch rows(QueryLog log, String tenant) {
    return TABLE.rowsOf(
        log.visibleTo(tenant)
            .map(query -> new Row(query, query.outcome, log.nanosOf(query), tenant.isEmpty())));
  }
}
