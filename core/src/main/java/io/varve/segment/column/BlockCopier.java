package io.varve.segment.column;

import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Copies several blocks of one table into one batch. */
final class BlockCopier {
  private final List<? extends Block> blocks;
  private final List<ColumnType> types = new ArrayList<>();
  private final int rows;
  private final long[] chunk;

  BlockCopier(List<? extends Block> blocks) {
    this.blocks = blocks;
    rows = Math.toIntExact(blocks.stream().mapToLong(Block::rows).sum());
    chunk = new long[Math.min(rows, Block.ZONE_ROWS)];
    for (Block block : blocks) {
      while (types.size() < block.width()) {
        types.add(block.type(types.size()));
      }
    }
  }

  RowBatch toBatch() {
    return RowBatch.of(rows, IntStream.range(0, types.size()).mapToObj(this::column).toList());
  }

  private Vector column(int column) {
    ColumnType type = types.get(column);
    long[] values = new long[rows];
    boolean nullable = blocks.stream().anyMatch(block -> block.hasNulls(column));
    boolean[] nulls = nullable ? new boolean[rows] : null;
    DictionaryBuilder strings = new DictionaryBuilder();
    int start = 0;
    for (Block block : blocks) {
      copyValues(block, column, values, start);
      if (nulls != null && block.hasNulls(column)) {
        for (int row = 0; row < block.rows(); row++) {
          nulls[start + row] = block.isNull(column, row);
        }
      }
      if (type == ColumnType.STRING) {
        Dictionary own = block.dictionary(column);
        new Recoder(own, block.rows())
            .recode(values, nulls, start, start + block.rows(), code -> strings.add(own.get(code)));
      }
      start += block.rows();
    }
    return new Vector(type, values, nulls, strings.build());
  }

  private void copyValues(Block block, int column, long[] values, int at) {
    for (int done = 0; done < block.rows(); done += chunk.length) {
      int count = Math.min(chunk.length, block.rows() - done);
      block.read(column, done, count, chunk);
      System.arraycopy(chunk, 0, values, at + done, count);
    }
  }
}
