package io.varve.input;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridDecoder;

/** Parquet's runs of equal or bit-packed numbers: levels, dictionary indexes and booleans. */
final class ParquetRuns {
  private ParquetRuns() {}

  static int[] read(ByteBuffer runs, int bits, int count) throws IOException {
    var decoder = new RunLengthBitPackingHybridDecoder(bits, ByteBufferInputStream.wrap(runs));
    int[] values = new int[count];
    for (int i = 0; i < count; i++) {
      values[i] = decoder.readInt();
    }
    return values;
  }
}
