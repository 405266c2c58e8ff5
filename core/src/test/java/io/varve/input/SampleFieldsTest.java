package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SampleFieldsTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          1 -2 => long null
          1 007 => string null
          1 99999999999999999999 => string null
          1 2.50 => decimal(18,6) null
          1 2.1234567 => double null
          1e9 2 => double null
          TRUE false => boolean null
          1800000000 1800000001 => long seconds
          1800000000000 \\N => long millis
          1800000000000 5 => long null
          2027-01-05 2027-01-05T10:00:00Z => timestamp iso
          2027-01-05 soon => string null
          """)
  void aTypeIsSuggestedOnlyIfItKeepsEveryValue(String values, String suggested) {
    SampleFields.Field field =
        SampleFields.of(("a\n" + values.replace(' ', '\n')).getBytes(UTF_8), InputFormat.CSV)
            .getFirst();
    assertThat(field.type() + " " + field.timeFormat()).isEqualTo(suggested);
  }

  @Test
  void jsonKeepsItsQuotesAndItsNesting() {
    String lines = "{\"a\": \"1\", \"b\": null}\n\n{\"c\": [1], \"b\": 2}";
    assertThat(SampleFields.of(lines.getBytes(UTF_8), InputFormat.NDJSON))
        .map(SampleFields.Field::type)
        .containsExactly("string", "long", "json");
    assertThatThrownBy(() -> SampleFields.of("[1]".getBytes(UTF_8), InputFormat.NDJSON))
        .hasMessageContaining("one JSON object");
  }
}
