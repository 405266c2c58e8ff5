package io.varve.router.postgres.types;

import io.varve.schema.Column;
import io.varve.schema.Decimal;

/**
 * A column as Postgres describes it.
 *
 * @param modifier a decimal's precision and scale, or -1
 */
public record Field(String name, PgType type, int modifier) {
  private static final int MODIFIER_OFFSET = 4;

  public Field(String name, PgType type) {
    this(name, type, -1);
  }

  public static Field of(Column column) {
    Decimal digits = column.decimal();
    if (digits != null) {
      return new Field(
          column.name(),
          PgType.NUMERIC,
          (digits.precision() << Short.SIZE | digits.scale()) + MODIFIER_OFFSET);
    }
    return new Field(column.name(), typeOf(column));
  }

  private static PgType typeOf(Column column) {
    return switch (column.nested()) {
      case JSON -> PgType.JSON;
      case STRINGS -> PgType._TEXT;
      case LONGS -> PgType._INT8;
      case null ->
          switch (column.type()) {
            case LONG -> PgType.INT8;
            case DOUBLE -> PgType.FLOAT8;
            case STRING -> PgType.TEXT;
            case BOOLEAN -> PgType.BOOL;
            case TIMESTAMP -> PgType.TIMESTAMPTZ;
          };
    };
  }

  /**
   * Whether a client reads its values rightly by an earlier description. Some round to its scale.
   */
  public boolean canBeReadAs(Field told) {
    return type == told.type && (!told.hasDigits() || (hasDigits() && scale() == told.scale()));
  }

  public boolean hasDigits() {
    return type == PgType.NUMERIC && modifier >= MODIFIER_OFFSET;
  }

  public int precision() {
    return (modifier - MODIFIER_OFFSET) >> Short.SIZE;
  }

  public int scale() {
    return (modifier - MODIFIER_OFFSET) & 0xffff;
  }

  /** As {@code format_type} gives it. */
  public String spelledType() {
    return hasDigits() ? "numeric(" + precision() + "," + scale() + ")" : type.sqlName;
  }
}
