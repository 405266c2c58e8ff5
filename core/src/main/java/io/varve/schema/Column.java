package io.varve.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A named, typed column.
 *
 * @param decimal set if the column's longs stand for decimals
 * @param nested set if its strings stand for JSON values or arrays
 * @param input null for {@link InputField#PLAIN}
 */
public record Column(
    String name,
    ColumnType type,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Decimal decimal,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable InputField input,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Nested nested) {
  /** The event time: column 0 of every table, and never null. */
  public static final Column TIME = new Column("__time", ColumnType.TIMESTAMP);

  public Column(String name, ColumnType type, @Nullable Decimal decimal) {
    this(name, type, decimal, null, null);
  }

  public Column(String name, ColumnType type) {
    this(name, type, null);
  }

  public static Column of(String name, Nested nested) {
    return new Column(name, ColumnType.STRING, null, null, nested);
  }

  /** As a table's definition has it. */
  public String spelledType() {
    return nested != null
        ? nested.spelling()
        : Objects.toString(decimal, type.name().toLowerCase(Locale.ROOT));
  }

  public Column readFrom(InputField other) {
    return new Column(name, type, decimal, other.equals(InputField.PLAIN) ? null : other, nested);
  }
}
