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
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A statement in Varve's SQL, with gaps for its parameters. */
public record Translation(String text, List<Slot> slots) {
  private static final String NO_ROWS = "SELECT NULL LIMIT 0";

  /** What a statement does with a parameter. */
  public enum Use {
    VALUE,
    /** It is cast to a time with a zone. */
    INSTANT,
    /** It is cast to a time without one. */
    CLOCK,
    /** It follows AT TIME ZONE. */
    ZONE,
    /** Its elements follow IN. */
    LIST
  }

  /** A gap at an offset in the text. */
  public record Slot(int offset, int parameter, Use use) {}

  /** The text with question marks, and their values in order. */
  public record Filled(String sql, List<Value> values) {}

  public Filled fill(List<@Nullable Object> parameters, List<PgType> types, ZoneId zone) {
    if (slots.isEmpty()) {
      return new Filled(text, List.of());
    }
    var sql = new StringBuilder(text.length() + slots.size());
    List<Value> values = new ArrayList<>();
    int copied = 0;
    for (Slot slot : slots) {
      sql.append(text, copied, slot.offset);
      copied = slot.offset;
      Object value = parameters.get(slot.parameter);
      if (value instanceof String given) {
        value =
            switch (slot.use) {
              case VALUE -> given;
              case INSTANT -> TextValues.parse(given, PgType.TIMESTAMPTZ, zone);
              case CLOCK -> TextValues.parse(given, PgType.TIMESTAMP, zone);
              case ZONE -> Constants.zone(given);
              case LIST -> TextValues.parse(given, PgType._TEXT, zone);
            };
      }
      boolean isClock =
          slot.use == Use.CLOCK
              || (slot.use == Use.VALUE && types.get(slot.parameter) == PgType.TIMESTAMP);
      if (isClock && value instanceof Instant time) {
        sql.append(" TIMESTAMP '").append(time).append("' ");
      } else if (value instanceof List<?> list) {
        sql.append(slot.use == Use.LIST ? list.isEmpty() ? NO_ROWS : "" : "ARRAY[");
        for (int i = 0; i < list.size(); i++) {
          add(list.get(i), zone, sql.append(i == 0 ? "" : ", "), values);
        }
        sql.append(slot.use == Use.LIST ? "" : "]");
      } else {
        add(value, zone, sql, values);
      }
    }
    return new Filled(sql.append(text, copied, text.length()).toString(), values);
  }

  /** Only a literal can hold a time that is finer than a millisecond. */
  private static void add(
      @Nullable Object value, ZoneId zone, StringBuilder sql, List<Value> values) {
    if (values.size() >= Lexer.MAX_LENGTH) {
      throw SqlErrors.pastLimit("number of values", Lexer.MAX_LENGTH);
    }
    if (value instanceof Instant time && !time.truncatedTo(ChronoUnit.MILLIS).equals(time)) {
      sql.append(Constants.time(time.toString(), true));
      return;
    }
    sql.append('?');
    values.add(
        switch (value) {
          case null -> Value.nullOf(ColumnType.STRING);
          case Long whole -> Value.ofLong(whole);
          case Double real -> Value.ofDouble(real);
          case BigDecimal digits -> Value.ofDecimal(digits);
          case Boolean truth -> Value.ofBoolean(truth);
          case Instant time -> Value.ofTimestamp(time.toEpochMilli());
          case LocalDate day -> Value.ofDate(day.atStartOfDay(zone).toInstant().toEpochMilli());
          default -> Value.ofString(value.toString());
        });
  }

  /** The elements of an array's literal, to follow IN. */
  static String listOf(String array) {
    List<?> elements = (List<?>) TextValues.parse(array, PgType._TEXT, ZoneOffset.UTC);
    return elements.isEmpty()
        ? NO_ROWS
        : elements.stream()
            .map(each -> each == null ? "NULL" : Constants.quoted(each.toString()))
            .collect(Collectors.joining(", "));
  }
}
