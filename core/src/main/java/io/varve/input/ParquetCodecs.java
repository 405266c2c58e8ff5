package io.varve.input;

import com.github.luben.zstd.Zstd;
import io.varve.base.VarveException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.format.CompressionCodec;
import org.xerial.snappy.Snappy;

/** Inflates a Parquet page, to exactly the size that its header gives. */
final class ParquetCodecs {
  /** A size below this has four high bits of 0. */
  private static final int SMALL_FRAME_BYTES = 1 << 28;

  private ParquetCodecs() {}

  static ByteBuffer inflate(CompressionCodec codec, ByteBuffer packed, int size)
      throws IOException {
    if (codec == CompressionCodec.UNCOMPRESSED || size == 0 || !packed.hasRemaining()) {
      return packed;
    }
    byte[] in = packed.array();
    int from = packed.arrayOffset() + packed.position();
    int length = packed.remaining();
    byte[] out = new byte[size];
    long written =
        switch (codec) {
          // Snappy's native code writes what the block announces, even past the end of the array.
          case SNAPPY ->
              Snappy.uncompressedLength(in, from, length) == size
                  ? Snappy.uncompress(in, from, length, out, 0)
                  : -1;
          case GZIP -> fill(out, Gzip.unzip(new ByteArrayInputStream(in, from, length)));
          case ZSTD -> Zstd.decompressByteArray(out, 0, size, in, from, length);
          case LZ4_RAW -> lz4(packed, out, 0);
          case LZ4 ->
              isFramed(packed.slice(), size) ? lz4Frames(packed.slice(), out) : lz4(packed, out, 0);
          case BROTLI, LZO, UNCOMPRESSED ->
              throw VarveException.badInput(
                  "it is compressed with %s: write it with Snappy, gzip, Zstandard or LZ4"
                      .formatted(codec));
        };
    if (written != size) {
      throw new IOException("a page does not inflate to the size in its header");
    }
    return ByteBuffer.wrap(out);
  }

  private static int fill(byte[] out, InputStream inflated) throws IOException {
    try (inflated) {
      int read = inflated.readNBytes(out, 0, out.length);
      return inflated.read() < 0 ? read : -1;
    }
  }

  /**
   * Under the name LZ4, some writers put a bare block and others Hadoop's frames. A frame begins
   * with its size, high byte first. A block begins with four bits that count its first literal
   * bytes, and it needs at least one, since it has nothing yet to repeat.
   */
  private static boolean isFramed(ByteBuffer packed, int size) {
    return packed.remaining() >= Integer.BYTES
        && (Integer.toUnsignedLong(packed.getInt(0)) < SMALL_FRAME_BYTES
            || packed.getInt(0) == size);
  }

  /** A frame has its inflated size, and then blocks that each follow their length. */
  private static int lz4Frames(ByteBuffer frames, byte[] out) {
    int written = 0;
    while (frames.hasRemaining()) {
      long end = written + Integer.toUnsignedLong(frames.getInt());
      while (written < end) {
        written += lz4(ParquetDecoder.take(frames, frames.getInt()), out, written);
      }
    }
    return written;
  }

  private static int lz4(ByteBuffer block, byte[] out, int at) {
    return LZ4Factory.safeInstance()
        .safeDecompressor()
        .decompress(
            block.array(), block.arrayOffset() + block.position(), block.remaining(), out, at);
  }
}
