package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.known.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  private static List<String> typesOf(String text, InputFormat format) {
    return SampleFields.of(text.getBytes(UTF_8), format).stream()
        .map(SampleFields.Field::type)
        .toList();
  }

  /** N4421. */
  @ParameterizedTest
  @ValueSource(strings = {"0.0005", "12345678.90"})
  void anAmountIsAsExactInJsonAsInCsv(String amount) {
    assertThat(typesOf("{\"a\": 0.1}\n{\"a\": " + amount + "}", InputFormat.NDJSON))
        .containsExactly("decimal(18,6)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"a\":", "{\"a\": [1", "{\"a\": 1", "{\"a\": 1} {}", "{\"a\"}"})
  void aLineThatIsNotOneWholeObjectIsRefused(String line) {
    assertThatThrownBy(() -> typesOf(line, InputFormat.NDJSON))
        .hasMessageContaining("one JSON object");
  }

  @ParameterizedTest
  @KnownBug(id = "N4420", failsWith = "(string|double).*to start with.*decimal")
  @ValueSource(strings = {"+12.50", ".50", "0.1234567", "1234567890123.45"})
  void anAmountThatADecimalCanHoldGetsOne(String amount) {
    assertThat(typesOf("a\n0.10\n" + amount, InputFormat.CSV).getFirst()).startsWith("decimal");
  }

  @ParameterizedTest
  @KnownBug(id = "N4423", failsWith = "decimal.*not to contain")
  @ValueSource(strings = {"a;b\n5.085;x\n12.400;y\n730;z", "a;b\n1.1;x\n1.10;y"})
  void thousandsAndCodesAreNotTakenForDecimals(String file) {
    assertThat(typesOf(file, InputFormat.CSV).getFirst()).doesNotContain("decimal");
  }

  @Test
  @KnownBug(id = "N4424", failsWith = "Expected size: 3 but was: 2")
  void aColumnWithValuesIsOfferedThoughItHasNoHeading() {
    assertThat(typesOf("ts,,n\n2027-01-05,ada,1", InputFormat.CSV)).hasSize(3);
  }

  @ParameterizedTest
  @KnownBug(id = "N4429", failsWith = "the fields below the title")
  @ValueSource(strings = {"Sales in January", "sep=;"})
  void aTitleIsNotTakenForTheHeader(String title) {
    byte[] file = (title + "\nts;n\n2027-01-05;1").getBytes(UTF_8);

    assertThat(SampleFields.of(file, InputFormat.CSV))
        .as("the fields below the title")
        .map(SampleFields.Field::name)
        .containsExactly("ts", "n");
  }
}
