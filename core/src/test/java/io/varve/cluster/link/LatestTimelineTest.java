package io.varve.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.timeline.command.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LatestTimelineTest {
  @Test
  void aCommitThatTheFeedNeverBringsIsALossOfQuorum() {
    var loop = new VirtualLoop();
    var leader = new MemoryMetadata(loop);
    leader.apply(new Command.Tick());

    var code =
        leader.latest(new MemoryMetadata(loop)).handle((_, why) -> VarveException.of(why).code());
    loop.run(60_000);

    assertThat(code).isCompletedWithValue(ErrorCode.NO_QUORUM);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatItBringsLateCountsOnlyIfThereIsStillALeader(boolean quorum) {
    var loop = new VirtualLoop();
    var leader = new MemoryMetadata(loop);
    var feed = new MemoryMetadata(loop);
    leader.apply(new Command.Tick());

    var succeeded = leader.latest(feed).handle((_, why) -> why == null);
    loop.run(100);
    leader.setQuorum(quorum);
    loop.run(4_000);
    feed.apply(new Command.Tick());
    loop.run(5_000);

    assertThat(succeeded).isCompletedWithValue(quorum);
  }
}
