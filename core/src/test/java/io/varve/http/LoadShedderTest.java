package io.varve.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.varve.transport.IoTurn;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class LoadShedderTest {
  private final EventLoop loop = new DefaultEventLoop();

  @AfterEach
  void stop() {
    var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  /** N1581. */
  @Test
  void aThreadThatOnlyWaitedForACoreReadsEveryRequest() throws Exception {
    assertThat(readsOneMoreInALongRoundOf(3)).isTrue();
  }

  @Test
  void oneThatIsBehindWithManyTurnsAwayWhoWasJustRefused() throws Exception {
    assertThat(readsOneMoreInALongRoundOf(100)).isFalse();
  }

  private boolean readsOneMoreInALongRoundOf(int requests) throws Exception {
    return loop.submit(
            () -> {
              for (int i = 0; i < requests; i++) {
                IoTurn.noteRequest(loop);
              }
              Thread.sleep(20);
              LoadShedder connection = new LoadShedder();
              connection.noteHandled(true);
              return connection.admits(loop);
            })
        .get(30, TimeUnit.SECONDS);
  }
}
