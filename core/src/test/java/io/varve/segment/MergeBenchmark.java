package io.varve.segment;

import static io.varve.segment.StorageBenchmark.CLICKS;
import static io.varve.segment.StorageBenchmark.clicks;

import io.varve.segment.column.RowBatch;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Measures three sizes of merge on one thread, in CPU nanoseconds a row. Its arguments are a
 * scratch folder and a number of rounds. It is a program, and no test runs it.
 */
public final class MergeBenchmark {
  private static final int ROWS_PER_ROUND = 6_000_000;
  private static final int OUTPUT_ROWS = 2_180_000;

  private MergeBenchmark() {}

  public static void main(String[] args) throws IOException {
    Path folder = Files.createDirectories(Path.of(args[0]));
    List<EncodedSegment> fresh = new ArrayList<>();
    for (int writer = 0; writer < 48; writer++) {
      fresh.add(SegmentWriter.writeWithoutRollups(CLICKS, clicks(writer, 6250, 0, 5000)));
    }
    List<Segment> seconds = runs(folder, 3, 300_000, 1000);
    List<Segment> minutes = runs(folder, 5, 2_000_000, 60_000);
    for (int round = Integer.parseInt(args[1]); round > 0; round--) {
      System.out.printf(
          "48 x 6,250 rows: %.0f; 3 x 300,000: %.0f; 5 x 2,000,000: %.0f%n",
          cost(() ->
              fresh.stream()
                  .map(each -> Segment.open(MemorySegment.ofArray(each.bytes())))
                  .toList()),
          cost(() -> seconds),
          cost(() -> minutes));
    }
  }

  /** Mapped segments that follow each other in time, and overlap by four seconds. */
  private static List<Segment> runs(Path folder, int count, int rows, long millis)
      throws IOException {
    List<Segment> runs = new ArrayList<>();
    for (int run = 0; run < count; run++) {
      RowBatch batch = clicks(run, rows, run * millis, millis + 4000);
      runs.add(StorageBenchmark.map(folder, SegmentWriter.write(CLICKS, batch)));
    }
    return runs;
  }

  private static double cost(Supplier<List<Segment>> inputs) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long rows = 0;
    while (rows < ROWS_PER_ROUND) {
      SegmentMerger merger = new SegmentMerger(CLICKS, inputs.get(), OUTPUT_ROWS);
      for (int output = 0; output < merger.outputs(); output++) {
        rows += SampleRows.write(CLICKS, merger, output).summary().rows();
      }
    }
    return (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / rows;
  }
}
