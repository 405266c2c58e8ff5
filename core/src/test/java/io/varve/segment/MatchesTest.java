package io.varve.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.TableSchema;
import io.varve.segment.bytes.Bits;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MatchesTest {
  private static final int COLUMN = 1;

  static IntStream widths() {
    return IntStream.rangeClosed(0, Long.SIZE);
  }

  /** A field may lie across two words, and each of its bits must count. */
  @ParameterizedTest
  @MethodSource("widths")
  void aValueThatDiffersInOneBitIsNotEqual(int width) {
    Random random = new Random(width);
    long wanted = random.nextLong() & Bits.mask(width) & Long.MAX_VALUE;
    RowBatchBuilder builder = new RowBatchBuilder(SampleRows.schema(List.of()).types());
    for (int row = 0; row < 8 * Block.ZONE_ROWS; row++) {
      long flipped = 1L << random.nextInt(width + 2) & Bits.mask(width);
      builder.putLong(0, row);
      builder.putLong(COLUMN, row % Block.ZONE_ROWS == 0 ? 0 : wanted ^ flipped);
      builder.endRow();
    }
    RowBatch plain = builder.build();
    Block packed = SampleRows.open(SegmentWriter.write(SampleRows.schema(List.of()), plain)).raw();
    long[] bits = new long[Block.ZONE_ROWS / Long.SIZE + 1];
    for (int from = 0; from < plain.rows(); from += Block.ZONE_ROWS) {
      packed.match(COLUMN, from, Block.ZONE_ROWS, wanted, wanted, bits, new long[Block.ZONE_ROWS]);
      BitSet found = BitSet.valueOf(bits);
      for (int i = 0; i < Block.ZONE_ROWS; i++) {
        assertThat(found.get(i)).isEqualTo(plain.get(COLUMN, from + i) == wanted);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("widths")
  void packedAndPlainValuesMatchAsAComparisonSays(int width) {
    Random random = new Random(width);
    long[] values = random.longs(Block.ZONE_ROWS).map(v -> (v & Bits.mask(width)) - 3).toArray();
    TableSchema schema = SampleRows.schema(List.of());
    RowBatchBuilder builder = new RowBatchBuilder(schema.types());
    for (long value : values) {
      builder.putLong(0, builder.rows());
      builder.putLong(COLUMN, value);
      builder.endRow();
    }
    RowBatch plain = builder.build();
    Block packed = SampleRows.open(SegmentWriter.write(schema, plain)).raw();
    for (int trial = 0; trial < 200; trial++) {
      int from = trial % 4 == 0 ? 0 : random.nextInt(values.length);
      int count = trial % 8 == 0 ? values.length : 1 + random.nextInt(values.length - from);
      long a = values[random.nextInt(values.length)] + random.nextInt(-1, 2);
      long b = List.of(a, values[from], Long.MIN_VALUE, Long.MAX_VALUE).get(random.nextInt(4));
      b = trial % 16 == 0 ? a : b;
      long low = Math.min(a, b);
      long high = Math.max(a, b);
      BitSet expected = new BitSet();
      for (int i = 0; i < count; i++) {
        expected.set(i, low <= values[from + i] && values[from + i] <= high);
      }
      for (Block block : List.of(plain, packed)) {
        long[] bits = random.longs(Block.ZONE_ROWS / Long.SIZE + 1).toArray();
        block.match(COLUMN, from, count, low, high, bits, new long[count]);
        assertThat(BitSet.valueOf(bits).get(0, count)).isEqualTo(expected);
      }
    }
  }
}
