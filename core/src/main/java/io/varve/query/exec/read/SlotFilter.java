package io.varve.query.exec.read;

import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import io.varve.segment.column.Block;
import io.varve.segment.column.Dictionary;

/** Passes the rows whose key lies in some slots. */
final class SlotFilter extends ColumnFilter {
  private final long slots;

  SlotFilter(int keyColumn, long slots) {
    super(keyColumn);
    this.slots = slots;
  }

  @Override
  Verdict bind(Block block) {
    if (column < block.width()) {
      return Verdict.SOME;
    }
    return Slots.contains(slots, Slots.OF_NULL) ? Verdict.ALL : Verdict.NONE;
  }

  /** A zone of one key, which is most zones of a large key, needs no look at its rows. */
  @Override
  Verdict judgeZone(Block block, int zone) {
    long key = block.zoneMin(column, zone);
    if (key != block.zoneMax(column, zone) || block.hasNulls(column)) {
      return Verdict.SOME;
    }
    boolean text = block.type(column) == ColumnType.STRING;
    int slot = text ? Slots.of(block.dictionary(column).get((int) key)) : Slots.of(key);
    return Slots.contains(slots, slot) ? Verdict.ALL : Verdict.NONE;
  }

  @Override
  int refine(Block block, int[] rows, int count, long[] keys) {
    block.gather(column, rows, count, keys);
    Dictionary texts = block.type(column) == ColumnType.STRING ? block.dictionary(column) : null;
    boolean nullable = block.hasNulls(column);
    int kept = 0;
    long code = -1;
    int slotOfCode = 0;
    for (int i = 0; i < count; i++) {
      int slot;
      if (nullable && block.isNull(column, rows[i])) {
        slot = Slots.OF_NULL;
      } else if (texts == null) {
        slot = Slots.of(keys[i]);
      } else {
        // Rows come in runs of one key, and decoding a string is dear.
        slotOfCode = keys[i] == code ? slotOfCode : Slots.of(texts.get((int) keys[i]));
        code = keys[i];
        slot = slotOfCode;
      }
      rows[kept] = rows[i];
      kept += (int) (slots >>> slot) & 1;
    }
    return kept;
  }
}
