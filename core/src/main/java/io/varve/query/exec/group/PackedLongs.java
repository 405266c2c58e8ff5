package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.varve.rpc.Wire;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A column of a partial result: its least value, a width, and each value's excess over the least in
 * that many bytes. Stores cache these, so they must be both small and quick to read.
 */
final class PackedLongs {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private PackedLongs() {}

  /** Writes the first {@code count} values. The reader must know how many. */
  static void write(long[] values, int count, ByteBuf out) {
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, values[i]);
      most = Math.max(most, values[i]);
    }
    // The difference may wrap, and is right as an unsigned number.
    int width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(most - least), Byte.SIZE);
    byte[] packed = padded(count, width);
    for (int i = 0; i < count; i++) {
      LONGS.set(packed, i * width, values[i] - least);
    }
    Wire.writeSignedVarLong(out, least);
    out.writeByte(width).writeBytes(packed, 0, count * width);
  }

  /** Writes the values at some places. */
  static void write(long[] values, int[] places, ByteBuf out) {
    long[] picked = new long[places.length];
    for (int i = 0; i < picked.length; i++) {
      picked[i] = values[places[i]];
    }
    write(picked, picked.length, out);
  }

  static void read(ByteBuf in, long[] values, int count) {
    long least = Wire.readSignedVarLong(in);
    int width = in.readByte();
    if (width == 0) {
      Arrays.fill(values, 0, count, least);
      return;
    }
    byte[] packed = padded(count, width);
    in.readBytes(packed, 0, count * width);
    long mask = width == Long.BYTES ? -1 : (1L << (width * Byte.SIZE)) - 1;
    for (int i = 0; i < count; i++) {
      values[i] = least + ((long) LONGS.get(packed, i * width) & mask);
    }
  }

  static long[] read(ByteBuf in, int count) {
    long[] values = new long[count];
    read(in, values, count);
    return values;
  }

  /** The last value, too, is moved as a whole long. */
  private static byte[] padded(int count, int width) {
    return new byte[Math.multiplyExact(count, width) + Long.BYTES];
  }
}
