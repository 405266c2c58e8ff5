package io.varve.writer.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Kafka's client keeps the end of a connection's last pause. If that is a date, a calendar that is
 * set back revives the pause. No test can set this JVM's calendar, so this one looks at that end.
 */
class ThrottleClockTest {
  @AutoClose private final ScriptedBroker broker = new ScriptedBroker(new CopyOnWriteArrayList<>());

  ThrottleClockTest() throws IOException {}

  @Test
  @KnownBug(id = "N4254", failsWith = "how far the end of the pause is from the calendar")
  void theEndOfAPauseIsNotKeptAsADate() throws ReflectiveOperationException {
    try (var reader = new ScriptedReader(broker, Map.of())) {
      reader.readTo(1);
      broker.throttles.put(ApiKeys.FETCH, Duration.ofMillis(200));
      broker.pausesOnce = true;
      reader.readFor(Duration.ofSeconds(1));
      broker.end = 2;
      reader.readTo(2);
      assertThat(broker.pauses).hasPositiveValue();

      var link = (KafkaLink) fieldOf(reader.source, "link");
      Node leader = link.leaderOf(0).leader.orElseThrow();
      long end = ((NetworkClient) fieldOf(link, "client")).throttleDelayMs(leader, 0);

      assertThat(Duration.ofMillis(System.currentTimeMillis() - end).abs())
          .as("how far the end of the pause is from the calendar")
          .isGreaterThan(Duration.ofDays(1));
    }
  }

  private static Object fieldOf(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
