package io.varve.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** Pieces of hand-packed messages. A length is checked before anything is allocated for it. */
public final class Wire {
  private Wire() {}

  /** Seven bits a byte, lowest first. A negative number takes ten bytes. */
  public static void writeVarLong(ByteBuf out, long value) {
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      out.writeByte((int) rest | 0x80);
      rest >>>= 7;
    }
    out.writeByte((int) rest);
  }

  public static long readVarLong(ByteBuf in) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = in.readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw malformed("a number of more than 64 bits");
  }

  public static void writeVarInt(ByteBuf out, int value) {
    writeVarLong(out, Integer.toUnsignedLong(value));
  }

  public static int readVarInt(ByteBuf in) {
    return (int) readVarLong(in);
  }

  /** Like {@link #writeVarLong}, but short for small negative numbers too. */
  public static void writeSignedVarLong(ByteBuf out, long value) {
    writeVarLong(out, (value << 1) ^ (value >> 63));
  }

  public static long readSignedVarLong(ByteBuf in) {
    long folded = readVarLong(in);
    return (folded >>> 1) ^ -(folded & 1);
  }

  public static void writeString(ByteBuf out, String value) {
    int length = ByteBufUtil.utf8Bytes(value);
    writeVarInt(out, length);
    ByteBufUtil.reserveAndWriteUtf8(out, value, length);
  }

  public static String readString(ByteBuf in) {
    return in.readCharSequence(readCount(in), UTF_8).toString();
  }

  public static void writeBytes(ByteBuf out, byte[] value) {
    writeVarInt(out, value.length);
    out.writeBytes(value);
  }

  public static byte[] readBytes(ByteBuf in) {
    return readBytes(in, readVarInt(in));
  }

  public static byte[] readBytes(ByteBuf in, int length) {
    byte[] bytes = new byte[available(in, length)];
    in.readBytes(bytes);
    return bytes;
  }

  public static void writeLongs(ByteBuf out, long[] values) {
    writeVarInt(out, values.length);
    for (long value : values) {
      writeVarLong(out, value);
    }
  }

  public static long[] readLongs(ByteBuf in) {
    long[] values = new long[readCount(in)];
    for (int i = 0; i < values.length; i++) {
      values[i] = readVarLong(in);
    }
    return values;
  }

  public static void writeInts(ByteBuf out, int[] values) {
    writeVarInt(out, values.length);
    for (int value : values) {
      writeVarInt(out, value);
    }
  }

  public static int[] readInts(ByteBuf in) {
    int[] values = new int[readCount(in)];
    for (int i = 0; i < values.length; i++) {
      values[i] = readVarInt(in);
    }
    return values;
  }

  /** Reads the number of items that follow, each of which takes at least a byte. */
  public static int readCount(ByteBuf in) {
    return available(in, readVarInt(in));
  }

  /** Returns a length or a count that was read, if at least so many bytes are left. */
  public static int available(ByteBuf in, int length) {
    if (length < 0 || length > in.readableBytes()) {
      throw malformed("a length of " + length + " with " + in.readableBytes() + " bytes left");
    }
    return length;
  }

  /** Writes a body under a checksum, for one whose reader must be able to trust it. */
  public static void writeChecked(ByteBuf out, Consumer<ByteBuf> body) {
    int start = out.writeInt(0).writerIndex();
    body.accept(out);
    int length = out.writerIndex() - start;
    out.setInt(start - Integer.BYTES, length).writeInt(checksum(out, start, length));
  }

  /** The body that {@link #writeChecked} wrote, sharing the memory of {@code in}. */
  public static ByteBuf readChecked(ByteBuf in) {
    available(in, Integer.BYTES);
    ByteBuf body = in.readSlice(available(in, in.readInt()));
    available(in, Integer.BYTES);
    if (in.readInt() != checksum(body, 0, body.readableBytes())) {
      throw malformed("bytes that fail their checksum");
    }
    return body;
  }

  private static int checksum(ByteBuf bytes, int start, int length) {
    CRC32C crc = new CRC32C();
    // The sum of nothing is 0, so zeros would otherwise pass for an empty body.
    crc.update(length);
    if (bytes.hasArray()) {
      crc.update(bytes.array(), bytes.arrayOffset() + start, length);
    } else {
      // CRC32C refuses direct memory that another thread could free.
      crc.update(ByteBufUtil.getBytes(bytes, start, length));
    }
    return (int) crc.getValue();
  }

  /** Runs a reader, and reports whatever it trips over as a damaged message. */
  public static <T> T decoding(Supplier<T> reader) {
    try {
      return reader.get();
    } catch (VarveException known) {
      throw known;
    } catch (RuntimeException e) {
      throw new VarveException(ErrorCode.DAMAGED, "A message cannot be read: " + e, e);
    }
  }

  private static VarveException malformed(String what) {
    return new VarveException(ErrorCode.DAMAGED, "A message holds " + what);
  }
}
