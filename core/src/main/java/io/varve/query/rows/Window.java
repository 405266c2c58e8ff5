package io.varve.query.rows;

import io.varve.query.plan.Value;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One call of a window function, on the columns of a batch.
 *
 * @param argument a column, or -1
 * @param count how far a {@code SHIFT} looks ahead, the n of {@code NTH_VALUE}, or the tiles
 */
public record Window(Function function, int argument, long count, Ordering ordering, Frame frame) {
  /** The columns by which each of some windows is partitioned. */
  public static List<Integer> commonPartition(List<Window> windows) {
    return windows.stream()
        .limit(1)
        .flatMap(first -> first.ordering.partition.stream())
        .filter(
            column -> windows.stream().allMatch(each -> each.ordering.partition.contains(column)))
        .toList();
  }

  /** The columns that it reads. */
  public IntStream columns() {
    return Stream.of(
            Stream.of(argument),
            ordering.partition.stream(),
            ordering.order.stream().map(Key::column))
        .flatMapToInt(some -> some.mapToInt(Integer::intValue))
        .filter(column -> column >= 0);
  }

  public Window renumbered(IntUnaryOperator place) {
    return new Window(
        function,
        argument < 0 ? argument : place.applyAsInt(argument),
        count,
        new Ordering(
            ordering.partition.stream().map(place::applyAsInt).toList(),
            ordering.order.stream()
                .map(key -> new Key(place.applyAsInt(key.column), key.descending, key.nullsFirst))
                .toList()),
        frame);
  }

  public enum Function {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    NTILE,
    SHIFT,
    NTH_VALUE,
    LAST_VALUE,
    COUNT,
    SUM,
    MIN,
    MAX
  }

  public record Key(int column, boolean descending, boolean nullsFirst) {}

  public record Ordering(List<Integer> partition, List<Key> order) {}

  /**
   * The rows around the current one that an aggregate takes. Each end is an offset, negative if it
   * precedes, and null if it is unbounded.
   *
   * @param rows whether offsets count rows, or else the values of the one sort key
   */
  public record Frame(boolean rows, @Nullable Value start, @Nullable Value end) {}
}
