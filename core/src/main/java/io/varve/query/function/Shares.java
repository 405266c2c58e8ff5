package io.varve.query.function;

import io.varve.query.plan.ScalarFunction;
import io.varve.query.plan.ScalarFunction.Arguments;
import io.varve.query.plan.ScalarFunction.Columns;
import io.varve.query.plan.ScalarFunction.Result;
import io.varve.query.rows.KeyHashes;
import io.varve.schema.ColumnType;
import java.util.Arrays;
import java.util.List;

/**
 * {@code $SHARE(n, keys...)}: which of n shares some keys fall in, by their hash. Each key is a
 * long, so text is given as {@code $TEXT_HASH(text)}.
 */
public final class Shares implements ScalarFunction {
  public static final String NAME = "$SHARE";
  public static final String TEXT_HASH = "$TEXT_HASH";

  private Shares() {}

  static List<Overload> all() {
    return List.of(
        Overload.of(NAME, ColumnType.LONG, List.of(), new Shares()),
        Overload.of(
            TEXT_HASH,
            ColumnType.LONG,
            List.of(ColumnType.STRING),
            (in, out) -> out.setLong(in.getString(0).hashCode())));
  }

  @Override
  public void apply(Arguments in, Result out) {
    long hash = 0;
    for (int key = 1; key < in.count(); key++) {
      hash = KeyHashes.mix(hash, in.getLong(key));
    }
    out.setLong(share(hash, in.getLong(0)));
  }

  @Override
  public boolean applyToAll(Columns in, long[] results, boolean[] left) {
    int rows = in.rows();
    Arrays.fill(results, 0, rows, 0);
    for (int key = 1; key < in.at(0).count(); key++) {
      KeyHashes.mix(results, in.values(key), rows);
    }
    long[] shares = in.values(0);
    for (int row = 0; row < rows; row++) {
      results[row] = share(results[row], shares[row]);
    }
    Arrays.fill(left, 0, rows, false);
    return true;
  }

  /** By the hash's highest bits, of which an index uses none. */
  private static long share(long hash, long shares) {
    return ((hash >>> 48) * shares) >>> 16;
  }
}
