package io.varve.writer.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskLoopTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Test
  void stepsFromAllThreadsRunOneAtATimeAndInEachOnesOrder() {
    int steps = 50_000;
    List<Integer> ran = new ArrayList<>();
    CompletableFuture<Void> done = new CompletableFuture<>();
    try (TaskLoop loop = new TaskLoop("task");
        ExecutorService fetcher = loop.newFetcher()) {
      Runnable check =
          () -> {
            if (ran.size() == 3 * steps) {
              done.complete(null);
            }
          };
      for (int i = 1; i <= steps; i++) {
        int step = i;
        fetcher.execute(() ->
            loop.execute(() -> {
              ran.add(step);
              check.run();
            }));
        loop.execute(() -> {
          ran.add(-step);
          check.run();
        });
        loop.schedule(
            Duration.ZERO,
            () -> {
              ran.add(0);
              check.run();
            });
      }
      assertThat(done).succeedsWithin(PATIENCE);
    }
    List<Integer> inOrder = IntStream.rangeClosed(1, steps).boxed().toList();
    assertThat(ran.stream().filter(step -> step > 0).toList()).isEqualTo(inOrder);
    assertThat(ran.stream().filter(step -> step < 0).map(step -> -step).toList())
        .isEqualTo(inOrder);
  }

  @Test
  void theFetcherRunsItsOwnStepsButABlockedOneHoldsUpNoOthers() {
    CompletableFuture<String> thread = new CompletableFuture<>();
    CompletableFuture<Void> timer = new CompletableFuture<>();
    try (TaskLoop loop = new TaskLoop("task");
        ExecutorService fetcher = loop.newFetcher()) {
      fetcher.execute(() -> {
        loop.execute(() -> thread.complete(Thread.currentThread().getName()));
        timer.join();
      });
      assertThat(thread.join()).isEqualTo("task-fetch");
      loop.schedule(Duration.ZERO, () -> timer.complete(null));
      assertThat(timer).succeedsWithin(PATIENCE);
    }
  }
}
