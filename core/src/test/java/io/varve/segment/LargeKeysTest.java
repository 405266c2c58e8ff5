package io.varve.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.segment.column.RowRange;
import io.varve.segment.rollup.HeapRollup;
import io.varve.segment.rollup.RollupRows;
import io.varve.segment.rollup.RollupShape;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Large keys of sorted rows are grouped by ranks, and must come out as hashed unsorted rows do. */
class LargeKeysTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;
  private static final TableSchema SCHEMA =
      new TableSchema(
          new TimeSpec("ts", TimeSpec.Format.MILLIS),
          List.of(
              Column.TIME,
              new Column("key", ColumnType.LONG),
              new Column("place", ColumnType.LONG),
              new Column("site", ColumnType.LONG),
              new Column("spend", ColumnType.LONG),
              new Column("real", ColumnType.DOUBLE)),
          Granularity.HOUR,
          List.of("key"),
          List.of(),
          null);
  private static final RollupShape FINE =
      RollupShape.of(MINUTE, List.of(1, 2, 0, 3), List.of(4, 5));
  private static final List<RollupShape> SHAPES =
      List.of(
          FINE,
          RollupShape.of(HOUR, List.of(1, 3, 0, 2), List.of(4, 5), false, Slots.ALL),
          RollupShape.of(MINUTE, List.of(1, 0), List.of(4), false, Slots.ALL),
          RollupShape.of(HOUR, List.of(1, 0, 3), List.of()));

  static IntStream seeds() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void amongSmallKeysAndNulls(int seed) {
    RowBatch rows = rows(new SplittableRandom(seed));
    Block sorted = sorted(rows);
    Block finer = new HeapRollup(whole(FINE, sorted), SCHEMA.types().size());
    for (RollupShape shape : SHAPES) {
      assertSame(whole(shape, sorted), whole(shape, rows));
      assertSame(whole(shape, finer), whole(shape, rows));
    }
  }

  @Test
  void oneGroupTooManyGivesNone() {
    Block sorted = sorted(rows(new SplittableRandom(0)));
    int groups = whole(FINE, sorted).rows();

    assertThat(rollUp(FINE, sorted, groups)).isNotNull();
    assertThat(rollUp(FINE, sorted, groups - 1)).isNull();
  }

  private static RowBatch rows(SplittableRandom random) {
    var rows = new RowBatchBuilder(SCHEMA.types());
    int sites = 1 << random.nextInt(9);
    double nulls = random.nextBoolean() ? 0 : 0.2;
    double large = random.nextBoolean() ? 1 : 0.9;
    for (int left = random.nextInt(90_000, 130_000); left > 0; left--) {
      rows.putLong(0, random.nextLong(HOUR));
      if (random.nextDouble() >= nulls) {
        rows.putLong(
            1, random.nextDouble() < large ? 40 * random.nextInt(-1, 3) : random.nextInt(-99, 99));
      }
      if (random.nextDouble() >= nulls) {
        rows.putLong(2, random.nextInt(-3, 9));
        rows.putDouble(5, random.nextInt(-99, 99) / 4.0);
      }
      rows.putLong(3, 1_000 + random.nextInt(sites));
      rows.putLong(4, random.nextInt());
      rows.endRow();
    }
    return rows.build();
  }

  private static Block sorted(RowBatch rows) {
    byte[] bytes = SegmentWriter.writeWithoutRollups(SCHEMA, rows).bytes();
    return Segment.open(MemorySegment.ofArray(bytes)).raw();
  }

  private static void assertSame(RollupRows found, RollupRows expected) {
    assertThat(found.lanes()).hasSize(expected.shape().lanes());
    for (int lane = 0; lane < expected.shape().lanes(); lane++) {
      assertThat(found.lanes().get(lane).values()).isEqualTo(expected.lanes().get(lane).values());
      assertThat(found.lanes().get(lane).nulls()).isEqualTo(expected.lanes().get(lane).nulls());
    }
  }

  private static RollupRows whole(RollupShape shape, Block rows) {
    return Objects.requireNonNull(rollUp(shape, rows, Long.MAX_VALUE));
  }

  private static @Nullable RollupRows rollUp(RollupShape shape, Block rows, long maxRows) {
    long[] all = {RowRange.of(0, rows.rows())};
    return RollupRows.of(shape, rows, all, maxRows, Long.MAX_VALUE);
  }
}
