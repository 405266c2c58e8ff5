package io.varve.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.ColumnType;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.segment.column.RowRange;
import io.varve.segment.rollup.HeapRollup;
import io.varve.segment.rollup.RollupRows;
import io.varve.segment.rollup.RollupShape;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A rollup of a finer rollup is the one that the raw rows give. */
class CombinedTotalsTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;
  private static final List<ColumnType> TYPES =
      List.of(
          ColumnType.TIMESTAMP,
          ColumnType.LONG,
          ColumnType.LONG,
          ColumnType.LONG,
          ColumnType.LONG,
          ColumnType.DOUBLE);
  private static final List<Integer> MEASURES = List.of(3, 4, 5);
  private static final RollupShape FINE = RollupShape.of(MINUTE, List.of(1, 0, 2), MEASURES);
  private static final List<RollupShape> COARSE =
      List.of(
          RollupShape.of(HOUR, List.of(1, 0), MEASURES),
          RollupShape.of(HOUR, List.of(1, 2, 0), MEASURES),
          RollupShape.of(MINUTE, List.of(2, 0), MEASURES));

  @Test
  void withNullsNegativesAndDoubles() {
    for (int seed = 0; seed < 20; seed++) {
      var random = new SplittableRandom(seed);
      var rows = new RowBatchBuilder(TYPES);
      int keys = random.nextInt(1, 8_000);
      for (int left = random.nextInt(1, 20_000); left > 0; left--) {
        rows.putLong(0, random.nextLong(2 * HOUR));
        rows.putLong(1, random.nextInt(keys));
        rows.putLong(2, random.nextInt(3));
        rows.putLong(3, random.nextLong() >> 20);
        if (random.nextBoolean()) {
          rows.putLong(4, random.nextInt(-5, 5));
          rows.putDouble(5, random.nextInt(-99, 99) / 4.0);
        }
        rows.endRow();
      }
      for (RollupShape coarse : COARSE) {
        assertSame(coarse, rows.build());
      }
    }
  }

  @Test
  void withExtremesWhoseGapOverflows() {
    assertSame(COARSE.getFirst(), ofOneKey(Long.MAX_VALUE, Long.MIN_VALUE, 7));
    assertSame(COARSE.getFirst(), ofOneKey(Long.MIN_VALUE, Long.MAX_VALUE, -7));
  }

  @Test
  void aSumThatOverflowsGivesNone() {
    assertThat(rollUp(COARSE.getFirst(), finer(ofOneKey(Long.MAX_VALUE, 1)))).isNull();
  }

  /** Each value is in a minute of its own. */
  private static RowBatch ofOneKey(long... values) {
    var rows = new RowBatchBuilder(TYPES);
    for (long value : values) {
      rows.putLong(0, rows.rows() * MINUTE);
      rows.putLong(1, 1);
      rows.putLong(2, 1);
      rows.putLong(3, value);
      rows.endRow();
    }
    return rows.build();
  }

  private static void assertSame(RollupShape coarse, RowBatch raw) {
    RollupRows expected = Objects.requireNonNull(rollUp(coarse, raw));
    RollupRows found = Objects.requireNonNull(rollUp(coarse, finer(raw)));
    for (int lane = 0; lane < coarse.lanes(); lane++) {
      assertThat(found.lanes().get(lane).values()).isEqualTo(expected.lanes().get(lane).values());
      assertThat(found.lanes().get(lane).nulls()).isEqualTo(expected.lanes().get(lane).nulls());
    }
  }

  private static Block finer(RowBatch raw) {
    return new HeapRollup(Objects.requireNonNull(rollUp(FINE, raw)), TYPES.size());
  }

  private static @Nullable RollupRows rollUp(RollupShape shape, Block rows) {
    long[] all = {RowRange.of(0, rows.rows())};
    return RollupRows.of(shape, rows, all, Long.MAX_VALUE, Long.MAX_VALUE);
  }
}
