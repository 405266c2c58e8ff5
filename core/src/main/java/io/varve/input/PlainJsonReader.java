package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.schema.ColumnType;
import io.varve.schema.FieldPaths;
import io.varve.schema.Nested;
import io.varve.values.BadValue;
import io.varve.values.NestedWriter;
import io.varve.values.Numbers;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads well-formed JSON objects of ordinary size straight from their bytes, and gives up on
 * anything else without saying why.
 *
 * <p>Producers write their fields in one order, so each name is first compared with the one that
 * followed the same name last time. Each step takes a position and returns the next one.
 */
final class PlainJsonReader {
  static final int GIVE_UP = Integer.MAX_VALUE;
  private static final int MAX_DEPTH = 64;
  private static final int MAX_NUMBER_BYTES = 100;
  private static final int MAX_NAME_CHARS = 200;
  private static final int MAX_REMEMBERED_NAMES = 2_000;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final byte[] NULL = "null".getBytes(UTF_8);
  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);
  private static final String ESCAPES = "\"\\/bfnrt";
  private static final String ESCAPED = "\"\\/\b\f\n\r\t";

  /** A field's name, with the one that came after it and the bytes that led up to that's value. */
  private static final class Field {
    final int column;
    final @Nullable FieldPaths place;
    final @Nullable Members members;
    NearNames.@Nullable Stray stray;
    @Nullable Field next;
    byte[] beforeNext = {};

    Field(@Nullable FieldPaths place) {
      this.place = place;
      column = place == null ? FieldPaths.NO_COLUMN : place.column();
      members = place != null && place.isObject() ? new Members(place) : null;
    }
  }

  /** The names that have been seen in one object of the record. */
  private static final class Members {
    final Map<String, Field> fields = new HashMap<>();
    final Field start = new Field(null);
    final Field forgotten = new Field(null);
    final FieldPaths paths;

    Members(FieldPaths object) {
      paths = object;
      object.members().forEach((name, place) -> fields.put(name, new Field(place)));
    }
  }

  private final RowAssembler row;
  private final MisspelledKeys keys;
  private final Members top;
  private final List<NearNames.Stray> strays = new ArrayList<>();
  private int rememberedNames;

  private byte[] bytes = {};
  private int end;
  private @Nullable JsonShape shape;
  private char[] text = new char[64];
  private int textLength;

  PlainJsonReader(RowAssembler row, MisspelledKeys keys) {
    this.keys = keys;
    this.row = row;
    top = new Members(row.paths());
  }

  /**
   * Fills the row's cells, and says whether that is all of it. It may throw {@link BadValue}.
   *
   * @param itsShape hears where the values are
   */
  boolean read(byte[] record, int offset, int length, @Nullable JsonShape itsShape) {
    shape = itsShape;
    bytes = record;
    end = offset + length;
    strays.clear();
    boolean plain = skipSpace(readObject(offset, top)) == end;
    for (int i = 0; plain && i < strays.size(); i++) {
      plain = keys.passesAtAGlance(strays.get(i), row);
    }
    return plain;
  }

  /** Where a value of a record that ends at {@code limit} ends, or {@link #GIVE_UP}. */
  int endOfValue(byte[] record, int from, int limit) {
    bytes = record;
    end = limit;
    return skipValue(from, 0);
  }

  /** As {@link #read}, for one value whose column has been claimed. */
  boolean readValue(byte[] record, int from, int limit, int column) {
    bytes = record;
    end = limit;
    return readValue(from, column) != GIVE_UP;
  }

  private int readObject(int from, Members object) {
    int at = from;
    for (Field field = object.start; at < end; ) {
      Field next = field.next;
      if (next != null && startsWith(at, field.beforeNext)) {
        at += field.beforeNext.length;
        at = byteAt(at) > ' ' ? at : skipSpace(at);
      } else {
        int mark = skipSpace(at);
        if (field != object.start && byteAt(mark) == '}') {
          return mark + 1;
        }
        at = learnNext(object, field, at, mark);
        next = field.next;
        if (next == null || at == GIVE_UP) {
          return GIVE_UP;
        }
      }
      field = next;
      at = field.column < 0 ? readOther(at, field) : readColumn(at, field.column);
    }
    return GIVE_UP;
  }

  /** Paths into arrays are left to the full parser. */
  private int readOther(int from, Field field) {
    if (field.place == null) {
      boolean judged =
          field.stray != null && (byteAt(from) == '{' || !field.stray.misses().isEmpty());
      if (judged) {
        strays.add(field.stray);
      }
      int to = strays.size() > MAX_REMEMBERED_NAMES ? GIVE_UP : skipValue(from, 0);
      return noteGap(from, to, FieldPaths.NO_COLUMN, judged || field.stray == null);
    }
    return field.members != null && byteAt(from) == '{'
        ? readObject(from, field.members)
        : skipWord(from, NULL);
  }

  private int learnNext(Members object, Field field, int from, int mark) {
    int at = byteAt(mark) == (field == object.start ? '{' : ',') ? readName(mark + 1) : GIVE_UP;
    if (at >= end || at - from > 2 * MAX_NAME_CHARS) {
      return GIVE_UP;
    }
    String name = new String(text, 0, textLength);
    Field known = object.fields.get(name);
    field.next = known != null ? known : unknown(object, name);
    field.beforeNext = Arrays.copyOfRange(bytes, from, at);
    return at;
  }

  private Field unknown(Members object, String name) {
    Field field = new Field(null);
    field.stray = keys.strayOf(object.paths, name);
    if (rememberedNames < MAX_REMEMBERED_NAMES) {
      object.fields.put(name, field);
      rememberedNames++;
      return field;
    }
    return field.stray == null ? object.forgotten : field;
  }

  /** Goes on to where the value starts. */
  private int readName(int from) {
    int quote = skipSpace(from);
    int colon = byteAt(quote) == '"' ? skipSpace(readString(quote + 1)) : GIVE_UP;
    boolean plain = textLength <= MAX_NAME_CHARS && byteAt(colon) == ':';
    for (int i = 0; plain && i < textLength; i++) {
      plain = !Character.isSurrogate(text[i]);
    }
    return plain ? skipSpace(colon + 1) : GIVE_UP;
  }

  private int readColumn(int from, int column) {
    row.claim(column);
    return noteGap(from, readValue(from, column), column, true);
  }

  private int noteGap(int from, int to, int column, boolean takesObject) {
    if (shape != null && to != GIVE_UP) {
      shape.addGap(from, to, column, takesObject);
    }
    return to;
  }

  private int readValue(int from, int column) {
    Nested nested = row.nested(column);
    if (nested != null) {
      return readNested(from, column, nested);
    }
    int first = byteAt(from);
    if (first == '-' || isDigit(first)) {
      return readNumber(from, column);
    }
    if (first == 'n') {
      return skipWord(from, NULL);
    }
    int at =
        switch (first) {
          case '"' -> readString(from + 1);
          case 't' -> readWord(from, TRUE);
          case 'f' -> readWord(from, FALSE);
          default -> GIVE_UP;
        };
    if (at != GIVE_UP) {
      row.setText(column, text, 0, textLength);
    }
    return at;
  }

  private int readNested(int from, int column, Nested type) {
    int at = byteAt(from) == '"' && row.layout().mayQuoteJson() ? GIVE_UP : skipValue(from, 1);
    if (at != GIVE_UP) {
      row.setNested(column, NestedWriter.ofValid(type, bytes, from, at));
    }
    return at;
  }

  private int readNumber(int from, int column) {
    byte[] in = bytes;
    int limit = end;
    int first = in[from] == '-' ? from + 1 : from;
    int at = first;
    long value = 0;
    int next = 0;
    for (; at < limit && (next = in[at]) >= '0' && next <= '9'; at++) {
      value = value * 10 + (next - '0');
    }
    int digits = at - first;
    if (next != '.'
        && next != 'e'
        && next != 'E'
        && digits > 0
        && (digits == 1 || in[first] != '0')
        && (digits <= Numbers.DIGITS_THAT_ALWAYS_FIT
            || (digits == Numbers.DIGITS_THAT_ALWAYS_FIT + 1 && value > 0))
        && row.type(column) != ColumnType.STRING) {
      row.setInteger(column, first == from ? value : -value);
      return at;
    }
    return readOtherNumber(from, column);
  }

  private int readOtherNumber(int from, int column) {
    int at = skipNumber(from);
    if (at != GIVE_UP) {
      row.setJsonNumber(column, new String(bytes, from, at - from, UTF_8));
    }
    return at;
  }

  private int skipNumber(int from) {
    int at = byteAt(from) == '-' ? from + 1 : from;
    at = byteAt(at) == '0' ? at + 1 : skipDigits(at);
    if (byteAt(at) == '.') {
      at = skipDigits(at + 1);
    }
    if (byteAt(at) == 'e' || byteAt(at) == 'E') {
      at = skipDigits(byteAt(at + 1) == '+' || byteAt(at + 1) == '-' ? at + 2 : at + 1);
    }
    return at - from > MAX_NUMBER_BYTES ? GIVE_UP : at;
  }

  /** There must be at least one. */
  private int skipDigits(int from) {
    int at = from;
    while (isDigit(byteAt(at))) {
      at++;
    }
    return at == from ? GIVE_UP : at;
  }

  /** Puts the string that follows an opening quote in {@link #text}. */
  private int readString(int from) {
    byte[] in = bytes;
    char[] out = text;
    int limit = Math.min(end, from + out.length);
    for (int at = from; at < limit; at++) {
      byte next = in[at];
      if (next == '"') {
        textLength = at - from;
        return at + 1;
      }
      if (next < ' ' || next == '\\') {
        break;
      }
      out[at - from] = (char) next;
    }
    return readOtherString(from);
  }

  private int readOtherString(int from) {
    textLength = 0;
    for (int at = from; at < end; ) {
      if (textLength + 2 > text.length) {
        text = Arrays.copyOf(text, 2 * text.length);
      }
      byte next = bytes[at];
      if (next == '"') {
        return at + 1;
      } else if (next == '\\') {
        at = readEscape(at + 1);
      } else if (next >= ' ') {
        text[textLength++] = (char) next;
        at++;
      } else {
        at = readWideCharacter(at);
      }
    }
    return GIVE_UP;
  }

  private int readEscape(int at) {
    int known = ESCAPES.indexOf(byteAt(at));
    if (known >= 0) {
      text[textLength++] = ESCAPED.charAt(known);
      return at + 1;
    }
    int code = 0;
    for (int digit = at + 1; digit <= at + 4; digit++) {
      if (byteAt(at) != 'u' || !HexFormat.isHexDigit(byteAt(digit))) {
        return GIVE_UP;
      }
      code = code * 16 + HexFormat.fromHexDigit(byteAt(digit));
    }
    text[textLength++] = (char) code;
    return at + 5;
  }

  /** Takes only the shortest UTF-8 of a real character. */
  private int readWideCharacter(int from) {
    int length = Integer.numberOfLeadingZeros(~(bytes[from] << 24));
    if (length < 2 || length > 4) {
      return GIVE_UP;
    }
    int code = bytes[from] & (0x7f >> length);
    for (int at = from + 1; at < from + length; at++) {
      if ((byteAt(at) & 0xc0) != 0x80) {
        return GIVE_UP;
      }
      code = code << 6 | (bytes[at] & 0x3f);
    }
    int shortest = code < 0x80 ? 1 : code < 0x800 ? 2 : code < 0x10000 ? 3 : 4;
    if (length != shortest
        || code > Character.MAX_CODE_POINT
        || (length == 3 && Character.isSurrogate((char) code))) {
      return GIVE_UP;
    }
    textLength += Character.toChars(code, text, textLength);
    return from + length;
  }

  private int skipValue(int from, int depth) {
    return switch (byteAt(from)) {
      case '"' -> readString(from + 1);
      case '{' -> skipMembers(from + 1, '}', depth + 1);
      case '[' -> skipMembers(from + 1, ']', depth + 1);
      case 't' -> skipWord(from, TRUE);
      case 'f' -> skipWord(from, FALSE);
      case 'n' -> skipWord(from, NULL);
      default -> skipNumber(from);
    };
  }

  private int skipMembers(int from, char closer, int depth) {
    int at = skipSpace(from);
    if (byteAt(at) == closer) {
      return at + 1;
    }
    while (depth <= MAX_DEPTH) {
      at = skipSpace(skipValue(closer == '}' ? readName(at) : skipSpace(at), depth));
      if (byteAt(at) != ',') {
        return byteAt(at) == closer ? at + 1 : GIVE_UP;
      }
      at++;
    }
    return GIVE_UP;
  }

  private int readWord(int from, byte[] word) {
    for (textLength = 0; textLength < word.length; textLength++) {
      text[textLength] = (char) word[textLength];
    }
    return skipWord(from, word);
  }

  private int skipWord(int from, byte[] word) {
    return startsWith(from, word) ? from + word.length : GIVE_UP;
  }

  private boolean startsWith(int from, byte[] expected) {
    byte[] in = bytes;
    if (expected.length > end - from) {
      return false;
    }
    int last = expected.length - Long.BYTES;
    if (last < 0) {
      return Arrays.equals(in, from, from + expected.length, expected, 0, expected.length);
    }
    for (int i = 0; i < last; i += Long.BYTES) {
      if ((long) WORDS.get(in, from + i) != (long) WORDS.get(expected, i)) {
        return false;
      }
    }
    return (long) WORDS.get(in, from + last) == (long) WORDS.get(expected, last);
  }

  private int skipSpace(int from) {
    int at = from;
    for (int next = byteAt(at); next == ' ' || next == '\t' || next == '\r' || next == '\n'; ) {
      next = byteAt(++at);
    }
    return at;
  }

  /** Zero past the end, which no step accepts. */
  private int byteAt(int at) {
    return at < end ? bytes[at] : 0;
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }
}
