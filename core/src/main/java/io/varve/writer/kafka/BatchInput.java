package io.varve.writer.kafka;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** A batch's inflated bytes, seen through a small window. */
final class BatchInput {
  static final int WINDOW_BYTES = 32 << 10;
  private static final int MAX_VARINT_SHIFT = 63;

  private final byte[] window = new byte[WINDOW_BYTES];
  private InputStream source = InputStream.nullInputStream();
  private long windowStart;
  private int at;
  private int end;

  /** Closes the batch before, whose decoder may hold native memory. */
  void open(InputStream batch) throws IOException {
    InputStream before = source;
    source = batch;
    windowStart = 0;
    at = 0;
    end = 0;
    before.close();
  }

  long position() {
    return windowStart + at;
  }

  /** A zigzag number of up to 64 bits, seven to a byte. */
  long readVarLong() throws IOException {
    long bits = 0;
    for (int shift = 0; shift <= MAX_VARINT_SHIFT; shift += 7) {
      if (at == end) {
        slide();
      }
      byte next = window[at++];
      bits |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw new IOException("a number is too long");
  }

  byte[] read(int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      if (at == end) {
        slide();
      }
      int count = Math.min(length - done, end - at);
      System.arraycopy(window, at, bytes, done, count);
      at += count;
      done += count;
    }
    return bytes;
  }

  /** Passes at most {@link #WINDOW_BYTES}, and tells where they lie in {@link #window}. */
  int take(int length) throws IOException {
    while (end - at < length) {
      slide();
    }
    at += length;
    return at - length;
  }

  byte[] window() {
    return window;
  }

  void skip(long length) throws IOException {
    if (length < 0) {
      throw new IOException("a record's lengths disagree");
    }
    long left = length;
    while (left > end - at) {
      left -= end - at;
      at = end;
      slide();
    }
    at += (int) left;
  }

  /** Keeps what has not been passed, and reads more behind it. */
  private void slide() throws IOException {
    System.arraycopy(window, at, window, 0, end - at);
    windowStart += at;
    end -= at;
    at = 0;
    int count = source.read(window, end, window.length - end);
    if (count <= 0) {
      throw new EOFException("it ends inside a record");
    }
    end += count;
  }
}
