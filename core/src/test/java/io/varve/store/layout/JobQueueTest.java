package io.varve.store.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.store.layout.JobQueue.Rank;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

final class JobQueueTest {
  private final Deque<Runnable> started = new ArrayDeque<>();
  private final List<String> ran = new ArrayList<>();

  @Test
  void jobsRunByRankAndOneForEachSubjectAtATime() {
    JobQueue jobs = new JobQueue(started::add, 2);
    add(jobs, Rank.LATER, "a");
    add(jobs, Rank.SOON, "a");
    assertThat(started).hasSize(1);
    add(jobs, Rank.LATER, "b");
    add(jobs, Rank.LATER, "c");
    add(jobs, Rank.LATER, "c");
    add(jobs, Rank.SLIDING, "d");
    assertThat(started).hasSize(2);
    while (!started.isEmpty()) {
      started.remove().run();
    }
    assertThat(ran).containsExactly("a", "b", "d", "a", "c");
  }

  @Test
  void aJobThatFailsEndsAndFreesItsThread() {
    JobQueue jobs = new JobQueue(Runnable::run, 1);
    Runnable failing =
        () -> {
          throw new IllegalStateException("made up");
        };
    assertThat(jobs.add(Rank.SOON, "a", failing)).isCompleted();
    add(jobs, Rank.SOON, "a");
    assertThat(ran).containsExactly("a");
  }

  private void add(JobQueue jobs, Rank rank, String subject) {
    var _ = jobs.add(rank, subject, () -> ran.add(subject));
  }
}
