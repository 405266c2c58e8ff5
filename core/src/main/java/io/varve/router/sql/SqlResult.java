package io.varve.router.sql;

import io.varve.query.plan.Select;
import io.varve.router.scatter.Answer;
import io.varve.schema.Column;
import io.varve.segment.column.RowBatch;
import java.util.List;

/**
 * A whole answer, and what is known of the snapshot that it came from.
 *
 * @param stages the last ones of its query, which gave the columns
 * @param rowsRead the raw and the pre-aggregated rows that stores looked at
 * @param fetched the files for which they had to wait for object storage
 */
record SqlResult(
    List<Column> columns,
    List<Select> stages,
    RowBatch rows,
    long commit,
    boolean stale,
    boolean partial,
    boolean lagging,
    long rowsRead,
    long fetched) {

  /** One that no store was asked for. */
  SqlResult(List<Column> columns, List<Select> stages, RowBatch rows, long commit, boolean stale) {
    this(columns, stages, rows, commit, stale, false, false, 0, 0);
  }

  static long rowsRead(Answer answer) {
    return answer.stats().rawRows() + answer.stats().projectionRows();
  }
}
