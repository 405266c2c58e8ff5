package io.varve.query.plan;

import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the last argument parsed, as a zone or a pattern is nearly always the same in each row.
 * A statement may have thousands of these, so each remembers only what the scan has room for.
 */
public final class Last<T> {
  /** Enough for a parser that makes an object or two of each character. */
  private static final long BYTES_PER_CHARACTER = 64;

  /** So little is always kept. It is less than the call's own arrays. */
  private static final long FREE_BYTES = 4 << 10;

  private final Function<String, T> parser;
  private final ToLongFunction<String> weigher;
  private long room = FREE_BYTES;
  private String text = "";
  private @Nullable T parsed;

  public Last(Function<String, T> parser) {
    this(parser, text -> BYTES_PER_CHARACTER * text.length());
  }

  /** {@code weigher} tells the most bytes that a text and what is made of it take. */
  public Last(Function<String, T> parser, ToLongFunction<String> weigher) {
    this.parser = parser;
    this.weigher = weigher;
  }

  public T of(ScalarFunction.Arguments in, int index) {
    String newText = in.getString(index);
    if (parsed == null || !text.equals(newText)) {
      long bytes = weigher.applyAsLong(newText);
      if (bytes > room && !in.mayCache(bytes - room)) {
        return parser.apply(newText);
      }
      room = Math.max(room, bytes);
      parsed = parser.apply(newText);
      text = newText;
    }
    return parsed;
  }
}
