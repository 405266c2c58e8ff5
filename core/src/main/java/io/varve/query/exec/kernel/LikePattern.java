package io.varve.query.exec.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.segment.column.Utf8List;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A pattern of LIKE. It backs up only to the last {@code %}, so none costs more than text times
 * pattern, where a regular expression could take exponential time.
 */
public final class LikePattern {
  private static final int ANY_ONE = -1;
  private static final int ANY_MANY = -2;
  private static final int NO_ESCAPE = -1;
  private static final int STEPS_BETWEEN_CHECKS = 1 << 20;

  private final int[] tokens;

  /** The longest run of plain characters, which every match holds. */
  private final byte[] needle;

  private final boolean needleDecides;

  private final Runnable checkIn;

  /** A long match runs {@code checkIn} now and then, which may stop it by throwing. */
  public LikePattern(String source, @Nullable String escape, Runnable checkIn) {
    this.checkIn = checkIn;
    tokens =
        tokenize(source, escape == null || escape.isEmpty() ? NO_ESCAPE : escape.codePointAt(0));
    int start = 0;
    int length = 0;
    int run = 0;
    for (int i = 0; i < tokens.length; i++) {
      run = tokens[i] < 0 ? 0 : run + 1;
      if (run > length) {
        length = run;
        start = i + 1 - run;
      }
    }
    String plain = new String(tokens, start, length);
    needle = plain.getBytes(UTF_8);
    // Half of a surrogate pair is encoded as a question mark.
    needleDecides =
        tokens.length == length + 2
            && tokens[0] == ANY_MANY
            && tokens[length + 1] == ANY_MANY
            && new String(needle, UTF_8).equals(plain);
  }

  /** Decodes a string only if its bytes leave the answer open. */
  public boolean matches(Utf8List texts, int index) {
    return texts.contains(index, needle) && (needleDecides || matches(texts.get(index)));
  }

  private static int[] tokenize(String source, int escape) {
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

  boolean matches(String text) {
    int at = 0;
    int token = 0;
    int retryToken = -1;
    int retryAt = 0;
    for (long steps = 1; at < text.length(); steps++) {
      if (steps % STEPS_BETWEEN_CHECKS == 0) {
        checkIn.run();
      }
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
