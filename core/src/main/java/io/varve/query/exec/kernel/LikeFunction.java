package io.varve.query.exec.kernel;

import io.varve.query.plan.Last;
import io.varve.query.plan.ScalarFunction;
import org.jspecify.annotations.Nullable;

/** LIKE on computed strings, or with a pattern that may differ from row to row. */
final class LikeFunction implements ScalarFunction {
  /** The text, a token and the bytes to search for. */
  private static final long BYTES_PER_CHARACTER = 9;

  private final @Nullable String escape;
  private @Nullable Last<LikePattern> pattern;

  LikeFunction(@Nullable String escape) {
    this.escape = escape;
  }

  @Override
  public void apply(Arguments arguments, Result result) {
    if (pattern == null) {
      pattern =
          new Last<>(
              text -> new LikePattern(text, escape, arguments::checkIn),
              text -> BYTES_PER_CHARACTER * text.length());
    }
    result.setBoolean(pattern.of(arguments, 1).matches(arguments.getString(0)));
  }
}
