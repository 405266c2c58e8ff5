package io.varve.query.exec.kernel;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.ScalarFunction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * LIKE. It backs up only to the last {@code %}, so no pattern costs more than text times pattern,
 * where a regular expression could take exponential time.
 */
final class LikeFunction implements ScalarFunction {
  private static final int ANY_ONE = -1;
  private static final int ANY_MANY = -2;
  private static final int NO_ESCAPE = -1;

  private final int escape;
  private String pattern = "";
  private int[] tokens = {};

  LikeFunction(@Nullable String escape) {
    this.escape = escape == null || escape.isEmpty() ? NO_ESCAPE : escape.codePointAt(0);
  }

  @Override
  public void apply(Arguments arguments, Result result) {
    String wanted = arguments.getString(1);
    if (!wanted.equals(pattern)) {
      tokens = tokenize(wanted);
      pattern = wanted;
    }
    result.setBoolean(matches(arguments.getString(0)));
  }

  private int[] tokenize(String source) {
    IntArrayList found = new IntArrayList();
    boolean escaped = false;
    for (int character : source.codePoints().toArray()) {
      if (escaped) {
        found.add(character);
      } else if (character != escape) {
        found.add(character == '%' ? ANY_MANY : character == '_' ? ANY_ONE : character);
      }
      escaped = !escaped && character == escape;
    }
    if (escaped) {
      throw new VarveException(
          ErrorCode.SQL_INVALID, "LIKE pattern '" + source + "' ends with its escape character");
    }
    return found.toIntArray();
  }

  private boolean matches(String text) {
    int at = 0;
    int token = 0;
    int retryToken = -1;
    int retryAt = 0;
    while (at < text.length()) {
      int character = text.codePointAt(at);
      if (token < tokens.length && tokens[token] == ANY_MANY) {
        retryToken = ++token;
        retryAt = at;
      } else if (token < tokens.length
          && (tokens[token] == character || tokens[token] == ANY_ONE)) {
        token++;
        at += Character.charCount(character);
      } else if (retryToken >= 0) {
        retryAt += Character.charCount(text.codePointAt(retryAt));
        at = retryAt;
        token = retryToken;
      } else {
        return false;
      }
    }
    while (token < tokens.length && tokens[token] == ANY_MANY) {
      token++;
    }
    return token == tokens.length;
  }
}
