package io.varve.writer.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.source.RecordSource.Records;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class BacklogTest implements Clock {
  private static final Records NOTHING = new Records(List.of(), Map.of(), Map.of());

  private long millis;
  private Duration receiving = Duration.ZERO;
  private final Backlog backlog = new Backlog(this, () -> receiving, false);

  @Test
  void aQuietTopicDoesNotLagThoughTheBrokerHoldsEachFetch() {
    for (int fetch = 1; fetch <= 5; fetch++) {
      assertThat(lagsDuring(4_100, NOTHING)).isFalse();
      assertThat(lagsDuring(3_900, upTo(fetch, fetch))).isFalse();
    }
  }

  @Test
  void norDoesABurstOfSeveralChunksAfterAQuietSpell() {
    assertThat(lagsDuring(3_900, upTo(1, 2))).isFalse();
    assertThat(lagsDuring(100, upTo(2, 2))).isFalse();
  }

  @Test
  void aReplyThatIsSlowToComeInIsNoQuietSpell() {
    receiving = Duration.ofSeconds(3);

    assertThat(lagsDuring(3_900, upTo(1, 2))).isTrue();
  }

  @Test
  void anEmptyFetchDoesNotHideWhatTheTopicHeldAtTheStart() {
    backlog.started(Map.of(0, 5L));
    lagsDuring(1_300, NOTHING);

    assertThat(lagsDuring(1_300, NOTHING)).isTrue();
  }

  @Test
  void aFetchThatHangsDoes() {
    assertThat(lagsDuring(4_600, NOTHING)).isTrue();
  }

  @Test
  void aTaskThatIsAlwaysOneSecondBehindDoesNotLag() {
    for (int fetch = 1; fetch <= 100; fetch++) {
      assertThat(lagsDuring(100, upTo(fetch, fetch + 10))).isFalse();
    }
  }

  @Test
  void aReplyFromBeforeAPauseDoesNotEndTheLag() {
    lagsDuring(100, upTo(1, 3));
    millis += 15_000;

    assertThat(lagsDuring(1, upTo(2, 4))).isTrue();
    lagsDuring(1, upTo(4, 4));
    assertThat(backlog.lags()).isTrue();
    lagsDuring(100, upTo(90, 90));
    assertThat(backlog.lags()).isFalse();
  }

  private boolean lagsDuring(long fetchMillis, Records records) {
    backlog.fetching();
    millis += fetchMillis;
    boolean lagged = backlog.lags();
    backlog.fetched(records);
    lagged |= backlog.lags();
    backlog.published(records);
    return lagged;
  }

  private static Records upTo(long next, long end) {
    return new Records(List.of(), Map.of(0, LogPosition.at(next)), Map.of(0, end));
  }

  @Override
  public long nanos() {
    return millis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return millis;
  }
}
