package io.varve.segment;

import static io.varve.segment.SampleRows.HOUR;
import static io.varve.segment.SampleRows.open;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatch;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupShape;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RollupTest {
  private static final List<String> MEASURES = List.of("amount", "real", "wide");

  @Test
  void everyRollupEqualsItsRawRowsGrouped() {
    TableSchema schema =
        SampleRows.schema(
            List.of("key"),
            new Projection(Granularity.MINUTE, List.of("key"), MEASURES),
            new Projection(Granularity.DAY, List.of("text", "key", "flag"), MEASURES),
            new Projection(Granularity.HOUR, List.of("real", "unset"), MEASURES),
            new Projection(Granularity.FIVE_MINUTE, List.of(), MEASURES));
    Random random = new Random(1);
    Segment segment = open(SegmentWriter.write(schema, SampleRows.random(random, 20_000, -HOUR)));
    assertThat(segment.projections())
        .hasSize(5)
        .isSortedAccordingTo(Comparator.comparingInt(Rollup::rows));
    for (Rollup rollup : segment.projections()) {
      assertThat(rollup.shape().measures()).as("wide overflows").containsExactlyInAnyOrder(3, 5);
      assertMatches(rollup, segment.raw());
      SegmentTest.assertKeysFound(rollup);
      for (int column :
          new int[] {
            0, 1, 2, 7, Rollup.ROW_COUNT, Rollup.sumOf(5), Rollup.minOf(3), Rollup.sumOf(6)
          }) {
        SegmentTest.assertReadsAgree(rollup, column, random);
      }
    }
  }

  @Test
  void aTableWithoutProjectionsGetsRollupsByKeyAndByMinute() {
    RowBatch rows = SampleRows.random(new Random(2), 120_000, 0);
    Segment segment = open(SegmentWriter.write(SampleRows.schema(List.of("key")), rows));
    assertThat(segment.projections())
        .extracting(rollup -> rollup.shape().grainMillis())
        .containsExactly(HOUR, 60_000L);
    segment.projections().forEach(rollup -> assertMatches(rollup, segment.raw()));
  }

  @Test
  void aProjectionThatShrinksNothingIsLeftOut() {
    TableSchema schema =
        SampleRows.schema(
            List.of("wide"),
            new Projection(Granularity.SECOND, List.of("wide", "amount"), MEASURES));
    assertThat(
            open(SegmentWriter.write(schema, SampleRows.random(new Random(3), 2000, 0)))
                .projections())
        .isEmpty();
  }

  static void assertMatches(Rollup rollup, Block raw) {
    Map<List<String>, List<Integer>> groups =
        IntStream.range(0, raw.rows())
            .boxed()
            .collect(Collectors.groupingBy(row -> groupOf(raw, row, rollup.shape())));
    for (int row = 0; row < rollup.rows(); row++) {
      List<Integer> members = groups.remove(groupOf(rollup, row, rollup.shape()));
      assertThat(rollup.get(0, row) % rollup.shape().grainMillis()).isZero();
      assertThat(members).hasSize((int) rollup.get(Rollup.ROW_COUNT, row));
      for (int measure : rollup.shape().measures()) {
        List<Long> values =
            members.stream()
                .filter(member -> !raw.isNull(measure, member))
                .map(member -> raw.get(measure, member))
                .toList();
        assertAggregates(rollup, row, measure, values);
      }
    }
    assertThat(groups).isEmpty();
  }

  private static void assertAggregates(Rollup rollup, int row, int measure, List<Long> values) {
    assertThat(rollup.get(Rollup.countOf(measure), row)).isEqualTo(values.size());
    assertThat(rollup.isNull(Rollup.sumOf(measure), row)).isEqualTo(values.isEmpty());
    if (values.isEmpty()) {
      return;
    }
    boolean real = rollup.type(Rollup.sumOf(measure)) == ColumnType.DOUBLE;
    Comparator<Long> order =
        real ? Comparator.comparingDouble(Double::longBitsToDouble) : Comparator.naturalOrder();
    long sum =
        real
            ? Double.doubleToLongBits(
                values.stream().map(Double::longBitsToDouble).reduce(0.0, Double::sum))
            : values.stream().reduce(0L, Long::sum);
    assertThat(rollup.get(Rollup.sumOf(measure), row)).isEqualTo(sum);
    assertThat(rollup.get(Rollup.minOf(measure), row))
        .isEqualTo(values.stream().min(order).orElseThrow());
    assertThat(rollup.get(Rollup.maxOf(measure), row))
        .isEqualTo(values.stream().max(order).orElseThrow());
  }

  private static List<String> groupOf(Block block, int row, RollupShape shape) {
    List<String> group = new ArrayList<>();
    for (int column : shape.groupedBy()) {
      long value = Math.floorDiv(block.get(column, row), column == 0 ? shape.grainMillis() : 1);
      group.add(block.isNull(column, row) ? "null" : Long.toString(value));
    }
    return group;
  }
}
