package io.varve.store.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.VirtualLoop;
import io.varve.query.exec.read.Span;
import io.varve.segment.SampleRows;
import io.varve.segment.Segment;
import io.varve.segment.SegmentWriter;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class SliversTest {
  private static final long CAPACITY = 200_000;
  private static final Segment SEGMENT =
      SampleRows.open(
          SegmentWriter.write(
              SampleRows.schema(List.of("key")), SampleRows.random(new Random(1), 30_000, 0)));

  private final VirtualLoop clock = new VirtualLoop();
  private final Slivers slivers = new Slivers(clock, CAPACITY);

  @Test
  void onlyIdleSliversMakeWay() {
    for (int minute = 0; minute < 60; minute++) {
      slivers.make(minutes(minute, 1), SEGMENT);
    }
    assertThat(slivers.bytes()).isBetween(CAPACITY / 2, CAPACITY);
    assertThat(slivers.find(minutes(59, 1))).isNull();

    clock.run(Slivers.IDLE.toMillis());
    assertThat(slivers.find(minutes(0, 1))).isNotNull();
    assertThat(slivers.make(minutes(59, 1), SEGMENT)).isNotNull();

    assertThat(slivers.find(minutes(0, 1))).isNotNull();
    assertThat(slivers.find(minutes(1, 1))).isNull();
    assertThat(slivers.bytes()).isLessThan(CAPACITY / 4);
  }

  @Test
  void theLastSliversGoWithoutAnotherQuery() {
    slivers.make(minutes(0, 1), SEGMENT);
    clock.run(2 * Slivers.SWEEP.toMillis());
    assertThat(slivers.bytes()).isZero();
  }

  @Test
  void oneThatIsTooLargeIsNotTriedAgain() {
    assertThat(slivers.make(minutes(0, 10), SEGMENT)).isNull();
    assertThat(slivers.wants(minutes(0, 10))).isFalse();
    assertThat(slivers.wants(minutes(0, 1))).isTrue();
  }

  private static Slivers.Key minutes(long first, long count) {
    return new Slivers.Key(
        1, new Span(first * 60_000, (first + count) * 60_000 - 1), List.of(0, 1, 5));
  }
}
