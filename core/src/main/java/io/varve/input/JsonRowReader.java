package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.schema.ColumnType;
import io.varve.schema.FieldPaths;
import io.varve.schema.Nested;
import io.varve.values.BadValue;
import io.varve.values.NestedWriter;
import io.varve.values.Numbers;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/** Collects rows from JSON objects, one object at a time. It belongs to one thread. */
final class JsonRowReader {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(NestedWriter.PARSER_LIMITS)
          .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
          // So that NaN is refused with its column, and passes in a field that is ignored.
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .build();

  /** Advice that only a programmer could follow. */
  private static final Pattern PARSER_ADVICE = Pattern.compile("(: | \\()((?!: | \\().)*Feature.*");

  private static final Pattern COMMENT = Pattern.compile("\\x{feff}?\\s*(#|//|/\\*)");
  private static final int BYTE_ORDER_MARK_BYTES = 3;
  private static final int SHORT_TEXT_BYTES = 4 << 10;

  /** A scan that finds few records alike is wasted, so the next waits for so many. */
  private static final int RECORDS_BETWEEN_SHAPES = 2_048;

  /** Fewer records repay no scan, and tell little about a shape. */
  private static final int MIN_SCANNED = 16;

  private final RowAssembler row;

  private final PlainJsonReader plain;

  private final MisspelledKeys keys;
  private final ConnectEnvelopes envelopes;

  /** What the current record's own schema says about its columns. */
  private Map<Integer, ConnectType> declared = Map.of();

  private @Nullable ShapeScanner scanner;
  private boolean scanned;
  private boolean wantsShape;
  private int untilNextShape;

  /** For records that are judged one by one. */
  JsonRowReader(RowAssembler row) {
    this(row, MisspelledKeys.ofRecords(row.layout()));
  }

  JsonRowReader(RowAssembler row, MisspelledKeys keys) {
    this.row = row;
    this.keys = keys;
    plain = new PlainJsonReader(row, keys);
    envelopes = new ConnectEnvelopes(row.paths());
  }

  /**
   * Adds the row that these bytes hold, or adds nothing.
   *
   * @return null, or why the bytes are not a row
   */
  @Nullable String add(byte[] bytes, int offset, int length) {
    declared = envelopes.typesIn(bytes, offset, length);
    return declared.isEmpty() && addPlain(bytes, offset, length)
        ? null
        : addAlone(bytes, offset, length);
  }

  /** Looks ahead at some records, for {@link #addScanned}. */
  void scan(RecordValues records) {
    int count = records.count();
    scanned = false;
    if (count < MIN_SCANNED) {
      return;
    }
    if (scanner == null) {
      untilNextShape = Math.max(0, untilNextShape - count);
      wantsShape = untilNextShape == 0 && envelopes.declareNothing();
    } else if (2 * scanner.scan(records) >= count) {
      scanned = true;
    } else {
      scanner = null;
    }
  }

  /** Adds the row of the last scan's nth record, or leaves that to {@link #add}. */
  boolean addScanned(int nth) {
    if (!scanned || scanner == null) {
      return false;
    }
    try {
      if (scanner.read(nth)) {
        row.end();
        return true;
      }
    } catch (BadValue _) {
      // The full parser gives the reason.
    }
    row.discard();
    return false;
  }

  private void learn(JsonShape shape) {
    untilNextShape = RECORDS_BETWEEN_SHAPES;
    if (shape.gaps().size() <= ShortTexts.MAX_PLACES) {
      scanner = new ShapeScanner(shape, row, plain);
    }
  }

  /** Whatever this does not take is judged by {@link #addAlone}. */
  private boolean addPlain(byte[] bytes, int offset, int length) {
    keys.startRecord();
    JsonShape shape =
        wantsShape && length <= RecordValues.MAX_BYTES
            ? new JsonShape(bytes, offset, length)
            : null;
    wantsShape = false;
    try {
      if (plain.read(bytes, offset, length, shape)) {
        row.end();
        if (shape != null) {
          learn(shape);
        }
        return true;
      }
    } catch (BadValue _) {
      // The full parser gives the reason, with the right column.
    }
    row.discard();
    return false;
  }

  @Nullable String addAlone(byte[] bytes, int offset, int length) {
    int mark = byteOrderMarkLength(bytes, offset, length);
    try (JsonParser parser =
        parsersFor(length)
            .createParser(ObjectReadContext.empty(), bytes, offset + mark, length - mark)) {
      keys.startRecord();
      readObject(parser);
      if (parser.nextToken() != null) {
        throw new BadValue("more follows the JSON object: write one object on each line");
      }
      keys.endRecord(row);
      row.end();
      return null;
    } catch (BadValue bad) {
      row.discard();
      return bad.getMessage();
    } catch (JacksonException malformed) {
      row.discard();
      return describe(malformed, bytes, offset, length);
    }
  }

  /** A factory remembers thousands of names, so a text that may have long ones gets its own. */
  static JsonFactory parsersFor(int bytes) {
    return bytes <= SHORT_TEXT_BYTES ? JSON : JSON.copy();
  }

  static int byteOrderMarkLength(byte[] bytes, int offset, int length) {
    boolean marked =
        length >= BYTE_ORDER_MARK_BYTES
            && bytes[offset] == (byte) 0xef
            && bytes[offset + 1] == (byte) 0xbb
            && bytes[offset + 2] == (byte) 0xbf;
    return marked ? BYTE_ORDER_MARK_BYTES : 0;
  }

  private void readObject(JsonParser parser) {
    JsonToken first = parser.nextToken();
    if (first != JsonToken.START_OBJECT) {
      throw new BadValue(
          first == null ? "it is empty" : "a row must be a JSON object, one on each line");
    }
    readValue(parser, row.paths());
  }

  private void readValue(JsonParser parser, @Nullable FieldPaths place) {
    JsonToken token = parser.currentToken();
    if (place == null) {
      parser.skipChildren();
    } else if (place.column() != FieldPaths.NO_COLUMN) {
      readField(parser, token, place.column());
    } else if (token == JsonToken.START_OBJECT && place.isObject()) {
      readMembers(parser, place);
    } else if (token == JsonToken.START_ARRAY && place.isArray()) {
      for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
        readValue(parser, place.element(index));
      }
    } else if (token != JsonToken.VALUE_NULL) {
      throw row.misplaced(place);
    }
  }

  private void readMembers(JsonParser parser, FieldPaths object) {
    MisspelledKeys.Keys seen = keys.enter(object);
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      FieldPaths member = object.member(name);
      parser.nextToken();
      seen.add(SourceField.value(name));
      if (member == null) {
        skipButForNames(parser, name, seen);
      } else {
        readValue(parser, member);
      }
    }
  }

  private static void skipButForNames(JsonParser parser, String path, MisspelledKeys.Keys seen) {
    if (parser.currentToken() != JsonToken.START_OBJECT || !seen.wantsMembersOf(path)) {
      parser.skipChildren();
      return;
    }
    for (String key = parser.nextName(); key != null; key = parser.nextName()) {
      parser.nextToken();
      seen.addNested(path + "." + key);
      skipButForNames(parser, path + "." + key, seen);
    }
  }

  private void readField(JsonParser parser, JsonToken token, int column) {
    try {
      row.claimByAnyName(column);
      if (row.nested(column) != null) {
        if (token == JsonToken.VALUE_STRING && row.layout().mayQuoteJson()) {
          requireNoQuerysText(column, parser.getString());
        }
        row.open(column).copy(parser);
        row.close(column);
        return;
      }
      switch (token) {
        case VALUE_NULL -> {}
        case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> readNumber(parser, token, column);
        case VALUE_STRING, VALUE_TRUE, VALUE_FALSE -> readText(parser, column);
        default -> throw new BadValue(RowAssembler.NEEDS_NESTED);
      }
    } catch (BadValue bad) {
      throw bad.inColumn(row.fieldNames().get(column));
    }
  }

  private void requireNoQuerysText(int column, String text) {
    String doubt =
        "a query gives this column as text, which JSON cannot tell from a string: send queried rows as CSV";
    if (row.layout().holdsStoredRows()) {
      throw new BadValue(doubt);
    }
    if (spellsAValue(Objects.requireNonNull(row.nested(column)), text)) {
      throw new BadValue(
          doubt
              + ". To keep the string, say events in the request's 'rows' or the command's --rows");
    }
  }

  private static boolean spellsAValue(Nested type, String text) {
    try {
      return NestedWriter.parse(type, text) != null;
    } catch (BadValue _) {
      return false;
    }
  }

  private void readNumber(JsonParser parser, JsonToken token, int column) {
    ColumnType type = row.type(column);
    if (parser.isNaN()) {
      throw Numbers.notFinite(parser.getString());
    }
    boolean isLong =
        token == JsonToken.VALUE_NUMBER_INT
            && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
    ConnectType meant = declared.get(column);
    if (meant != null && isLong) {
      meant.setInteger(row, column, parser.getLongValue());
    } else if (type != ColumnType.STRING && isLong) {
      row.setInteger(column, parser.getLongValue());
    } else {
      if (meant != null) {
        meant.requireNoTimestamp(row, column);
      }
      row.setJsonNumber(column, parser.getString());
    }
  }

  private void readText(JsonParser parser, int column) {
    ConnectType meant = declared.get(column);
    if (meant != null) {
      meant.setJsonText(row, column, parser.getString());
    } else {
      row.setText(
          column, parser.getStringCharacters(), parser.getStringOffset(), parser.getStringLength());
    }
  }

  private static String describe(JacksonException malformed, byte[] bytes, int offset, int length) {
    if (length >= 2 && (bytes[offset] & 0xfe) == 0xfe) {
      return "the text is not UTF-8: save it as UTF-8";
    }
    if (COMMENT.matcher(new String(bytes, offset, length, UTF_8)).lookingAt()) {
      return "it is a comment, which JSON does not allow: remove it";
    }
    if (malformed.getOriginalMessage().startsWith("Unexpected end-of-input")) {
      return "the JSON object is cut short: write each one whole, on one line";
    }
    String where =
        malformed.getLocation() == null
            ? ""
            : " at column " + malformed.getLocation().getColumnNr();
    return "malformed JSON"
        + where
        + ": "
        + PARSER_ADVICE.matcher(malformed.getOriginalMessage()).replaceFirst("");
  }
}
