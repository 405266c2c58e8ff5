package io.varve.schema;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How input fills a column, where that is not simply by its name and perhaps with null.
 *
 * @param path where the value is in a nested record, as {@link FieldPaths} reads it
 * @param required whether a row without a value is a bad row
 */
public record InputField(@Nullable String path, boolean required) {
  public static final InputField PLAIN = new InputField(null, false);

  public static InputField of(TableSchema schema, int column) {
    if (column == 0) {
      return new InputField(schema.time().path(), true);
    }
    InputField given = Objects.requireNonNullElse(schema.columns().get(column).input(), PLAIN);
    return schema.isInIdentity(column) ? new InputField(given.path(), true) : given;
  }
}
