package io.varve.store.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One core, mostly in virtual time, on which each slice takes a millisecond. */
@Timeout(60)
class RunQueueTest implements Clock {
  private final Deque<Runnable> threads = new ArrayDeque<>();
  private final RunQueue queue = new RunQueue(this, threads::add, 1, 0);
  private final List<Runnable> eachMilli = new ArrayList<>();
  private long millis;

  private record Path(List<?> path) implements RunQueue.Client {
    @Override
    public void spent(long nanos) {}

    @Override
    public void blocks() {}
  }

  private final class Work implements Runnable {
    private final Path flow;
    private int slicesLeft;
    long endedAt = -1;

    Work(String tenant, long table, long key, int slices) {
      flow = new Path(List.of(tenant, table, key));
      slicesLeft = slices;
      queue.start(flow, this);
    }

    @Override
    public void run() {
      millis++;
      eachMilli.forEach(Runnable::run);
      if (--slicesLeft > 0) {
        queue.proceed(flow, this);
      } else {
        endedAt = millis;
      }
    }
  }

  @Test
  void aLightScanGoesBeforeHundredsOfHeavyOnesOfOtherKeys() {
    IntStream.range(0, 200).forEach(key -> new Work("", 1, key, 20));
    CompletableFuture<Work> light = at(1_100, "", 1, -1, 1);
    runAll();

    assertThat(light.join().endedAt).isBetween(1_101L, 1_102L);
  }

  @Test
  void aTableOrATenantGetsHalfTheTimeHoweverManyKeysAnotherHas() {
    IntStream.range(0, 500).forEach(key -> new Work("a", 1, key, 10));
    CompletableFuture<Work> otherTable = at(1_000, "a", 2, 1, 100);
    CompletableFuture<Work> otherTenant = at(2_000, "b", 1, 1, 100);
    runAll();

    assertThat(otherTable.join().endedAt).isBetween(1_195L, 1_205L);
    assertThat(otherTenant.join().endedAt).isBetween(2_195L, 2_205L);
  }

  @Test
  void aStartedScanEndsAlthoughNewKeysNeverStopComing() {
    Work started = new Work("", 1, -1, 3);
    IntStream.range(0, 10).forEach(key -> new Work("", 1, key, 1));
    eachMilli.add(() -> {
      if (millis < 1_000) {
        var _ = new Work("", 1, 10 + millis, 1);
      }
    });
    runAll();

    assertThat(started.endedAt).isBetween(3L, 100L);
  }

  @Test
  void oneThreadIsWokenAtATimeAndWakesTheNextWhileTasksAreLeft() {
    RunQueue wide = new RunQueue(this, threads::add, 4, 0);
    List<Integer> wokenMeanwhile = new ArrayList<>();
    IntStream.range(0, 3)
        .forEach(key -> wide.start(key(key), () -> wokenMeanwhile.add(threads.size())));

    assertThat(threads).hasSize(1);
    runAll();
    assertThat(wokenMeanwhile).containsExactly(1, 1, 1);
  }

  @Test
  void otherWorkTakesCoresFromScansButLeavesThemHalf() {
    RunQueue wide = new RunQueue(this, threads::add, 4, 0);
    Runnable forkFour = () -> IntStream.range(0, 4).forEach(key -> wide.fork(key(key), () -> {}));
    List<Integer> woken = new ArrayList<>();
    Runnable count =
        () -> {
          forkFour.run();
          woken.add(threads.size());
          runAll();
        };

    wide.runBeside(count);
    wide.runBeside(() -> wide.runBeside(() -> wide.runBeside(count)));
    count.run();

    assertThat(woken).containsExactly(3, 2, 4);
  }

  @Test
  void aTaskThatCannotEndGivesItsCoreAwayAndIsNotStartedAgain() throws Exception {
    RunQueue real = new RunQueue(Clock.SYSTEM, Thread.ofPlatform()::start, 1, 4);
    AtomicBoolean lightRan = new AtomicBoolean();
    AtomicInteger starts = new AtomicInteger();
    CompletableFuture<Void> costly =
        CompletableFuture.runAsync(
            () -> {
              starts.incrementAndGet();
              real.start(key(2), () -> lightRan.set(true));
              while (!lightRan.get()) {
                Checkpoint.reach();
              }
            },
            task -> real.start(key(1), task));

    costly.get(30, TimeUnit.SECONDS);
    assertThat(starts).hasValue(1);
  }

  @Test
  void aTaskThatBlocksGivesItsCoreAway() throws Exception {
    RunQueue real = new RunQueue(Clock.SYSTEM, Thread.ofPlatform()::start, 1, 4);
    CompletableFuture<String> blocked =
        CompletableFuture.supplyAsync(
            () -> {
              var other =
                  CompletableFuture.supplyAsync(() -> "ran", task -> real.start(key(2), task));
              Checkpoint.beforeBlocking();
              String outcome = other.join();
              Checkpoint.reach();
              return outcome;
            },
            task -> real.start(key(1), task));

    assertThat(blocked.get(30, TimeUnit.SECONDS)).isEqualTo("ran");
  }

  private CompletableFuture<Work> at(long when, String tenant, long table, long key, int slices) {
    CompletableFuture<Work> work = new CompletableFuture<>();
    eachMilli.add(() -> {
      if (millis == when) {
        work.complete(new Work(tenant, table, key, slices));
      }
    });
    return work;
  }

  private static Path key(long key) {
    return new Path(List.of("", 1, key));
  }

  private void runAll() {
    while (!threads.isEmpty()) {
      threads.remove().run();
    }
  }

  @Override
  public long nanos() {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }

  @Override
  public long wallMillis() {
    return 0;
  }
}
