package io.varve.query.sql.expr;

import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import java.sql.JDBCType;

/** The names by which SQL and JDBC know our types. */
public final class SqlTypes {
  private SqlTypes() {}

  public static JDBCType jdbc(ColumnType type) {
    return switch (type) {
      case LONG -> JDBCType.BIGINT;
      case DOUBLE -> JDBCType.DOUBLE;
      case STRING -> JDBCType.VARCHAR;
      case BOOLEAN -> JDBCType.BOOLEAN;
      case TIMESTAMP -> JDBCType.TIMESTAMP;
    };
  }

  public static JDBCType jdbc(Column column) {
    return column.decimal() == null ? jdbc(column.type()) : JDBCType.DECIMAL;
  }

  public static String name(Column column) {
    return jdbc(column).getName();
  }

  public static String name(ColumnType type) {
    return jdbc(type).getName();
  }

  /** The type that holds an SQL type's values. A DATE is a timestamp at midnight. */
  public static ColumnType named(String name) {
    return switch (name) {
      case "BIGINT", "INTEGER", "SMALLINT", "TINYINT", "INT2", "INT4", "INT8" -> ColumnType.LONG;
      case "DOUBLE", "FLOAT", "REAL", "DECIMAL", "NUMERIC", "FLOAT4", "FLOAT8" -> ColumnType.DOUBLE;
      case "VARCHAR", "CHAR", "TEXT" -> ColumnType.STRING;
      case "BOOLEAN", "BOOL" -> ColumnType.BOOLEAN;
      case "TIMESTAMP", "TIMESTAMPTZ", "TIMESTAMP_TZ", "DATE" -> ColumnType.TIMESTAMP;
      default -> throw SqlErrors.unsupported("The type " + name);
    };
  }
}
