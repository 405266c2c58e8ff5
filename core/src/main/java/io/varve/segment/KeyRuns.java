package io.varve.segment;

import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.shorts.ShortArrayList;

/**
 * A block's runs of rows with one key, each with its <em>cell</em>: a finer slot, by which a merge
 * can divide any number of keys while counting in a fixed array.
 */
final class KeyRuns {
  private static final int CELLS_PER_SLOT = 256;
  static final int CELLS = Slots.COUNT * CELLS_PER_SLOT;

  /** Shorter runs are found again at each visit, since remembering them would fill the heap. */
  private static final int MIN_MEAN_RUN_ROWS = 16;

  /** So few are remembered however short, or a merge by slot would find them 64 times. */
  private static final int FEW_RUNS = 16_384;

  interface Visitor {
    void visit(int cell, int from, int to);
  }

  private final Block block;
  private final int keyColumn;
  private final ShortArrayList cells = new ShortArrayList();
  private final IntArrayList ends = new IntArrayList();
  private boolean remembered = true;
  private int firstCell = CELLS;
  private int lastCell = -1;

  KeyRuns(Block block, int keyColumn) {
    this.block = block;
    this.keyColumn = keyColumn;
    scan((cell, _, to) -> {
      firstCell = Math.min(firstCell, cell);
      lastCell = Math.max(lastCell, cell);
      remembered &= cells.size() <= Math.max(FEW_RUNS, block.rows() / MIN_MEAN_RUN_ROWS);
      if (remembered) {
        cells.add((short) cell);
        ends.add(to);
      }
    });
  }

  /** Visits the runs of some cells, in row order. */
  void forEach(int fromCell, int toCell, Visitor visitor) {
    if (toCell <= firstCell || lastCell < fromCell) {
      return;
    }
    Visitor filter =
        (cell, from, to) -> {
          if (fromCell <= cell && cell < toCell) {
            visitor.visit(cell, from, to);
          }
        };
    if (!remembered) {
      scan(filter);
      return;
    }
    for (int run = 0; run < cells.size(); run++) {
      filter.visit(cells.getShort(run), run == 0 ? 0 : ends.getInt(run - 1), ends.getInt(run));
    }
  }

  private void scan(Visitor visitor) {
    if (keyColumn < 0) {
      visitor.visit(0, 0, block.rows());
      return;
    }
    boolean sorted = block.sortColumn(0) == keyColumn;
    for (int from = 0, to; from < block.rows(); from = to) {
      to = sorted ? RowRange.endOfRun(block, keyColumn, from, block.rows()) : from + 1;
      visitor.visit(cellOf(from), from, to);
    }
  }

  private int cellOf(int row) {
    if (block.isNull(keyColumn, row)) {
      return Slots.OF_NULL * CELLS_PER_SLOT;
    }
    long key = block.get(keyColumn, row);
    if (block.type(keyColumn) == ColumnType.STRING) {
      String text = block.dictionary(keyColumn).get((int) key);
      return Slots.of(text) * CELLS_PER_SLOT + Bits.home(text.hashCode(), CELLS_PER_SLOT);
    }
    return Slots.of(key) * CELLS_PER_SLOT + Bits.home(key, CELLS_PER_SLOT);
  }
}
