package io.varve.router.sql;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Select;
import io.varve.router.freshness.Age;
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
public record SqlResult(
    List<Column> columns,
    List<Select> stages,
    RowBatch rows,
    long commit,
    boolean stale,
    boolean partial,
    Age age,
    long rowsRead,
    long fetched) {

  /** One that no store was asked for. */
  SqlResult(
      List<Column> columns,
      List<Select> stages,
      RowBatch rows,
      long commit,
      boolean stale,
      Age age) {
    this(columns, stages, rows, commit, stale, false, age, 0, 0);
  }

  public boolean lagging() {
    return age.lagging();
  }

  /** For clients that would not see a mark. */
  void requireUnmarked() {
    String why =
        stale
            ? "stale, and may lack recent commits"
            : partial
                ? "partial, and may lack live rows"
                : lagging() ? "lagging, and may lack events that are overdue" : null;
    if (why != null) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "The answer would be "
              + why
              + ". It is refused because of refuseMarked. See /v1/status.");
    }
  }

  static long rowsRead(Answer answer) {
    return answer.stats().rawRows() + answer.stats().projectionRows();
  }
}
