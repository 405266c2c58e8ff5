package io.varve.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Names a file by the values of its first rows, which outlast a rename, a compression and rows
 * added at its end.
 *
 * @param digests of its first row, its first two and so on, as far as it has them
 * @param rows the values of those rows, by column and without nulls
 */
record FirstRows(List<String> digests, List<Map<Integer, Object>> rows) {
  /** Files that agree in this many share their origin. */
  static final int ENOUGH = 64;

  /** Nulls leave no trace, so that an added column changes nothing unless the file fills it. */
  static FirstRows of(RowBatch batch) {
    List<Map<Integer, Object>> rows = new ArrayList<>();
    for (int row = 0; row < Math.min(ENOUGH, batch.rows()); row++) {
      Map<Integer, Object> values = new TreeMap<>();
      for (int column = 0; column < batch.width(); column++) {
        Object cell = batch.value(column, row);
        if (cell != null) {
          values.put(column, cell);
        }
      }
      rows.add(values);
    }
    return of(rows);
  }

  static FirstRows of(List<Map<Integer, Object>> rows) {
    List<String> digests = new ArrayList<>();
    for (Map<Integer, Object> row : rows) {
      StringBuilder text = new StringBuilder(digests.isEmpty() ? "" : digests.getLast());
      row.forEach((column, cell) -> {
        String value = String.valueOf(cell);
        text.append(' ')
            .append(column)
            .append(' ')
            .append(value.length())
            .append(' ')
            .append(value);
      });
      digests.add(Disk.digest(text.toString().getBytes(UTF_8)));
    }
    return new FirstRows(digests, rows);
  }

  /** What the file gave before the table had a column, and those after it. */
  private FirstRows before(int column) {
    return of(
        rows.stream()
            .<Map<Integer, Object>>map(row -> new TreeMap<>(row).headMap(column))
            .toList());
  }

  /** What a table tells of the files that it was given. */
  interface Table {
    boolean isMarked(String mark);

    boolean hasRowWith(Map<Integer, Object> values);

    /** Each of the columns has its value there, or is null. */
    boolean hasRowWithNullsOr(Map<Integer, Object> values);
  }

  /** What a load leaves, in this order. The second spares most files every further question. */
  List<String> marks() {
    return List.of(digests.getLast(), opening());
  }

  private String opening() {
    return "opening " + digests.getFirst();
  }

  /** Names its first row by the values of all but some columns. */
  String openingWithout(Set<Integer> columns) {
    Map<Integer, Object> first = new TreeMap<>(rows.getFirst());
    first.keySet().removeAll(columns);
    return of(List.of(first)).opening();
  }

  boolean opensAFileOf(Table table) {
    return table.isMarked(opening());
  }

  /**
   * Whether the table has rows, and was given a file that {@link #overlaps} this one. A longer file
   * left no mark where this one ends, so the row itself is looked for.
   */
  boolean repeatsRowsOf(Table table) {
    if (!opensAFileOf(table)) {
      return false;
    }
    return digests.reversed().stream().anyMatch(table::isMarked)
        ? table.hasRowWith(Map.of())
        : digests.size() < ENOUGH && table.hasRowWith(rows.getLast());
  }

  /**
   * For a file whose last row may be half written: whether the table was given a file that opens
   * like it, and has the row before that one and another at that one's time.
   */
  boolean mayBeACutCopyOf(Table table) {
    return rows.size() > 1
        && opensAFileOf(table)
        && table.hasRowWith(rows.get(rows.size() - 2))
        && table.hasRowWith(before(1).rows.getLast());
  }

  /**
   * As {@link #repeatsRowsOf}, from before some columns were added. Releases up to 0.4.0 left no
   * marks of {@link FirstLines}, and a Parquet file has none. One query spares most files a
   * question for each column.
   */
  boolean repeatsNarrowerRowsOf(Table table) {
    return table.hasRowWithNullsOr(rows.getFirst())
        && InFlight.any(
            rows.stream().flatMap(row -> row.keySet().stream()).distinct().toList(),
            column -> column > 0 && before(column).repeatsRowsOf(table));
  }

  /**
   * Whether the table has the first row, and no mark to tell how its file went on. Marks last 7
   * days, and 0.3.0 left none. That file may have had just this row, so no other is asked for.
   */
  boolean mayRepeatUnmarkedRowsOf(Table table) {
    return !opensAFileOf(table) && table.hasRowWith(rows.getFirst());
  }

  /** Whether one file begins with the other's rows, as far as the digests go. */
  boolean overlaps(List<String> others) {
    return digests.contains(others.getLast()) || others.contains(digests.getLast());
  }
}
