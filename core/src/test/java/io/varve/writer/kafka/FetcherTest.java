package io.varve.writer.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.timeline.command.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class FetcherTest {
  private static final int PARTITIONS = 24;

  /** Answers are as old as the oldest record that waits in any partition. */
  @Test
  void inABacklogNoPartitionGetsFarAheadOfAnother() throws IOException {
    try (var broker = new ScriptedBroker(new ArrayList<>())) {
      broker.partitions = PARTITIONS;
      broker.partitionsInAReply = 6;
      broker.end = 1_000;
      try (var reader = new ScriptedReader(broker, Map.of())) {
        for (int partition = 0; partition < PARTITIONS; partition++) {
          reader.next.put(partition, LogPosition.at(0));
        }

        reader.readUntil(_ -> reader.offsets().contains(4L));

        assertThat(reader.offsets()).allMatch(offset -> offset >= 2);
      }
    }
  }
}
