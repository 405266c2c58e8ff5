package io.varve.input;

import io.varve.base.Texts;

/**
 * What is wrong with one row. It has no stack trace, because a stream may hold millions of bad
 * records, and whoever catches it knows the place.
 */
final class BadValue extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_QUOTED_CHARS = 60;

  BadValue(String reason) {
    super(reason, null, false, false);
  }

  /** A complaint about a value, which is quoted first. */
  static BadValue about(String value, String complaint) {
    return new BadValue(quote(value) + " " + complaint);
  }

  static BadValue missing() {
    return new BadValue("it is required, and the row has no value for it");
  }

  static String quote(String value) {
    boolean whole = value.length() <= MAX_QUOTED_CHARS;
    return "'" + (whole ? value : Texts.start(value, MAX_QUOTED_CHARS) + "...") + "'";
  }

  BadValue inColumn(String name) {
    return new BadValue("column " + quote(name) + ": " + getMessage());
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
