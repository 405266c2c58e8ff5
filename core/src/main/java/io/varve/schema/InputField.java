package io.varve.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How input fills a column, where that is not simply by its name and perhaps with null.
 *
 * @param path where the value is in a nested record, as {@link FieldPaths} reads it
 * @param required whether a row without a value is a bad row
 * @param field what events call the column where they go by names, if that is not its own
 */
public record InputField(
    @Nullable String path,
    boolean required,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String field) {
  public static final InputField PLAIN = new InputField(null, false);

  /** The field that a stream fills with Kafka's timestamp, in each record that lacks it. */
  public static final String KAFKA_TIMESTAMP = "__kafka_timestamp";

  public InputField(@Nullable String path, boolean required) {
    this(path, required, null);
  }

  public static InputField of(TableSchema schema, int column) {
    if (column == 0) {
      return new InputField(schema.time().path(), !schema.keyed());
    }
    InputField given = Objects.requireNonNullElse(schema.columns().get(column).input(), PLAIN);
    return schema.isInIdentity(column) ? new InputField(given.path(), true, given.field()) : given;
  }
}
