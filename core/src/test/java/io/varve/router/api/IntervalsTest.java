package io.varve.router.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.varve.base.VarveException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class IntervalsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-05T00:00:00Z/2027-01-06T00:00:00.000Z",
        "2027-01-05/2027-01-06",
        "2027-01-05T05:30+05:30/2027-01-05T19-05",
        "2027-01-05T01:00:00 01:00/P1D",
        "2027-01-05T00/PT24H"
      })
  void spellingsOfOneDay(String text) {
    assertThat(Intervals.parse(text)).hasToString("2027-01-05T00:00:00Z/2027-01-06T00:00:00Z");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-05",
        "2027-01-06/2027-01-05",
        "2027-02-30/2027-03-05",
        "2027-01-05 10:00/2027-01-05 12:00",
        "2027-01-05/+999999999-01-01",
        "2027-01-05/P"
      })
  void refusesTheRest(String text) {
    assertThatExceptionOfType(VarveException.class)
        .isThrownBy(() -> Intervals.parse(text))
        .withMessageContaining(text);
  }
}
