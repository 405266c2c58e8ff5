package io.varve.input;

import java.io.IOException;

/** A file's bytes, wherever they lie. */
public interface ByteSource {
  /** As messages call it. */
  String name();

  long size();

  byte[] read(long offset, int length) throws IOException;

  /** Bytes that have been asked for. */
  interface Pending {
    byte[] await() throws IOException;
  }

  /** A source that is far away starts to read at once. */
  default Pending request(long offset, int length) {
    return () -> read(offset, length);
  }

  /** Up to so many of the first bytes of the export's manifest beside it, or none. */
  default byte[] startOfManifest(int most) throws IOException {
    return new byte[0];
  }

  /** How much is worth asking for at a time. */
  int blockBytes();
}
