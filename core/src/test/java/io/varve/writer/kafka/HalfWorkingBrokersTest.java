package io.varve.writer.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cluster.api.WriterApi.TopicCut;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.command.Command.OffsetRange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A healthy leader and a follower that hangs or has fallen out of sync. */
class HalfWorkingBrokersTest {
  private final List<ScriptedBroker> cluster = new CopyOnWriteArrayList<>();
  @AutoClose private final ScriptedBroker leader = new ScriptedBroker(cluster);
  @AutoClose private final ScriptedBroker follower = new ScriptedBroker(cluster);

  HalfWorkingBrokersTest() throws IOException {}

  @Test
  void aFollowerThatHangsDoesNotMoveABackfillsCut() throws InterruptedException {
    leader.lagging = Set.of(1);
    follower.frozen = true;
    StreamSpec spec = specWith(leader.address());
    KafkaSource.probe(spec, false).join();

    CompletableFuture<TopicCut> found = KafkaSource.cut(spec);
    Thread.sleep(Duration.ofMillis(1_500));
    leader.end = 50;

    assertThat(found.join().offsets()).isEqualTo(Map.of(0, 1L, 1, 1L));
    assertThat(found.join().doubts().epochs())
        .as("the leaders to confirm")
        .isEqualTo(Map.of(0, 0, 1, 0));
  }

  @Test
  void aStreamLeavesAFollowerThatIsOutOfSync() {
    leader.nearest = 1;
    try (var reader = new ScriptedReader(leader, Map.of())) {
      reader.readTo(1);
      leader.nearest = -1;
      leader.lagging = Set.of(1);
      leader.end = 5;

      long deadline = System.nanoTime() + Duration.ofSeconds(10).toNanos();
      reader.readUntil(
          _ -> reader.offsets().equals(List.of(5L, 5L)) || System.nanoTime() - deadline > 0);
      assertThat(reader.offsets()).as("read from the leader").containsExactly(5L, 5L);
    }
  }

  /** Kafka's client picks the server that it asks first at random. */
  @Test
  void aBootstrapServerThatHangsIsPassedOver() {
    leader.lagging = Set.of(1);
    leader.fenced = Set.of(1);
    follower.frozen = true;
    StreamSpec spec = specWith(leader.address() + "," + follower.address());

    for (int round = 0; round < 40; round++) {
      assertThat(KafkaSource.probe(spec, false).join().ranges()).allMatch(OffsetRange::known);
    }
  }

  private static StreamSpec specWith(String servers) {
    return new StreamSpec(
        ScriptedBroker.TOPIC,
        Map.of("bootstrap.servers", servers),
        "json",
        1,
        StreamSpec.StartAt.EARLIEST);
  }
}
