package io.varve.query.exec.kernel;

import io.varve.query.plan.Expr;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The input columns of some kernels, and the filter that rows pass before they reach them. */
public final class Batch {
  private final Cells[] byIndex;
  private final List<Cells> columns = new ArrayList<>();
  private final Kernels kernels;
  private final @Nullable Kernel filter;
  private final int[] selected;

  /** {@code indexes} are those of the columns that the expressions read, in ascending order. */
  public Batch(Workspace workspace, int[] indexes, @Nullable Expr filter) {
    byIndex = new Cells[indexes.length == 0 ? 0 : indexes[indexes.length - 1] + 1];
    for (int index : indexes) {
      byIndex[index] = workspace.scratch().cells();
      columns.add(byIndex[index]);
    }
    kernels = new Kernels(workspace, byIndex);
    this.filter = filter == null ? null : kernels.buildFilter(filter);
    selected = workspace.scratch().ints();
  }

  public Cells column(int index) {
    return byIndex[index];
  }

  /** Builds kernels that read this batch. */
  public Kernels kernels() {
    return kernels;
  }

  /** Moves the rows that pass the filter to the front, and returns how many there are. */
  public int filter(int rows) {
    if (filter == null) {
      return rows;
    }
    return retain(selected, filter.evaluate(rows, null).selectTrue(rows, selected), rows);
  }

  /** Moves {@code count} ascending rows out of {@code rows} to the front, and returns the count. */
  public int retain(int[] wanted, int count, int rows) {
    if (count < rows) {
      for (Cells column : columns) {
        column.compact(wanted, count);
      }
    }
    return count;
  }
}
