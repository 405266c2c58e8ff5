package io.varve.cluster.metadata;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.function.IntFunction;

/** Reads pieces 0, 1, 2 and so on as one stream, until one is empty. */
final class FragmentStream extends InputStream {
  private final IntFunction<byte[]> pieces;
  private ByteArrayInputStream current = new ByteArrayInputStream(new byte[0]);
  private int next;
  private boolean ended;

  FragmentStream(IntFunction<byte[]> pieces) {
    this.pieces = pieces;
  }

  @Override
  public int read() {
    return unread().read();
  }

  @Override
  public int read(byte[] into, int offset, int length) {
    return length == 0 ? 0 : unread().read(into, offset, length);
  }

  private ByteArrayInputStream unread() {
    if (current.available() == 0 && !ended) {
      current = new ByteArrayInputStream(pieces.apply(next++));
      ended = current.available() == 0;
    }
    return current;
  }
}
