package io.varve.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Merges in a JVM whose heap is little more than the budget, so an uncounted array would show. */
class SmallHeapTest {
  private static final int BUDGET_MEBIBYTES = 16;
  private static final int HEAP_MEBIBYTES = 32;
  private static final int INPUTS = 4;

  enum Load {
    LONG_STRINGS(2500, 6000, "key"),
    UNIQUE_STRINGS(100_000, 1, "key"),
    GROUP_FOR_EACH_ROW(150_000, 0, "key"),
    ANOTHER_KEY(100_000, 1, "text");

    final int rows;
    final int letters;
    final String key;

    Load(int rows, int letters, String key) {
      this.rows = rows;
      this.letters = letters;
      this.key = key;
    }

    TableSchema schema() {
      List<String> measures = List.of("amount", "real", "wide");
      return SampleRows.schema(
          List.of(key), new Projection(Granularity.SECOND, List.of("wide", "amount"), measures));
    }
  }

  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void aMergeStaysWithinItsBudget(Load load) throws IOException, InterruptedException {
    Random random = new Random(1);
    for (int input = 0; input < INPUTS; input++) {
      EncodedSegment segment =
          SegmentWriter.writeWithoutRollups(SampleRows.schema(List.of("key")), rows(load, random));
      Files.write(folder.resolve("input-" + input), segment.bytes());
    }

    Process merge =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + HEAP_MEBIBYTES + "m",
                "-XX:+UseG1GC",
                "-cp",
                System.getProperty("java.class.path"),
                Merge.class.getName(),
                folder.toString(),
                load.name())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(merge.getInputStream().readAllBytes(), UTF_8))
        .contains("wrote " + INPUTS * load.rows + " rows");
    assertThat(merge.waitFor()).isZero();
  }

  private static RowBatch rows(Load load, Random random) {
    RowBatchBuilder builder = new RowBatchBuilder(load.schema().types());
    for (int row = 0; row < load.rows; row++) {
      builder.putLong(0, random.nextLong(SampleRows.HOUR));
      builder.putLong(1, random.nextInt(100));
      builder.putString(2, load.letters == 0 ? "" : random.nextLong() + "x".repeat(load.letters));
      builder.putDouble(3, random.nextDouble());
      builder.putLong(5, random.nextInt());
      builder.putLong(6, random.nextLong());
      builder.endRow();
    }
    return builder.build();
  }

  /** The program that the test starts. */
  static final class Merge {
    private Merge() {}

    public static void main(String[] args) throws IOException {
      List<Block> inputs = new ArrayList<>();
      for (int input = 0; input < INPUTS; input++) {
        try (FileChannel file = FileChannel.open(Path.of(args[0], "input-" + input))) {
          inputs.add(
              Segment.open(file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), Arena.global()))
                  .raw());
        }
      }
      long[] rows = {0};
      SegmentWriter.write(
          Load.valueOf(args[1]).schema(),
          inputs,
          (long) BUDGET_MEBIBYTES << 20,
          segment -> rows[0] += segment.summary().rows());
      System.out.println("wrote " + rows[0] + " rows");
    }
  }
}
