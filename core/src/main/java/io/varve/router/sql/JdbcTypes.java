package io.varve.router.sql;

import io.varve.base.ErrorCode;
import io.varve.base.Texts;
import io.varve.base.VarveException;
import io.varve.query.function.ExactNumbers;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.SqlTypes;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Types;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.avatica.AvaticaParameter;
import org.apache.calcite.avatica.ColumnMetaData;
import org.apache.calcite.avatica.ColumnMetaData.Rep;
import org.apache.calcite.avatica.Meta;
import org.apache.calcite.avatica.MetaImpl;
import org.apache.calcite.avatica.remote.TypedValue;
import org.jspecify.annotations.Nullable;

/**
 * Converts to and from Avatica's types. It sends a time as a wall-clock reading in milliseconds.
 */
final class JdbcTypes {
  /** Varve's driver sends a null as the name of its type. Avatica's sends a UUID in that form. */
  private static final Set<String> NULL_TYPES =
      Set.of("BIGINT", "DOUBLE", "DECIMAL", "BOOLEAN", "TIMESTAMP");

  private JdbcTypes() {}

  static Meta.Signature signature(String sql, List<Column> columns, int parameters) {
    return Meta.Signature.create(
        IntStream.range(0, columns.size()).mapToObj(i -> describe(columns.get(i), i)).toList(),
        sql,
        IntStream.range(0, parameters)
            .mapToObj(i ->
                new AvaticaParameter(
                    false, 0, 0, Types.JAVA_OBJECT, "ANY", Object.class.getName(), "?" + i))
            .toList(),
        Meta.CursorFactory.LIST,
        Meta.StatementType.SELECT);
  }

  /**
   * The catalog's name is the one part of a result that reaches a program and means nothing else.
   */
  static Meta.Signature marked(Meta.Signature plain, String mark) {
    return Meta.Signature.create(
        plain.columns.stream()
            .map(column ->
                ColumnMetaData.fromProto(column.toProto().toBuilder().setCatalogName(mark).build()))
            .toList(),
        plain.sql,
        plain.parameters,
        plain.cursorFactory,
        plain.statementType);
  }

  private static ColumnMetaData describe(Column column, int index) {
    Rep rep =
        switch (column.type()) {
          case LONG -> column.decimal() == null ? Rep.LONG : Rep.NUMBER;
          case DOUBLE -> Rep.DOUBLE;
          case STRING -> column.decimal() == null ? Rep.STRING : Rep.NUMBER;
          case BOOLEAN -> Rep.BOOLEAN;
          case TIMESTAMP -> Rep.NUMBER;
        };
    int id = SqlTypes.jdbc(column).getVendorTypeNumber();
    ColumnMetaData plain =
        MetaImpl.columnMetaData(
            column.name(), index, ColumnMetaData.scalar(id, SqlTypes.name(column), rep), true);
    if (column.type() == ColumnType.TIMESTAMP) {
      // The driver's getString shows so many digits of a second.
      return ColumnMetaData.fromProto(plain.toProto().toBuilder().setPrecision(3).build());
    }
    Decimal decimal = column.decimal();
    return decimal == null
        ? plain
        : ColumnMetaData.fromProto(
            plain.toProto().toBuilder()
                .setPrecision(decimal.precision())
                .setScale(decimal.scale())
                .build());
  }

  /** A time is a reading on the {@code clock}, and a date a day of {@code days}. */
  static Value parameter(@Nullable TypedValue typed, WallClock clock, ZoneId days) {
    if (typed == null) {
      throw VarveException.badInput("A parameter of the statement was not set");
    }
    return switch (typed.value) {
      case null -> Value.nullOf(ColumnType.STRING);
      case Boolean flag -> Value.ofBoolean(flag);
      case Number number -> number(number, typed.type, clock, days);
      case String text when typed.type == Rep.STRING || typed.type == Rep.CHARACTER ->
          Value.ofString(requireWhole(text));
      case String type when typed.type == Rep.OBJECT && NULL_TYPES.contains(type) ->
          new SqlRequest.Parameter(type, null).toValue(days.getId());
      default -> throw unsupported(typed.type);
    };
  }

  static String requireWhole(String text) {
    if (!Texts.isWhole(text)) {
      throw VarveException.badInput(
          "A text holds half of a character, as when an emoji is cut in two");
    }
    return text;
  }

  private static Value number(Number number, Rep type, WallClock clock, ZoneId days) {
    return switch (type) {
      case JAVA_SQL_TIMESTAMP, JAVA_UTIL_DATE ->
          Value.ofTimestamp(clock.instant(number.longValue()));
      case JAVA_SQL_DATE ->
          Value.ofDate(
              LocalDate.ofEpochDay(number.intValue())
                  .atStartOfDay(days)
                  .toInstant()
                  .toEpochMilli());
      case JAVA_SQL_TIME -> throw unsupported(type);
      // By its digits, as a float in a file is stored.
      case FLOAT, PRIMITIVE_FLOAT -> Value.ofDouble(Double.parseDouble(number.toString()));
      case DOUBLE, PRIMITIVE_DOUBLE -> Value.ofDouble(number.doubleValue());
      default ->
          type == Rep.NUMBER || number instanceof BigDecimal || number instanceof BigInteger
              ? decimal(number)
              : Value.ofLong(number.longValue());
    };
  }

  private static Value decimal(Number number) {
    Value value = ExactNumbers.declaredDecimal(number.toString());
    if (value == null) {
      throw VarveException.badInput("A DECIMAL parameter has too many digits");
    }
    return value;
  }

  private static VarveException unsupported(Rep type) {
    return new VarveException(
        ErrorCode.SQL_UNSUPPORTED, "A parameter of the type " + type + " is not supported");
  }
}
