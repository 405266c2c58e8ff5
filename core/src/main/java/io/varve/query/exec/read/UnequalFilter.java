package io.varve.query.exec.read;

import io.varve.query.plan.Value;
import io.varve.segment.column.Block;

/** {@code <>} between a column and a constant. */
final class UnequalFilter extends ColumnFilter {
  private final Value unwanted;

  /** As the bound block stores it. A string that it lacks is -1, which is no code. */
  private long stored;

  UnequalFilter(int column, Value unwanted) {
    super(column, Turn.AFTER_RANGES);
    this.unwanted = unwanted;
  }

  @Override
  Verdict bind(Block block) {
    if (unwanted.missing()) {
      return Verdict.NONE;
    }
    String text = unwanted.text();
    stored = text == null ? unwanted.bits() : block.dictionary(column).codeOf(text);
    return judge(block, block.min(column), block.max(column));
  }

  @Override
  Verdict judgeZone(Block block, int zone) {
    return judge(block, block.zoneMin(column, zone), block.zoneMax(column, zone));
  }

  private Verdict judge(Block block, long min, long max) {
    if (min > max || (min == stored && max == stored)) {
      return Verdict.NONE;
    }
    return (stored < min || stored > max) && !block.hasNulls(column) ? Verdict.ALL : Verdict.SOME;
  }

  /**
   * Sets a bit for each row of one zone that passes, in a block without nulls. See {@link
   * Block#match}.
   */
  void match(Block block, int from, int count, long[] bits, long[] work) {
    block.match(column, from, count, stored, stored, bits, work);
    for (int word = 0; word * Long.SIZE < count; word++) {
      bits[word] = ~bits[word];
    }
  }

  @Override
  int refine(Block block, int[] rows, int count, long[] work) {
    int present = readPresent(block, rows, count, work);
    int kept = 0;
    for (int i = 0; i < present; i++) {
      rows[kept] = rows[i];
      long difference = work[i] ^ stored;
      kept += (int) ((difference | -difference) >>> 63);
    }
    return kept;
  }
}
