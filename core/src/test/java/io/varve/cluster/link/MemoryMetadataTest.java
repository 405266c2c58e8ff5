package io.varve.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.ThreadLoop;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class MemoryMetadataTest {
  @Test
  void feedsEachCommitInOrderAndRefusesWithoutQuorum() {
    try (ThreadLoop loop = new ThreadLoop("metadata")) {
      MemoryMetadata metadata = new MemoryMetadata(loop);
      List<Long> heard = new ArrayList<>();
      metadata.subscribe(timeline -> heard.add(timeline.commit()));
      CompletableFuture<Timeline> second = metadata.await(2, Duration.ofMinutes(5));
      metadata.submit(new Command.Tick()).join();
      metadata.setQuorum(false);
      assertThatThrownBy(() -> metadata.submit(new Command.Tick()).join())
          .hasMessageContaining("no quorum");
      metadata.setQuorum(true);
      metadata.submit(new Command.Tick()).join();
      assertThat(second.join().commit()).isEqualTo(2);
      assertThat(heard).containsExactly(0L, 1L, 2L);
    }
  }
}
