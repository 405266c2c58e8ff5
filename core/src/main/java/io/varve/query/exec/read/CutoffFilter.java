package io.varve.query.exec.read;

import io.varve.query.plan.SortKey;
import io.varve.schema.ColumnType;
import io.varve.segment.bytes.Matches;
import io.varve.segment.column.Block;
import io.varve.segment.column.Dictionary;
import org.jspecify.annotations.Nullable;

/**
 * Passes the rows whose first sort key can still get into a top N, so that no other row's columns
 * are read. Its range narrows while the scan runs. Blocks with nulls are left to the sink, as are
 * strings whose codes are not in order.
 */
final class CutoffFilter extends ColumnFilter {
  private final RowSink sink;
  private final boolean text;
  private final boolean descending;
  private Dictionary dictionary = Dictionary.EMPTY;
  private @Nullable String sought;
  private long low;
  private long high;

  CutoffFilter(int column, SortKey key, RowSink sink) {
    super(column, Turn.AFTER_RANGES);
    this.sink = sink;
    text = key.expr().type() == ColumnType.STRING;
    descending = key.descending();
  }

  @Override
  Verdict bind(Block block) {
    dictionary = text ? block.dictionary(column) : Dictionary.EMPTY;
    sought = null;
    low = Long.MIN_VALUE;
    high = Long.MAX_VALUE;
    return block.hasNulls(column) || (text && !dictionary.isSorted())
        ? Verdict.ALL
        : judge(block.min(column), block.max(column));
  }

  @Override
  Verdict judgeZone(Block block, int zone) {
    return judge(block.zoneMin(column, zone), block.zoneMax(column, zone));
  }

  private Verdict judge(long min, long max) {
    narrow();
    return max < low || min > high ? Verdict.NONE : Verdict.SOME;
  }

  private void narrow() {
    if (!text) {
      low = sink.lowestUseful();
      high = sink.highestUseful();
      return;
    }
    String last = sink.lastUsefulText();
    if (last != null && !last.equals(sought)) {
      sought = last;
      if (descending) {
        low = codesBefore(last);
      } else {
        high = codesBefore(last + '\0') - 1L;
      }
    }
  }

  private int codesBefore(String bound) {
    int from = 0;
    for (int to = dictionary.size(); from < to; ) {
      int middle = (from + to) >>> 1;
      if (dictionary.get(middle).compareTo(bound) < 0) {
        from = middle + 1;
      } else {
        to = middle;
      }
    }
    return from;
  }

  @Override
  int refine(Block block, int[] rows, int count, long[] work) {
    narrow();
    int present = low > high ? 0 : readPresent(block, rows, count, work);
    int kept = 0;
    for (int i = 0; i < present; i++) {
      rows[kept] = rows[i];
      kept += Matches.oneIfWithin(work[i], low, high);
    }
    return kept;
  }
}
