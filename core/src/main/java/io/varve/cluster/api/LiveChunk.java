package io.varve.cluster.api;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.rpc.Wire;
import io.varve.segment.column.RowBatch;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one task made live in one step, in one run for each pending origin.
 *
 * @param seq counts the task's chunks from 1
 * @param ends run {@code i} is the rows from {@link #start} up to {@code ends[i]}
 * @param totals each run's size before a poll's slots filtered it, which may have left it empty
 * @param encoded its bytes on the wire, if they are known already
 * @param wireBytes its size on the wire, if it came from there
 */
public record LiveChunk(
    long seq,
    long[] origins,
    int[] ends,
    int[] totals,
    RowBatch rows,
    byte @Nullable [] encoded,
    int wireBytes) {

  public LiveChunk(long seq, long[] origins, int[] ends, int[] totals, RowBatch rows) {
    this(seq, origins, ends, totals, rows, null, 0);
  }

  /** Reads {@link #encode}'s bytes, and keeps them. */
  public static LiveChunk decode(byte[] bytes) {
    return read(Unpooled.wrappedBuffer(bytes)).with(bytes);
  }

  public byte[] encode() {
    ByteBuf out = Unpooled.buffer(rows.rows() * rows.width() * Integer.BYTES);
    write(out);
    return ByteBufUtil.getBytes(out);
  }

  /** The same chunk, which is then sent as these bytes of {@link #encode}. */
  public LiveChunk with(byte[] bytes) {
    return new LiveChunk(seq, origins, ends, totals, rows, bytes, bytes.length);
  }

  public int start(int run) {
    return run == 0 ? 0 : ends[run - 1];
  }

  void write(ByteBuf out) {
    if (encoded != null) {
      out.writeBytes(encoded);
      return;
    }
    Wire.writeVarLong(out, seq);
    Wire.writeLongs(out, origins);
    Wire.writeInts(out, ends);
    Wire.writeInts(out, totals);
    rows.write(out);
  }

  static LiveChunk read(ByteBuf in) {
    int start = in.readerIndex();
    return new LiveChunk(
        Wire.readVarLong(in),
        Wire.readLongs(in),
        Wire.readInts(in),
        Wire.readInts(in),
        RowBatch.read(in),
        null,
        in.readerIndex() - start);
  }
}
