package io.varve.store.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.VirtualLoop;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowLaneTest {
  private static final ByteBuffer SELECT = ByteBuffer.allocate(1);

  private final VirtualLoop clock = new VirtualLoop();
  private final SlowLane lane = new SlowLane(clock, Runnable::run, 1, 100);
  private final List<CompletableFuture<Boolean>> scans =
      Stream.generate(CompletableFuture<Boolean>::new).limit(4).toList();

  @Test
  void aSelectThatIsSlowGoesStraightToTheQueue() {
    endTheFirstAfter(300);

    assertThat(lane.takesAtOnce(SELECT)).isTrue();
    assertThat(lane.takesAtOnce(ByteBuffer.allocate(2))).isFalse();
  }

  @Test
  void aSelectThatOnlyMetAPauseIsLetGoAlthoughMoreOfItWait() {
    endTheFirstAfter(10);

    assertThat(lane.takesAtOnce(SELECT)).isFalse();
  }

  private void endTheFirstAfter(int millis) {
    for (CompletableFuture<Boolean> scan : scans) {
      var _ = lane.run(SELECT, () -> scan);
    }
    assertThat(lane.takesAtOnce(SELECT)).isTrue();
    clock.run(millis);
    scans.getFirst().complete(true);
  }
}
