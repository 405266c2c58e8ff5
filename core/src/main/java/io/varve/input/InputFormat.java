package io.varve.input;

import io.varve.base.VarveException;
import io.varve.values.BadValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How a batch of rows is written. */
public enum InputFormat {
  NDJSON,
  CSV,
  /** See {@link ColumnBatch}. */
  COLUMNS;

  /** The format that an HTTP {@code Content-Type} names. */
  public static InputFormat ofContentType(@Nullable String contentType) {
    String type = contentType == null ? "" : contentType.split(";", 2)[0];
    return switch (type.strip().toLowerCase(Locale.ROOT)) {
      case "application/x-ndjson", "application/ndjson", "application/jsonl", "application/json" ->
          NDJSON;
      case "text/csv", "text/tab-separated-values" -> CSV;
      case ColumnBatch.CONTENT_TYPE -> COLUMNS;
      default ->
          throw VarveException.badInput(
              "Content-Type must be application/x-ndjson or text/csv, not " + BadValue.quote(type));
    };
  }
}
