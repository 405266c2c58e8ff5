package io.varve.cluster;

import io.netty.buffer.ByteBuf;
import io.varve.rpc.Wire;
import io.varve.segment.RowBatch;

/**
 * The rows that one task made live in one step, in one run for each pending origin.
 *
 * @param seq counts the task's chunks from 1
 * @param ends run {@code i} is the rows from {@link #start} up to {@code ends[i]}
 * @param totals each run's size before a poll's slots filtered it, which may have left it empty
 */
public record LiveChunk(long seq, long[] origins, int[] ends, int[] totals, RowBatch rows) {
  public int start(int run) {
    return run == 0 ? 0 : ends[run - 1];
  }

  void write(ByteBuf out) {
    Wire.writeVarLong(out, seq);
    Wire.writeLongs(out, origins);
    Wire.writeInts(out, ends);
    Wire.writeInts(out, totals);
    rows.write(out);
  }

  static LiveChunk read(ByteBuf in) {
    return new LiveChunk(
        Wire.readVarLong(in),
        Wire.readLongs(in),
        Wire.readInts(in),
        Wire.readInts(in),
        RowBatch.read(in));
  }
}
