package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoUnit.MICROS;
import static java.time.temporal.ChronoUnit.MILLIS;
import static java.time.temporal.ChronoUnit.NANOS;

import io.varve.schema.ColumnType;
import io.varve.values.BadValue;
import io.varve.values.Numbers;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.Map;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * What Kafka Connect or Debezium says, by a type's name, that a plain number, text or bytes mean.
 *
 * @param scale of a decimal, as its schema spells it
 */
record ConnectType(String name, String scale) {
  private static final String CONNECT = "org.apache.kafka.connect.data.";
  private static final String DEBEZIUM = "io.debezium.time.";
  private static final String DECIMAL = CONNECT + "Decimal";
  private static final String VARIABLE_DECIMAL = "io.debezium.data.VariableScaleDecimal";

  /** Null for a name that says nothing about a time or a decimal. */
  static @Nullable ConnectType named(@Nullable String name, String scale) {
    return name != null && (name.startsWith(CONNECT) || name.startsWith(DEBEZIUM))
        ? new ConnectType(name, scale)
        : null;
  }

  /** Avro's own logical type counts where there is one. */
  static @Nullable ConnectType of(Schema schema) {
    String name = schema.getProp("connect.name");
    if (name == null || schema.getLogicalType() != null) {
      return null;
    }
    return named(
        name,
        name.equals(DECIMAL)
                && schema.getObjectProp("connect.parameters") instanceof Map<?, ?> given
            ? String.valueOf(given.get("scale"))
            : "");
  }

  /** Whether a record is a decimal's scale, and then its unscaled bytes. */
  static boolean isVariableDecimal(Schema schema) {
    return schema.getType() == Schema.Type.RECORD
        && (schema.getFullName().equals(VARIABLE_DECIMAL)
            || VARIABLE_DECIMAL.equals(schema.getProp("connect.name")))
        && schema.getFields().size() == 2
        && schema.getFields().getFirst().schema().getType() == Schema.Type.INT
        && schema.getFields().getLast().schema().getType() == Schema.Type.BYTES;
  }

  void setDecimal(RowAssembler row, int column, byte[] bytes, int offset, int length) {
    try {
      row.setExact(column, Numbers.unscaled(bytes, offset, length, Integer.parseInt(scale)));
    } catch (NumberFormatException _) {
      throw notOne();
    }
  }

  /** A column of numbers keeps a time's number, for an {@code expr} to make something of it. */
  void setInteger(RowAssembler row, int column, long value) {
    if (row.type(column) != ColumnType.TIMESTAMP && !row.takesText(column)) {
      row.setInteger(column, value);
      return;
    }
    try {
      switch (name) {
        case CONNECT + "Date", DEBEZIUM + "Date" ->
            row.setDate(column, LocalDate.ofEpochDay(value));
        case CONNECT + "Time", DEBEZIUM + "Time" -> setTimeOfDay(row, column, value, MILLIS);
        case DEBEZIUM + "MicroTime" -> setTimeOfDay(row, column, value, MICROS);
        case DEBEZIUM + "NanoTime" -> setTimeOfDay(row, column, value, NANOS);
        case CONNECT + "Timestamp" -> row.setInstant(column, Instant.ofEpochMilli(value));
        case DEBEZIUM + "Timestamp" -> row.setLocalTime(column, Instant.ofEpochMilli(value));
        case DEBEZIUM + "MicroTimestamp" ->
            row.setLocalTime(column, Instant.EPOCH.plus(value, MICROS));
        case DEBEZIUM + "NanoTimestamp" -> row.setLocalTime(column, Instant.EPOCH.plusNanos(value));
        default -> {
          requireNoTimestamp(row, column);
          row.setInteger(column, value);
        }
      }
    } catch (DateTimeException | ArithmeticException _) {
      throw notOne();
    }
  }

  private void setTimeOfDay(RowAssembler row, int column, long value, ChronoUnit unit) {
    requireNoTimestamp(row, column);
    row.setTimeOfDay(column, LocalTime.ofNanoOfDay(Duration.of(value, unit).toNanos()));
  }

  void setUtf8(RowAssembler row, int column, byte[] bytes, int offset, int length) {
    if (row.type(column) == ColumnType.TIMESTAMP) {
      setTime(row, column, new String(bytes, offset, length, UTF_8));
    } else {
      row.setUtf8(column, bytes, offset, length);
    }
  }

  /** JSON spells a decimal's bytes in Base64. */
  void setJsonText(RowAssembler row, int column, String text) {
    if (name.equals(DECIMAL)) {
      try {
        byte[] bytes = Base64.getDecoder().decode(text);
        setDecimal(row, column, bytes, 0, bytes.length);
      } catch (IllegalArgumentException _) {
        throw notOne();
      }
    } else if (row.type(column) == ColumnType.TIMESTAMP) {
      setTime(row, column, text);
    } else {
      row.setText(column, text);
    }
  }

  private void setTime(RowAssembler row, int column, String text) {
    try {
      switch (name) {
        case DEBEZIUM + "ZonedTimestamp", DEBEZIUM + "IsoTimestamp" ->
            row.setInstant(column, OffsetDateTime.parse(text).toInstant());
        case DEBEZIUM + "IsoDate" ->
            row.setDate(column, LocalDate.parse(text, DateTimeFormatter.ISO_DATE));
        default -> requireNoTimestamp(row, column);
      }
    } catch (DateTimeException _) {
      throw notOne();
    }
  }

  /** For a value that is no point in time: a year, a duration, or what is newer than this list. */
  void requireNoTimestamp(RowAssembler row, int column) {
    if (row.type(column) == ColumnType.TIMESTAMP) {
      throw new BadValue(
          "a value of the type %s does not fit in a timestamp column"
              .formatted(BadValue.quote(name)));
    }
  }

  private BadValue notOne() {
    return new BadValue("the value is not one of its type " + BadValue.quote(name));
  }
}
