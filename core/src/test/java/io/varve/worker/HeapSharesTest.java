package io.varve.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.worker.env.Capacity;
import io.varve.worker.job.JobScheduler;
import io.varve.worker.merge.MergeScheduler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapSharesTest {
  @ParameterizedTest
  @CsvSource({
    "128, 1, 1",
    "300, 32, 1",
    "512, 2, 2",
    "1024, 64, 64",
    "8192, 32, 19",
    "32768, 32, 32"
  })
  void allThatMayRunAtOnceFitsTheHeap(long mebibytes, int cores, int threads) {
    HeapShares shares = HeapShares.of(mebibytes << 20, cores, threads);

    Capacity capacity = shares.capacity();
    int all = shares.promptThreads() + shares.heavyThreads();
    long tasks = (long) MergeScheduler.TASKS_PER_THREAD * all + JobScheduler.MAX_JOBS;
    assertThat(
            all * capacity.bytesPerThread()
                + tasks * 2 * capacity.heapBytes()
                + capacity.queryBytes()
                + shares.partBytes())
        .isLessThan((mebibytes << 20) * 9 / 10);
  }

  @Test
  void aWorkerRunsFewerThreadsBeforeItWritesSmallerOutputs() {
    long heap = 2L << 30;

    HeapShares shares = HeapShares.of(heap, 32, HeapShares.affordableThreads(heap, 32));

    assertThat(shares.heavyThreads()).isEqualTo(4);
    assertThat(shares.capacity().outputCells()).isEqualTo(Capacity.STANDARD.outputCells());
    assertThat(HeapShares.affordableThreads(14L << 30, 32)).isEqualTo(32);
  }
}
