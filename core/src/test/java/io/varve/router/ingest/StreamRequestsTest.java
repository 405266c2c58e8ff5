package io.varve.router.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Mappers;
import io.varve.timeline.StreamSpec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StreamRequestsTest {
  @Test
  void offsetsAreShownAsTheyWereGiven() {
    StreamSpec spec = parse("'startAt': {'0': 900, '3': 'latest'}");
    assertThat(StreamRequests.startOf(spec)).isEqualTo(Map.of(0, 900L, 3, "latest"));
    assertThat(spec.followsRate()).isTrue();
    assertThat(StreamRequests.startOf(parse("'startAt': null"))).isEqualTo("earliest");
    assertThat(StreamRequests.startOf(parse("'startAt': 'LATEST'"))).isEqualTo("latest");
  }

  @Test
  void lateAfterIsALengthOfTime() {
    assertThat(parse("'lateAfter': 'PT1M30S'").lateAfter()).hasSeconds(90);
    assertThat(parse("'lateAfter': null").lateAfter()).hasSeconds(5);
    assertThat(parse("'lateAfter': 'PT5S'")).isEqualTo(parse("'lateAfter': null"));
    for (String bad : List.of("'30'", "'PT0.5S'", "'-PT9S'", "'P2D'", "'P1M'")) {
      assertThatThrownBy(() -> parse("'lateAfter': " + bad)).hasMessageContaining("such as PT30S");
    }
  }

  @Test
  void aBadStartOrNumberOfTasksIsNamed() {
    assertThatThrownBy(() -> parse("'startAt': 900")).hasMessageContaining("'startAt' must be");
    assertThatThrownBy(() -> parse("'startAt': {'p0': 9}")).hasMessageContaining("'p0'");
    assertThatThrownBy(() -> parse("'startAt': {'0': -1}")).hasMessageContaining("Partition 0");
    assertThatThrownBy(() -> parse("'tasks': 0")).hasMessageContaining("'tasks' must be");
  }

  private static StreamSpec parse(String field) {
    String body = "{'topic': 't', 'consumer': {'bootstrap.servers': 'none:1'}, " + field + "}";
    return Mappers.JSON.readValue(body.replace('\'', '"'), StreamRequests.Put.class).toSpec();
  }
}
