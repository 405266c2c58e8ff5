package io.varve.client;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * SQL text, cut at the semicolons outside quotes and comments.
 *
 * @param finished whether nothing but comments follows the last semicolon
 */
record Statements(List<String> all, boolean finished) {
  private static final String COMMENT = "--[^\\n\\r]*+|/\\*.*?\\*/";
  private static final Pattern TOKEN =
      Pattern.compile(
          "(\\s++|" + COMMENT + ")|'[^']*+'?|\"[^\"]*+\"?|/\\*.*+|\\w++|.", Pattern.DOTALL);
  private static final Pattern WRITE =
      Pattern.compile(
          "(?>\\s++|" + COMMENT + ")*+(?:REPLACE|DELETE|UPDATE|MERGE)\\b",
          Pattern.DOTALL | Pattern.CASE_INSENSITIVE);

  private static final Pattern CHANGE =
      Pattern.compile(
          "(?>\\s++|" + COMMENT + ")*+(?:CREATE|ALTER|DROP|INSERT)\\b",
          Pattern.DOTALL | Pattern.CASE_INSENSITIVE);

  static Statements split(String text) {
    List<String> all = new ArrayList<>();
    int start = text.startsWith("\uFEFF") ? 1 : 0;
    boolean blank = true;
    for (Matcher token = TOKEN.matcher(text).region(start, text.length()); token.find(); ) {
      if (text.charAt(token.start()) == ';') {
        if (!blank) {
          all.add(text.substring(start, token.start()).strip());
        }
        start = token.end();
        blank = true;
      } else {
        blank &= token.start(1) >= 0;
      }
    }
    if (!blank) {
      all.add(text.substring(start).strip());
    }
    return new Statements(all, blank);
  }

  static boolean isWrite(String sql) {
    return WRITE.matcher(sql).lookingAt();
  }

  /** Whether it is a write that is no job. */
  static boolean isChange(String sql) {
    return CHANGE.matcher(sql).lookingAt();
  }
}
