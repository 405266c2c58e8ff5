package io.varve.query.exec.read;

/** Hides some of a block's rows: a row counts only if its tag is visible. */
public record Tags(int[] tagOfRow, boolean[] visible) {
  public boolean hidesAny() {
    for (boolean shown : visible) {
      if (!shown) {
        return true;
      }
    }
    return false;
  }

  /** Lists the visible rows of a range, and returns how many there are. */
  int select(int from, int count, int[] rows) {
    int kept = 0;
    for (int row = from; row < from + count; row++) {
      rows[kept] = row;
      kept += visible[tagOfRow[row]] ? 1 : 0;
    }
    return kept;
  }

  /** Keeps the listed rows that are visible, and returns how many there are. */
  int refine(int[] rows, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[kept] = row;
      kept += visible[tagOfRow[row]] ? 1 : 0;
    }
    return kept;
  }
}
