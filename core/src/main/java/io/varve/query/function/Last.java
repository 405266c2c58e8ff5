package io.varve.query.function;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Remembers the last text parsed, as a zone or a pattern is nearly always the same in each row. */
final class Last<T> {
  private final Function<String, T> parser;
  private String text = "";
  private @Nullable T parsed;

  Last(Function<String, T> parser) {
    this.parser = parser;
  }

  T of(String newText) {
    if (parsed == null || !text.equals(newText)) {
      parsed = parser.apply(newText);
      text = newText;
    }
    return parsed;
  }
}
