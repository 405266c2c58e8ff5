package io.varve.input;

import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.metadata.CompressionCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Factory;

/** The library's codecs, but for LZ4 in Hadoop's framing. It remembers what it last inflated. */
final class ParquetLz4 extends DecompressorFactory implements Decompressor {
  private CompressionCodec codec = CompressionCodec.UNCOMPRESSED;
  byte[] last = {};

  ParquetLz4() {
    super(null);
  }

  @Override
  public Decompressor getDecompressor(CompressionCodec wanted) {
    codec = wanted;
    return this;
  }

  @Override
  public byte[] decompress(ByteBuffer compressed, int size) throws IOException {
    ByteBuffer in = compressed.slice();
    if (codec != CompressionCodec.LZ4 || in.remaining() < 4 || (in.get(0) & 0xf0) != 0) {
      return last = super.getDecompressor(codec).decompress(in, size);
    }
    last = new byte[size];
    for (int done = 0; done < size; ) {
      for (int end = done + in.getInt(); done < end; ) {
        byte[] block = new byte[in.getInt()];
        in.get(block);
        done += LZ4Factory.safeInstance().safeDecompressor().decompress(block, 0, block.length, last, done);
      }
    }
    return last;
  }

  @Override
  public String getName() {
    return codec.name();
  }
}
