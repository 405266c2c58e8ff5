package io.varve.query.exec.kernel;

import io.varve.query.plan.ScalarFunction;
import org.jspecify.annotations.Nullable;

/** LIKE on computed strings, or with a pattern that may differ from row to row. */
final class LikeFunction implements ScalarFunction {
  private final @Nullable String escape;
  private String source = "";
  private @Nullable LikePattern pattern;

  LikeFunction(@Nullable String escape) {
    this.escape = escape;
  }

  @Override
  public void apply(Arguments arguments, Result result) {
    String wanted = arguments.getString(1);
    if (pattern == null || !wanted.equals(source)) {
      pattern = new LikePattern(wanted, escape, arguments::checkIn);
      source = wanted;
    }
    result.setBoolean(pattern.matches(arguments.getString(0)));
  }
}
