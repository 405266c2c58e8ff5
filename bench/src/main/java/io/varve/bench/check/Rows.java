package io.varve.bench.check;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.varve.base.Mappers;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads a JSON array of row objects, column by column in order. */
final class Rows {
  private static final int MAX_CACHED_TIMES = 20_000;

  /** Answers repeat few buckets, and parsing a time costs more than the rest of its row. */
  private static final LoadingCache<String, Long> TIMES =
      Caffeine.newBuilder()
          .maximumSize(MAX_CACHED_TIMES)
          .executor(Runnable::run)
          .build(text -> OffsetDateTime.parse(text).toInstant().toEpochMilli());

  private final JsonParser parser;

  private Rows(JsonParser parser) {
    this.parser = parser;
  }

  interface Reader {
    /** Reads every column of one row. */
    void read(Rows row) throws WrongAnswer;
  }

  static void forEach(byte[] body, Reader reader) throws WrongAnswer {
    try (JsonParser parser = Mappers.JSON.createParser(body)) {
      Rows rows = new Rows(parser);
      expect(parser.nextToken(), JsonToken.START_ARRAY);
      while (parser.nextToken() == JsonToken.START_OBJECT) {
        reader.read(rows);
        expect(parser.nextToken(), JsonToken.END_OBJECT);
      }
      expect(parser.currentToken(), JsonToken.END_ARRAY);
    } catch (JacksonException | DateTimeParseException e) {
      throw new WrongAnswer("unreadable: " + e.getMessage());
    }
  }

  long time() throws WrongAnswer {
    expect(value(), JsonToken.VALUE_STRING);
    return TIMES.get(parser.getString());
  }

  @Nullable String text() throws WrongAnswer {
    return value() == JsonToken.VALUE_NULL ? null : parser.getString();
  }

  /** A whole number, or -1 for null: no sum of a run is negative. */
  long number() throws WrongAnswer {
    JsonToken token = value();
    if (token == JsonToken.VALUE_NULL) {
      return -1;
    }
    expect(token, JsonToken.VALUE_NUMBER_INT);
    return parser.getLongValue();
  }

  private JsonToken value() throws WrongAnswer {
    expect(parser.nextToken(), JsonToken.PROPERTY_NAME);
    return parser.nextToken();
  }

  private static void expect(@Nullable JsonToken found, JsonToken expected) throws WrongAnswer {
    if (found != expected) {
      throw new WrongAnswer("unreadable: " + found + " where " + expected + " belongs");
    }
  }
}
