package io.varve.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.schema.TimeSpec.Format;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventTimesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ISO     | 2027-01-05T10:20:30.456789Z | 2027-01-05T10:20:30.456Z
          ISO     | 2027-01-05T10:20:30+05:30   | 2027-01-05T04:50:30Z
          ISO     | 2027-01-05 10:20:30 -0100   | 2027-01-05T11:20:30Z
          ISO     | 2027-01-05 10:20:30+01      | 2027-01-05T09:20:30Z
          ISO     | 2027-01-05 10:20:30 UTC     | 2027-01-05T10:20:30Z
          ISO     | 2027/1/5 9:20               | 2027-01-05T09:20:00Z
          ISO     | 2027-01-05                  | 2027-01-05T00:00:00Z
          ISO     | 5 JAN 2027 10:20            | 2027-01-05T10:20:00Z
          ISO     | January 5, 2027 12:20 AM    | 2027-01-05T00:20:00Z
          ISO     | 2027-01-05T10:20:30.456Z    | 2027-01-05T10:20:30.456Z
          ISO     | 1969-12-31T23:59:59Z        | 1969-12-31T23:59:59Z
          MILLIS  | 86400000                    | 1970-01-02T00:00:00Z
          MILLIS  | 631152000000                | 1990-01-01T00:00:00Z
          SECONDS | 1.2345                      | 1970-01-01T00:00:01.234Z
          MICROS  | -1                          | 1969-12-31T23:59:59.999Z
          NANOS   | 1799144430456789012         | 2027-01-05T10:20:30.456Z
          """)
  void readsSpellingsWithOneMeaning(Format format, String text, Instant expected) {
    assertThat(new EventTimes(format, TimeWindow.ANY).fromText(text))
        .isEqualTo(expected.toEpochMilli());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ISO     | 01/02/2027           | day first
          ISO     | 27-01-05             | day first
          ISO     | 2027-02-30           | not a valid time
          ISO     | 2027-01-05T24:30     | not a valid time
          ISO     | 2027-01-05T10:20.5Z  | not a valid time
          ISO     | 5 Jan 2027 1:20.3 PM | not a valid time
          ISO     | 2027-01-05 10:20 EST | not a valid time
          ISO     | 1799144430           | time format is iso
          ISO     | 9999-12-31           | 1900 to 2199
          SECONDS | 1799144430456        | 1900 to 2199
          ISO     | 2027-02-30T00:00:00Z | not a valid time
          MILLIS  | 1e-999999999         | 1900 to 2199
          """)
  void refusesTheRest(Format format, String text, String cause) {
    assertThatThrownBy(() -> new EventTimes(format, TimeWindow.ANY).fromText(text))
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          MILLIS  | 1799144430           | looks like 2027-01-05T10:20:30Z in seconds
          MILLIS  | 1799144430.456       | in seconds
          MICROS  | 1799144430456        | in millis
          NANOS   | 1799144430           | in seconds
          NANOS   | 1799144430456789     | in micros
          """)
  void refusesACoarserUnitInAFile(Format format, String text, String cause) {
    assertThatThrownBy(() -> new EventTimes(format, TimeWindow.ANY.checkingUnit()).fromText(text))
        .hasMessageContaining(cause);
  }

  @Test
  void secondsThatWouldWrapAroundAreRefused() {
    EventTimes times = new EventTimes(Format.SECONDS, TimeWindow.ANY);
    assertThatThrownBy(() -> times.fromNumber(Long.MIN_VALUE)).hasMessageContaining("1900 to 2199");
  }

  @Test
  void secondsInATableOfMillisAreRefusedInAppends() {
    byte[] file = "\n{\"ts\": 1799144430}".getBytes(StandardCharsets.UTF_8);
    TimeWindow window = TimeWindow.retained(Inputs.SCHEMA, 0);
    assertThatThrownBy(
            () -> BatchReader.read(file, InputFormat.NDJSON, Inputs.SCHEMA, window, _ -> {}))
        .hasMessageContainingAll("line 2", "in seconds", "January 1970");
  }

  @Test
  void theWindowExcludesItsEnd() {
    EventTimes times = new EventTimes(Format.MILLIS, TimeWindow.replacing(new Interval(0, 10)));
    assertThat(times.fromNumber(9)).isEqualTo(9);
    assertThatThrownBy(() -> times.fromNumber(10)).hasMessageContaining("outside the interval");
  }
}
