package io.varve.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The input field that becomes {@code __time}, and how it is written.
 *
 * @param path where it is in a nested record, if not under its name
 */
public record TimeSpec(
    String field, Format format, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String path) {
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
