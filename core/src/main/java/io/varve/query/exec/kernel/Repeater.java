package io.varve.query.exec.kernel;

import io.varve.query.plan.Expr;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Refills a batch with copies of its rows, for UNNEST. */
public final class Repeater implements IntConsumer {
  /**
   * A call of this anywhere in a stage's filter repeats each input row as often as its first
   * argument says. Its value numbers the copies from 0. Calls with the same second argument are the
   * same.
   */
  public static final String POSITION = "$POSITION";

  /**
   * The strings made for copies that have been passed on are forgotten once they take this much.
   */
  private static final long MAX_STRING_BYTES = 4 << 20;

  private final Kernel filter;
  private final Kernel times;
  private final Cells position;
  private final List<Cells> columns;
  private final List<Cells> originals;
  private final boolean[] excluded;
  private final int[] counts;
  private final int[] sources;
  private final IntConsumer next;
  private final StringPool strings;

  /** The pool's size and bytes when it had only the strings of the rows to be repeated. */
  private int ownStrings;

  private long ownBytes;

  /** {@code times} is computed only for the rows that pass the {@code filter}. */
  Repeater(
      Kernel filter,
      Kernel times,
      Cells position,
      List<Cells> columns,
      Workspace workspace,
      IntConsumer next) {
    this.filter = filter;
    this.times = times;
    this.position = position;
    this.columns = columns;
    this.next = next;
    strings = workspace.strings();
    Scratch scratch = workspace.scratch();
    originals = columns.stream().map(_ -> scratch.cells()).toList();
    excluded = scratch.mask();
    counts = scratch.ints();
    sources = scratch.ints();
  }

  /** Each comes after those that it depends on. */
  public static List<Expr> positionsIn(@Nullable Expr expr) {
    Map<Expr, Expr> found = new LinkedHashMap<>();
    if (expr != null) {
      collect(expr, found);
    }
    return List.copyOf(found.values());
  }

  /** Which of some positions an expression is, or -1. */
  public static int indexAmong(List<Expr> positions, Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(POSITION)
        ? positions.stream()
            .map(each -> each.children().getLast())
            .toList()
            .indexOf(call.arguments().getLast())
        : -1;
  }

  private static void collect(Expr expr, Map<Expr, Expr> found) {
    for (Expr child : expr.children()) {
      collect(child, found);
    }
    if (expr instanceof Expr.Call call && call.name().equals(POSITION)) {
      found.putIfAbsent(call.arguments().getLast(), call);
    }
  }

  @Override
  public void accept(int rows) {
    filter.evaluate(rows, null).flagUntrue(null, rows, excluded);
    Cells wanted = times.evaluate(rows, excluded);
    for (int row = 0; row < rows; row++) {
      counts[row] = excluded[row] || wanted.isNull(row) ? 0 : (int) wanted.values[row];
      sources[row] = row;
    }
    ownStrings = strings.size();
    ownBytes = strings.bytes();
    copy(columns, originals, rows);
    int filled = 0;
    for (int row = 0; row < rows; row++) {
      for (int nth = 0; nth < counts[row]; nth++) {
        sources[filled] = row;
        position.values[filled++] = nth;
        if (filled == Cells.CAPACITY) {
          pass(filled);
          filled = 0;
        }
      }
    }
    if (filled > 0) {
      pass(filled);
    }
  }

  private void pass(int rows) {
    copy(originals, columns, rows);
    position.nulls = null;
    next.accept(rows);
    if (strings.bytes() - ownBytes > MAX_STRING_BYTES) {
      strings.forgetSince(ownStrings);
      ownBytes = strings.bytes();
    }
  }

  private void copy(List<Cells> from, List<Cells> to, int rows) {
    for (int column = 0; column < from.size(); column++) {
      Cells source = from.get(column);
      Cells target = to.get(column);
      for (int row = 0; row < rows; row++) {
        target.values[row] = source.values[sources[row]];
      }
      target.nulls = null;
      if (source.nulls != null) {
        boolean[] nulls = target.writableNulls(0);
        for (int row = 0; row < rows; row++) {
          nulls[row] = source.isNull(sources[row]);
        }
      }
    }
  }
}
