package io.varve.jdbc;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.Date;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Calendar;
import java.util.Map;
import java.util.TimeZone;
import java.util.function.Function;
import org.apache.calcite.avatica.AvaticaResultSet;
import org.apache.calcite.avatica.AvaticaStatement;
import org.apache.calcite.avatica.Meta;
import org.apache.calcite.avatica.QueryState;
import org.jspecify.annotations.Nullable;

/**
 * Keeps to its statement's limit on rows, wraps no number around, and reads times, which the router
 * sends as instants. A time's day, clock reading and text are those in the connection's zone.
 */
final class VarveResultSet extends AvaticaResultSet {
  private static final DateTimeFormatter TEXT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS");

  private static final Map<Class<?>, Function<ZonedDateTime, Object>> TIMES =
      Map.of(
          Object.class, time -> Timestamp.from(time.toInstant()),
          Timestamp.class, time -> Timestamp.from(time.toInstant()),
          Instant.class, ZonedDateTime::toInstant,
          ZonedDateTime.class, time -> time,
          OffsetDateTime.class, ZonedDateTime::toOffsetDateTime,
          LocalDateTime.class, ZonedDateTime::toLocalDateTime,
          LocalDate.class, ZonedDateTime::toLocalDate,
          LocalTime.class, ZonedDateTime::toLocalTime,
          Date.class, time -> Date.valueOf(time.toLocalDate()),
          String.class, TEXT::format);

  private static final Map<Class<?>, Conversion> NUMBERS =
      Map.of(
          BigDecimal.class,
          Numbers::decimal,
          Long.class,
          value -> Numbers.whole(value, Long.SIZE),
          Integer.class,
          value -> (int) Numbers.whole(value, Integer.SIZE),
          Short.class,
          value -> (short) Numbers.whole(value, Short.SIZE),
          Byte.class,
          value -> (byte) Numbers.whole(value, Byte.SIZE),
          Double.class,
          Numbers::real,
          Float.class,
          Numbers::shortReal,
          Boolean.class,
          Numbers::truth);

  private interface Conversion {
    Object of(Object value) throws SQLException;
  }

  private final ZoneId zone;
  private long rowsLeft;

  VarveResultSet(
      AvaticaStatement statement,
      QueryState state,
      Meta.Signature signature,
      ResultSetMetaData columns,
      Meta.Frame first)
      throws SQLException {
    super(statement, state, signature, columns, TimeZone.getTimeZone(ZoneOffset.UTC), first);
    zone = ((VarveConnection) statement.connection).zone();
    rowsLeft = statement.getLargeMaxRows() > 0 ? statement.getLargeMaxRows() : Long.MAX_VALUE;
  }

  @Override
  public boolean next() throws SQLException {
    checkOpen();
    return rowsLeft-- > 0 && super.next();
  }

  private boolean isTime(int column) {
    return column >= 1
        && column <= columnMetaDataList.size()
        && columnMetaDataList.get(column - 1).type.id == Types.TIMESTAMP;
  }

  private <T> @Nullable T time(int column, Function<ZonedDateTime, T> form) throws SQLException {
    long millis = super.getLong(column);
    return wasNull() ? null : form.apply(Instant.ofEpochMilli(millis).atZone(zone));
  }

  @Override
  public <T> @Nullable T getObject(int column, Class<T> type) throws SQLException {
    if (!isTime(column)) {
      Object value = type == String.class ? getString(column) : getObject(column);
      return type.cast(value == null || type.isInstance(value) ? value : convert(value, type));
    }
    Function<ZonedDateTime, Object> form = TIMES.get(type);
    if (form == null) {
      throw new SQLException("A time cannot be read as a " + type.getName(), "22018");
    }
    return type.cast(time(column, form));
  }

  private static Object convert(Object value, Class<?> type) throws SQLException {
    Conversion form = NUMBERS.get(type);
    if (form == null) {
      throw new SQLException("The column cannot be read as a " + type.getName(), "22018");
    }
    return form.of(value);
  }

  @Override
  public @Nullable Object getObject(int column) throws SQLException {
    return isTime(column) ? getObject(column, Timestamp.class) : cell(column);
  }

  @Override
  public @Nullable String getString(int column) throws SQLException {
    Object value = isTime(column) ? getObject(column, String.class) : cell(column);
    return value instanceof BigDecimal number
        ? number.toPlainString()
        : value == null ? null : value.toString();
  }

  /** An instant is the same in every calendar. */
  @Override
  public @Nullable Timestamp getTimestamp(int column, @Nullable Calendar calendar)
      throws SQLException {
    return isTime(column)
        ? getObject(column, Timestamp.class)
        : super.getTimestamp(column, calendar);
  }

  @Override
  public @Nullable Date getDate(int column, @Nullable Calendar calendar) throws SQLException {
    return isTime(column)
        ? time(column, time -> Days.date(time.toLocalDate(), calendar))
        : super.getDate(column, calendar);
  }

  @Override
  public @Nullable Time getTime(int column, @Nullable Calendar calendar) throws SQLException {
    return isTime(column)
        ? time(column, time -> Days.time(time.toLocalTime(), calendar))
        : super.getTime(column, calendar);
  }

  /** A time is its milliseconds. */
  private @Nullable Object cell(int column) throws SQLException {
    if (!isTime(column)) {
      return Numbers.received(super.getObject(column));
    }
    long millis = super.getLong(column);
    return wasNull() ? null : millis;
  }

  private long whole(int column, int bits) throws SQLException {
    Object value = cell(column);
    if (value instanceof Long number && bits == Long.SIZE) {
      return number;
    }
    return value == null ? 0 : Numbers.whole(value, bits);
  }

  @Override
  public @Nullable BigDecimal getBigDecimal(int column) throws SQLException {
    Object value = cell(column);
    return value == null ? null : Numbers.decimal(value);
  }

  @Override
  public @Nullable BigDecimal getBigDecimal(String label) throws SQLException {
    return getBigDecimal(findColumn(label));
  }

  @Override
  public boolean getBoolean(int column) throws SQLException {
    Object value = cell(column);
    return value != null && Numbers.truth(value);
  }

  @Override
  public boolean getBoolean(String label) throws SQLException {
    return getBoolean(findColumn(label));
  }

  @Override
  public double getDouble(int column) throws SQLException {
    Object value = cell(column);
    return value == null ? 0 : Numbers.real(value);
  }

  @Override
  public double getDouble(String label) throws SQLException {
    return getDouble(findColumn(label));
  }

  @Override
  public float getFloat(int column) throws SQLException {
    Object value = cell(column);
    return value == null ? 0 : Numbers.shortReal(value);
  }

  @Override
  public float getFloat(String label) throws SQLException {
    return getFloat(findColumn(label));
  }

  @Override
  @SuppressWarnings("deprecation") // Programs may still call it.
  public @Nullable BigDecimal getBigDecimal(int column, int scale) throws SQLException {
    BigDecimal value = getBigDecimal(column);
    return value == null ? null : value.setScale(scale, RoundingMode.HALF_UP);
  }

  @Override
  @SuppressWarnings("deprecation") // Programs may still call it.
  public @Nullable BigDecimal getBigDecimal(String label, int scale) throws SQLException {
    return getBigDecimal(findColumn(label), scale);
  }

  /** The map is for types that users define, and there are none. */
  @Override
  public @Nullable Object getObject(int column, Map<String, Class<?>> unused) throws SQLException {
    return getObject(column);
  }

  @Override
  public @Nullable Object getObject(String label, Map<String, Class<?>> unused)
      throws SQLException {
    return getObject(label);
  }

  @Override
  public long getLong(int column) throws SQLException {
    return whole(column, Long.SIZE);
  }

  @Override
  public long getLong(String label) throws SQLException {
    return getLong(findColumn(label));
  }

  @Override
  public int getInt(int column) throws SQLException {
    return (int) whole(column, Integer.SIZE);
  }

  @Override
  public int getInt(String label) throws SQLException {
    return getInt(findColumn(label));
  }

  @Override
  public short getShort(int column) throws SQLException {
    return (short) whole(column, Short.SIZE);
  }

  @Override
  public short getShort(String label) throws SQLException {
    return getShort(findColumn(label));
  }

  @Override
  public byte getByte(int column) throws SQLException {
    return (byte) whole(column, Byte.SIZE);
  }

  @Override
  public byte getByte(String label) throws SQLException {
    return getByte(findColumn(label));
  }

  @Override
  public @Nullable Timestamp getTimestamp(int column) throws SQLException {
    return getTimestamp(column, null);
  }

  @Override
  public @Nullable Timestamp getTimestamp(String label) throws SQLException {
    return getTimestamp(findColumn(label), null);
  }

  @Override
  public @Nullable Timestamp getTimestamp(String label, @Nullable Calendar calendar)
      throws SQLException {
    return getTimestamp(findColumn(label), calendar);
  }

  @Override
  public @Nullable Date getDate(int column) throws SQLException {
    return getDate(column, null);
  }

  @Override
  public @Nullable Date getDate(String label) throws SQLException {
    return getDate(findColumn(label), null);
  }

  @Override
  public @Nullable Date getDate(String label, @Nullable Calendar calendar) throws SQLException {
    return getDate(findColumn(label), calendar);
  }

  @Override
  public @Nullable Time getTime(int column) throws SQLException {
    return getTime(column, null);
  }

  @Override
  public @Nullable Time getTime(String label) throws SQLException {
    return getTime(findColumn(label), null);
  }

  @Override
  public @Nullable Time getTime(String label, @Nullable Calendar calendar) throws SQLException {
    return getTime(findColumn(label), calendar);
  }

  @Override
  public @Nullable String getString(String label) throws SQLException {
    return getString(findColumn(label));
  }

  @Override
  public @Nullable String getNString(int column) throws SQLException {
    return getString(column);
  }

  @Override
  public @Nullable String getNString(String label) throws SQLException {
    return getString(label);
  }

  @Override
  public @Nullable Object getObject(String label) throws SQLException {
    return getObject(findColumn(label));
  }

  @Override
  public <T> @Nullable T getObject(String label, Class<T> type) throws SQLException {
    return getObject(findColumn(label), type);
  }
}
