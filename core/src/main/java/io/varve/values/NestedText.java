package io.varve.values;

import io.varve.base.Mappers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Finds its way in what a {@link NestedWriter} wrote. That has one spelling and is known to be
 * valid, so names and elements are compared in place, and nothing is parsed.
 */
public final class NestedText {
  public static final int ABSENT = -1;

  private NestedText() {}

  /** A string as it stands in such text. */
  public static String quoted(String value) {
    StringBuilder text = new StringBuilder().append('"');
    JsonStringEncoder.getInstance().quoteAsString(value, text);
    return text.append('"').toString();
  }

  /** Just past the value that starts at a position. */
  public static int endOf(String text, int start) {
    int depth = 0;
    int at = start;
    for (; at < text.length(); at++) {
      char next = text.charAt(at);
      if (next == '"') {
        for (at++; text.charAt(at) != '"'; at++) {
          at += text.charAt(at) == '\\' ? 1 : 0;
        }
      } else if (next == '{' || next == '[') {
        depth++;
      } else if (next == '}' || next == ']' || next == ',') {
        if (depth == 0) {
          break;
        }
        depth -= next == ',' ? 0 : 1;
      }
    }
    return at;
  }

  /** Where the first member of a {@link #quoted} name starts, if the value is an object. */
  public static int member(String text, int start, String name) {
    for (int at = first(text, start, '{'); at != ABSENT; at = following(text, at)) {
      if (text.startsWith(name, at)) {
        return at + name.length() + 1;
      }
    }
    return ABSENT;
  }

  /** Where an element starts, if the value is an array. A negative index counts from its end. */
  public static int element(String text, int start, long index) {
    long skipped = index < 0 ? index + length(text, start) : index;
    int at = skipped < 0 ? ABSENT : first(text, start, '[');
    for (; at != ABSENT && skipped > 0; skipped--) {
      at = following(text, at);
    }
    return at;
  }

  public static int length(String text, int start) {
    int count = 0;
    for (int at = first(text, start, '['); at != ABSENT; at = following(text, at)) {
      count++;
    }
    return count;
  }

  /** An array's elements, as {@link #scalar} gives them. */
  public static List<@Nullable String> elements(String array) {
    List<@Nullable String> all = new ArrayList<>();
    for (int at = 1; at < array.length() - 1; ) {
      int end = endOf(array, at);
      all.add(scalar(array, at, end));
      at = end + 1;
    }
    return all;
  }

  /** A string's own text, or a number's or boolean's spelling. Anything else gives null. */
  public static @Nullable String scalar(String text, int start, int end) {
    return switch (text.charAt(start)) {
      case '{', '[', 'n' -> null;
      case '"' ->
          text.indexOf('\\', start, end) < 0
              ? text.substring(start + 1, end - 1)
              : Mappers.JSON.readValue(text.substring(start, end), String.class);
      default -> text.substring(start, end);
    };
  }

  private static int first(String text, int start, char bracket) {
    return text.charAt(start) == bracket && "]}".indexOf(text.charAt(start + 1)) < 0
        ? start + 1
        : ABSENT;
  }

  private static int following(String text, int at) {
    int end = endOf(text, at);
    return text.charAt(end) == ',' ? end + 1 : ABSENT;
  }
}
