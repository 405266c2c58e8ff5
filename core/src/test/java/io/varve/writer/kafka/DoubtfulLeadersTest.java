package io.varve.writer.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.known.KnownBug;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.source.RecordSource;
import io.varve.writer.source.RecordSource.Fetch;
import io.varve.writer.source.RecordSource.Topic;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Leaders that answer, but have been deposed, or will not tell where their log ends. */
class DoubtfulLeadersTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final int BOOTSTRAP_SERVER = -1;

  private final List<ScriptedBroker> cluster = new CopyOnWriteArrayList<>();
  @AutoClose private final ScriptedBroker first = new ScriptedBroker(cluster);
  @AutoClose private final ScriptedBroker second = new ScriptedBroker(cluster);
  private final StreamSpec spec = specWith(first.address());

  @AutoClose
  private final KafkaSource source =
      new KafkaSource(
          Executors.newSingleThreadExecutor(),
          spec,
          Duration.ofMillis(100),
          new ReadMemory(Long.MAX_VALUE));

  private final SortedMap<Integer, LogPosition> next =
      new TreeMap<>(Map.of(0, LogPosition.at(0), 1, LogPosition.at(0)));

  DoubtfulLeadersTest() throws IOException {}

  @Test
  void theEndsAreThoseOfTheSuccessorThoughTheFirstBrokerNamesItself() {
    deposeTheFirst();

    assertThat(KafkaSource.probe(spec, true).join().ranges())
        .map(OffsetRange::latest)
        .containsExactly(3L, 3L);
  }

  @Test
  void noEndIsCertainWhileAReplicaInSyncCannotBeAsked() {
    second.hangsUp = true;

    assertThatThrownBy(KafkaSource.probe(spec, true)::join)
        .hasMessageContaining(second.address() + " does not confirm");
    assertThat(source.describe().join().ranges()).allMatch(OffsetRange::known);
  }

  @Test
  void aRunningStreamLeavesADeposedLeader() {
    Topic topic = source.describe().join();
    readUntil(topic, _ -> offsets().equals(List.of(1L, 1L)));

    deposeTheFirst();
    readUntil(topic, _ -> offsets().equals(List.of(3L, 3L)));
  }

  @Test
  void aPartitionWithoutAnEndHoldsUpNoOtherAndIsReportedUntilItIsBack() {
    first.withholdsEndOfPartition0 = true;
    next.put(0, LogPosition.at(-1));
    Topic topic = source.describe().join();

    assertThat(source.fetch(topic, next).join())
        .isInstanceOf(RecordSource.Unserved.class)
        .asString()
        .contains("partition 0");
    readUntil(topic, _ -> offsets().equals(List.of(-1L, 1L)));

    first.withholdsEndOfPartition0 = false;
    readUntil(topic, RecordSource.TopicChanged.class::isInstance);
  }

  @Test
  void aSuccessorThatWasOutOfSyncIsFoundToo() {
    first.lagging = Set.of(1);
    second.lagging = Set.of(1);
    Topic topic = source.describe().join();
    readUntil(topic, _ -> offsets().equals(List.of(1L, 1L)));

    second.lagging = Set.of(0);
    deposeTheFirst();
    assertEndsAreTheSuccessors(spec);
    readUntil(topic, _ -> offsets().equals(List.of(3L, 3L)));
  }

  @Test
  void oneThatWasDownIsFoundThroughTheBootstrapServers() {
    electUncleanly();

    assertEndsAreTheSuccessors(specWith(first.address() + "," + second.address()));
  }

  /** The first broker answers exactly as it would if the second were still down. */
  @Test
  @KnownBug(id = "W64", failsWith = "the successor's ends")
  void soIsOneThatNoBrokerWithinReachKnowsOf() {
    electUncleanly();

    assertEndsAreTheSuccessors(spec);
  }

  @Test
  void aReplicaOutOfSyncThatIsDownHoldsNothingUp() {
    first.lagging = Set.of(1);
    second.hangsUp = true;

    assertThat(KafkaSource.probe(spec, true).join().ranges()).allMatch(OffsetRange::known);
  }

  @Test
  void aFrozenFollowerHoldsUpNoRefresh() {
    try (KafkaLink link = new KafkaLink(spec)) {
      link.awaitRefresh();
      assertThat(link.confirmLeaders(false)).isEmpty();
      link.hangUp(BOOTSTRAP_SERVER);
      second.frozen = true;

      // Kafka's client picks one of two idle connections at random.
      for (int round = 0; round < 10; round++) {
        link.awaitRefresh();
      }
    }
  }

  @Test
  void norDoesAFrozenLeader() {
    try (KafkaLink link = new KafkaLink(spec)) {
      link.awaitRefresh();
      assertThat(link.confirmLeaders(false)).isEmpty();
      link.hangUp(BOOTSTRAP_SERVER);
      first.frozen = true;

      var _ = link.sendAside(link.broker(0), new ApiVersionsRequest.Builder());
      for (int poll = 0; poll < 15; poll++) {
        link.poll(KafkaLink.RETRY);
      }
      link.awaitRefresh();
    }
  }

  private void electUncleanly() {
    first.lagging = Set.of(1);
    first.fenced = Set.of(1);
    second.lagging = Set.of(0);
    second.fenced = Set.of(0);
    deposeTheFirst();
  }

  /** Kafka's client picks the broker that it asks first at random. */
  private static void assertEndsAreTheSuccessors(StreamSpec spec) {
    for (int round = 0; round < 5; round++) {
      assertThat(KafkaSource.probe(spec, true).join().ranges())
          .as("the successor's ends")
          .map(OffsetRange::latest)
          .containsExactly(3L, 3L);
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

  private void deposeTheFirst() {
    second.end = 3;
    second.leader = 1;
    second.epoch = 1;
  }

  private List<Long> offsets() {
    return next.values().stream().map(LogPosition::offset).toList();
  }

  private void readUntil(Topic topic, Predicate<Fetch> done) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    Fetch fetch;
    do {
      assertThat(deadline - System.nanoTime()).as("it stays at " + offsets()).isPositive();
      fetch = source.fetch(topic, new TreeMap<>(next)).join();
      if (fetch instanceof RecordSource.Records records) {
        next.putAll(records.next());
      }
    } while (!done.test(fetch));
  }
}
