package io.varve.query.sql.parse;

import io.varve.base.Texts;
import io.varve.query.function.ExactNumbers;
import io.varve.query.plan.Rational;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.timeline.NamedSnapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Takes the values out of a statement in one pass, and drops its comments and spare white space.
 *
 * <p>Number 42 becomes, say, {@code 1003}, and {@code 'x'} becomes {@code '1004'}: slots 3 and 4.
 * The parser sees only that text, so nothing that it builds can depend on a value.
 */
public final class Lexer {
  public static final int MAX_LENGTH = 256 * 1024;
  static final int MAX_PARENTHESES = 64;

  /** The bound on words and operators. Calcite's time grows with the square of a run of them. */
  static final int MAX_WORDS = 20_000;

  /** The bound on the other tokens that the parser builds something for. */
  static final int MAX_ITEMS = 200_000;

  /** The number of slot 0, which sets slots apart from any literal that the parser makes up. */
  public static final int FIRST_SLOT = 1000;

  /** The kind of a whole number written out. Only that can be an ordinal. */
  public static final char WRITTEN_INTEGER = '#';

  /**
   * The kind of a DECIMAL is this plus twice its scale, and one more if its slot holds {@link
   * Rational#text} and not a long. All other kinds are lower.
   */
  public static final char FIRST_DECIMAL = 128;

  /** Shorter lists have few shapes, which are quickly planned. */
  private static final int MAX_UNPADDED = 16;

  /** Padding must not take a statement past a limit on its size. */
  private static final int MAX_PADDED_SLOTS = 16_384;

  private static final char NULL = '-';
  private static final char NULL_DOUBLE = 'd';

  /**
   * Some editors show these as line breaks and others do not, so what follows may be meant either
   * way.
   */
  private static final String DOUBTFUL_LINE_ENDS = "\u000b\f\u0085\u2028\u2029";

  private static final String DECIMAL = "DECIMAL";
  private static final String AT_SNAPSHOT = "AT SNAPSHOT";

  /** Each is a timeline that the router or the worker must hold. */
  private static final int MAX_SNAPSHOTS = 4;

  private static final String SMALLEST_LONG_DIGITS = "9223372036854775808";

  private final SqlQuery query;
  private final int slotsBefore;
  private final String sql;
  private final StringBuilder text;
  private final StringBuilder kinds = new StringBuilder();
  private final List<Value> slots = new ArrayList<>();
  private final SortedSet<String> snapshots = new TreeSet<>();
  private int at;
  private int depth;
  private int words;
  private int items;
  private int parameters;

  /** For each slot, the parameter that fills it, or -1. */
  final IntList sources = new IntArrayList();

  /** The IN whose parenthesis was the last one, if that opened. */
  private @Nullable OpenList list;

  private boolean padsLists = true;

  /** How many of these came before it. */
  private record OpenList(int words, int slots) {}

  Lexer(SqlQuery query) {
    this(query, 0);
  }

  /** For text whose slots will follow so many others. */
  Lexer(SqlQuery query, int slotsBefore) {
    this.slotsBefore = slotsBefore;
    this.query = query;
    this.sql = query.sql();
    this.text = new StringBuilder(sql.length() + 32);
  }

  /** Its shape has a slot for each value that was written, and no more. */
  Lexer asWritten() {
    padsLists = false;
    return this;
  }

  Lexed lex() {
    while (at < sql.length()) {
      token();
    }
    if (parameters != query.parameters().size()) {
      throw SqlErrors.invalid(
          "The query has %d question marks, but %d parameters were given"
              .formatted(parameters, query.parameters().size()));
    }
    while (endsWith(' ') || endsWith(';')) {
      text.setLength(text.length() - 1);
    }
    slots.add(Value.ofTimestamp(query.now()));
    return new Lexed(
        query,
        new Lexed.Shape(
            text.toString(), kinds.toString(), null, false, query.strictCasts(), query.postgres()),
        slots,
        words + items,
        null,
        Map.of(),
        List.copyOf(snapshots));
  }

  static void requireShort(String sql) {
    if (sql.length() > MAX_LENGTH) {
      throw SqlErrors.pastLimit("length in characters", MAX_LENGTH);
    }
  }

  static int countParameters(String sql) {
    requireShort(sql);
    Lexer lexer = new Lexer(new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0));
    while (lexer.at < sql.length()) {
      lexer.token();
    }
    return lexer.parameters;
  }

  /** Where in the original the token at an offset of the shape starts. */
  int originalOffset(int shapeOffset) {
    while (at < sql.length()) {
      int start = at;
      token();
      if (text.length() > shapeOffset) {
        return start;
      }
    }
    return at;
  }

  private void token() {
    char c = sql.charAt(at);
    if (isDigit(c) || (c == '.' && isDigit(peek(1)))) {
      number();
    } else if (c == '\'') {
      addString(quoted('\''));
    } else if (c == '"') {
      int start = at;
      quoted('"');
      countItem();
      text.append(sql, start, at);
    } else if ((c == 'U' || c == 'u') && peek(1) == '&' && peek(2) == '\'') {
      unicodeString();
    } else if (isWordPart(c)) {
      word();
    } else {
      symbol(c);
    }
  }

  private void symbol(char c) {
    if (c == '-' && peek(1) == '-') {
      lineComment();
    } else if (c == '/' && peek(1) == '*') {
      int end = sql.indexOf("*/", at + 2);
      if (end < 0) {
        throw SqlErrors.syntax(sql, at, "the comment never ends");
      }
      skipTo(end + 2);
    } else if (Character.isWhitespace(c)) {
      skipTo(at + 1);
    } else if (c == '?') {
      parameter();
    } else if (c == '`' || (c == '/' && peek(1) == '/')) {
      throw SqlErrors.syntax(sql, at, "quote names with \" and start comments with --");
    } else if (c == '{') {
      throw SqlErrors.syntax(
          sql, at, "JDBC's escapes are not supported: write plain SQL, such as DATE '2027-01-05'");
    } else {
      depth += c == '(' ? 1 : c == ')' ? -1 : 0;
      if (depth > MAX_PARENTHESES) {
        throw SqlErrors.pastLimit("nesting of parentheses", MAX_PARENTHESES);
      }
      if (c == '(') {
        countItem();
        list = startOfLast("IN") < 0 ? null : new OpenList(words, slots.size());
      } else if (c == ')') {
        closeList();
      } else if (c != ',' && !signsItem(c)) {
        countWord();
      }
      text.append(c);
      at++;
    }
  }

  /**
   * Repeats the last value of an IN's list up to one of four lengths in each doubling. Otherwise
   * each length would be a shape, which takes milliseconds to plan and crowds others out.
   */
  private void closeList() {
    OpenList open = list;
    list = null;
    if (open == null || !padsLists || open.words != words) {
      return;
    }
    int length = slots.size() - open.slots;
    if (length <= MAX_UNPADDED || slots.size() > MAX_PADDED_SLOTS) {
      return;
    }
    int last = slots.size() - 1;
    String quote = text.charAt(text.length() - 2) == '\'' ? "'" : "";
    if (!endsWith(", " + quote + (FIRST_SLOT + slotsBefore + last) + quote + " ")) {
      return;
    }
    for (int more = Math.floorMod(-length, Integer.highestOneBit(length) / 4); more > 0; more--) {
      text.append(',');
      appendSlot(slots.get(last), kinds.charAt(last), quote, sources.getInt(last));
    }
  }

  private void lineComment() {
    boolean looksEnded = false;
    for (; at < sql.length() && peek(0) != '\n' && peek(0) != '\r'; at++) {
      if (DOUBTFUL_LINE_ENDS.indexOf(peek(0)) >= 0) {
        looksEnded = true;
      } else if (looksEnded && !Character.isWhitespace(peek(0))) {
        throw SqlErrors.syntax(sql, at, "end the comment before this with an ordinary line break");
      }
    }
    space();
  }

  /** The sign of a list's item is part of its number. */
  private boolean signsItem(char c) {
    int before = text.length() - (endsWith(' ') ? 2 : 1);
    return (c == '-' || c == '+')
        && before >= 0
        && text.charAt(before) == ','
        && (isDigit(peek(1)) || peek(1) == '.');
  }

  private void skipTo(int end) {
    at = end;
    space();
  }

  private void space() {
    if (!text.isEmpty() && !endsWith(' ')) {
      text.append(' ');
    }
  }

  private void countWord() {
    if (++words > MAX_WORDS) {
      throw SqlErrors.pastLimit("number of words and operators", MAX_WORDS);
    }
  }

  private void countItem() {
    if (++items > MAX_ITEMS) {
      throw SqlErrors.pastLimit("number of values, quoted names and parentheses", MAX_ITEMS);
    }
  }

  private void word() {
    countWord();
    int start = at;
    while (isWordPart(peek(0))) {
      at++;
    }
    text.append(sql, start, at);
  }

  private void number() {
    int start = at;
    digits();
    int wholeEnd = at;
    if (peek(0) == '.') {
      at++;
      digits();
    }
    int sign = peek(1) == '+' || peek(1) == '-' ? 1 : 0;
    if ((peek(0) == 'e' || peek(0) == 'E') && isDigit(peek(1 + sign))) {
      at += 1 + sign;
      digits();
    }
    if (isWordPart(peek(0))) {
      throw SqlErrors.syntax(sql, start, "a number runs into a name");
    }
    if (at == wholeEnd) {
      wholeNumber(start);
    } else {
      numberWithPoint(start);
    }
  }

  /** It is a decimal, unless its exponent puts it beyond the digits of any declared one. */
  private void numberWithPoint(int start) {
    String digits = sql.substring(start, at);
    BigDecimal value = ExactNumbers.parse(digits);
    if (value == null) {
      throw SqlErrors.syntax(sql, at, "a number has too many digits");
    }
    int length = Math.max(value.scale(), value.precision() - value.scale());
    if (length > Math.max(Decimal.MAX_DECLARED_PRECISION, digits.length())) {
      addNumber(Value.ofDouble(value.doubleValue()));
    } else {
      addDecimal(value);
    }
  }

  private void addDecimal(BigDecimal value) {
    int scale = Math.max(0, value.scale());
    BigInteger units = value.setScale(scale).unscaledValue();
    boolean wide = scale > Decimal.MAX_PRECISION || units.bitLength() >= Long.SIZE;
    addSlot(
        wide ? Value.ofString(Rational.of(value).text()) : Value.ofLong(units.longValue()),
        (char) (FIRST_DECIMAL + 2 * scale + (wide ? 1 : 0)),
        "");
  }

  private void wholeNumber(int start) {
    try {
      addSlot(Value.ofLong(Long.parseLong(sql, start, at, 10)), WRITTEN_INTEGER, "");
    } catch (NumberFormatException pastLong) {
      String digits = sql.substring(start, at);
      if (!endsWith('-') || !digits.equals(SMALLEST_LONG_DIGITS)) {
        throw SqlErrors.syntax(sql, start, "too big for a BIGINT; end it with .0 for a DECIMAL");
      }
      // Only the negative number exists, so it takes the sign: x -N is x +(-N).
      text.setCharAt(text.length() - 1, '+');
      addNumber(Value.ofLong(Long.MIN_VALUE));
    }
  }

  private void digits() {
    while (isDigit(peek(0))) {
      at++;
    }
  }

  /** Reads up to the closing quote. A doubled quote stands for one. */
  private String quoted(char quote) {
    int start = at;
    boolean doubled = false;
    while (true) {
      int end = sql.indexOf(quote, at + 1);
      if (end < 0) {
        throw SqlErrors.syntax(sql, start, "the closing " + quote + " is missing");
      }
      at = end + 1;
      if (peek(0) != quote) {
        String body = sql.substring(start + 1, end);
        return doubled ? body.replace("" + quote + quote, "" + quote) : body;
      }
      doubled = true;
    }
  }

  /** Reads {@code U&'caf\00e9'}. */
  private void unicodeString() {
    int start = at;
    at += 2;
    String body = quoted('\'');
    StringBuilder decoded = new StringBuilder();
    try {
      for (int i = 0; i < body.length(); ) {
        if (body.charAt(i) != '\\') {
          decoded.append(body.charAt(i++));
        } else if (body.startsWith("\\", i + 1)) {
          decoded.append('\\');
          i += 2;
        } else {
          decoded.append((char) HexFormat.fromHexDigits(body, i + 1, i + 5));
          i += 5;
        }
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw SqlErrors.syntax(sql, start, "a backslash needs four hexadecimal digits");
    }
    if (!Texts.isWhole(decoded.toString())) {
      throw SqlErrors.syntax(sql, start, "an escape spells half of a character");
    }
    addString(decoded.toString());
  }

  private void parameter() {
    at++;
    List<Value> values = query.parameters();
    Value value =
        parameters < values.size() ? values.get(parameters) : Value.nullOf(ColumnType.STRING);
    parameters++;
    if (value.type() != ColumnType.STRING || value.text() == null || !addSnapshot(value.text())) {
      addNumber(value);
      sources.set(slots.size() - 1, parameters - 1);
    }
  }

  private void addNumber(Value value) {
    boolean number = value.type() == ColumnType.DOUBLE || value.type() == ColumnType.LONG;
    if (number && value.text() != null) {
      addDecimal(new BigDecimal(value.text()));
      return;
    }
    if (value.standsForDate()) {
      space();
      text.append("DATE");
      addSlot(Value.ofTimestamp(value.bits()), 'T', "'");
      return;
    }
    if (value.type() == ColumnType.TIMESTAMP && value.text() != null) {
      space();
      text.append("TIMESTAMP WITH TIME ZONE");
      addSlot(Value.ofString(value.text()), 'S', "'");
      return;
    }
    addSlot(value, kindOf(value), "");
  }

  /** That of a parameter which its slot holds as it is. */
  static char kindOf(Value value) {
    char ifMissing = value.type() == ColumnType.DOUBLE ? NULL_DOUBLE : NULL;
    return value.missing() ? ifMissing : value.type().name().charAt(0);
  }

  private void addString(String value) {
    if (addSnapshot(value)) {
      return;
    }
    int word = startOfLast(DECIMAL);
    if (word < 0) {
      addSlot(Value.ofString(value), 'S', "'");
      return;
    }
    // DECIMAL '1.5' is the number 1.5.
    Value number = ExactNumbers.declaredDecimal(value);
    if (number == null) {
      throw SqlErrors.syntax(sql, at, "DECIMAL needs a number in its quotes");
    }
    text.setLength(word);
    addNumber(number);
  }

  /** Turns {@code t AT SNAPSHOT 'x'} into {@code t."@x"}, which Calcite takes for a name. */
  private boolean addSnapshot(String name) {
    int start = startOfLast(AT_SNAPSHOT);
    if (start < 0) {
      return false;
    }
    if (name.isEmpty()
        || !name.codePoints().allMatch(c -> c != '"' && !Character.isISOControl(c))) {
      throw SqlErrors.syntax(sql, at, "AT SNAPSHOT needs a snapshot's name");
    }
    countItem();
    snapshots.add(name);
    if (snapshots.size() > MAX_SNAPSHOTS) {
      throw SqlErrors.pastLimit("number of snapshots", MAX_SNAPSHOTS);
    }
    text.setLength(start);
    text.append(".\"").append(NamedSnapshot.AT).append(name).append("\" ");
    return true;
  }

  /** Where some words start if the text ends with them, or else -1. */
  private int startOfLast(String ending) {
    int start = text.length() - (endsWith(' ') ? 1 : 0) - ending.length();
    boolean found =
        start >= 0
            && (start == 0 || !isWordPart(text.charAt(start - 1)))
            && text.substring(start, start + ending.length()).equalsIgnoreCase(ending);
    return found ? start : -1;
  }

  private void addSlot(Value value, char kind, String quote) {
    countItem();
    appendSlot(value, kind, quote, -1);
  }

  private void appendSlot(Value value, char kind, String quote, int source) {
    sources.add(source);
    space();
    text.append(quote).append(FIRST_SLOT + slotsBefore + slots.size()).append(quote).append(' ');
    kinds.append(kind);
    slots.add(value);
  }

  private boolean endsWith(char c) {
    return !text.isEmpty() && text.charAt(text.length() - 1) == c;
  }

  private boolean endsWith(String ending) {
    return text.indexOf(ending, text.length() - ending.length()) >= 0;
  }

  private char peek(int ahead) {
    return at + ahead < sql.length() ? sql.charAt(at + ahead) : ' ';
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  private static boolean isWordPart(char c) {
    return Character.isLetterOrDigit(c) || c == '_' || c == '$';
  }
}
