package io.varve.router.postgres.dialect;

import io.varve.query.plan.Value;
import io.varve.query.sql.parse.Lexer;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.postgres.types.PgType;
import io.varve.router.postgres.types.TextValues;
import io.varve.schema.ColumnType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A statement in Varve's SQL, with gaps for its parameters.
 *
 * @param marked the text with a question mark in each gap, which is all that most values need
 */
public record Translation(String text, List<Slot> slots, String marked) {
  private static final String MARK = "?";
  private static final String NO_ROWS = "SELECT NULL LIMIT 0";

  /** What a statement does with a parameter. */
  public enum Use {
    VALUE,

    /** It follows AT TIME ZONE. */
    ZONE,
    /** Its elements follow IN. */
    LIST
  }

  /** A gap at an offset in the text. {@code cast} is the type that the statement casts it to. */
  public record Slot(int offset, int parameter, Use use, @Nullable PgType cast) {}

  /** The text with question marks, and their values in order. */
  public record Filled(String sql, List<Value> values) {}

  public Translation(String text, List<Slot> slots) {
    this(text, slots, spelled(text, slots, Collections.nCopies(slots.size(), MARK)));
  }

  private static String spelled(String text, List<Slot> slots, List<String> gaps) {
    var sql = new StringBuilder(text.length() + slots.size());
    int copied = 0;
    for (int i = 0; i < slots.size(); copied = slots.get(i++).offset) {
      sql.append(text, copied, slots.get(i).offset).append(gaps.get(i));
    }
    return sql.append(text, copied, text.length()).toString();
  }

  public Filled fill(List<@Nullable Object> parameters, List<PgType> types, ZoneId zone) {
    if (slots.isEmpty()) {
      return new Filled(text, List.of());
    }
    List<String> gaps = new ArrayList<>(slots.size());
    List<Value> values = new ArrayList<>(slots.size());
    // A statement may name one large parameter thousands of times.
    Map<Slot, Filled> byUse = new HashMap<>();
    long length = 0;
    for (Slot slot : slots) {
      Object given = parameters.get(slot.parameter);
      Filled gap =
          byUse.computeIfAbsent(
              new Slot(0, slot.parameter, slot.use, slot.cast),
              use -> gapOf(given, types.get(use.parameter), use, zone));
      length += gap.sql.length();
      requireShort(length);
      gaps.add(gap.sql);
      values.addAll(gap.values);
    }
    return new Filled(
        Collections.frequency(gaps, MARK) == gaps.size() ? marked : spelled(text, slots, gaps),
        values);
  }

  private static Filled gapOf(@Nullable Object given, PgType type, Slot slot, ZoneId zone) {
    Object value = given instanceof String spelled ? read(spelled, slot, zone) : given;
    List<Value> values = new ArrayList<>(1);
    if (!(value instanceof List<?> list)) {
      return new Filled(add(value, type, zone, values), values);
    }
    var sql = new StringBuilder(slot.use == Use.LIST ? list.isEmpty() ? NO_ROWS : "" : "ARRAY[");
    for (int i = 0; i < list.size(); i++) {
      sql.append(i == 0 ? "" : ", ")
          .append(add(elementOf(list.get(i), slot, zone), PgType.UNKNOWN, zone, values));
      requireShort(sql.length());
    }
    return new Filled(sql.append(slot.use == Use.LIST ? "" : "]").toString(), values);
  }

  /** The lexer would refuse it, but only once it had been made. */
  private static void requireShort(long length) {
    if (length > Lexer.MAX_LENGTH) {
      throw SqlErrors.pastLimit("length in characters", Lexer.MAX_LENGTH);
    }
  }

  /** A cast of text follows Postgres's rules for that type. */
  private static Object read(String text, Slot slot, ZoneId zone) {
    return switch (slot.use) {
      case ZONE -> Constants.zoneOfAClock(text);
      case LIST ->
          TextValues.parse(text, Objects.requireNonNullElse(slot.cast, PgType._TEXT), zone);
      case VALUE -> slot.cast == null ? text : TextValues.parse(text, slot.cast, zone);
    };
  }

  /** A list has no place for its array's cast, so each element is read anew. */
  private static @Nullable Object elementOf(@Nullable Object given, Slot slot, ZoneId zone) {
    return given == null || slot.cast == null || slot.use != Use.LIST
        ? given
        : TextValues.parse(TextValues.spell(given, zone), slot.cast.elementOrUnknown(), zone);
  }

  /** Gives what stands for a value. Only a literal can hold a time that has no zone. */
  private static String add(@Nullable Object value, PgType type, ZoneId zone, List<Value> values) {
    if (value instanceof LocalDateTime shown) {
      return Constants.time(shown.toString(), false);
    }

    if (value == null && type == PgType.NUMERIC) {
      return " CAST(NULL AS DECIMAL(1)) "; // It keeps a division from truncating.
    }
    values.add(
        switch (value) {
          case null ->
              Value.nullOf(type.kind == PgType.Kind.REAL ? ColumnType.DOUBLE : ColumnType.STRING);
          case Long whole -> Value.ofLong(whole);
          case Double real -> Value.ofDouble(real);
          case BigDecimal digits -> Value.ofDecimal(digits);
          case Boolean truth -> Value.ofBoolean(truth);
          case Instant time when !time.truncatedTo(ChronoUnit.MILLIS).equals(time) ->
              Value.ofFineTime(time.toEpochMilli(), time.toString());
          case Instant time -> Value.ofTimestamp(time.toEpochMilli());
          case LocalDate day -> Value.ofDate(day.atStartOfDay(zone).toInstant().toEpochMilli());
          default -> Value.ofString(value.toString());
        });
    return MARK;
  }

  /** The elements of an array's literal, to follow IN. */
  static String listOf(String array, @Nullable PgType cast) {
    PgType element = cast == null ? null : cast.element;
    List<?> elements = (List<?>) TextValues.parse(array, PgType._TEXT, ZoneOffset.UTC);
    return elements.isEmpty()
        ? NO_ROWS
        : elements.stream()
            .map(each -> each == null ? "NULL" : Constants.ofType(each.toString(), element))
            .collect(Collectors.joining(", "));
  }
}
