package io.varve.jdbc;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.sql.Date;
import java.sql.JDBCType;
import java.sql.ResultSet;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLType;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.calcite.avatica.AvaticaPreparedStatement;
import org.apache.calcite.avatica.AvaticaSite;
import org.apache.calcite.avatica.ColumnMetaData.Rep;
import org.apache.calcite.avatica.Meta;
import org.apache.calcite.avatica.remote.TypedValue;
import org.jspecify.annotations.Nullable;

/**
 * Sends each time as an instant, each number as it was written, and each null with its type. It
 * refuses every setter and class that it does not list.
 */
final class VarvePreparedStatement extends AvaticaPreparedStatement {
  private static final Map<Class<?>, Integer> TYPES =
      Map.ofEntries(
          Map.entry(Boolean.class, Types.BOOLEAN),
          Map.entry(Byte.class, Types.BIGINT),
          Map.entry(Short.class, Types.BIGINT),
          Map.entry(Integer.class, Types.BIGINT),
          Map.entry(Long.class, Types.BIGINT),
          Map.entry(Float.class, Types.DOUBLE),
          Map.entry(Double.class, Types.DOUBLE),
          Map.entry(BigInteger.class, Types.DECIMAL),
          Map.entry(BigDecimal.class, Types.DECIMAL),
          Map.entry(Character.class, Types.VARCHAR),
          Map.entry(String.class, Types.VARCHAR),
          Map.entry(UUID.class, Types.VARCHAR));

  private final VarveConnection owner;
  private final boolean changes;

  VarvePreparedStatement(
      VarveConnection owner,
      Meta.StatementHandle handle,
      Meta.Signature signature,
      int type,
      int concurrency,
      int holdability)
      throws SQLException {
    super(owner, handle, signature, type, concurrency, holdability);
    this.owner = owner;
    this.changes = Changes.isOne(signature.sql);
  }

  /** Avatica asks once for each execution. A change's {@link Changes id} follows its parameters. */
  @Override
  protected List<TypedValue> getParameterValues() {
    List<TypedValue> values = new ArrayList<>(super.getParameterValues());
    if (changes) {
      values.add(TypedValue.ofSerial(Rep.STRING, Changes.newId()));
    }
    return values;
  }

  @Override
  public boolean execute() throws SQLException {
    checkCommits();
    return super.execute();
  }

  @Override
  public long executeLargeUpdate() throws SQLException {
    checkCommits();
    return super.executeLargeUpdate();
  }

  @Override
  public ResultSet executeQuery() throws SQLException {
    if (changes) {
      throw Changes.givesNoRows();
    }
    return super.executeQuery();
  }

  private void checkCommits() throws SQLException {
    if (changes) {
      Changes.requireAllowed(owner);
    }
  }

  /** All of Avatica's setters begin here, and many would then do nothing. */
  @Override
  protected AvaticaSite getSite(int index) throws SQLException {
    cleared(index);
    throw unsupported("A value of this kind");
  }

  /** A setter that fails must not leave the parameter's last value in force. */
  private AvaticaSite cleared(int index) throws SQLException {
    AvaticaSite site = super.getSite(index);
    slots[index - 1] = null;
    return site;
  }

  private static SQLException unsupported(String what) {
    return new SQLFeatureNotSupportedException(
        what + " cannot be bound: give a string, a number, a boolean, a date or a timestamp",
        "0A000");
  }

  @Override
  public void setBoolean(int index, boolean value) throws SQLException {
    cleared(index).setBoolean(value);
  }

  @Override
  public void setByte(int index, byte value) throws SQLException {
    cleared(index).setByte(value);
  }

  @Override
  public void setShort(int index, short value) throws SQLException {
    cleared(index).setShort(value);
  }

  @Override
  public void setInt(int index, int value) throws SQLException {
    cleared(index).setInt(value);
  }

  @Override
  public void setLong(int index, long value) throws SQLException {
    cleared(index).setLong(value);
  }

  @Override
  public void setFloat(int index, float value) throws SQLException {
    cleared(index).setFloat(value);
  }

  @Override
  public void setDouble(int index, double value) throws SQLException {
    cleared(index).setDouble(value);
  }

  @Override
  public void setBigDecimal(int index, @Nullable BigDecimal value) throws SQLException {
    cleared(index).setBigDecimal(value);
  }

  @Override
  public void setString(int index, @Nullable String value) throws SQLException {
    cleared(index).setString(value);
  }

  @Override
  public void setNString(int index, @Nullable String value) throws SQLException {
    cleared(index).setString(value);
  }

  /** The protocol drops the type of a null, so the type's name travels as the value. */
  @Override
  public void setNull(int index, int type) throws SQLException {
    cleared(index).setNull(type);
    JDBCType known =
        switch (type) {
          case Types.TINYINT, Types.SMALLINT, Types.INTEGER, Types.BIGINT -> JDBCType.BIGINT;
          case Types.REAL, Types.FLOAT, Types.DOUBLE -> JDBCType.DOUBLE;
          case Types.DECIMAL, Types.NUMERIC -> JDBCType.DECIMAL;
          case Types.BIT, Types.BOOLEAN -> JDBCType.BOOLEAN;
          case Types.DATE, Types.TIMESTAMP, Types.TIMESTAMP_WITH_TIMEZONE -> JDBCType.TIMESTAMP;
          default -> null;
        };
    if (known != null) {
      slots[index - 1] = TypedValue.ofSerial(Rep.OBJECT, known.getName());
    }
  }

  @Override
  public void setNull(int index, int type, String typeName) throws SQLException {
    setNull(index, type);
  }

  @Override
  public void setTimestamp(int index, @Nullable Timestamp time, @Nullable Calendar unused)
      throws SQLException {
    setInstant(index, time == null ? null : time.toInstant());
  }

  @Override
  public void setDate(int index, @Nullable Date date) throws SQLException {
    setDate(index, date, null);
  }

  @Override
  public void setDate(int index, @Nullable Date date, @Nullable Calendar calendar)
      throws SQLException {
    if (date == null) {
      setNull(index, Types.DATE);
    } else {
      setDay(index, Days.of(date, calendar));
    }
  }

  @Override
  public void setObject(int index, @Nullable Object value) throws SQLException {
    cleared(index);
    LocalDate day = dayOf(value);
    Instant time = instantOf(value);
    if (value == null) {
      setNull(index, Types.NULL);
    } else if (day != null) {
      setDay(index, day);
    } else if (time != null) {
      setInstant(index, time);
    } else {
      setObject(index, value, typeOf(value));
    }
  }

  private static int typeOf(Object value) throws SQLException {
    Integer type = TYPES.get(value.getClass());
    if (type == null) {
      throw unsupported("A " + value.getClass().getName());
    }
    return type;
  }

  private static String text(Object value) throws SQLException {
    return typeOf(value) == Types.DECIMAL
        ? Numbers.decimal(value).toPlainString()
        : value.toString();
  }

  @Override
  public void setObject(int index, @Nullable Object value, int type) throws SQLException {
    if (value == null) {
      setNull(index, type);
      return;
    }
    cleared(index);
    switch (type) {
      case Types.DATE -> setDay(index, requireDay(value));
      case Types.TIMESTAMP, Types.TIMESTAMP_WITH_TIMEZONE -> setInstant(index, requireTime(value));
      case Types.DECIMAL, Types.NUMERIC -> setBigDecimal(index, Numbers.decimal(value));
      case Types.BIGINT -> setLong(index, Numbers.whole(value, Long.SIZE));
      case Types.INTEGER -> setLong(index, Numbers.whole(value, Integer.SIZE));
      case Types.SMALLINT -> setLong(index, Numbers.whole(value, Short.SIZE));
      case Types.TINYINT -> setLong(index, Numbers.whole(value, Byte.SIZE));
      case Types.REAL, Types.FLOAT, Types.DOUBLE -> setDouble(index, Numbers.real(value));
      case Types.BIT, Types.BOOLEAN -> setBoolean(index, Numbers.truth(value));
      case Types.CHAR,
          Types.VARCHAR,
          Types.LONGVARCHAR,
          Types.NCHAR,
          Types.NVARCHAR,
          Types.LONGNVARCHAR ->
          setString(index, text(value));
      case Types.JAVA_OBJECT, Types.OTHER -> setObject(index, value);
      default -> throw unsupported("A value of the JDBC type " + type);
    }
  }

  @Override
  public void setObject(int index, @Nullable Object value, int type, int scale)
      throws SQLException {
    cleared(index);
    if (value != null && (type == Types.DECIMAL || type == Types.NUMERIC)) {
      setBigDecimal(index, Numbers.decimal(value).setScale(scale, RoundingMode.HALF_UP));
    } else {
      setObject(index, value, type);
    }
  }

  @Override
  public void setObject(int index, @Nullable Object value, SQLType type) throws SQLException {
    cleared(index);
    setObject(index, value, numberOf(type));
  }

  @Override
  public void setObject(int index, @Nullable Object value, SQLType type, int scale)
      throws SQLException {
    cleared(index);
    setObject(index, value, numberOf(type), scale);
  }

  private static int numberOf(SQLType type) throws SQLException {
    if (type instanceof JDBCType standard) {
      return standard.getVendorTypeNumber();
    }
    throw unsupported("A value of the type " + type);
  }

  private void setInstant(int index, @Nullable Instant time) throws SQLException {
    if (time == null) {
      setNull(index, Types.TIMESTAMP);
    } else {
      setSerial(index, Rep.JAVA_SQL_TIMESTAMP, time::toEpochMilli);
    }
  }

  /** A date is not its midnight: it moves by days of the calendar. */
  private void setDay(int index, LocalDate day) throws SQLException {
    setSerial(index, Rep.JAVA_SQL_DATE, () -> Math.toIntExact(day.toEpochDay()));
  }

  private void setSerial(int index, Rep type, Supplier<Number> time) throws SQLException {
    cleared(index);
    try {
      slots[index - 1] = TypedValue.ofSerial(type, time.get());
    } catch (ArithmeticException e) {
      throw tooFar(e);
    }
  }

  private LocalDate requireDay(Object value) throws SQLException {
    try {
      return LocalDate.ofInstant(requireTime(value), owner.zone());
    } catch (DateTimeException e) {
      throw tooFar(e);
    }
  }

  private static SQLException tooFar(RuntimeException cause) {
    return new SQLDataException("The time is too far from 1970", "22008", cause);
  }

  private Instant requireTime(Object value) throws SQLException {
    LocalDate day = dayOf(value);
    Instant time = day == null ? instantOf(value) : day.atStartOfDay(owner.zone()).toInstant();
    if (time == null) {
      throw new SQLException("A " + value.getClass().getName() + " is not a time", "22018");
    }
    return time;
  }

  private static @Nullable LocalDate dayOf(@Nullable Object value) {
    if (value instanceof Date date) {
      return Days.of(date, null);
    }
    return value instanceof LocalDate day ? day : null;
  }

  private @Nullable Instant instantOf(@Nullable Object value) {
    if (value instanceof Instant time) {
      return time;
    } else if (value instanceof OffsetDateTime time) {
      return time.toInstant();
    } else if (value instanceof ZonedDateTime time) {
      return time.toInstant();
    } else if (value instanceof LocalDateTime reading) {
      return reading.atZone(owner.zone()).toInstant();
    } else if (value instanceof java.util.Date time
        && !(time instanceof Date || time instanceof Time)) {
      return time.toInstant();
    }
    return null;
  }
}
