package io.varve.base;

/**
 * Cuts text between characters. Java stores an emoji as two units, and either one alone has no
 * UTF-8.
 */
public final class Texts {
  private static final String ELLIPSIS = "...";

  private Texts() {}

  /** The longest start of a text that has whole characters, and at most that many units. */
  public static String start(String text, int maxUnits) {
    if (text.length() <= maxUnits) {
      return text;
    }
    boolean splits = maxUnits > 0 && Character.isHighSurrogate(text.charAt(maxUnits - 1));
    return text.substring(0, splits ? maxUnits - 1 : maxUnits);
  }

  /** The text, or its start and three dots, in at most that many units. */
  public static String abbreviate(String text, int maxUnits) {
    return text.length() <= maxUnits ? text : start(text, maxUnits - ELLIPSIS.length()) + ELLIPSIS;
  }

  /** Whether a text has no half of a character, such as JSON's escapes can spell. */
  public static boolean isWhole(String text) {
    return text.codePoints().noneMatch(point -> Character.getType(point) == Character.SURROGATE);
  }
}
