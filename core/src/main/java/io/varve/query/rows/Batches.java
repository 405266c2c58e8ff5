package io.varve.query.rows;

import io.varve.query.exec.Limits;
import io.varve.query.exec.kernel.Doubles;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Puts batches together from the columns and rows of others. */
public final class Batches {
  private Batches() {}

  public static List<Vector> columns(RowBatch rows, int from, int to) {
    return IntStream.range(from, to).mapToObj(rows::column).toList();
  }

  /** Some rows, without the strings of the others. */
  public static RowBatch copied(RowBatch source, int[] rows) {
    return RowBatch.of(
        rows.length,
        columns(source.take(rows), 0, source.width()).stream().map(Vector::compacted).toList());
  }

  /** The values of some rows, with null for a row that is negative. */
  static Vector picked(Vector source, int[] rows) {
    long[] values = new long[rows.length];
    boolean[] nulls = new boolean[rows.length];
    for (int i = 0; i < rows.length; i++) {
      nulls[i] = rows[i] < 0 || source.isNull(rows[i]);
      values[i] = nulls[i] ? 0 : source.values()[rows[i]];
    }
    return new Vector(source.type(), values, nulls, source.dictionary());
  }

  /** Longs that are ordered and equal as a column's values are, nulls aside. */
  static long[] ordinals(Vector column) {
    return switch (column.type()) {
      case LONG, TIMESTAMP, BOOLEAN -> column.values();
      case DOUBLE -> Arrays.stream(column.values()).map(Doubles::toOrdered).toArray();
      case STRING -> {
        String[] texts = new String[column.dictionary().size()];
        Arrays.setAll(texts, column.dictionary()::get);
        String[] sorted = texts.clone();
        Arrays.sort(sorted);
        long[] ranks =
            Arrays.stream(texts).mapToLong(text -> Arrays.binarySearch(sorted, text)).toArray();
        yield texts.length == 0
            ? column.values()
            : Arrays.stream(column.values()).map(code -> ranks[(int) code]).toArray();
      }
    };
  }

  /** Fails if a batch of this shape would be past a query's limits. */
  public static void checkSize(long rows, int width, Limits limits) {
    limits.check(rows * width * Long.BYTES, 0, rows);
  }
}
