package io.varve.query.function;

import io.varve.query.plan.ScalarFunction;
import io.varve.query.plan.ScalarFunction.Arguments;
import io.varve.query.plan.ScalarFunction.Columns;
import io.varve.query.plan.ScalarFunction.Result;
import io.varve.query.rows.KeyIndex;
import io.varve.query.rows.LookupTable;
import io.varve.schema.ColumnType;
import io.varve.segment.column.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * {@code $LOOKUP(table, keys...)}: the keys' value in a {@link LookupTable}, or true if it has no
 * values.
 */
public final class Lookups implements ScalarFunction {
  public static final String NAME = "$LOOKUP";

  private final KeptTable<LookupTable> table =
      new KeptTable<>(NAME, LookupTable::decode, LookupTable::heapBytes);

  record Probe(Arguments in) implements KeyIndex.Keys {
    @Override
    public long bits(int key) {
      return in.getLong(1 + key);
    }

    @Override
    public String text(int key) {
      return in.getString(1 + key);
    }
  }

  private Lookups() {}

  static List<Overload> all() {
    return Arrays.stream(ColumnType.values())
        .map(type -> Overload.stateful(NAME, type, List.of(), Lookups::new))
        .toList();
  }

  private record Probes(Columns in) implements KeyIndex.Columns {
    @Override
    public long[] values(int key) {
      return in.values(1 + key);
    }

    @Override
    public String text(int key, long value) {
      return in.text(value);
    }
  }

  @Override
  public boolean applyToAll(Columns in, long[] results, boolean[] left) {
    int count = in.rows();
    int first = 0;
    while (first < count && left[first]) {
      first++;
    }
    if (first == count) {
      return true;
    }
    LookupTable rows = table.of(in.at(first));
    if (in.at(first).count() == 2 && rows.rows().type(0) == ColumnType.STRING) {
      return false; // The kernel remembers each string's result.
    }
    int[] found = rows.index().findAll(new Probes(in), count, left);
    Vector values = rows.values();
    int last = KeyIndex.NONE;
    long result = 1;
    for (int row = first; row < count; row++) {
      int match = found[row];
      if (match == KeyIndex.NONE || (values != null && values.isNull(match))) {
        in.setNull(row);
        continue;
      }
      if (values != null && match != last) {
        result = values.values()[match];
        if (values.type() == ColumnType.STRING) {
          result = in.valueOf(values.dictionary().get((int) result));
        }
        last = match;
      }
      results[row] = result;
    }
    Arrays.fill(left, 0, count, false);
    return true;
  }

  @Override
  public void apply(Arguments in, Result out) {
    LookupTable rows = table.of(in);
    int row = rows.index().find(new Probe(in));
    Vector values = rows.values();
    if (row == KeyIndex.NONE || (values != null && values.isNull(row))) {
      return;
    }
    if (values == null) {
      out.setBoolean(true);
    } else if (values.type() == ColumnType.STRING) {
      out.setString(values.dictionary().get((int) values.values()[row]));
    } else {
      out.setLong(values.values()[row]);
    }
  }
}
