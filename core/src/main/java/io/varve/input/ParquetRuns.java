package io.varve.input;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.values.bitpacking.BytePacker;
import org.apache.parquet.column.values.bitpacking.Packer;

/**
 * Parquet's runs of equal or bit-packed numbers: levels, dictionary indexes and booleans. The
 * library's reader of them allocates as much as a run claims, takes an empty run for an endless
 * one, and fills one that is cut short with zeros. See journal/parquet-reader.md.
 */
final class ParquetRuns {
  /** Numbers are packed in groups of so many, so a group takes as many bytes as each has bits. */
  private static final int GROUP = 8;

  private ParquetRuns() {}

  static int[] read(ByteBuffer runs, int bits, int count) throws IOException {
    if (bits < 0 || bits > Integer.SIZE) {
      throw new IOException("a page has numbers of " + bits + " bits");
    }
    int[] values = new int[count];
    if (bits == 0) {
      return values;
    }
    ByteBufferInputStream rest = ByteBufferInputStream.wrap(runs);
    BytePacker packer = Packer.LITTLE_ENDIAN.newBytePacker(bits);
    for (int done = 0; done < count; ) {
      int header = BytesUtils.readUnsignedVarInt(rest);
      boolean packed = (header & 1) == 1;
      int end = (int) Math.min(count, done + (long) (header >>> 1) * (packed ? GROUP : 1));
      if (packed) {
        // Some writers leave out the padding of the last group.
        int length = Math.toIntExact(Math.ceilDiv((long) (end - done) * bits, Byte.SIZE));
        unpack(packer, rest.slice(length), values, done, end);
      } else {
        Arrays.fill(values, done, end, BytesUtils.readIntLittleEndianPaddedOnBitWidth(rest, bits));
      }
      done = end;
    }
    return values;
  }

  private static void unpack(BytePacker packer, ByteBuffer groups, int[] into, int from, int end) {
    int at = groups.position();
    int done = from;
    for (; done + GROUP <= end; done += GROUP, at += packer.getBitWidth()) {
      packer.unpack8Values(groups, at, into, done);
    }
    if (done < end) {
      int[] last = new int[GROUP];
      packer.unpack8Values(
          ByteBuffer.allocate(packer.getBitWidth()).put(groups.position(at)), 0, last, 0);
      System.arraycopy(last, 0, into, done, end - done);
    }
  }
}
