package io.varve.segment.rollup;

/** The groups of a chunk's rows: one for each row, or else runs of neighbouring groups. */
final class RowGroups {
  /** Each row's group. If {@link #runs} is positive, only once it is {@link #expanded}. */
  final int[] ofRow;

  /** Where each run ends. */
  final int[] ends;

  int runs;

  /** The group of the first run. */
  int first;

  RowGroups(int rows) {
    ofRow = new int[rows];
    ends = new int[rows];
  }

  /** Each row's group. */
  int[] expanded() {
    for (int run = 0, row = 0; run < runs; run++) {
      for (; row < ends[run]; row++) {
        ofRow[row] = first + run;
      }
    }
    return ofRow;
  }

  /** Adds each group's rows to its size. */
  void count(int rows, long[] sizes) {
    for (int run = 0; run < runs; run++) {
      sizes[first + run] += ends[run] - (run == 0 ? 0 : ends[run - 1]);
    }
    for (int row = 0; runs == 0 && row < rows; row++) {
      sizes[ofRow[row]]++;
    }
  }
}
