package io.varve.segment;

import io.varve.schema.ColumnType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Copies ranges of several blocks of one table into one batch. */
final class BlockCopier {
  /** Some of a block's rows, as {@link RowRange}s. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Part(Block block, long[] ranges) {
    static Part whole(Block block) {
      return new Part(block, new long[] {RowRange.of(0, block.rows())});
    }

    /** The same rows, in parts of at most {@code maxRows}. */
    List<Part> split(int maxRows) {
      List<Part> pieces = new ArrayList<>();
      LongArrayList piece = new LongArrayList();
      int room = maxRows;
      for (long range : ranges) {
        for (int from = RowRange.from(range), to; from < RowRange.to(range); from = to) {
          to = from + Math.min(room, RowRange.to(range) - from);
          piece.add(RowRange.of(from, to));
          room -= to - from;
          if (room == 0) {
            pieces.add(new Part(block, piece.toLongArray()));
            piece.clear();
            room = maxRows;
          }
        }
      }
      if (!piece.isEmpty()) {
        pieces.add(new Part(block, piece.toLongArray()));
      }
      return pieces;
    }

    int rows() {
      int rows = 0;
      for (long range : ranges) {
        rows += RowRange.size(range);
      }
      return rows;
    }
  }

  private final List<Part> parts;
  private final List<ColumnType> types = new ArrayList<>();
  private final int rows;
  private final long[] chunk;

  BlockCopier(List<Part> parts) {
    this.parts = parts;
    rows = Math.toIntExact(parts.stream().mapToLong(Part::rows).sum());
    chunk = new long[Math.min(rows, Block.ZONE_ROWS)];
    for (Part part : parts) {
      while (types.size() < part.block().width()) {
        types.add(part.block().type(types.size()));
      }
    }
  }

  int rows() {
    return rows;
  }

  int width() {
    return types.size();
  }

  RowBatch toBatch() {
    return RowBatch.of(rows, IntStream.range(0, width()).mapToObj(this::column).toList());
  }

  Vector column(int column) {
    ColumnType type = types.get(column);
    long[] values = new long[rows];
    boolean nullable = parts.stream().anyMatch(part -> part.block().hasNulls(column));
    boolean[] nulls = nullable ? new boolean[rows] : null;
    DictionaryBuilder strings = new DictionaryBuilder();
    int end = 0;
    for (Part part : parts) {
      int start = end;
      Block block = part.block();
      for (long range : part.ranges()) {
        copyValues(block, column, range, values, end);
        if (nulls != null && block.hasNulls(column)) {
          for (int i = 0; i < RowRange.size(range); i++) {
            nulls[end + i] = block.isNull(column, RowRange.from(range) + i);
          }
        }
        end += RowRange.size(range);
      }
      if (type == ColumnType.STRING) {
        Dictionary own = block.dictionary(column);
        new Recoder(own, end - start)
            .recode(values, nulls, start, end, code -> strings.add(own.get(code)));
      }
    }
    return new Vector(type, values, nulls, strings.build());
  }

  private void copyValues(Block block, int column, long range, long[] values, int at) {
    int size = RowRange.size(range);
    for (int done = 0; done < size; done += chunk.length) {
      int count = Math.min(chunk.length, size - done);
      block.read(column, RowRange.from(range) + done, count, chunk);
      System.arraycopy(chunk, 0, values, at + done, count);
    }
  }
}
