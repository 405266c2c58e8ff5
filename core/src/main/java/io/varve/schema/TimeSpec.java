package io.varve.schema;

/** The input field that becomes {@code __time}, and how it is written. */
public record TimeSpec(String field, Format format) {
  /** How an input spells its times. */
  public enum Format {
    SECONDS,
    MILLIS,
    MICROS,
    NANOS,
    ISO
  }
}
