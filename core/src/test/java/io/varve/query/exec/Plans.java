package io.varve.query.exec;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.FunctionLibrary;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import io.varve.segment.SampleRows;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Short ways to write plans and rows in tests. The columns are those of {@link SampleRows}. */
final class Plans {
  static final List<ColumnType> TYPES = SampleRows.schema(List.of()).types();
  static final Expr TIME = column(0);
  static final Expr KEY = column(1);
  static final Expr TEXT = column(2);
  static final Expr REAL = column(3);
  static final Expr FLAG = column(4);
  static final Expr AMOUNT = column(5);
  static final Expr WIDE = column(6);

  /** Every call is UPPER. */
  static final FunctionLibrary LIBRARY =
      _ -> (arguments, result) -> result.setString(arguments.getString(0).toUpperCase(Locale.ROOT));

  private Plans() {}

  private static Expr column(int index) {
    return new Expr.ColumnRef(index, TYPES.get(index));
  }

  static Expr literal(Object value) {
    return new Expr.Literal(
        switch (value) {
          case String text -> Value.ofString(text);
          case Double real -> Value.ofDouble(real);
          case Boolean flag -> Value.ofBoolean(flag);
          case ColumnType type -> Value.nullOf(type);
          default -> Value.ofLong(((Number) value).longValue());
        });
  }

  static Expr compare(Expr left, Expr.Compare.Op op, Object right) {
    return new Expr.Compare(op, left, literal(right));
  }

  static Expr in(Expr operand, Object... candidates) {
    return new Expr.In(operand, List.of(candidates).stream().map(Plans::literal).toList());
  }

  static Expr and(Expr... terms) {
    return new Expr.And(List.of(terms));
  }

  static Expr or(Expr... terms) {
    return new Expr.Or(List.of(terms));
  }

  static Expr when(Expr condition, Expr result, Expr otherwise) {
    return new Expr.Case(List.of(condition), List.of(result), otherwise, result.type());
  }

  static Expr arithmetic(Expr left, Expr.Arithmetic.Op op, Expr right) {
    return new Expr.Arithmetic(op, left, right, left.type());
  }

  static Expr upper(Expr text) {
    return new Expr.Call("UPPER", List.of(text), ColumnType.STRING);
  }

  static Select rows(@Nullable Expr filter, Expr... outputs) {
    return new Select(
        filter, List.of(), List.of(), null, List.of(outputs), List.of(), 0, Select.NO_LIMIT);
  }

  /** Outputs every key and aggregate, in order of the keys. */
  static Select grouped(@Nullable Expr filter, List<Expr> keys, Aggregate... aggregates) {
    List<Expr> outputs = new ArrayList<>();
    keys.forEach(key -> outputs.add(new Expr.ColumnRef(outputs.size(), key.type())));
    List<SortKey> order = outputs.stream().map(key -> SortKey.of(key, false)).toList();
    for (Aggregate aggregate : aggregates) {
      outputs.add(new Expr.ColumnRef(outputs.size(), aggregate.type()));
    }
    return new Select(filter, keys, List.of(aggregates), null, outputs, order, 0, Select.NO_LIMIT);
  }

  static Select page(Select all, List<SortKey> order, long offset, long limit) {
    return new Select(
        all.filter(),
        all.groupBy(),
        all.aggregates(),
        all.having(),
        all.outputs(),
        order,
        offset,
        limit);
  }

  static CompiledSelect compile(Select select) {
    return CompiledSelect.compile(select, TYPES, LIBRARY);
  }

  static List<List<Object>> run(Select select, RowBatch input) {
    return SampleRows.cells(compile(select).run(Params.NONE, Limits.NONE, input));
  }

  /** Rows that hold these values in one column, and null in all but that and the time. */
  static RowBatch rowsOf(Expr column, @Nullable Object... values) {
    int index = ((Expr.ColumnRef) column).index();
    RowBatchBuilder builder = new RowBatchBuilder(TYPES);
    for (Object value : values) {
      builder.putLong(0, builder.rows());
      switch (value) {
        case null -> {}
        case String text -> builder.putString(index, text);
        case Double real -> builder.putDouble(index, real);
        case Boolean flag -> builder.putBoolean(index, flag);
        default -> builder.putLong(index, ((Number) value).longValue());
      }
      builder.endRow();
    }
    return builder.build();
  }

  /** The first column of a stage's result. */
  static List<Object> firstColumn(Select select, RowBatch input) {
    return run(select, input).stream().map(List::getFirst).toList();
  }
}
