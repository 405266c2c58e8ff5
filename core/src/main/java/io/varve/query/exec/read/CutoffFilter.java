package io.varve.query.exec.read;

import io.varve.segment.bytes.Matches;
import io.varve.segment.column.Block;

/**
 * Passes the rows whose first sort key can still get into a top N, so that no other row's columns
 * are read. Its range narrows while the scan runs. Blocks with nulls are left to the sink.
 */
final class CutoffFilter extends ColumnFilter {
  private final RowSink sink;

  CutoffFilter(int column, RowSink sink) {
    super(column, Turn.AFTER_RANGES);
    this.sink = sink;
  }

  @Override
  Verdict bind(Block block) {
    return block.hasNulls(column) ? Verdict.ALL : judge(block.min(column), block.max(column));
  }

  @Override
  Verdict judgeZone(Block block, int zone) {
    return judge(block.zoneMin(column, zone), block.zoneMax(column, zone));
  }

  private Verdict judge(long min, long max) {
    return max < sink.lowestUseful() || min > sink.highestUseful() ? Verdict.NONE : Verdict.SOME;
  }

  @Override
  int refine(Block block, int[] rows, int count, long[] work) {
    long low = sink.lowestUseful();
    long high = sink.highestUseful();
    int present = readPresent(block, rows, count, work);
    int kept = 0;
    for (int i = 0; i < present; i++) {
      rows[kept] = rows[i];
      kept += Matches.oneIfWithin(work[i], low, high);
    }
    return kept;
  }
}
