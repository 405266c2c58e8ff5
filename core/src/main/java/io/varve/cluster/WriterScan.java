package io.varve.cluster;

import io.netty.buffer.ByteBuf;
import io.varve.rpc.Codec;
import io.varve.rpc.Method;
import io.varve.rpc.Wire;

/**
 * Asks a writer to scan one task's live rows, and to send a partial result.
 *
 * @param origins the task's pending origins at the query's commit, ascending
 */
public record WriterScan(ScanRequest request, long task, long[] origins) {
  public static final Method<WriterScan, ScanReply> SCAN =
      new Method<>(
          "writer.scan",
          Codec.of(WriterScan::write, WriterScan::read),
          Codec.of(ScanReply::write, ScanReply::read));

  void write(ByteBuf out) {
    request.write(out);
    Wire.writeLongs(out.writeLong(task), origins);
  }

  static WriterScan read(ByteBuf in) {
    return new WriterScan(ScanRequest.read(in), in.readLong(), Wire.readLongs(in));
  }
}
