package io.varve.worker.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.segment.SegmentSummary;
import io.varve.timeline.Assignment;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.command.Command;
import io.varve.worker.Rig;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What merging one hot hour costs the busiest worker and the stores, in rows for each row appended.
 * Appends fill 1.4 outputs a second, as 3,000,000 events of 11 columns do.
 */
class SharedMergesTest {
  private static final int SECONDS = 60;
  private static final int WRITERS = 48;
  private static final int ROWS = Rig.OUTPUT_ROWS * 14 / 10 / WRITERS;
  private static final int STORES = 16;

  private record Cost(double written, double byBusiestWorker, double fetched, int segments) {}

  @TempDir Path scratch;

  @Test
  void eightWorkersShareTheMergesAndStoresFetchLittleMoreThanTheirOwnRows() {
    Cost alone = costWith(1);
    Cost shared = costWith(8);
    System.out.printf("1 worker: %s%n8 workers: %s%n", alone, shared);
    assertThat(shared.byBusiestWorker()).isLessThan(alone.byBusiestWorker() / 3);
    assertThat(shared.fetched()).isLessThan(1.5 * Assignment.COPIES * shared.written());
    assertThat(shared.fetched()).isLessThan(alone.fetched() / 2);
  }

  private Cost costWith(int count) {
    Rig rig = new Rig(scratch);
    rig.addWriters(WRITERS - 1);
    List<Rig.Worker> workers = Stream.generate(rig::startWorker).limit(count).toList();
    for (int second = 0; second < SECONDS; second++) {
      IntStream.range(0, WRITERS).forEach(_ -> rig.append(ROWS, 0));
      rig.loop.run(1000);
    }
    var written =
        workers.stream()
            .mapToDouble(each -> each.context.metrics().rowsWritten().count())
            .summaryStatistics();
    double appended = SECONDS * WRITERS * ROWS;
    return new Cost(
        written.getSum() / appended,
        written.getMax() / appended,
        rowsFetched(rig) / appended,
        rig.entries().size());
  }

  private static double rowsFetched(Rig rig) {
    // Each store has every eighth slot, so each slot is on two.
    long[] shares =
        IntStream.range(0, STORES).mapToLong(i -> 0x0101010101010101L << (i % 8)).toArray();
    double rows = 0;
    for (Command.Merge merge : rig.logged(Command.Merge.class)) {
      for (StoredSegment output : merge.swaps().getFirst().outputs()) {
        SegmentSummary summary = output.summary();
        for (long slots : shares) {
          rows += (slots & summary.slots()) == 0 ? 0 : (double) summary.rows();
        }
      }
    }
    return rows;
  }
}
