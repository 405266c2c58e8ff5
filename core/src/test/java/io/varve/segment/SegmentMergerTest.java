package io.varve.segment;

import static io.varve.segment.SampleRows.bag;
import static io.varve.segment.SampleRows.open;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentMergerTest {
  private final Random random = new Random(1);
  private final List<RowBatch> batches =
      IntStream.of(1, 4000, 30, 5000).mapToObj(rows -> SampleRows.random(random, rows, 0)).toList();

  @ParameterizedTest
  @CsvSource({
    "key,key,100000",
    "key,key,300",
    "text,text,500",
    "key,text,700",
    "wide,wide,400",
    "key,,1000",
    ",key,50"
  })
  void keepsEveryRowOnceInBoundedOutputs(String oldKey, String newKey, int maxRows) {
    List<EncodedSegment> outputs = merge(oldKey, newKey, maxRows);
    assertThat(outputs).allMatch(output -> output.summary().rows() <= maxRows);
    RowBatch merged = RowBatch.concat(outputs.stream().map(output -> open(output).raw()).toList());
    assertThat(bag(merged)).isEqualTo(bag(RowBatch.concat(batches)));
  }

  @Test
  void outputsShareNoSlotWhenEachSlotFitsInOne() {
    List<EncodedSegment> outputs = merge("key", "key", 3000);
    long seen = 0;
    for (EncodedSegment output : outputs) {
      assertThat(output.summary().slots() & seen).isZero();
      seen |= output.summary().slots();
    }
    assertThat(outputs).hasSizeBetween(4, 6);
  }

  private List<EncodedSegment> merge(String oldKey, String newKey, int maxRows) {
    List<Segment> inputs =
        batches.stream().map(batch -> open(SegmentWriter.write(by(oldKey), batch))).toList();
    SegmentMerger merger = new SegmentMerger(by(newKey), inputs, maxRows);
    return IntStream.range(0, merger.outputs())
        .mapToObj(i -> SampleRows.write(by(newKey), merger, i))
        .toList();
  }

  private static TableSchema by(String key) {
    return SampleRows.schema(key == null ? List.of() : List.of(key));
  }
}
