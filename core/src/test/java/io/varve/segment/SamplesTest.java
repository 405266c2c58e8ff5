package io.varve.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.Samples;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.theta.ThetaSetOperation;
import org.apache.datasketches.theta.ThetaUnion;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the choice of values to the library's own hashing. */
final class SamplesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSegmentsSampleGivesTheSameSketchesAsAllItsValues(int column) {
    var table =
        new TableSchema(
            new TimeSpec("ts", TimeSpec.Format.MILLIS),
            List.of(
                Column.TIME,
                new Column("id", ColumnType.LONG),
                new Column("name", ColumnType.STRING)),
            Granularity.HOUR,
            List.of(),
            List.of(
                new Projection(
                    Granularity.HOUR, List.of(), List.of(), List.of(), List.of("id", "name"))),
            null);
    RowBatchBuilder rows = new RowBatchBuilder(table.types());
    for (int i = 0; i < 300_000; i++) {
      rows.putLong(0, i);
      if (i % 9 > 0) {
        rows.putLong(1, i / 2 - 5);
        rows.putString(2, i == 1 ? "" : "é" + i / 2);
      }
      rows.endRow();
    }
    Segment segment =
        Segment.open(MemorySegment.ofArray(SegmentWriter.write(table, rows.build()).bytes()));
    int sampled = Projection.sampleOf(column);
    Rollup sample =
        segment.projections().stream()
            .filter(each -> each.shape().has(sampled))
            .findAny()
            .orElseThrow();

    assertThat(sample.rows()).isLessThan(8_200);
    assertThat(sketchesOf(sample, sampled)).isEqualTo(sketchesOf(segment.raw(), column));
  }

  private static List<Object> sketchesOf(Block block, int column) {
    HllSketch hll = new HllSketch(Samples.LOG_SIZE);
    ThetaUnion theta =
        ThetaSetOperation.builder().setLogNominalEntries(Samples.LOG_SIZE).buildUnion();
    for (int row = 0; row < block.rows(); row++) {
      if (block.isNull(column, row)) {
        continue;
      }
      long value = block.get(column, row);
      String text =
          block.type(column) == ColumnType.STRING
              ? block.dictionary(column).get((int) value)
              : null;
      if (text == null || text.isEmpty()) {
        hll.update(text == null ? value : 0);
        theta.update(text == null ? value : 0);
      } else {
        hll.update(text);
        theta.update(text);
      }
    }
    return List.of(
        Math.round(hll.getCompositeEstimate()), Arrays.toString(theta.getResult().toByteArray()));
  }
}
