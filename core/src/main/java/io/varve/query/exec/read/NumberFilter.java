package io.varve.query.exec.read;

import io.varve.query.exec.kernel.Bindings;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.schema.Slots;
import io.varve.segment.KeyCells;
import io.varve.segment.column.Block;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Comparisons and IN lists on a column of longs, timestamps or booleans. */
final class NumberFilter extends ValueFilter {
  NumberFilter(int column, Span span) {
    super(column);
    setRange(span.low(), span.high());
  }

  /** The filter that passes what all the terms pass. */
  static NumberFilter of(int column, List<Expr> terms, Bindings bindings) {
    Span span = Span.ALL;
    long[] allowed = null;
    for (Expr term : terms) {
      if (term instanceof Expr.Compare compare) {
        Value bound = bindings.valueOf(compare.right());
        span = bound.missing() ? Span.NONE : span.intersect(Span.of(compare.op(), bound.bits()));
      } else {
        long[] listed = distinct(candidates(term, bindings));
        allowed =
            allowed == null
                ? listed
                : keep(allowed, value -> Arrays.binarySearch(listed, value) >= 0);
      }
    }
    NumberFilter filter = new NumberFilter(column, span);
    if (allowed != null) {
      filter.setMembers(keep(allowed, value -> filter.low <= value && value <= filter.high));
    }
    return filter;
  }

  /** In ascending order. */
  private static long[] distinct(List<Value> values) {
    long[] all = new long[values.size()];
    Arrays.setAll(all, i -> values.get(i).bits());
    Arrays.sort(all);
    int count = 0;
    for (long value : all) {
      if (count == 0 || all[count - 1] != value) {
        all[count++] = value;
      }
    }
    return Arrays.copyOf(all, count);
  }

  private static long[] keep(long[] values, LongPredicate wanted) {
    LongArrayList kept = new LongArrayList(values);
    kept.removeIf(wanted.negate());
    return kept.toLongArray();
  }

  @Override
  @Nullable ValueFilter within(long slots) {
    if (members == null) {
      return null;
    }
    NumberFilter part = new NumberFilter(column, Span.ALL);
    part.setMembers(keep(members, value -> Slots.contains(slots, Slots.of(value))));
    return part;
  }

  @Override
  Verdict bind(Block block) {
    return judge(block, block.min(column), block.max(column));
  }

  @Override
  boolean isExact() {
    return true;
  }

  @Override
  boolean isEquality() {
    return low == high;
  }

  @Override
  long soleValueIn(Block block) {
    return low;
  }

  @Override
  long slots() {
    long slots = 0;
    if (members != null) {
      for (long member : members) {
        slots |= Slots.only(Slots.of(member));
      }
    } else if (low <= high) {
      if (Long.compareUnsigned(high - low, Slots.COUNT) > 0) {
        return Slots.ALL;
      }
      for (long offset = 0; offset <= high - low; offset++) {
        slots |= Slots.only(Slots.of(low + offset));
      }
    }
    return slots;
  }

  @Override
  @Nullable BitSet cells() {
    BitSet cells = new BitSet();
    for (long value : listed()) {
      cells.set(KeyCells.of(value));
    }
    return cells.isEmpty() ? null : cells;
  }
}
