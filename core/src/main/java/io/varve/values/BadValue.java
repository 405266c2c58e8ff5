package io.varve.values;

import io.varve.base.Texts;

/**
 * What is wrong with one row. It has no stack trace, because a stream may hold millions of bad
 * records, and whoever catches it knows the place.
 */
public final class BadValue extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_QUOTED_CHARS = 60;

  public BadValue(String reason) {
    super(reason, null, false, false);
  }

  /** A complaint about a value, which is quoted first. */
  public static BadValue about(String value, String complaint) {
    return new BadValue(quote(value) + " " + complaint);
  }

  /** JSON can escape half of a surrogate pair, which UTF-8 would store as a question mark. */
  public static void requireUnicode(char[] text, int offset, int length) {
    int end = offset + length;
    for (int i = offset; i < end; i++) {
      if (Character.isSurrogate(text[i])
          && !(++i < end && Character.isSurrogatePair(text[i - 1], text[i]))) {
        throw new BadValue("the string holds half of a Unicode surrogate pair");
      }
    }
  }

  public static BadValue missing() {
    return new BadValue("it is required, and the row has no value for it");
  }

  public static String quote(String value) {
    boolean whole = value.length() <= MAX_QUOTED_CHARS;
    return "'" + (whole ? value : Texts.start(value, MAX_QUOTED_CHARS) + "...") + "'";
  }

  public BadValue inColumn(String name) {
    return new BadValue("column " + quote(name) + ": " + getMessage());
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
