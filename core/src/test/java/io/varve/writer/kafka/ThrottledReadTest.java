package io.varve.writer.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A broker that asks for a pause is waited for, on the same connection. */
class ThrottledReadTest {
  private static final Duration PAST_THE_TIMEOUT = KafkaLink.TIMEOUT.plusSeconds(3);

  @AutoClose private final ScriptedBroker broker = new ScriptedBroker(new CopyOnWriteArrayList<>());

  ThrottledReadTest() throws IOException {}

  @Test
  void aLongPauseAfterAFetchIsNoFailure() {
    try (var reader = new ScriptedReader(broker, Map.of("request.timeout.ms", "1000"))) {
      reader.readTo(1);
      int connections = broker.connections.get();
      pauseOnce(ApiKeys.FETCH, PAST_THE_TIMEOUT);
      reader.readFor(Duration.ofSeconds(1));

      broker.end = 2;
      reader.readTo(2);
      assertThat(reader.source.throttled()).isCloseTo(PAST_THE_TIMEOUT, Duration.ofSeconds(1));
      assertThat(broker.connections).hasValue(connections);
    }
  }

  @Test
  void norIsOneWhileTheTopicIsLookedUp() {
    pauseOnce(ApiKeys.LIST_OFFSETS, PAST_THE_TIMEOUT);

    try (var reader = new ScriptedReader(broker, Map.of())) {
      reader.readTo(1);
    }
  }

  /** A writer that struggles may give up all its tasks. */
  @Test
  void aFetchThatWaitsBehindAPauseIsNoStruggle() {
    try (var reader = new ScriptedReader(broker, Map.of("request.timeout.ms", "1000"))) {
      reader.readTo(1);
      int connections = broker.connections.get();
      pauseOnce(ApiKeys.METADATA, Duration.ofSeconds(4));

      long start = System.nanoTime();
      reader.readUntil(_ -> {
        assertThat(reader.source.struggles()).isFalse();
        return System.nanoTime() - start > Duration.ofSeconds(4).toNanos();
      });
      assertThat(broker.connections).hasValue(connections);
    }
  }

  /** Each fetch gives one record, and every other request is followed by a pause. */
  @Test
  void aQuotaOnRequestsGoesToFetches() {
    try (var reader = new ScriptedReader(broker, Map.of())) {
      broker.end = 40;
      broker.throttles.put(ApiKeys.METADATA, Duration.ofMillis(1_600));
      broker.throttles.put(ApiKeys.LIST_OFFSETS, Duration.ofMillis(600));
      int before = broker.pauses.get();

      reader.readTo(40);
      assertThat(broker.pauses.get() - before).isLessThan(8);
    }
  }

  private void pauseOnce(ApiKeys after, Duration pause) {
    broker.throttles.put(after, pause);
    broker.pausesOnce = true;
  }
}
