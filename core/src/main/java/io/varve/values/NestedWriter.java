package io.varve.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.VarveException;
import io.varve.schema.Nested;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.json.JsonFactory;

/**
 * Writes one {@link Nested} value in its only spelling: with no spaces, the fewest escapes, and
 * each number's own digits. So equal values are equal strings, whichever format they came in.
 */
public final class NestedWriter {
  public static final int MAX_DEPTH = 64;
  public static final int MAX_CHARS = 1 << 20;
  public static final int MAX_ELEMENTS = 10_000;

  /** More than the longest decimal of Avro, Protobuf or Parquet that is read. */
  private static final int MAX_DIGITS = 4_000;

  /** A parser must take whatever another format can put in a value. */
  public static final StreamReadConstraints PARSER_LIMITS =
      StreamReadConstraints.builder()
          .maxNameLength(3 * MAX_CHARS)
          .maxNumberLength(MAX_DIGITS)
          .build();

  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(PARSER_LIMITS)
          .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .build();

  private final Nested type;
  private final StringBuilder text = new StringBuilder();
  private int depth;
  private int elements;
  private boolean needsComma;
  private boolean naming;

  public NestedWriter(Nested type) {
    this.type = type;
  }

  /** The value that some JSON text spells, or {@code BAD_INPUT}. JSON's null is no value. */
  public static @Nullable String ofText(Nested type, String json) {
    try {
      return parse(type, json);
    } catch (BadValue bad) {
      throw misfit(type, bad);
    }
  }

  /** An array of elements that are given as text, or {@code BAD_INPUT}. */
  public static @Nullable String ofElements(Nested type, List<@Nullable String> all) {
    try {
      NestedWriter array = new NestedWriter(type);
      array.start('[');
      for (String element : all) {
        if (element == null) {
          array.addNull();
        } else {
          array.addString(element);
        }
      }
      array.end(']');
      return array.finish();
    } catch (BadValue bad) {
      throw misfit(type, bad);
    }
  }

  private static VarveException misfit(Nested type, BadValue bad) {
    return VarveException.badInput(
        "A value does not fit the type " + type.spelling() + ": " + bad.getMessage());
  }

  public static @Nullable String parse(Nested type, String json) {
    NestedWriter value = new NestedWriter(type);
    value.addJson(json);
    return value.finish();
  }

  /** The value that some JSON text spells. Blank text is null. */
  public void addJson(String json) {
    if (naming) {
      addString(json);
      return;
    }
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json)) {
      if (parser.nextToken() == null) {
        addNull();
        return;
      }
      copy(parser);
      if (parser.nextToken() != null) {
        throw BadValue.about(json, "is more than one JSON value");
      }
    } catch (JacksonException _) {
      throw BadValue.about(json, "is not JSON");
    }
  }

  /** For UTF-8 that is known to be JSON of a fitting depth. Mostly only its spaces must go. */
  public static @Nullable String ofValid(Nested type, byte[] json, int from, int to) {
    byte[] compact = new byte[to - from];
    int length = 0;
    boolean plain =
        compact.length < MAX_ELEMENTS
            && (json[from] == '[' || (json[from] == '{' && !type.isArray()));
    boolean quoted = false;
    int digits = 0;
    for (int at = from; plain && at < to; at++) {
      byte next = json[at];
      quoted ^= next == '"';
      if (quoted || next == '"') {
        plain = next != '\\' && type != Nested.LONGS;
      } else if (next <= ' ') {
        continue;
      } else if (type.isArray() && at > from) {
        digits = next >= '0' && next <= '9' && type == Nested.LONGS ? digits + 1 : 0;
        plain = digits > 0 ? digits <= Numbers.DIGITS_THAT_ALWAYS_FIT : next == ',' || next == ']';
      }
      compact[length++] = next;
    }
    return plain
        ? new String(compact, 0, length, UTF_8)
        : parse(type, new String(json, from, to - from, UTF_8));
  }

  /** Takes the value at which a parser stands, and leaves it at that value's last token. */
  public void copy(JsonParser parser) {
    int outside = depth;
    for (JsonToken token = parser.currentToken(); ; token = parser.nextToken()) {
      switch (token) {
        case START_OBJECT -> start('{');
        case END_OBJECT -> end('}');
        case START_ARRAY -> start('[');
        case END_ARRAY -> end(']');
        case PROPERTY_NAME -> addName(parser.currentName());
        case VALUE_STRING -> addString(parser.getString());
        case VALUE_NULL -> addNull();
        default -> addLiteral(parser.getString());
      }
      if (depth == outside) {
        return;
      }
    }
  }

  public boolean isJson() {
    return type == Nested.JSON;
  }

  public boolean holdsLongs() {
    return type == Nested.LONGS;
  }

  public void start(char bracket) {
    if (type.isArray() && (bracket != '[' || depth > 0)) {
      throw depth == 0
          ? noArray()
          : new BadValue("an array's elements cannot be objects or arrays: use the type json");
    }
    if (++depth > MAX_DEPTH) {
      throw new BadValue("it is nested over " + MAX_DEPTH + " levels deep");
    }
    separate();
    text.append(bracket);
    needsComma = false;
  }

  public void end(char bracket) {
    depth--;
    text.append(bracket);
    needsComma = true;
  }

  /** Makes the next string or literal a member's name. */
  public void expectName() {
    naming = true;
  }

  public void addName(String name) {
    expectName();
    addString(name);
  }

  public void addNull() {
    if (naming) {
      throw new BadValue("a map's key is null");
    }
    separate();
    text.append("null");
  }

  public void addString(String value) {
    requireScalarsPlace();
    if (holdsLongs() && value.isBlank()) {
      addNull();
      return;
    }
    if (holdsLongs()) {
      addLong(Numbers.toLong(value.strip()));
      return;
    }
    BadValue.requireUnicode(value.toCharArray(), 0, value.length());
    separate();
    JsonStringEncoder.getInstance().quoteAsString(value, text.append('"'));
    text.append(naming ? "\":" : "\"");
    needsComma = !naming;
    naming = false;
  }

  /** A number, true or false, as JSON spells it. NaN and the infinities become strings. */
  public void addLiteral(String literal) {
    requireScalarsPlace();
    if (holdsLongs()) {
      addLong(Numbers.exactLong(Numbers.ofJson(literal)));
    } else if (naming || type == Nested.STRINGS || isNotFinite(literal)) {
      addString(literal);
    } else {
      separate();
      text.append(literal);
    }
  }

  private static boolean isNotFinite(String literal) {
    return literal.indexOf('N') >= 0 || literal.indexOf('I') >= 0;
  }

  private void addLong(long value) {
    separate();
    text.append(value);
  }

  private void requireScalarsPlace() {
    if (type.isArray() && depth == 0) {
      throw noArray();
    }
  }

  private static BadValue noArray() {
    return new BadValue("it must be an array");
  }

  private void separate() {
    requireShort();
    if (needsComma) {
      text.append(',');
      if (type.isArray() && ++elements == MAX_ELEMENTS) {
        throw new BadValue("the array has over " + MAX_ELEMENTS + " elements");
      }
    }
    needsComma = true;
  }

  private void requireShort() {
    if (text.length() > MAX_CHARS) {
      throw tooLong();
    }
  }

  public static BadValue tooLong() {
    return new BadValue("its JSON text has over " + MAX_CHARS + " characters");
  }

  public @Nullable String finish() {
    requireShort();
    return "null".contentEquals(text) ? null : text.toString();
  }
}
