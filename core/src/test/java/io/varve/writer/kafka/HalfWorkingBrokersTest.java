package io.varve.writer.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.writer.source.RecordSource.Topic;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A healthy leader that has a quota, or a follower that hangs or has fallen out of sync. */
class HalfWorkingBrokersTest {
  private final List<ScriptedBroker> cluster = new CopyOnWriteArrayList<>();
  @AutoClose private final ScriptedBroker leader = new ScriptedBroker(cluster);
  @AutoClose private final ScriptedBroker follower = new ScriptedBroker(cluster);

  HalfWorkingBrokersTest() throws IOException {}

  @Test
  @KnownBug(id = "N4272", failsWith = "the ends when the request came")
  void aFollowerThatHangsDoesNotMoveABackfillsCut() throws InterruptedException {
    leader.lagging = Set.of(1);
    follower.frozen = true;

    assertThatLaterRecordsAreBeyondTheEnds();
  }

  @Test
  @KnownBug(id = "N4273", failsWith = "the ends when the request came")
  void norDoesAQuotaOnRequests() throws InterruptedException {
    leader.throttles.put(ApiKeys.METADATA, Duration.ofMillis(700));
    leader.throttles.put(ApiKeys.LIST_OFFSETS, Duration.ofMillis(700));

    assertThatLaterRecordsAreBeyondTheEnds();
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

  /** A failure gets the backfill refused, and so loses nothing. */
  private void assertThatLaterRecordsAreBeyondTheEnds() throws InterruptedException {
    StreamSpec spec = specWith(leader.address());
    CompletableFuture<Topic> found = KafkaSource.probe(spec, true);
    Thread.sleep(Duration.ofMillis(1_500));
    leader.end = 50;

    List<OffsetRange> ranges = found.thenApply(Topic::ranges).exceptionally(_ -> List.of()).join();
    assertThat(ranges).as("the ends when the request came").allMatch(each -> each.latest() == 1);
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
