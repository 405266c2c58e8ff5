package io.varve.router.postgres.catalog;

import io.varve.router.postgres.types.TextValues;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The most that a value takes as text or as JSON. That can be far more than its memory, since an
 * array may name one text many times, and each level of nesting doubles the escapes.
 *
 * @param escaped the characters that an array around it would escape
 */
record Extent(long chars, long escaped) {
  /** Two quotes and a comma. */
  private static final int AROUND_AN_ELEMENT = 3;

  /** JSON gives a control character by its number. */
  private static final int CHARS_A_CONTROL = 6;

  static Extent of(@Nullable Object value, Work work) {
    work.step();
    return switch (value) {
      case null -> ofText("NULL", work);
      case Collection<?> list -> ofElements(list, work);
      case Map<?, ?> fields -> ofElements(List.of(fields.keySet(), fields.values()), work);
      default -> ofText(TextValues.spell(value, ZoneOffset.UTC), work);
    };
  }

  private static Extent ofText(String text, Work work) {
    work.steps(text.length() / Long.SIZE);
    long chars = 0;
    long escaped = 0;
    for (int at = 0; at < text.length(); at++) {
      char c = text.charAt(at);
      chars += c < ' ' ? CHARS_A_CONTROL : 1;
      escaped += c == '"' || c == '\\' ? 1 : 0;
    }
    return new Extent(chars, escaped);
  }

  private static Extent ofElements(Collection<?> elements, Work work) {
    long chars = 2;
    long escaped = 0;
    for (Object element : elements) {
      Extent inner = of(element, work);
      chars += inner.chars + inner.escaped + AROUND_AN_ELEMENT;
      escaped += 2 * inner.escaped + 2;
      work.roomForText(chars);
    }
    return new Extent(chars, escaped);
  }
}
