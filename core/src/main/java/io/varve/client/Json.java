package io.varve.client;

import io.varve.base.VarveException;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * A small JSON value, on Jackson's streaming layer: its mapper takes longer to start than a query.
 */
record Json(@Nullable Object value) {
  private static final JsonFactory FACTORY = new JsonFactory();

  static JsonParser parser(byte[] text) {
    return FACTORY.createParser(ObjectReadContext.empty(), text);
  }

  static Json parse(byte[] text) {
    try (JsonParser parser = parser(text)) {
      parser.nextToken();
      return read(parser);
    } catch (JacksonException e) {
      throw VarveException.badInput("Expected JSON: " + e.getOriginalMessage());
    }
  }

  /** Reads the value at the current token. Numbers and booleans are kept as they were written. */
  static Json read(JsonParser parser) {
    if (parser.isExpectedStartArrayToken()) {
      List<Json> items = new ArrayList<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        items.add(read(parser));
      }
      return new Json(items.toArray(Json[]::new));
    }
    if (parser.isExpectedStartObjectToken()) {
      Map<String, Json> fields = new HashMap<>();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        fields.put(name, read(parser));
      }
      return new Json(fields);
    }
    return new Json(parser.hasToken(JsonToken.VALUE_NULL) ? null : parser.getString());
  }

  static byte[] write(Map<String, ?> object) {
    var bytes = new ByteArrayOutputStream();
    try (JsonGenerator out = FACTORY.createGenerator(ObjectWriteContext.empty(), bytes)) {
      write(object, out);
    }
    return bytes.toByteArray();
  }

  private static void write(Object value, JsonGenerator out) {
    if (value instanceof Map<?, ?> fields) {
      out.writeStartObject();
      fields.forEach((name, field) -> write(field, out.writeName(name.toString())));
      out.writeEndObject();
    } else if (value instanceof List<?> items) {
      out.writeStartArray();
      items.forEach(item -> write(item, out));
      out.writeEndArray();
    } else if (value instanceof String text) {
      out.writeString(text);
    } else {
      out.writeRawValue(value.toString());
    }
  }

  Json get(String name) {
    return value instanceof Map<?, ?> fields && fields.get(name) instanceof Json field
        ? field
        : new Json(null);
  }

  Json at(int index) {
    return list().get(index);
  }

  List<Json> list() {
    return value instanceof Json[] items ? Arrays.asList(items) : List.of();
  }

  String text() {
    if (value instanceof String text) {
      return text;
    }
    throw VarveException.badInput("The JSON lacks a value that Varve always writes");
  }

  @Nullable String textOrNull() {
    return value == null ? null : text();
  }

  long number() {
    return Long.parseLong(text());
  }

  <E extends Enum<E>> E constant(Class<E> type) {
    try {
      return Enum.valueOf(type, text().toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException _) {
      throw VarveException.badInput("This release does not know the name " + text());
    }
  }
}
