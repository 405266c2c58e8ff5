package io.varve.worker.join;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import io.varve.segment.Segment;
import io.varve.segment.column.Block;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Divides two tables' rows by ranges of the clustering key that they share. Segments are sorted by
 * that key, so a range is one slice of each. The cuts come from a sample, and change no answer.
 */
final class KeyRanges {
  private static final int SAMPLES = 1 << 13;

  private static final Comparator<Value> ORDER =
      Comparator.comparingLong(Value::bits).thenComparing(value -> String.valueOf(value.text()));

  /** From one key up to, but not including, another. A null is no end at all. */
  record Range(@Nullable Value from, @Nullable Value to, boolean ofNulls) {
    List<Expr> termsOn(Expr key) {
      List<Expr> terms = new ArrayList<>();
      if (from != null) {
        terms.add(new Expr.Compare(Expr.Compare.Op.GE, key, new Expr.Literal(from)));
      }
      if (to != null) {
        terms.add(new Expr.Compare(Expr.Compare.Op.LT, key, new Expr.Literal(to)));
      }
      if (terms.isEmpty()) {
        terms.add(ofNulls ? new Expr.IsNull(key) : new Expr.Not(new Expr.IsNull(key)));
      }
      return terms;
    }
  }

  /** Each key that was met, with the share of a full range that its rows take. */
  private final SortedMap<Value, Double> loads = new TreeMap<>(ORDER);

  /** Adds a table, of which a range should have at most so many rows. */
  void sample(List<Segment> segments, int column, ColumnType type, long rowsARange) {
    long step = Math.max(1, segments.stream().mapToLong(Segment::rows).sum() / SAMPLES);
    // Segments are alike, so even steps would meet the same keys in each.
    SplittableRandom random = new SplittableRandom(step);
    long next = 0;
    for (Segment segment : segments) {
      Block rows = segment.raw();
      for (; next < rows.rows(); next += 1 + random.nextLong(2 * step - 1)) {
        if (!rows.isNull(column, (int) next)) {
          long bits = rows.get(column, (int) next);
          Value key =
              type == ColumnType.STRING
                  ? Value.ofString(rows.dictionary(column).get((int) bits))
                  : new Value(type, false, bits, null);
          loads.merge(key, (double) step / (double) rowsARange, Double::sum);
        }
      }
      next -= rows.rows();
    }
  }

  /** They hold every key once. The fullest come first, so that no thread is left with one. */
  List<Range> ranges() {
    Map<Range, Double> ranges = new LinkedHashMap<>();
    Value from = null;
    double load = 0;
    for (Map.Entry<Value, Double> key : loads.entrySet()) {
      if (load > 0 && load + key.getValue() > 1) {
        ranges.put(new Range(from, key.getKey(), false), load);
        from = key.getKey();
        load = 0;
      }
      load += key.getValue();
    }
    ranges.put(new Range(from, null, false), load);
    ranges.put(new Range(null, null, true), 0.0);
    return ranges.entrySet().stream()
        .sorted(Map.Entry.<Range, Double>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }
}
