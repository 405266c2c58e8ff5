package io.varve.segment.rollup;

import java.util.Arrays;

/** The groups of a chunk's rows: one for each row, or else runs of neighbouring groups. */
final class RowGroups {
  /** Each row's group. If {@link #runs} is positive, only once it is {@link #expanded}. */
  final int[] ofRow;

  /** Where each run ends. */
  final int[] ends;

  int runs;

  /** The group of the first run. */
  int first;

  private boolean expanded;

  RowGroups(int rows) {
    ofRow = new int[rows];
    ends = new int[rows];
  }

  /** Takes runs whose {@link #ends} have been set. */
  void setRuns(int count, int firstGroup) {
    runs = count;
    first = firstGroup;
    expanded = false;
  }

  /** Each row's group. */
  int[] expanded() {
    if (runs > 0 && !expanded) {
      expanded = true;
      int rows = ends[runs - 1];
      // It marks where runs start and adds up the marks, since short runs' ends cannot be guessed.
      Arrays.fill(ofRow, 0, rows, 0);
      for (int run = 0; run + 1 < runs; run++) {
        ofRow[ends[run]] = 1;
      }
      for (int row = 0, group = first; row < rows; row++) {
        group += ofRow[row];
        ofRow[row] = group;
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
