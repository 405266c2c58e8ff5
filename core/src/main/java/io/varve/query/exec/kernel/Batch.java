package io.varve.query.exec.kernel;

import io.varve.query.plan.Expr;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The input columns of some kernels, and the filter that rows pass before they reach them. The
 * arrays of UNNEST are no exception: each term of the filter applies as soon as it can.
 */
public final class Batch {
  private final Cells[] byIndex;
  private final List<Cells> columns = new ArrayList<>();
  private final Workspace workspace;
  private final List<Expr> positions;
  private final List<Expr> terms;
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
    this.workspace = workspace;
    positions = Repeater.positionsIn(filter);
    terms =
        filter == null
            ? List.of()
            : filter instanceof Expr.And ? filter.children() : List.of(filter);
    for (Expr position : positions) {
      columns.add(workspace.scratch().cells());
      kernels.supply(position, columns.getLast());
    }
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

  /**
   * What takes so many rows of this batch, and hands on those that pass. If it repeats rows, it
   * runs {@code between} after each batch of copies.
   */
  public IntConsumer passingTo(IntConsumer consumer, Runnable between) {
    IntConsumer next =
        rows -> {
          int passed = filter(rows);
          if (passed > 0) {
            consumer.accept(passed);
          }
        };
    int width = columns.size();
    for (int depth = positions.size() - 1; depth >= 0; depth--) {
      width--;
      next =
          new Repeater(
              kernels.buildEarlyFilter(termsBefore(depth)),
              kernels.build(positions.get(depth).children().getFirst()),
              columns.get(width),
              columns.subList(0, width),
              workspace,
              next.andThen(_ -> between.run()));
    }
    return next;
  }

  /** The filter's terms that need only so many of the positions. A tenant's filter needs none. */
  private List<Expr> termsBefore(int depth) {
    return terms.stream()
        .filter(term ->
            Repeater.positionsIn(term).stream()
                .allMatch(each -> Repeater.indexAmong(positions, each) < depth))
        .toList();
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
