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
import org.jspecify.annotations.Nullable;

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

  record Probes(Columns in) implements KeyIndex.Columns {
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
    Arguments any = anyRow(in, left);
    if (any == null) {
      return true;
    }
    LookupTable rows = table.of(any);
    if (any.count() == 2 && rows.rows().type(0) == ColumnType.STRING) {
      return false; // The kernel remembers each string's result.
    }
    int[] found = rows.index().findAll(new Probes(in), in.rows(), left);
    Vector values = rows.values();
    if (values == null) {
      Arrays.fill(results, 0, found.length, 1);
    } else {
      copy(values, found, results, in);
    }
    finish(found, in, left);
    return true;
  }

  /** The arguments of a row that is not passed over, if there is one. */
  static @Nullable Arguments anyRow(Columns in, boolean[] left) {
    for (int row = 0; row < in.rows(); row++) {
      if (!left[row]) {
        return in.at(row);
      }
    }
    return null;
  }

  /** A row whose value is null counts as not found from then on. */
  private static void copy(Vector values, int[] found, long[] results, Columns in) {
    for (int row = 0; values.nulls() != null && row < found.length; row++) {
      if (found[row] != KeyIndex.NONE && values.isNull(found[row])) {
        found[row] = KeyIndex.NONE;
      }
    }
    long[] stored = values.values();
    for (int row = 0; stored.length > 0 && row < found.length; row++) {
      results[row] = stored[Math.max(0, found[row])];
    }
    long code = -1;
    long text = 0;
    for (int row = 0; values.type() == ColumnType.STRING && row < found.length; row++) {
      if (found[row] != KeyIndex.NONE && results[row] != code) {
        code = results[row];
        text = in.valueOf(values.dictionary().get((int) code));
      }
      results[row] = text;
    }
  }

  /** Makes the rows that found nothing null, and leaves none to {@link #apply}. */
  static void finish(int[] found, Columns in, boolean[] left) {
    int signs = 0;
    for (int match : found) {
      signs |= match;
    }
    if (signs < 0) {
      boolean[] nulls = in.nulls();
      for (int row = 0; row < found.length; row++) {
        nulls[row] = found[row] == KeyIndex.NONE;
      }
    }
    Arrays.fill(left, 0, found.length, false);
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
