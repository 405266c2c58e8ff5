package io.varve.router.sql;

import io.varve.router.scatter.Answer;
import io.varve.schema.Column;
import io.varve.segment.column.RowBatch;
import java.util.List;

/**
 * A whole answer, and what is known of the snapshot that it came from.
 *
 * @param rowsRead the raw and the pre-aggregated rows that stores looked at
 */
record SqlResult(
    List<Column> columns,
    RowBatch rows,
    long commit,
    boolean stale,
    boolean partial,
    long rowsRead) {
  static long rowsRead(Answer answer) {
    return answer.stats().rawRows() + answer.stats().projectionRows();
  }
}
