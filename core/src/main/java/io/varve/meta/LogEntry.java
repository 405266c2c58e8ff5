package io.varve.meta;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.rpc.Wire;
import io.varve.timeline.catalog.Rules;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the log: the number of its rules (1 byte), the token and the time (8 bytes each),
 * then each command after its length.
 *
 * @param token tells the proposer its own entry
 * @param wallMillis the leader's clock, which is the only one that the catalog sees
 * @param commands each in {@code Mappers.BINARY}
 */
record LogEntry(Rules rules, long token, long wallMillis, List<byte[]> commands) {
  byte[] encode() {
    ByteBuf out =
        Unpooled.buffer().writeByte(rules.number()).writeLong(token).writeLong(wallMillis);
    commands.forEach(command -> Wire.writeBytes(out, command));
    return ByteBufUtil.getBytes(out);
  }

  /** The entry, or null if a later release wrote it. */
  static @Nullable LogEntry decode(byte[] bytes) {
    ByteBuf in = Unpooled.wrappedBuffer(bytes);
    Rules rules = Rules.numbered(in.readByte());
    if (rules == null) {
      return null;
    }
    LogEntry entry = new LogEntry(rules, in.readLong(), in.readLong(), new ArrayList<>());
    while (in.isReadable()) {
      entry.commands.add(Wire.readBytes(in));
    }
    return entry;
  }
}
