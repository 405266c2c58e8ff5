package io.varve.cluster;

import io.varve.base.VarveException;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.function.Functions;
import io.varve.query.plan.Select;
import io.varve.query.plan.TransformStep;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.expr.Exprs;
import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.segment.column.Block;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.RowBatch;
import java.util.BitSet;
import java.util.List;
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
    following(schema).forEach(step -> columns.clear(step.column()));
    columns.andNot(ofArrival(schema));
    return columns;
  }

  /** The expressions that read only other stored columns. */
  static List<TransformStep> following(TableSchema schema) {
    BitSet ofArrival = ofArrival(schema);
    return SqlPlanner.planTransform(schema).stream()
        .filter(
            step -> step.column() != TransformStep.WHERE && step.column() < schema.columns().size())
        .filter(step -> {
          BitSet read = Exprs.columnsOf(step.expr());
          return read.length() <= schema.columns().size()
              && !read.get(step.column())
              && !ofArrival.get(step.column());
        })
        .toList();
  }

  /**
   * Stored rows are not derived again. So this tells which have a value of their own in a column.
   */
  static BitSet departingFrom(TransformStep step, TableSchema schema, Block rows, BitSet among) {
    int[] places = among.stream().toArray();
    BlockView some = BlockView.of(rows, schema.types()).take(places);
    var select =
        new Select(
            null, List.of(), List.of(), null, List.of(step.expr()), List.of(), 0, Select.NO_LIMIT);
    Scan scan =
        CompiledSelect.compile(select, schema.types(), Functions.LIBRARY)
            .open(step.params(), Limits.NONE);
    RowBatch derived;
    try {
      scan.add(some);
      derived = scan.finish();
    } catch (VarveException _) {
      return among;
    }
    BitSet departing = new BitSet();
    for (int i = 0; i < places.length; i++) {
      departing.set(
          places[i],
          !some.isNull(step.column(), i)
              && (derived.isNull(0, i)
                  || !cell(derived, 0, i).equals(cell(some, step.column(), i))));
    }
    return departing;
  }

  private static Object cell(Block rows, int column, int row) {
    long value = rows.get(column, row);
    return rows.type(column) == ColumnType.STRING
        ? rows.dictionary(column).get((int) value)
        : value;
  }
}
