package io.varve.query.function;

import io.varve.query.exec.kernel.Doubles;
import io.varve.query.plan.ScalarFunction;
import io.varve.query.plan.ScalarFunction.Arguments;
import io.varve.query.plan.ScalarFunction.Columns;
import io.varve.query.plan.ScalarFunction.Result;
import io.varve.query.rows.KeyIndex;
import io.varve.query.rows.LookupTable;
import io.varve.schema.ColumnType;
import java.util.Arrays;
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

  private record Table(KeyIndex index, int[] ends, long[] starts, long heapBytes) {
    /** Given a key's first row, the last of its rows that starts by x. */
    int last(int first, long x) {
      if (first == KeyIndex.NONE || starts[first] > x) {
        return KeyIndex.NONE;
      }
      int at = Arrays.binarySearch(starts, first, ends[first], x);
      return at >= 0 ? at : -at - 2;
    }

    static Table decode(String encoded) {
      LookupTable table = LookupTable.decode(encoded);
      int[] ends = new int[table.size()];
      for (int row = ends.length - 1; row >= 0; row--) {
        ends[row] = table.index().next(row) == KeyIndex.NONE ? row + 1 : ends[row + 1];
      }
      return new Table(
          table.index(),
          ends,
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
    int found = rows.last(rows.index.find(new Lookups.Probe(in)), in.getLong(in.count() - 1));
    if (found != KeyIndex.NONE) {
      out.setLong(rows.starts[found]);
    }
  }

  @Override
  public boolean applyToAll(Columns in, long[] results, boolean[] left) {
    Arguments any = Lookups.anyRow(in, left);
    if (any != null) {
      Table rows = table.of(any);
      long[] values = in.values(any.count() - 1);
      int[] found = rows.index.findAll(new Lookups.Probes(in), in.rows(), left);
      for (int row = 0; row < found.length; row++) {
        found[row] = rows.last(found[row], values[row]);
        results[row] = found[row] == KeyIndex.NONE ? 0 : rows.starts[found[row]];
      }
      Lookups.finish(found, in, left);
    }
    return true;
  }
}
