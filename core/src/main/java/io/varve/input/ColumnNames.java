package io.varve.input;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Compares names as people and their programs vary them. */
final class ColumnNames {
  static final int UNKNOWN = -1;

  private static final Pattern STEP_MARK = Pattern.compile("^\\$(?=[.\\[])|[.\\[\\]']");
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

  /** What is left of a name or a path without its case, its word breaks and its steps. */
  static String wordsOf(String name) {
    return loosely(STEP_MARK.matcher(name.strip()).replaceAll(""));
  }

  /** Whether a name is a key, or a flattened path that starts with it. */
  static boolean startsWithKey(String name, String key) {
    return wordsOf(name).equals(wordsOf(key))
        || loosely(STEP_MARK.split(name, 2)[0]).equals(loosely(key));
  }

  private static String loosely(String name) {
    return WORD_BREAK.matcher(name).replaceAll("").strip().toLowerCase(Locale.ROOT);
  }
}
