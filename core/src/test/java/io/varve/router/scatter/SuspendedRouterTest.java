package io.varve.router.scatter;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import io.varve.base.Loop;
import io.varve.base.SteadyClock;
import io.varve.base.VirtualLoop;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** While a machine is suspended, its steady clock stands still, and its calendar goes on. */
class SuspendedRouterTest {
  private final VirtualLoop awake = new VirtualLoop();
  private long sleptMillis;
  private long confirmedAt;

  private final class Jvm implements Clock {
    @Override
    public long nanos() {
      return awake.nanos();
    }

    @Override
    public long wallMillis() {
      return awake.wallMillis() + sleptMillis;
    }
  }

  private final class Machine implements Loop {
    private final Clock clock = new SteadyClock(new Jvm(), new Jvm()::wallMillis);

    @Override
    public void execute(Runnable task) {
      awake.execute(task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      awake.schedule(delay, task);
    }

    @Override
    public long nanos() {
      return clock.nanos();
    }

    @Override
    public long wallMillis() {
      return clock.wallMillis();
    }
  }

  private static final class NoStores implements Rpc {
    @Override
    public <Q, R> CompletableFuture<R> call(String to, Method<Q, R> method, Q ask, Duration wait) {
      return new CompletableFuture<>();
    }
  }

  private final class Feed implements TimelineFeed {
    @Override
    public Timeline current() {
      return Timeline.EMPTY;
    }

    @Override
    public void subscribe(Consumer<Timeline> listener) {
      listener.accept(current());
    }

    @Override
    public long confirmedAtNanos() {
      return confirmedAt;
    }

    @Override
    public boolean leaderless() {
      return false;
    }

    @Override
    public CompletableFuture<Timeline> await(long commit, Duration timeout) {
      return new CompletableFuture<>();
    }
  }

  @Test
  void whatWasConfirmedBeforeASuspensionIsStaleAfterIt() {
    Machine machine = new Machine();
    Freshness freshness =
        new Snapshots(machine, new NoStores(), null, new Feed(), CompletableFuture::new)
            .freshness();
    awake.run(8_000);
    confirmedAt = awake.nanos();
    awake.run(100);
    assertThat(freshness.staleFor(machine.nanos())).as("stale at first").isFalse();

    sleptMillis = Duration.ofHours(1).toMillis();

    assertThat(freshness.staleFor(machine.nanos())).as("stale after an hour's sleep").isTrue();
  }
}
