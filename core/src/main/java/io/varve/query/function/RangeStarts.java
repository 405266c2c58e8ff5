package io.varve.query.function;

import io.varve.query.exec.kernel.Doubles;
import io.varve.query.plan.ScalarFunction;
import io.varve.query.plan.ScalarFunction.Arguments;
import io.varve.query.plan.ScalarFunction.Result;
import io.varve.query.rows.KeyIndex;
import io.varve.query.rows.LookupTable;
import io.varve.schema.ColumnType;
import java.util.List;
import java.util.Objects;

/**
 * {@code $RANGE_START(table, keys..., x)}: the greatest of the keys' values that is not above x.
 * The {@link LookupTable}'s keys repeat: each one's rows are together, and ascend.
 */
public final class RangeStarts implements ScalarFunction {
  public static final String NAME = "$RANGE_START";

  /** {@code $ORDINAL(x)}: a long that is ordered among others as a double is. */
  public static final String ORDINAL = "$ORDINAL";

  private record Table(KeyIndex index, int[] repeats, long[] starts, long heapBytes) {
    static Table decode(String encoded) {
      LookupTable table = LookupTable.decode(encoded);
      return new Table(
          table.index(),
          table.index().repeats(),
          Objects.requireNonNull(table.values()).values(),
          table.heapBytes() + (long) Integer.BYTES * table.size());
    }
  }

  private final KeptTable<Table> table = new KeptTable<>(NAME, Table::decode, Table::heapBytes);

  private RangeStarts() {}

  static List<Overload> all() {
    return List.of(
        Overload.stateful(NAME, ColumnType.LONG, List.of(), RangeStarts::new),
        Overload.of(
            ORDINAL,
            ColumnType.LONG,
            List.of(ColumnType.DOUBLE),
            (in, out) -> out.setLong(Doubles.toOrdered(in.getLong(0)))));
  }

  @Override
  public void apply(Arguments in, Result out) {
    Table rows = table.of(in);
    int first = rows.index.find(new Lookups.Probe(in));
    long x = in.getLong(in.count() - 1);
    if (first == KeyIndex.NONE || rows.starts[first] > x) {
      return;
    }
    int found = first;
    int beyond = rows.starts.length;
    while (beyond - found > 1) {
      int middle = (found + beyond) >>> 1;
      boolean sameKeys = rows.repeats[middle] == middle - first;
      if (sameKeys && rows.starts[middle] <= x) {
        found = middle;
      } else {
        beyond = middle;
      }
    }
    out.setLong(rows.starts[found]);
  }
}
