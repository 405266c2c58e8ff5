package io.varve.store.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.varve.base.Clock;
import io.varve.store.scheduler.Checkpoint;
import io.varve.store.scheduler.RunQueue;
import io.varve.transport.IoTurn;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A real event loop, on a clock that its scans move. */
@Timeout(60)
final class ShortScansTest implements Clock {
  private static final long STEP_NANOS = 250_000;

  private final AtomicLong now = new AtomicLong();
  private final EventLoop loop = new DefaultEventLoop();
  private ScanGate gate = gateWith(1);
  private final List<Integer> begun = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() {
    var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  @Test
  void aBacklogStaysOnItsThreadAndAnotherKeyThatComesLaterPassesIt() {
    CompletableFuture<CompletableFuture<Boolean>> later = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> backlog =
        onLoop(() -> {
          var scans = IntStream.range(0, 1_000).mapToObj(_ -> scan(1, 1, 1)).toList();
          var _ = loop.schedule(() -> later.complete(scan(1, 2, 1)), 0, TimeUnit.SECONDS);
          return scans;
        });

    assertThat(later.join().join()).isTrue();
    assertThat(backlog).allMatch(CompletableFuture::join);
    assertThat(begun.indexOf(2)).isBetween(1, 30);
  }

  @Test
  void butSpreadsOverCoresThatAreFree() {
    gate = gateWith(16);
    assertThat(onLoop(() -> scan(1, 1, 1)).join()).isTrue();

    var backlog = onLoop(() -> IntStream.range(0, 1_000).mapToObj(_ -> scan(1, 1, 1)).toList());

    assertThat(backlog.stream().map(CompletableFuture::join)).contains(true, false);
  }

  @Test
  void aScanThatCannotBeSlicedMovesOnAndSoDoOnlyThoseOfItsShape() {
    assertThat(onLoop(() -> scan(1, 1, 100)).join()).isFalse();
    assertThat(onLoop(() -> scan(1, 2, 100)).join()).isFalse();
    assertThat(onLoop(() -> scan(2, 3, 1)).join()).isTrue();

    assertThat(begun).containsExactly(1, 1, 2, 3);
  }

  private ScanGate gateWith(int cores) {
    return new ScanGate(this, new RunQueue(this, Thread.ofPlatform()::start, cores, 0));
  }

  private <T> T onLoop(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, loop).join();
  }

  /** Tells whether it ended on the loop. */
  private CompletableFuture<Boolean> scan(int shape, int key, int steps) {
    IoTurn.noteRequest(loop);
    Ticket ticket = gate.issue(0, new Flow("", 1, shape, key), false, Long.MAX_VALUE, _ -> {});
    Supplier<Boolean> work =
        () -> {
          begun.add(key);
          for (int step = 0; step < steps; step++) {
            now.addAndGet(STEP_NANOS);
            Checkpoint.reach();
          }
          return loop.inEventLoop();
        };
    return ticket
        .startHere(() -> CompletableFuture.supplyAsync(work, Runnable::run))
        .whenComplete((_, _) -> ticket.close());
  }

  @Override
  public long nanos() {
    return now.get();
  }

  @Override
  public long wallMillis() {
    return 0;
  }
}
