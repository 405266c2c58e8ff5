package io.varve.writer.live;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.segment.column.RowBatchBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeldChunkTest {
  @Test
  void aChunkThatKeepsOnlyItsBytesGivesTheSameRowsToAnyShare() {
    RowBatchBuilder rows = new RowBatchBuilder(List.of(ColumnType.TIMESTAMP, ColumnType.STRING));
    for (int row = 0; row < 300; row++) {
      rows.putLong(0, row % 7 * 500_000L - 1);
      rows.putString(1, "key " + row % 50);
      rows.endRow();
    }
    BucketedRows runs = BucketedRows.of(rows.build(), Granularity.HOUR);
    HeldChunk chunk = new HeldChunk(3, 0, new long[] {8, 9}, runs.ends(), runs.rows());
    long half = 0xffff_ffffL;
    byte[] share = chunk.select(1, half).encode();
    byte[] whole = chunk.select(1, Slots.ALL).encode();

    chunk.shrink();

    assertThat(chunk.select(1, half).encode()).isEqualTo(share).hasSizeLessThan(whole.length);
    assertThat(chunk.select(1, Slots.ALL).encode()).isEqualTo(whole);
    assertThat(chunk.select(1, Slots.ALL).ends()).containsExactly(43, 300);
  }
}
