package io.varve.writer.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.writer.source.RecordSource;
import io.varve.writer.source.Sighting;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a sighting may rest on. */
class LookoutTest {
  private static final Duration A_WHILE = Duration.ofMillis(1_200);

  private final List<ScriptedBroker> cluster = new CopyOnWriteArrayList<>();
  @AutoClose private final ScriptedBroker leader = new ScriptedBroker(cluster);
  @AutoClose private final ScriptedBroker follower = new ScriptedBroker(cluster);

  @AutoClose
  private final ScriptedReader reader =
      new ScriptedReader(leader, Map.of("fetch.max.wait.ms", "60000", "fetch.min.bytes", "999999"));

  LookoutTest() throws IOException {}

  @Test
  void aQuietTaskKeepsLookingWhateverItsSettings() {
    leader.holds = true;
    reader.readTo(1);

    for (int round = 0; round < 2; round++) {
      Sighting seen = readUntilSighted();
      assertThat(seen.topicId()).isEqualTo(reader.topic.id());
      assertThat(seen.partitions()).isEqualTo(2);
      assertThat(seen.ends()).isEqualTo(Map.of(0, 1L, 1, 1L));
    }
  }

  @Test
  void recordsBehindAnOpenTransactionCount() {
    leader.openFrom = 1;
    leader.end = 5;

    assertThat(readUntilSighted().ends()).isEqualTo(Map.of(0, 5L, 1, 5L));
    assertThat(reader.offsets()).containsExactly(1L, 1L);
  }

  @Test
  void theLeaderIsAskedThoughAFollowerIsRead() {
    leader.nearest = 1;
    reader.readTo(1);
    leader.end = 5;

    assertThat(readUntilSighted().ends()).isEqualTo(Map.of(0, 5L, 1, 5L));
    assertThat(follower.fetches).hasPositiveValue();
  }

  @Test
  void aThrottledFetchDoesNotPassForAnEmptyLog() {
    reader.readTo(1);
    leader.throttles.put(ApiKeys.FETCH, Duration.ofMillis(300));
    leader.end = 5;

    assertThat(readUntilSighted().ends()).isEqualTo(Map.of(0, 5L, 1, 5L));
  }

  @Test
  void aLeaderThatWillNotTellOneEndGivesNoneThoughItServesFetches() {
    readUntilSighted();
    leader.withholdsEndOfPartition0 = true;
    long since = System.nanoTime();

    reader.readFor(A_WHILE);
    assertThat(isSightedSince(since)).isFalse();
  }

  @Test
  void aNewPartitionEndsThem() {
    readUntilSighted();
    leader.partitions = 3;
    follower.partitions = 3;
    long since = System.nanoTime();

    reader.readUntil(RecordSource.TopicChanged.class::isInstance);
    assertThat(isSightedSince(since)).isFalse();
  }

  @Test
  void aLogThatWasReplacedBehindARestartGivesNone() throws IOException {
    reader.readTo(1);
    readUntilSighted();
    leader.dropConnections();
    leader.recordMillis = 7;
    long since = System.nanoTime();

    reader.readUntil(RecordSource.Diverged.class::isInstance);
    assertThat(isSightedSince(since)).isFalse();
  }

  private Sighting readUntilSighted() {
    long since = System.nanoTime();
    reader.readUntil(_ -> isSightedSince(since));
    return reader.source.sighting();
  }

  private boolean isSightedSince(long nanos) {
    Sighting seen = reader.source.sighting();
    return seen != null && seen.atNanos() - nanos >= 0;
  }
}
