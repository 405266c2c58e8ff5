package io.varve.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.timeline.command.Command;
import org.junit.jupiter.api.Test;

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
}
