package io.varve.client;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * SQL text, cut at the semicolons outside quotes and comments. Comments nest, unless that would
 * leave one open.
 *
 * @param finished whether nothing but comments follows the last semicolon, and no further line
 *     could put that inside one
 */
record Statements(List<String> all, boolean finished) {
  private static final String COMMENT = "--[^\\n\\r]*+|/\\*.*?\\*/";
  private static final Pattern TOKEN =
      Pattern.compile(
          "(\\s++|" + COMMENT + ")|'[^']*+'?|\"[^\"]*+\"?|/\\*.*+|\\w++|.", Pattern.DOTALL);

  /** A comment's start or end. A pattern of files, with an extension after its star, is neither. */
  private static final Pattern EDGE = Pattern.compile("(?!(?<=\\S)/\\*\\.\\p{Alpha})/\\*|\\*/");

  private static final Pattern WRITE =
      Pattern.compile(
          "(?>\\s++|" + COMMENT + ")*+(?:REPLACE|DELETE|UPDATE|MERGE)\\b",
          Pattern.DOTALL | Pattern.CASE_INSENSITIVE);

  private static final Pattern CHANGE =
      Pattern.compile(
          "(?>\\s++|" + COMMENT + ")*+(?:CREATE|ALTER|DROP|INSERT)\\b",
          Pattern.DOTALL | Pattern.CASE_INSENSITIVE);

  static Statements split(String given) {
    List<String> all = new ArrayList<>();
    var text = new StringBuilder(given);
    int start = given.startsWith("\uFEFF") ? 1 : 0;
    boolean blank = true;
    boolean mayBeInComment = false;
    Matcher token = TOKEN.matcher(given);
    for (int at = start; token.find(at); ) {
      at = token.end();
      if (given.charAt(token.start()) == ';') {
        if (!blank) {
          all.add(text.substring(start, token.start()).strip());
        }
        start = at;
        blank = true;
      } else {
        blank &= token.start(1) >= 0;
      }
      if (token.start(1) >= 0 && given.startsWith("/*", token.start())) {
        int end = endOfNested(given, token.start());
        mayBeInComment |= end < 0;
        if (end > at) {
          // The router would end it sooner. Its errors still name the right places.
          text.replace(
              token.start(), end, given.substring(token.start(), end).replaceAll("[^\\n\\r]", " "));
          at = end;
        }
      }
    }
    if (!blank) {
      all.add(text.substring(start).strip());
    }
    return new Statements(all, blank && !mayBeInComment);
  }

  /** Where a comment ends if those inside it count, as in standard SQL, or -1. */
  private static int endOfNested(String text, int start) {
    int depth = 0;
    for (Matcher edge = EDGE.matcher(text).region(start, text.length()); edge.find(); ) {
      depth += text.charAt(edge.start()) == '/' ? 1 : -1;
      if (depth == 0) {
        return edge.end();
      }
    }
    return -1;
  }

  static boolean isWrite(String sql) {
    return WRITE.matcher(sql).lookingAt();
  }

  /** Whether it is a write that is no job. */
  static boolean isChange(String sql) {
    return CHANGE.matcher(sql).lookingAt();
  }
}
