package io.varve.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import org.jspecify.annotations.Nullable;

/**
 * The input field that becomes {@code __time}, and how it is written.
 *
 * @param path where it is in a nested record, if not under its name
 * @param absent whether the table is a dimension table, whose rows all have the time 0
 */
public record TimeSpec(
    String field,
    Format format,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String path,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean absent) {
  /** The format is then only that of other columns of times. */
  public static TimeSpec none(Format format) {
    return new TimeSpec(Column.TIME.name(), format, null, true);
  }

  public TimeSpec(String field, Format format, @Nullable String path) {
    this(field, format, path, false);
  }

  public TimeSpec(String field, Format format) {
    this(field, format, null);
  }

  /** How an input spells its times. */
  public enum Format {
    SECONDS,
    MILLIS,
    MICROS,
    NANOS,
    ISO
  }
}
