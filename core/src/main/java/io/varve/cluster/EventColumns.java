package io.varve.cluster;

import io.varve.query.plan.TransformStep;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.expr.Exprs;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Which of a table's columns tell one event from another. Columns go by their ids. */
public final class EventColumns {
  private EventColumns() {}

  /** Those that tell when an event reached Kafka, and so differ between its copies. */
  public static BitSet ofArrival(TableSchema schema) {
    BitSet columns = new BitSet();
    int stamp = Transform.asInput(schema).kafkaTimestampColumn();
    if (stamp >= 0) {
      columns.set(stamp);
      for (TransformStep step : SqlPlanner.planTransform(schema)) {
        if (step.column() != TransformStep.WHERE
            && Exprs.columnsOf(step.expr()).intersects(columns)) {
          columns.set(step.column());
        }
      }
    }
    return columns;
  }

  /** Those in which two events can differ while all other stored columns are equal. */
  static BitSet telling(TableSchema schema) {
    BitSet columns = new BitSet();
    IntStream.of(schema.liveIds()).forEach(columns::set);
    for (TransformStep step : SqlPlanner.planTransform(schema)) {
      if (step.column() != TransformStep.WHERE
          && Exprs.columnsOf(step.expr()).length() <= schema.columns().size()) {
        columns.clear(step.column());
      }
    }
    columns.andNot(ofArrival(schema));
    return columns;
  }
}
