package io.varve.query.sql.run;

import io.varve.query.function.RangeStarts;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Compare;
import io.varve.query.plan.Value;
import io.varve.query.rows.Batches;
import io.varve.query.rows.KeyIndex;
import io.varve.query.rows.LookupTable;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Typed;
import io.varve.schema.ColumnType;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A join with the row that was valid at the time: {@code x >= since AND x < until}. If one key's
 * ranges do not overlap, only the last that starts by x can match, so its start is one more key.
 */
final class RangeKey {
  /**
   * One end of a range.
   *
   * @param op how {@code large} compares with {@code small}
   * @param open whether a null is no end at all
   */
  private record End(Expr large, Compare.Op op, Expr small, boolean open) {
    boolean mayFail() {
      return Exprs.mayFail(large) || Exprs.mayFail(small);
    }

    boolean lower() {
      return op == Compare.Op.GE || op == Compare.Op.GT;
    }
  }

  /** Both ends are inside. {@code group} is the first row with the same keys. */
  private record Range(int row, int group, long first, long last) {}

  private RangeKey() {}

  /**
   * The join with that key, if some terms that every match must meet give it one. {@code failing}
   * chooses the ranges by whether they may fail.
   */
  static BroadcastJoin added(BroadcastJoin join, List<Expr> terms, boolean failing) {
    List<End> ends = terms.stream().flatMap(term -> Stream.ofNullable(endOf(term, join))).toList();
    for (End lower : ends) {
      for (End upper : ends) {
        if (lower.lower()
            && !upper.lower()
            && lower.large.equals(upper.large)
            && (lower.mayFail() || upper.mayFail()) == failing) {
          return added(join, lower, upper);
        }
      }
    }
    return join;
  }

  private static @Nullable End endOf(Expr term, BroadcastJoin join) {
    if (term instanceof Expr.Or(List<Expr> choices) && choices.size() == 2) {
      for (List<Expr> order : List.of(choices, choices.reversed())) {
        End end = order.getFirst() instanceof Compare ? endOf(order.getFirst(), join) : null;
        if (end != null
            && order.getLast() instanceof Expr.IsNull(Expr tested)
            && Typed.bare(tested).equals(end.small)) {
          return new End(end.large, end.op, end.small, true);
        }
      }
    }
    Compare compare = join.largeAgainstSmall(term);
    return compare == null
            || compare.op() == Compare.Op.EQ
            || compare.op() == Compare.Op.NE
            || !Exprs.isLongLike(compare.left().type())
        ? null
        : new End(compare.left(), compare.op(), compare.right(), false);
  }

  private static BroadcastJoin added(BroadcastJoin join, End lower, End upper) {
    RowBatch small = join.small();
    int keys = join.keys().size();
    List<Range> ranges =
        ranges(join.smallWithKeys(List.of(lower.small, upper.small)), keys, lower, upper);
    for (int i = 1; i < ranges.size(); i++) {
      if (ranges.get(i - 1).group == ranges.get(i).group
          && ranges.get(i - 1).last >= ranges.get(i).first) {
        return join;
      }
    }
    long[] starts = new long[small.rows()];
    boolean[] empty = new boolean[small.rows()];
    Arrays.fill(empty, true);
    for (Range range : ranges) {
      starts[range.row] = range.first;
      empty[range.row] = false;
    }
    List<Vector> columns = new ArrayList<>(Batches.columns(small, 0, small.width()));
    columns.add(keys, new Vector(ColumnType.LONG, starts, empty, Dictionary.EMPTY));
    RowBatch keyed = RowBatch.of(small.rows(), columns);
    String table =
        LookupTable.encode(keyed.take(ranges.stream().mapToInt(Range::row).toArray()), keys, keys);
    if (table.length() > LookupTable.MAX_BYTES) {
      return join;
    }
    List<Expr> arguments = new ArrayList<>(List.of(Exprs.of(table)));
    arguments.addAll(join.keys());
    arguments.add(leastIfNull(lower.large));
    List<Expr> largeKeys = new ArrayList<>(join.keys());
    largeKeys.add(new Expr.Call(RangeStarts.NAME, arguments, ColumnType.LONG));
    return join.with(largeKeys, keyed);
  }

  /** A range with no end at all matches a null too. The join's condition decides. */
  private static Expr leastIfNull(Expr x) {
    Expr least = new Expr.Literal(new Value(x.type(), false, Long.MIN_VALUE, null));
    return new Expr.Case(List.of(new Expr.IsNull(x)), List.of(least), x, x.type());
  }

  /**
   * Those that hold a value, by key and then by start. Each row has its two ends after its keys.
   */
  private static List<Range> ranges(RowBatch rows, int keys, End lower, End upper) {
    int[] groups = new KeyIndex(rows, keys).findAll(rows);
    List<Range> ranges = new ArrayList<>();
    for (int row = 0; row < rows.rows(); row++) {
      int group = groups[row];
      Long first = inside(lower, rows.column(keys), row);
      Long last = inside(upper, rows.column(keys + 1), row);
      if (group != KeyIndex.NONE && first != null && last != null && first <= last) {
        ranges.add(new Range(row, group, first, last));
      }
    }
    ranges.sort(Comparator.comparingInt(Range::group).thenComparingLong(Range::first));
    return ranges;
  }

  /** The outermost value that an end lets in, or null if it lets in none. */
  private static @Nullable Long inside(End end, Vector values, int row) {
    if (values.isNull(row)) {
      return end.open ? Long.valueOf(end.lower() ? Long.MIN_VALUE : Long.MAX_VALUE) : null;
    }
    long value = values.values()[row];
    return switch (end.op) {
      case GT -> value == Long.MAX_VALUE ? null : Long.valueOf(value + 1);
      case LT -> value == Long.MIN_VALUE ? null : Long.valueOf(value - 1);
      default -> Long.valueOf(value);
    };
  }
}
