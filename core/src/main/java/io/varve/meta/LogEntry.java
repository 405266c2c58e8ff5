package io.varve.meta;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.rpc.Wire;
import java.util.ArrayList;
import java.util.List;

/**
 * One entry of the log: a version byte, the token and the time (8 bytes each), then each command
 * after its length.
 *
 * @param token tells the proposer its own entry
 * @param wallMillis the leader's clock, which is the only one that the catalog sees
 * @param commands each in {@code Mappers.BINARY}
 */
record LogEntry(long token, long wallMillis, List<byte[]> commands) {
  private static final byte VERSION = 1;

  byte[] encode() {
    ByteBuf out = Unpooled.buffer().writeByte(VERSION).writeLong(token).writeLong(wallMillis);
    commands.forEach(command -> Wire.writeBytes(out, command));
    return ByteBufUtil.getBytes(out);
  }

  static LogEntry decode(byte[] bytes) {
    ByteBuf in = Unpooled.wrappedBuffer(bytes);
    byte version = in.readByte();
    if (version != VERSION) {
      throw new IllegalStateException("A log entry has version " + version + ", not " + VERSION);
    }
    LogEntry entry = new LogEntry(in.readLong(), in.readLong(), new ArrayList<>());
    while (in.isReadable()) {
      entry.commands.add(Wire.readBytes(in));
    }
    return entry;
  }
}
