package io.varve.query.sql.parse;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** A word, a quoted name, a slot or a symbol of a shape, and where it lies. */
record Token(String text, int start, int end) {
  private static final Pattern ANY =
      Pattern.compile("(?:\"[^\"]*+\")++|'\\d++'|[\\p{L}\\p{Nd}_$]++|::|\\S");

  static List<Token> of(String shape) {
    return ANY.matcher(shape)
        .results()
        .map(found -> new Token(found.group(), found.start(), found.end()))
        .toList();
  }

  boolean is(String word) {
    return text.equalsIgnoreCase(word);
  }

  /** The words must be in capitals. */
  boolean isOneOf(Set<String> words) {
    return words.contains(text.toUpperCase(Locale.ROOT));
  }

  boolean isQuotedText() {
    return text.startsWith("'");
  }

  /** Whether it is a word, a quoted name or a slot. */
  boolean isTerm() {
    return !text.isEmpty()
        && (Character.isLetterOrDigit(text.charAt(0)) || "_$'\"".contains(text.substring(0, 1)));
  }
}
