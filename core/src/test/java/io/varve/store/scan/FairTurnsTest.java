package io.varve.store.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One thread in virtual time, on which each slice takes as long as it says. */
class FairTurnsTest implements Clock {
  private final Deque<Runnable> thread = new ArrayDeque<>();
  private final FairTurns turns = new FairTurns(this, thread::add);
  private long now;

  private final class Work implements Runnable {
    private final int shape;
    private final long sliceNanos;
    int slicesLeft;
    long startedAt = -1;
    long endedAt = -1;

    Work(int shape, int slices, long sliceNanos) {
      this.shape = shape;
      this.sliceNanos = sliceNanos;
      slicesLeft = slices;
      turns.starts(shape).execute(this);
    }

    @Override
    public void run() {
      startedAt = startedAt < 0 ? now : startedAt;
      now += sliceNanos;
      if (--slicesLeft > 0) {
        turns.slices(shape).execute(this);
      } else {
        endedAt = now;
      }
    }
  }

  @Test
  void aLightScanWaitsForOneSliceOfABacklogAndNotForOneOfEachScanInIt() {
    IntStream.range(0, 1_000).forEach(_ -> new Work(1, 5, 10));
    runUntil(20_000);

    Work light = new Work(2, 3, 10);
    runUntil(30_000);

    assertThat(light.endedAt).isBetween(20_030L, 20_060L);
  }

  @Test
  void shapesGetEqualTimeWhateverTheirSlicesAndHoweverLateTheyCome() {
    Work early = new Work(1, 1_000, 100);
    runUntil(50_000);
    Work late = new Work(2, 10_000, 10);
    runUntil(70_000);

    assertThat(early.slicesLeft).isBetween(399, 401);
    assertThat(late.slicesLeft).isBetween(8_990, 9_010);
  }

  @Test
  void aBacklogStartsInOrderAndAFewAtATime() {
    List<Work> backlog = IntStream.range(0, 100).mapToObj(_ -> new Work(1, 5, 10)).toList();
    List<Long> underWay = new ArrayList<>();
    while (!thread.isEmpty()) {
      thread.remove().run();
      underWay.add(
          backlog.stream().filter(scan -> scan.startedAt >= 0 && scan.endedAt < 0).count());
    }

    assertThat(underWay).allMatch(scans -> scans <= FairTurns.SCANS_IN_TURN);
    assertThat(backlog.stream().map(scan -> scan.startedAt).toList()).isSorted();
    assertThat(backlog).allMatch(scan -> scan.endedAt > 0);
  }

  @Test
  void aStartedScanEndsAlthoughNewOnesOfItsShapeNeverStopComing() {
    Work started = new Work(1, 3, 10);
    IntStream.range(0, 1_000).forEach(_ -> new Work(1, 1, 10));
    runUntil(1_000);

    assertThat(started.endedAt).isPositive();
  }

  private void runUntil(long nanos) {
    while (now < nanos) {
      thread.remove().run();
    }
  }

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public long wallMillis() {
    return 0;
  }
}
