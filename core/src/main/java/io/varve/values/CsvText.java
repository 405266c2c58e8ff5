package io.varve.values;

/** How CSV tells a text from null, for those who read it and those who write it. */
public final class CsvText {
  /** How MySQL, PostgreSQL, ClickHouse and Hive write null. */
  public static final String NULL_MARKER = "\\N";

  private CsvText() {}

  /** For a cell that has no quotes. */
  public static boolean isNullMarker(char[] text, int offset, int length) {
    return length == 2 && text[offset] == '\\' && text[offset + 1] == 'N';
  }

  /** A text as a cell, in quotes if it would otherwise be null or break its row. */
  public static String cell(String text) {
    boolean plain =
        !text.isEmpty()
            && !text.equals(NULL_MARKER)
            && text.chars().noneMatch(c -> c == ',' || c == '"' || c == '\n' || c == '\r');
    return plain ? text : quoted(text);
  }

  public static String quoted(String text) {
    return '"' + text.replace("\"", "\"\"") + '"';
  }
}
