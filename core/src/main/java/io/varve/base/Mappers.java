package io.varve.base;

import tools.jackson.core.StreamReadConstraints;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.smile.SmileFactory;
import tools.jackson.dataformat.smile.SmileMapper;
import tools.jackson.dataformat.smile.SmileWriteFeature;

/** The two encodings of records: JSON for people, and Smile between nodes and on disk. */
public final class Mappers {
  public static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .build();

  /**
   * Writes any text and reads back all that it wrote, since a catalog that could not be stored
   * would stop every replica. Half a character is written as U+FFFD. A record's component that an
   * earlier release did not write reads as null, 0 or false.
   */
  public static final ObjectMapper BINARY =
      SmileMapper.builder(
              SmileFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNameLength(Integer.MAX_VALUE)
                          .maxStringLength(Integer.MAX_VALUE)
                          .build())
                  .build())
          .enable(SmileWriteFeature.LENIENT_UTF_ENCODING)
          .disable(SmileWriteFeature.ENCODE_BINARY_AS_7BIT)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  /**
   * Reads {@link #BINARY}, but fails on a component that only a later release knows. It is for
   * commands and plans, whose meaning would change without it.
   */
  public static ObjectReader exactly(Class<?> type) {
    return BINARY.readerFor(type).with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
  }

  private Mappers() {}
}
