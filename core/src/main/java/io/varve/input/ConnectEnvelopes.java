package io.varve.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.varve.schema.FieldPaths;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/**
 * Kafka Connect's JSON puts each record under {@code payload}, beside a {@code schema} that says
 * which numbers are times and which strings are decimals. It belongs to one thread.
 */
final class ConnectEnvelopes {
  /** Loaded only once a record has a schema. */
  private static final class Trees {
    static final ObjectReader READER =
        JsonMapper.shared().reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
  }

  private final @Nullable FieldPaths payload;

  /** The last record that had a schema, up to that schema's end. Most begin alike. */
  private @Nullable String knownStart;

  private Map<Integer, ConnectType> known = Map.of();

  ConnectEnvelopes(FieldPaths record) {
    payload = record.member("payload");
  }

  /** Whether no record can declare a type for any column. */
  boolean declareNothing() {
    return payload == null || payload.column() != FieldPaths.NO_COLUMN;
  }

  /** The types that a record declares for the table's columns. */
  Map<Integer, ConnectType> typesIn(byte[] bytes, int offset, int length) {
    if (payload == null || declareNothing()) {
      return Map.of();
    }
    String record = new String(bytes, offset, length, ISO_8859_1);
    if (knownStart != null && record.startsWith(knownStart)) {
      return known;
    }
    if (!record.contains("\"schema\"")) {
      return Map.of();
    }
    int mark = JsonRowReader.byteOrderMarkLength(bytes, offset, length);
    try (JsonParser parser =
        JsonRowReader.parsersFor(length)
            .createParser(
                ObjectReadContext.empty(),
                Arrays.copyOfRange(bytes, offset + mark, offset + length))) {
      boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
      while (isObject && parser.nextName() != null) {
        if (parser.nextToken() == JsonToken.START_OBJECT && parser.currentName().equals("schema")) {
          Map<Integer, ConnectType> types = new HashMap<>();
          collect(Trees.READER.readTree(parser), payload, types);
          known = types;
          knownStart = record.substring(0, mark + (int) parser.currentLocation().getByteOffset());
          return types;
        }
        parser.skipChildren();
      }
    } catch (JacksonException _) {
      // Whoever reads the row says what is wrong with it.
    }
    return Map.of();
  }

  private static void collect(JsonNode schema, FieldPaths place, Map<Integer, ConnectType> types) {
    if (place.column() != FieldPaths.NO_COLUMN) {
      ConnectType type =
          ConnectType.named(
              schema.path("name").asString(""),
              schema.path("parameters").path("scale").asString(""));
      if (type != null) {
        types.put(place.column(), type);
      }
    }
    place.elements().values().forEach(element -> collect(schema.path("items"), element, types));
    place.members().forEach((name, member) -> collect(memberOf(schema, name), member, types));
  }

  /** A struct's field, or a map's values. */
  private static JsonNode memberOf(JsonNode schema, String name) {
    return schema
        .path("fields")
        .valueStream()
        .filter(field -> field.path("field").asString("").equals(name))
        .findFirst()
        .orElseGet(() -> schema.path("values"));
  }
}
