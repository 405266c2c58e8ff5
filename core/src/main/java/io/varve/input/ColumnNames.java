package io.varve.input;

import io.varve.values.BadValue;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;

/** Matches the names in a CSV header, or of a Parquet file's columns, with a table's fields. */
final class ColumnNames {
  private static final Pattern WORD_BREAK = Pattern.compile("[\\h\"_-]+");
  private static final Pattern DIGITS = Pattern.compile("\\d+");
  private static final LevenshteinDistance ONE_LETTER = new LevenshteinDistance(1);

  /** Shorter names that differ in one letter are mostly other words, as are cost and host. */
  private static final int LETTERS_OF_A_TYPO = 5;

  private ColumnNames() {}

  /** A cell names the column spelled exactly like it, or else one that no other cell names so. */
  static int[] match(List<String> cells, List<String> fieldNames) {
    List<String> unnamed =
        fieldNames.stream().map(name -> cells.contains(name) ? "\n" : loosely(name)).toList();
    return cells.stream()
        .mapToInt(cell ->
            fieldNames.contains(cell) ? fieldNames.indexOf(cell) : unnamed.indexOf(loosely(cell)))
        .toArray();
  }

  /**
   * A complaint if a cell names no column and is one slip from a column that no cell names, since
   * that column would be null in every row.
   *
   * @param columns the column of each cell, and after those any that were found in another way
   */
  static @Nullable String misspelling(List<String> cells, int[] columns, List<String> fieldNames) {
    List<String> unknown =
        IntStream.range(0, cells.size())
            .filter(cell -> columns[cell] == CsvHeader.UNKNOWN)
            .mapToObj(cells::get)
            .toList();
    if (unknown.isEmpty()) {
      return null;
    }
    boolean[] named = new boolean[fieldNames.size()];
    Arrays.stream(columns).filter(each -> each >= 0).forEach(each -> named[each] = true);
    List<String> written = unknown.stream().map(ColumnNames::loosely).toList();
    for (int column = 0; column < named.length; column++) {
      String meant = loosely(fieldNames.get(column));
      for (int cell = 0; !named[column] && cell < written.size(); cell++) {
        if (isSlip(written.get(cell), meant)) {
          return "has %s but no %s: correct the name or, if it is another field, add an empty column %2$s"
              .formatted(BadValue.quote(unknown.get(cell)), BadValue.quote(fieldNames.get(column)));
        }
      }
    }
    return null;
  }

  /** Numbered fields, such as price1 and price2, differ on purpose. */
  static boolean isSlip(String written, String meant) {
    boolean near =
        swapsNeighbours(written, meant)
            || (Math.max(written.length(), meant.length()) >= LETTERS_OF_A_TYPO
                && ONE_LETTER.apply(written, meant) >= 0);
    return near
        && !DIGITS.matcher(written).replaceAll("").equals(DIGITS.matcher(meant).replaceAll(""));
  }

  private static boolean swapsNeighbours(String written, String meant) {
    if (written.length() != meant.length() || meant.length() <= 2) {
      return false;
    }
    int at = Arrays.mismatch(written.toCharArray(), meant.toCharArray());
    return at >= 0
        && at + 1 < meant.length()
        && written.charAt(at) == meant.charAt(at + 1)
        && written.charAt(at + 1) == meant.charAt(at)
        && written.endsWith(meant.substring(at + 2));
  }

  static String loosely(String name) {
    return WORD_BREAK.matcher(name).replaceAll("").strip().toLowerCase(Locale.ROOT);
  }
}
