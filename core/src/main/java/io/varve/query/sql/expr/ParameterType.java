package io.varve.query.sql.expr;

import io.varve.query.plan.Expr;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.Nested;
import org.jspecify.annotations.Nullable;

/** A parameter's type, whatever its value. Where two meet, the later one here is taken. */
public enum ParameterType {
  TEXT,
  BOOLEAN,
  BIGINT,
  DECIMAL,
  DOUBLE,
  DATE,
  /** A time without a zone. */
  CLOCK,
  INSTANT,
  JSON,
  TEXT_ARRAY,
  BIGINT_ARRAY;

  /** Null for a value that has no type. */
  static @Nullable ParameterType of(Expr value) {
    return switch (Typed.of(value)) {
      case SqlType.Untyped _, SqlType.Open _ -> null;
      case SqlType.Exact _, SqlType.Quotient _ -> DECIMAL;
      case SqlType.Day _ -> DATE;
      case SqlType.Clock _ -> CLOCK;
      case SqlType.Document(Nested kind) -> of(kind);
      case SqlType.Plain _, SqlType.Small _, SqlType.Quoted _, SqlType.Sketch _ -> of(value.type());
    };
  }

  public static ParameterType of(ColumnType type) {
    return switch (type) {
      case STRING -> TEXT;
      case BOOLEAN -> BOOLEAN;
      case LONG -> BIGINT;
      case DOUBLE -> DOUBLE;
      case TIMESTAMP -> INSTANT;
    };
  }

  public static ParameterType of(Nested kind) {
    return switch (kind) {
      case JSON -> JSON;
      case STRINGS -> TEXT_ARRAY;
      case LONGS -> BIGINT_ARRAY;
    };
  }

  boolean isNumber() {
    return this == BIGINT || this == DECIMAL || this == DOUBLE;
  }

  /** A null of this type. That of text has none, since quoted text takes the type beside it. */
  Expr blank() {
    return switch (this) {
      case TEXT -> Exprs.NULL;
      case BOOLEAN -> Exprs.nullOf(ColumnType.BOOLEAN);
      case BIGINT -> Exprs.nullOf(ColumnType.LONG);
      case DECIMAL -> Typed.decimal(BIGINT.blank(), Decimal.ofScale(0));
      case DOUBLE -> Exprs.nullOf(ColumnType.DOUBLE);
      case DATE -> Typed.date(INSTANT.blank());
      case CLOCK -> Typed.clock(INSTANT.blank());
      case INSTANT -> Exprs.nullOf(ColumnType.TIMESTAMP);
      case JSON -> Typed.nested(Exprs.NULL, Nested.JSON);
      case TEXT_ARRAY -> Typed.nested(Exprs.NULL, Nested.STRINGS);
      case BIGINT_ARRAY -> Typed.nested(Exprs.NULL, Nested.LONGS);
    };
  }
}
